"""The gradient term that restores a frequent row's weight in a clipped sum.

A row's copies share one norm limit, so clipping gives a burst of equal rows the weight of one row.
A member therefore applies the excess of their loss coefficients to a quantized row. That term
exceeds the noise, but its direction is the same for all rows of one grid cell. The coefficients
follow the exact row's score: with the quantized row's, the two scores could diverge.
See journal/frequent-rows-with-clipping.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.noise import LossBatch
from fedauc.algorithms.scores import interpolate_table
from fedauc.data.spec import FeatureSpec, NumericFeature
from fedauc.training.broadcast import Broadcast

QUANTIZATION_STEP = 1.0  # Continuous inputs are normal scores, so this is one standard deviation.
MAX_DISCRETE_VALUE_COUNT = 256


class FrequentRows(NamedTuple):
    """The copies of frequent rows in a clipped batch. Each array has one entry per copy."""

    rows: FloatArray
    quantized_rows: FloatArray
    row_weights: FloatArray | float
    limit_factors: FloatArray

    def sum_excess_gradients(
        self, model: Model, broadcast: Broadcast, class_index: int, generator: np.random.Generator
    ) -> FloatArray:
        """A copy's excess is its coefficient under its own limit minus that under the shared."""
        assert broadcast.sum_noise
        weights, table = broadcast.weights, broadcast.compute_class_table(class_index)
        limits, quantized_limits = (
            broadcast.sum_noise.compute_coefficient_limits(model, weights, class_index, rows)
            for rows in (self.rows, self.quantized_rows)
        )
        assert limits is not None
        scores = model.compute_scores(weights, self.rows)
        coefficients = (self.row_weights * interpolate_table(table, scores)).clip(-limits, limits)
        shared_limits = self.limit_factors * limits
        excesses = coefficients - coefficients.clip(-shared_limits, shared_limits)
        sign_table = np.full_like(table, 1 if class_index else -1)
        batch = LossBatch(self.quantized_rows, sign_table, excesses, quantized_limits)
        return broadcast.noise.sum_gradients(model, weights, [batch], generator)[0][1]


def list_quantized_inputs(distinct_rows: FloatArray, continuous_inputs: Sequence[int]) -> list[int]:
    """Return `continuous_inputs` without the discrete ones, such as fixed prices.

    A discrete input has few values, and most of `distinct_rows` share theirs with another row.
    Its values act as categories, which one grid cell would merge.
    """
    inputs = []
    for index in sorted(set(continuous_inputs)):
        _, counts = np.unique(distinct_rows[:, index], return_counts=True)
        unshared_count = np.count_nonzero(counts == 1)
        if len(counts) > MAX_DISCRETE_VALUE_COUNT or 2 * unshared_count >= len(distinct_rows):
            inputs.append(index)
    return inputs


def quantize_rows(
    rows: FloatArray, inputs: list[int], feature_spec: FeatureSpec | None
) -> FloatArray:
    """Round `inputs`, except where a level indicator of `feature_spec` is set.

    That indicator reveals the exact value, and a rounded value would contradict it.
    """
    quantized, start = rows.copy(), 0
    quantized[:, inputs] = QUANTIZATION_STEP * np.rint(rows[:, inputs] / QUANTIZATION_STEP)
    for feature in feature_spec.features if feature_spec else ():
        if isinstance(feature, NumericFeature) and feature.levels:
            has_level = rows[:, start + 1 : start + 1 + len(feature.levels)].any(axis=1)
            quantized[has_level, start] = rows[has_level, start]
        start += feature.width
    return quantized
