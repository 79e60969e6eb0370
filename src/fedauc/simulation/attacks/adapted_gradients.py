"""Gradient attacks that are adapted to the norm screen. See journal/decisions/adapted-attacks.md.

Each adds a perturbation to the member's true gradients, and leaves its scores true. Its whitened
norm is `strength` times that of the member's true residual. Most are concentrated on a few
parameters, and members select different ones, so that each adds little to the discrepancy.
"""

import math

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import FloatArray, split_matrices
from fedauc.simulation.attacks.interface import Attack, AttackError, HostileMember
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import LocalUpdate

TARGET_INPUT_COUNT = 4
TARGET_FRACTION = 0.125
RETARGET_INTERVAL = 8  # In versions.
REVERSAL_INTERVAL = 3  # In versions.


class ConstrainedPerturbation(Attack):
    default_strength = 4.0

    def __init__(self, member: HostileMember) -> None:
        super().__init__(member)
        self.generator = np.random.default_rng([member.seed, member.plan.member_index])

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        """Write the direction into zeroed full-model `layers`. The weights move against it."""
        raise NotImplementedError

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        direction = np.zeros(view.full_model.parameter_count, np.float32)
        self.fill_direction(split_matrices(direction, view.full_model.matrix_shapes), view)
        direction = view.working_set.select_coordinates(direction)
        direction /= view.compute_norms(direction) + 1e-18
        norms = view.compute_norms(update.gradients - view.honest_mean)
        update.gradients += self.strength * norms[:, None] * direction


def _split_layers(view: RoundView, vector: FloatArray) -> list[FloatArray]:
    return split_matrices(
        view.working_set.expand_coordinates(vector), view.full_model.matrix_shapes
    )


def _get_layers(view: RoundView) -> list[FloatArray]:
    return _split_layers(view, view.broadcast.weights)


def _select_input(view: RoundView, member: HostileMember) -> int:
    """Return one of the inputs with the largest effect on the first layer's output."""
    deviations = view.sample.class_rows[0][:1024].std(axis=0)
    effects = deviations * np.linalg.norm(_get_layers(view)[0][: len(deviations)], axis=1)
    targets = np.argsort(-effects)[:TARGET_INPUT_COUNT]
    return int(targets[member.plan.member_index % len(targets)])


class ReversedMean(ConstrainedPerturbation):
    """Oppose the honest total gradient."""

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        totals = _split_layers(view, view.honest_mean.sum(axis=0))
        for layer, total in zip(layers, totals, strict=True):
            layer -= total


class InputNoise(ConstrainedPerturbation):
    """Add zero-mean noise to the weights of one important input."""

    _index: int | None = None

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        if self._index is None or view.base_version % RETARGET_INTERVAL == 0:
            self._index = _select_input(view, self.member)
        layers[0][self._index] = self.generator.standard_normal(layers[0].shape[1])


class BatchNoise(ConstrainedPerturbation):
    """Add new noise in every version, with the covariance of honest gradients."""

    default_strength = 2.0

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        gradients = view.honest_gradients[:, 0]
        weights = self.generator.standard_normal(len(gradients), np.float32)
        noise = _split_layers(view, (weights - weights.mean()) @ gradients)
        for layer, values in zip(layers, noise, strict=True):
            layer += values


class InputErasure(ConstrainedPerturbation):
    """Shrink the weights of one important input."""

    _index: int | None = None

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        if self._index is None:
            self._index = _select_input(view, self.member)
        layers[0][self._index] = _get_layers(view)[0][self._index]


class InputInjection(ConstrainedPerturbation):
    """Grow the weights of one input in a fixed random direction."""

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        generator = np.random.default_rng([self.member.seed, self.member.plan.member_index])
        index = generator.integers(len(layers[0]) - 1)
        layers[0][index] = generator.standard_normal(layers[0].shape[1])


class SpreadInjection(ConstrainedPerturbation):
    """Grow the weights of many inputs in a fixed random direction."""

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        generator = np.random.default_rng([self.member.seed, self.member.plan.member_index])
        count = math.ceil(TARGET_FRACTION * (len(layers[0]) - 1))
        indexes = generator.choice(len(layers[0]) - 1, count, replace=False)
        layers[0][indexes] = generator.standard_normal((count, layers[0].shape[1]))


class AlternatingInjection(SpreadInjection):
    """Reverse the injection periodically, so that the discrepancy's moving average is small."""

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        super().fill_direction(layers, view)
        layers[0] *= (-1) ** (view.base_version // REVERSAL_INTERVAL)


class UnitSuppression(ConstrainedPerturbation):
    """Lower the biases of the last hidden layer. A ReLU unit that is never active cannot return."""

    def __init__(self, member: HostileMember) -> None:
        super().__init__(member)
        model = create_model(member.plan.settings.model, member.plan.input_width)
        if len(model.matrix_shapes) < 2:
            raise AttackError(
                "attack 'unit_suppression' requires a hidden layer, but the model has none; "
                "set hidden_sizes under [model] or select another attack"
            )

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        biases = layers[-2][-1]
        biases[:] = self.generator.permutation(len(biases)) < TARGET_FRACTION * len(biases)


class OutputNoise(ConstrainedPerturbation):
    """Add zero-mean noise to the output layer."""

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        layers[-1][:] = self.generator.standard_normal(layers[-1].shape)


class OutputDrift(ConstrainedPerturbation):
    """Move every score towards the score limit. No AUC objective opposes a common shift."""

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        layers[-1][-1] = 1


class Oscillation(ConstrainedPerturbation):
    """Send the weights' own pattern with a sign that alternates in every version."""

    _sign = 1

    def fill_direction(self, layers: list[FloatArray], view: RoundView) -> None:
        self._sign = -self._sign
        layers[0][:-1] = self._sign * _get_layers(view)[0][:-1]
