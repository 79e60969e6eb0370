"""Fits all of a consortium's fraud rows to the logged sums, which no mask hides."""

import numpy as np
import torch

from benchmarks.privacy.fit import Evaluation, Prior, split_layers
from fedauc.algorithms.scores import interpolate_table
from fedauc.training.broadcast import decode_broadcast

INPUT_DAMPING, DELTA_DAMPING = 1.0, 0.01
WHITENING_ROW_COUNT = 1024
PRIOR_WEIGHT, INDICATOR_WEIGHT = 5.0, 60.0  # Relative to the total over the sums.
LEARNING_RATE = 0.15


def invert_moments(root, damping):
    """Return the damped inverse of `root @ root.T`, scaled to keep the columns' mean square."""
    moments = (root @ root.T).astype(float)
    moments /= moments.diagonal().mean()
    inverse = np.linalg.inv(moments + damping * np.eye(len(moments)))
    return torch.tensor(inverse * len(moments) / np.vdot(inverse, moments)).float()


def compute_unit_gradients(evaluation, row_weights):
    """Return each layer's weighted sum, scaled so that the output bias has a gradient of 1."""
    scales = (row_weights / (row_weights @ evaluation.coefficients))[:, None]
    return [inputs.T @ (deltas * scales) for inputs, deltas in evaluation.layers]


class SumLoss:
    """The whitened squared residual of one sum. Sampling the noise in each step is far worse."""

    def __init__(self, model, recorded, reference, generator):
        self._model, self._broadcast = model, decode_broadcast(recorded.broadcast)
        self._member_weights = torch.tensor(recorded.row_weights).float()
        noise, weights, table = (
            self._broadcast.noise,
            self._broadcast.weights,
            self._broadcast.tables[0],
        )
        _, noisy_gradient = noise.sum_gradients(model, weights, reference, table, generator)
        observed, noisy = (
            split_layers(model, torch.tensor(item)) for item in (recorded.aggregate, noisy_gradient)
        )
        # Held-out rows give the part of the noise's mean effect that `Evaluation` omits.
        rows = torch.tensor(reference)
        modelled = compute_unit_gradients(self._evaluate_rows(rows), torch.ones(len(rows)))
        self._targets = [
            values / observed[1][-1, 0] - noisy_values / noisy[1][-1, 0] + modelled_values
            for values, noisy_values, modelled_values in zip(observed, noisy, modelled, strict=True)
        ]
        jacobian = noise.compute_jacobian(
            model, weights, reference[:WHITENING_ROW_COUNT], generator
        )
        ratios = interpolate_table(table, jacobian.scores) / float(observed[1][-1, 0])
        self._precisions = []
        for inputs, deltas in jacobian.iterate_factor_roots(ratios**2):
            variance = float(np.square(inputs).mean()) / len(deltas)
            left = invert_moments(inputs, INPUT_DAMPING) / variance
            self._precisions.append((left, invert_moments(deltas, DELTA_DAMPING)))

    def compute_loss(self, rows, member_probabilities):
        row_weights = member_probabilities @ self._member_weights
        gradients, loss = compute_unit_gradients(self._evaluate_rows(rows), row_weights), 0
        for gradient, target, (left, right) in zip(
            gradients, self._targets, self._precisions, strict=True
        ):
            residual = gradient - target
            loss += (left @ residual.detach() @ right * residual).sum()
        return loss * len(rows)

    def _evaluate_rows(self, rows):
        return Evaluation(self._model, self._broadcast, rows, averages_noise=True)


def fit_sums(model, rounds, row_counts, reference, limits, step_count):
    """Each estimate's member is fitted too, because screening weights the members differently."""
    generator, prior = np.random.default_rng(0), Prior(model, reference, limits)
    losses = [SumLoss(model, item, reference, generator) for item in rounds if item.aggregate.any()]
    rows = (prior.mean + torch.tensor(generator.choice(reference, row_counts.sum()))) / 2
    member_logits = torch.tensor(row_counts + 1e-9).log().float().repeat(len(rows), 1)
    parameters = [rows.requires_grad_(), member_logits.requires_grad_()]
    optimizer = torch.optim.Adam(parameters, betas=(0.9, 0.99))
    for progress in np.arange(step_count) / step_count:
        loss = generator.choice(losses).compute_loss(rows, member_logits.softmax(1))
        loss += prior.compute_loss(rows, PRIOR_WEIGHT, INDICATOR_WEIGHT * progress) / len(losses)
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * (1 - progress)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        prior.clamp_rows(rows)
    return rows.detach().numpy()
