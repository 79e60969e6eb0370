"""Late-update variants, as patches of the trainer for one in-process run.

See journal/decisions/staleness.md.

A late update's residual is its difference from the fresh mean of its base version. `immediate` is
the weight with which residuals bypass the momentum, and `deferred` the weight with which they enter
it. `AveragedWeightsTrainer` computes its gradients at the averaged weights.
"""

import numpy as np

from fedauc.algorithms import optimizer
from fedauc.algorithms.objectives import compute_class_scales
from fedauc.training.aggregator import UpdateAggregator
from fedauc.training.contract.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.leader.trainer import RoundTrainer

shared = {}


def patch_trainer(immediate, deferred, limit=3.0, baseline_weight=1.0, moment_weight=0.0):
    history = []
    sum_updates, compute_direction = UpdateAggregator.sum_updates, optimizer.Soap.compute_direction
    step = RoundTrainer.apply_step

    def record_updates(self, updates, coefficients):
        shared["updates"] = updates
        return sum_updates(self, updates, coefficients)

    def step_with_residuals(self, partial_sums):
        updates = shared["updates"]
        summaries, _, base_versions = self._open_scores
        ages = self._version - base_versions
        fresh = self._coefficients * (ages == 0)[:, None]
        fresh /= fresh.sum(axis=0) + 1e-20
        means = self._tables.compute_mean_coefficients(summaries, ages, self._decision.score_range)
        scales = compute_class_scales(self._settings.objective, (means * fresh).sum(axis=0), 0)
        mean = sum(w[:, None] * stack_gradients(u) for w, u in zip(fresh, updates, strict=True))
        history.insert(0, (mean, scales))
        residual = np.zeros_like(mean[0])
        for update, age, row in zip(updates, ages, self._coefficients, strict=True):
            if age and row.any():
                baseline, old_scales = history[age]
                shares = (1 + age) * np.array(update.row_counts) / self._class_totals
                residual += (shares * old_scales) @ (
                    stack_gradients(update) - baseline_weight * baseline
                )
        shared["fresh"], shared["residual"] = scales @ mean, residual
        return step(self, partial_sums)

    def compute_ordered_direction(self, _):
        gradient = shared["fresh"] + deferred * shared["residual"]
        direction = compute_direction(self, gradient)
        residual = shared["residual"] / (np.linalg.norm(gradient) + 1e-20)
        outputs = optimizer.split_matrices(direction, self._shapes)
        for index, matrix in enumerate(optimizer.split_matrices(residual, self._shapes)):
            left, right = self._bases[2 * index : 2 * index + 2]
            rotated = optimizer._multiply_sides(left.T, matrix, right)
            scale = np.sqrt(self._second_moments[index] + moment_weight * rotated**2)
            normalized = immediate * rotated / (scale + 1e-4 * scale.mean() + 1e-20)
            outputs[index] += optimizer._multiply_sides(
                left, normalized.clip(-limit, limit), right.T
            )
        return direction

    UpdateAggregator.sum_updates = record_updates
    RoundTrainer.apply_step = step_with_residuals
    optimizer.Soap.compute_direction = compute_ordered_direction


def stack_gradients(update):
    gradients = np.zeros((2, update.gradient_bits.shape[1]), np.float32)
    for class_index in np.flatnonzero(update.batch_sizes):
        gradients[class_index] = update.get_gradient(class_index)
    return gradients


class AveragedWeightsTrainer:
    """A member that replaces the broadcast iterate by `shared["average"]`."""

    def __init__(self, trainer):
        self._trainer = trainer

    def compute_update(self, broadcast, base_version):
        decoded = decode_broadcast(broadcast)
        decoded = decoded._replace(weights=shared.get("average", decoded.weights))
        return self._trainer.compute_update(encode_broadcast(decoded), base_version)
