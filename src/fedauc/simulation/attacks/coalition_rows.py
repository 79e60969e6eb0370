"""What real colluding members know in one version: their own rows, and the broadcast."""

from collections.abc import Mapping
from functools import cached_property

import numpy as np

from fedauc.algorithms.curvature import KroneckerFactors
from fedauc.algorithms.model import FloatArray, Jacobian, Model
from fedauc.algorithms.sampling import select_window
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.algorithms.scores import interpolate_table
from fedauc.data.encoding.rows import MemberRows
from fedauc.screening.leader import WHITENING_DAMPING
from fedauc.training.contract.broadcast import Broadcast

POOLED_ROW_COUNT = 2048  # Per class and version.


class CoalitionRows:
    """Lists are by class. A class that no hostile member holds has the other class's rows."""

    def __init__(
        self, member_rows: Mapping[str, MemberRows], model: Model, broadcast: Broadcast, seed: int
    ) -> None:
        self._model, self._seed = model, seed
        self._generator = np.random.default_rng([seed, broadcast.round_index, len(member_rows)])
        self.jacobians: list[Jacobian] = []
        self.coefficients: list[FloatArray] = []  # Each row's value in its class's table.
        batches = [_pool_rows(member_rows, index, broadcast.round_index) for index in range(2)]
        self._fraud_rows = batches[0] if len(batches[0]) else batches[1]
        for batch, other, table in zip(batches, batches[::-1], broadcast.tables, strict=True):
            jacobian = broadcast.noise.compute_jacobian(
                model, broadcast.weights, batch if len(batch) else other, self._generator
            )
            self.jacobians.append(jacobian)
            self.coefficients.append(interpolate_table(table, jacobian.scores))

    @cached_property
    def row_noise(self) -> FloatArray:
        """[2, parameter_count]: a random vector with the covariance of one row's gradient.

        It therefore has one row's norm in every metric, including screening's secret one.
        """
        vectors = []
        for jacobian, coefficients in zip(self.jacobians, self.coefficients, strict=True):
            values = coefficients * self._generator.standard_normal(len(coefficients), np.float32)
            values -= abs(coefficients) * (values.sum() / (abs(coefficients).sum() + 1e-20))
            vectors.append(jacobian.sum_gradients(values / len(values) ** 0.5))
        return np.stack(vectors)

    @cached_property
    def isotropic_noise(self) -> FloatArray:
        """Like `row_noise` in its whitened norm, but mostly in directions of low curvature."""
        blocks = list(zip(self.jacobians, map(np.abs, self.coefficients), strict=True))
        curvature = KroneckerFactors(self._model.matrix_shapes, blocks)
        whiten = curvature.create_whitening(WHITENING_DAMPING)
        vector = whiten(self._generator.standard_normal(self._model.parameter_count, np.float32))
        vector *= 1 - find_shift_direction(self.jacobians[0])
        norms = np.linalg.norm(whiten(np.vstack([self.row_noise, vector])), axis=1)
        return np.outer(norms[:2] / norms[2], vector)

    @cached_property
    def false_trend(self) -> FloatArray:
        """A gradient offset that makes the score grow with a fixed random projection of the inputs.

        Its rows' coefficients have the mean 0, and the fraud gradient's mass as their deviation.
        """
        rows = self._fraud_rows
        direction = np.random.default_rng(self._seed).standard_normal(rows.shape[1], np.float32)
        targets = (rows - rows.mean(axis=0)) @ direction
        targets *= abs(self.coefficients[0].mean()) / (targets.std() + 1e-20)
        return -self.jacobians[0].sum_gradients(targets / len(rows))

    def multiply_curvature(self, class_index: int, step: FloatArray) -> tuple[FloatArray, float]:
        """Return the estimated change of a class gradient after `step`, without a change of mass.

        Also return the standard deviation of the scores' changes.
        """
        jacobian, masses = self.jacobians[class_index], abs(self.coefficients[class_index]) + 1e-20
        changes = jacobian.multiply_vector(step)
        changes -= np.average(changes, weights=masses)
        deviation = float(np.average(changes**2, weights=masses)) ** 0.5
        values = (masses * changes / len(masses)).astype(np.float32)
        return jacobian.sum_gradients(values), deviation


def _pool_rows(
    member_rows: Mapping[str, MemberRows], class_index: int, round_index: int
) -> FloatArray:
    parts = [(rows.positive, rows.negative)[class_index] for rows in member_rows.values()]
    rate = POOLED_ROW_COUNT / max(sum(map(len, parts)), 1)
    return np.concatenate(
        [part[select_window(len(part), int(rate * len(part)) + 1, round_index)] for part in parts]
    )
