"""Row clipping and noise for a sum of few rows, which could otherwise be fitted to those rows.

Members clip each row's gradient to a norm C: that of a typical misranked row whose loss coefficient
is its class's mean, times the legitimate rows per fraud row for the legitimate class. They add
normal noise in proportion to their rows. In every direction of `RowMetric`, it has the deviation
that `fedauc.masking.required_noise` gives for the rows that the sum is expected to have.

Clipping one class alone would move the optimal scores. So at each score, the other class's
coefficient is multiplied by the share that clipping leaves of a typical row's. A legitimate row of
a larger norm keeps only the share of a fraud row with that norm, or rare inputs would look
legitimate. The curvature has these shares too. See
journal/decisions/transactions-as-the-privacy-unit.md.

A larger sum is neither clipped nor noisy, and its broadcast has no metric. This is not differential
privacy. See journal/decisions/row-clipping.md and journal/decisions/row-hiding-limits.md.
"""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray, Jacobian, Model
from fedauc.algorithms.noise import Noise, RowShares
from fedauc.algorithms.row_metric import EncodedFactors, RowMetric, fit_metric_factors
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.algorithms.scores import interpolate_table
from fedauc.masking.required_noise import SumRows


class ClassNoise(NamedTuple):
    max_coefficient: float  # Of a row with `typical_norm`, before `loss_scale`.
    row_deviation: float  # Of each row's part of the noise.


class SumNoise(msgspec.Struct, dict=True):
    factors: EncodedFactors
    seed: int
    # Of the output bias. Screening needs its exact sign, so it has no noise.
    mass_indexes: list[int]
    typical_norm: float  # Of a misranked row's score gradient.
    loss_scale: float  # Restores the mean coefficient after clipping.
    classes: list[ClassNoise | None]  # None for a class whose sum is large.

    @cached_property
    def metric(self) -> RowMetric:
        return RowMetric(self.factors, self.seed)

    def compute_class_table(self, class_index: int, tables: FloatArray) -> FloatArray:
        table: FloatArray = tables[class_index] * self.loss_scale
        if other := self.classes[1 - class_index]:
            table /= np.maximum(abs(tables[1 - class_index]) / other.max_coefficient, 1)
        return table

    def compute_max_norm(self, class_index: int) -> float | None:
        item = self.classes[class_index]
        return self.loss_scale * item.max_coefficient * self.typical_norm if item else None

    def compute_coefficient_limits(
        self, model: Model, weights: FloatArray, class_index: int, rows: FloatArray
    ) -> FloatArray | None:
        if not (max_norm := self.compute_max_norm(class_index)):
            return None
        return max_norm / self.metric.compute_row_norms(model, weights, rows)

    def compute_legitimate_shares(self, tables: FloatArray, norms: FloatArray) -> RowShares | None:
        """Return the share that clipping would leave of a fraud row with each of `norms`.

        It is relative to a typical row's share, which `compute_class_table` applies, and at least
        the ratio of the classes' limits. The result is None unless the fraud class is clipped.
        """
        fraud, legitimate = self.classes
        if not fraud:
            return None
        table = np.maximum(fraud.max_coefficient / (abs(tables[0]) + 1e-12), 1)
        min_share = fraud.max_coefficient / legitimate.max_coefficient if legitimate else 0
        return RowShares(table, (self.typical_norm / norms).clip(min_share))

    def compute_curvature_factors(
        self, tables: FloatArray, scores: FloatArray, jacobians: Iterable[Jacobian]
    ) -> FloatArray:
        """Return the factor by which clipping and `loss_scale` multiply each row's loss."""
        ratios = [
            item.max_coefficient / (abs(table) + 1e-12)
            for item, table in zip(self.classes, tables, strict=True)
            if item
        ]
        max_norms = interpolate_table(np.min(ratios, axis=0), scores) * self.typical_norm
        shares = (max_norms / self.metric.compute_jacobian_norms(jacobians)).clip(max=1)
        return np.asarray(self.loss_scale * shares, np.float32)

    def compute_unit_deviations(self) -> NDArray[np.float64]:
        """Return each class's `row_deviation` over its norm limit, or 0 if it has no noise."""
        ratios = [item.row_deviation / item.max_coefficient if item else 0 for item in self.classes]
        return np.asarray(np.divide(ratios, self.loss_scale * self.typical_norm))

    def compute_product_deviations(self, vector: FloatArray) -> list[float]:
        """Return, by class, the deviation of one row's noise in the product with `vector`."""
        deviation = self.metric.compute_noise_deviation(vector)
        return [item.row_deviation * deviation if item else 0.0 for item in self.classes]

    def add_noise(
        self,
        gradients: FloatArray,
        row_counts: Iterable[float],
        generator: np.random.Generator,
    ) -> None:
        """Change in place the mean class `gradients` of members that hold `row_counts` rows."""
        for gradient, item, count in zip(gradients, self.classes, row_counts, strict=True):
            if item and count:
                noise = self.metric.draw_noise(generator)
                noise[self.mass_indexes] = 0
                gradient += item.row_deviation / count**0.5 * noise


class RoundLoss(NamedTuple):
    """What determines the gradients of a round's rows."""

    model: Model
    weights: FloatArray
    noise: Noise
    tables: FloatArray
    histograms: FloatArray  # Of the members' scores.


def create_sum_noise(
    strength: float,
    sum_rows: SumRows,
    loss: RoundLoss,
    class_rows: tuple[FloatArray, FloatArray],
    seed: int,
    sampling_rate: float = 1.0,
) -> SumNoise | None:
    """Return None if both sums are large. `class_rows` are the coordinator's own.

    `sampling_rate` is the share of its class's rows that the smaller sum has.
    """
    unit_deviations = sum_rows.compute_required_deviations(strength)
    if not unit_deviations.any():
        return None
    (model, weights, noise, tables, histograms), generator = loss, np.random.default_rng(seed)
    tables = abs(tables) + 1e-12
    # The misranked rows of both classes are alike, so one metric serves both.
    rows = np.concatenate([generator.choice(item, 2 * BLOCK_ROW_COUNT) for item in class_rows])
    jacobian = noise.compute_jacobian(model, weights, rows, generator)
    masses = np.concatenate(list(map(interpolate_table, tables, np.split(jacobian.scores, 2))))
    # Directions of low variance reveal the most, and damping adds noise to them. A sum of secret
    # samples needs less, and its class's weaker regularization tolerates less.
    factors = fit_metric_factors(model, jacobian, masses, damping=sampling_rate)
    sample = generator.choice(rows, BLOCK_ROW_COUNT // 4, p=masses / masses.sum())
    norm = float(RowMetric(factors, seed).compute_row_norms(model, weights, sample).mean())

    means, is_small = (histograms * tables).sum(axis=1), unit_deviations > 0
    # The few hardest legitimate rows decide the recall. With this limit, such a row has the weight
    # of a clipped fraud row in the mean gradient, and its class has no more noise than that class.
    fraud_count, legitimate_count = sum_rows.effective_row_counts
    limits = means * [1, max(legitimate_count / fraud_count, 1)]
    # A limit above the largest coefficient would raise the noise, and no typical row reaches it.
    limits = np.minimum(limits, tables.max(axis=1))
    # Members clip after the other class's factor, so only the smaller share applies.
    kept_shares = (limits[:, None] / tables).clip(max=1)[is_small].min(axis=0)
    scale = float(means.sum() / (histograms * tables * kept_shares).sum())
    deviations = unit_deviations * scale * limits * norm
    classes = [
        ClassNoise(float(limit), float(deviation)) if is_noisy else None
        for limit, deviation, is_noisy in zip(limits, deviations, is_small, strict=True)
    ]
    mass_indexes = np.flatnonzero(find_shift_direction(jacobian)).tolist()
    return SumNoise(factors, seed, mass_indexes, norm, scale, classes)
