"""Fits single fraud rows to series of their own scores, which the log gives in two ways.

- Lookup inputs get no noise. If one fraud row has a merchant, the sum's coordinate for it is that
  row's loss coefficient, a known function of its score. Members round it at random for this reason.
- A member's highest score belongs to the same row in most rounds.
"""

import numpy as np
import torch
from scipy.ndimage import gaussian_filter1d

from benchmarks.privacy.fit import Prior, compute_scores, embed_rows, split_layers
from fedauc.algorithms.lookup import LOOKUP_SCALE
from fedauc.algorithms.scores import GRID, GRID_POINTS_PER_UNIT
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.network import MAX_REPEAT_COUNTS
from fedauc.training.member.shared_scores import SCORE_NOISE_DEVIATION

SAMPLED_ROUND_COUNT = 24  # Per step.
PRIOR_ROW_COUNT, REPLACED_SHARE = 6000, 0.3
PRIOR_WEIGHT, PRIOR_DAMPING, INDICATOR_WEIGHT = 2.0, 0.002, 40.0
MODEL_VARIANCE = 0.05
LEARNING_RATE = 0.1
NOISE_ROW_COUNT = 512
RANK_DECAY = 0.3  # The ratio of a row's probabilities of having two consecutive ranks.
UNTRAINED_ROUND_COUNT = 2  # Their weights rank the rows differently.


def compute_lookup_indexes(model, rows):
    return (rows[:, model.inputs] / LOOKUP_INPUT_UNIT).astype(int) + model.offsets


def select_isolated_rows(model, rows):
    """Return the rows that share their value of the largest lookup input with no other row."""
    indexes = compute_lookup_indexes(model, rows)[:, model.sizes.argmax()]
    return rows[np.bincount(indexes)[indexes] == 1]


def draw_score_errors(network, broadcast, reference, generator):
    """Return samples of the training noise's effect on a score."""
    weights, rows = broadcast.weights[: network.parameter_count], reference[:NOISE_ROW_COUNT]
    scores = broadcast.noise.compute_jacobian(network, weights, rows, generator).scores
    return scores - network.compute_scores(weights, rows)


def observe_scores(model, recorded, row_counts, indexes, reference, generator):
    """Return the network's scores that one sum implies at the lookup `indexes`, and variances."""
    broadcast, network = decode_broadcast(recorded.broadcast), model.network
    table = broadcast.weights[network.parameter_count :]
    noise = draw_score_errors(network, broadcast, reference, generator)
    fraud_total = broadcast.class_totals[0]
    rate = TrainingSettings().compute_round_rows(fraud_total)[0] / fraud_total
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
    generator, rounds = np.random.default_rng(0), [item for item in rounds if item.aggregate.any()]
    observations = [
        observe_scores(model, item, row_counts, indexes, reference, generator) for item in rounds
    ]
    scores, variances = torch.tensor(np.array(observations, np.float32)).transpose(0, 1)

    def compute_losses(fitted_scores, selected, progress):
        squares = (fitted_scores - scores[selected]) ** 2 / (variances[selected] + MODEL_VARIANCE)
        return 3 * torch.log1p(squares / 5)

    series = rounds, scores, variances, compute_losses
    return fit_series(model.network, *series, reference, limits, step_count)


def fit_highest_scores(network, jobs, class_index, reference, limits, step_count):
    """Return one row per ungrouped member."""
    generator, start = np.random.default_rng(0), UNTRAINED_ROUND_COUNT
    rounds = [item for job in jobs for item in job.rounds[start:]]
    scores = np.concatenate([job.highest_scores[class_index][start:] for job in jobs])
    scores = torch.tensor(scores).float()
    broadcasts = (decode_broadcast(item.broadcast) for item in rounds)
    errors = [draw_score_errors(network, item, reference, generator) for item in broadcasts]
    variances = torch.tensor(np.var(errors, axis=1, keepdims=True)) + SCORE_NOISE_DEVIATION**2

    def compute_losses(fitted_scores, selected, progress):
        squares = (fitted_scores[..., None] - scores[selected]) ** 2 / variances[selected, None]
        densities = torch.exp(-squares / (2 * (2 - progress)))
        return -torch.log(densities @ RANK_DECAY ** torch.arange(scores.shape[2]) + 1e-3)

    series = rounds, scores[..., 0], variances.expand(scores.shape[:2]), compute_losses
    return fit_series(network, *series, reference, limits, step_count)


def fit_series(network, rounds, scores, variances, compute_losses, reference, limits, step_count):
    """`scores` and `variances` are [len(rounds), row_count], and give the initial estimates."""
    generator, prior = np.random.default_rng(0), Prior(network, reference, limits, PRIOR_DAMPING)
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
        fitted_scores = compute_round_scores(network, weights[selected], rows)
        loss = compute_losses(fitted_scores, selected, progress).sum() * len(rounds) / len(selected)
        loss += prior.compute_loss(rows, PRIOR_WEIGHT, INDICATOR_WEIGHT * progress)
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * (1 - progress)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        prior.clamp_rows(rows)
    return rows.detach().numpy()
