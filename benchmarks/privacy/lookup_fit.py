"""Fits each fraud row that is the only one with its merchant, from the logged sums alone.

Lookup inputs get no noise. The sum's coordinate for such a merchant is therefore that row's own
loss coefficient, a known function of its score, in every round.
"""

import numpy as np
import torch
from scipy.ndimage import gaussian_filter1d

from benchmarks.privacy.fit import Prior, compute_scores, embed_rows, split_layers
from fedauc.algorithms.lookup import LOOKUP_SCALE
from fedauc.algorithms.scores import GRID, GRID_POINTS_PER_UNIT
from fedauc.data.spec import LOOKUP_INPUT_UNIT
from fedauc.training.broadcast import decode_broadcast
from fedauc.training.local import MAX_REPEAT_COUNTS
from fedauc.training.settings import TrainingSettings

SAMPLED_ROUND_COUNT = 24  # Per step.
PRIOR_ROW_COUNT, REPLACED_SHARE = 6000, 0.3
PRIOR_WEIGHT, PRIOR_DAMPING, INDICATOR_WEIGHT = 2.0, 0.002, 40.0
MODEL_VARIANCE = 0.05
LEARNING_RATE = 0.1
NOISE_ROW_COUNT = 512


def compute_lookup_indexes(model, rows):
    return (rows[:, model.inputs] / LOOKUP_INPUT_UNIT).astype(int) + model.offsets


def select_isolated_rows(model, rows):
    """Return the rows that share their value of the largest lookup input with no other row."""
    indexes = compute_lookup_indexes(model, rows)[:, model.sizes.argmax()]
    return rows[np.bincount(indexes)[indexes] == 1]


def observe_scores(model, recorded, row_counts, indexes, reference, generator):
    """Return the network's scores that one sum implies at the lookup `indexes`, and variances."""
    broadcast, network = decode_broadcast(recorded.broadcast), model.network
    weights, table = np.split(broadcast.weights, [network.parameter_count])
    sample = reference[:NOISE_ROW_COUNT]
    noise = broadcast.noise.compute_jacobian(network, weights, sample, generator).scores
    noise = noise - network.compute_scores(weights, sample)
    rate = TrainingSettings().positive_batch_rows / broadcast.class_totals[0]
    variance = noise.var() / np.clip(int(rate), 1, MAX_REPEAT_COUNTS[0])
    expected = gaussian_filter1d(broadcast.tables[0], noise.std() * GRID_POINTS_PER_UNIT + 1e-3)

    # The row's member is unknown, so the spread of the members' weights is an error.
    scales = -LOOKUP_SCALE * recorded.row_weights.repeat(row_counts)
    coefficients = recorded.aggregate[network.parameter_count :] / scales.mean()
    values = coefficients[indexes[:, model.sizes.argmax()]]
    deviations = np.hypot(np.quantile(coefficients, 0.1), values * scales.std() / scales.mean())
    values = np.maximum(values, deviations)
    high, scores, low = (
        np.interp(-(values + sign * deviations), -expected, GRID) for sign in (-1, 0, 1)
    )
    offsets = noise.mean() + LOOKUP_SCALE * table[indexes].sum(axis=1)
    return scores - offsets, variance + ((high - low) / 2) ** 2


def compute_round_scores(network, weights, rows):
    """Return [len(weights), len(rows)]."""
    (hidden, output), embedding = split_layers(network, weights), embed_rows(network, rows)
    units = torch.nn.functional.silu(embedding @ hidden)
    unit_weights, skip_weights = output.split([units.shape[-1], embedding.shape[-1]], -2)
    return compute_scores(network, units @ unit_weights + embedding @ skip_weights)


def estimate_rows_linearly(network, weights, scores, variances, prior_rows):
    """Return the linear least-squares estimates. From random rows, descent ends in local minima."""
    samples = torch.cat(
        [compute_round_scores(network, item, prior_rows) for item in weights.split(1)]
    )
    covariance = torch.cov(torch.cat([samples, prior_rows.T]).double())[:, : len(samples)]
    own, cross = covariance[: len(samples)], covariance[len(samples) :]
    offsets = [
        cross @ torch.linalg.solve(own + 2 * variance.diag(), (values - samples.mean(1)).double())
        for values, variance in zip(scores.T, variances.T, strict=True)
    ]
    return prior_rows.mean(0) + torch.stack(offsets).float()


def fit_lookups(model, rounds, row_counts, indexes, reference, limits, step_count):
    """Return one row per row of `indexes`. A merchant's held-out rows give its other lookups."""
    generator, network = np.random.default_rng(0), model.network
    prior = Prior(network, reference, limits, PRIOR_DAMPING)
    rounds = [item for item in rounds if item.aggregate.any()]
    observations = [
        observe_scores(model, item, row_counts, indexes, reference, generator) for item in rounds
    ]
    scores, variances = torch.tensor(np.array(observations, np.float32)).transpose(0, 1)
    weights = torch.tensor(np.array([decode_broadcast(item.broadcast).weights for item in rounds]))
    weights = weights[:, : network.parameter_count]
    # Mixing the held-out rows' continuous inputs gives more samples than there are rounds.
    first, second = generator.choice(reference, (2, PRIOR_ROW_COUNT))
    is_replaced = (generator.random(first.shape) < REPLACED_SHARE) & (network.input_scales == 1)
    prior_rows = torch.tensor(np.where(is_replaced, second, first))
    rows = estimate_rows_linearly(network, weights, scores, variances, prior_rows)
    prior.clamp_rows(rows)
    optimizer = torch.optim.Adam([rows.requires_grad_()], betas=(0.9, 0.99))
    for progress in np.arange(step_count) / step_count:
        selected = generator.integers(len(rounds), size=SAMPLED_ROUND_COUNT)
        residuals = compute_round_scores(network, weights[selected], rows) - scores[selected]
        losses = 3 * torch.log1p(residuals.square() / (5 * (variances[selected] + MODEL_VARIANCE)))
        loss = losses.sum() * len(rounds) / len(selected)
        loss += prior.compute_loss(rows, PRIOR_WEIGHT, INDICATOR_WEIGHT * progress)
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * (1 - progress)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        prior.clamp_rows(rows)
    return rows.detach().numpy()
