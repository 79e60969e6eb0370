"""Regularization, whose strength follows from the row count of the rarer class.

A preconditioned optimizer with large batches memorizes the fraud rows within a hundred steps, and
held-out labels may not choose when to stop. Four terms prevent that: the coordinator applies weight
decay and an L1 penalty, and members add input noise and dropout. See journal/optimizer.md.

No fixed L1 penalty fits every table, so a feedback gain multiplies it. The count of nonzero input
weights estimates the model's degrees of freedom, and the gain moves it towards the count that the
rarer class's rows can support. See journal/unseen-data.md.
"""

import math
from collections.abc import Mapping, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.model import FloatArray

REFERENCE_ROW_COUNT = 10_000  # The constants below are the values at this row count.
WEIGHT_DECAY = 0.07
INPUT_L1_PENALTY = 0.27
HIDDEN_L1_PENALTY = 0.09
TARGET_NONZERO_COUNT = 1400
INPUT_NOISE = 0.1275
REFERENCE_PAIR_ERROR = 0.08
NARROW_INPUT_WIDTH = 40
DROPOUT = 0.54
OUTPUT_RATE_FACTOR = 0.7
REFERENCE_WIDTH = 64  # A wider model takes smaller steps, and is regularized more.
MIN_L1_GAIN, MAX_L1_GAIN = 0.3, 1.5
L1_GAIN_SMOOTHING = 0.1  # The fraction of its logarithmic error that the gain corrects per step.
_NOISE_VALUE_COUNT = 2**19


class Strengths(NamedTuple):
    rate_factor: float  # Multiplies the learning rate.
    weight_decay: float
    l1_factor: float  # Multiplies both L1 penalties.
    target_nonzero_count: float  # The count of nonzero input weights at which the L1 gain is 1.
    continuous_noise: float  # The standard deviation that is added to a continuous input.
    indicator_noise: float
    dropout: float  # The standard deviation of the factors on the last hidden layer's output.


def compute_width_ratio(matrix_shapes: Sequence[tuple[int, int]]) -> float:
    """Return how many times wider than `REFERENCE_WIDTH` a model is; at least 1."""
    return max(max(map(min, matrix_shapes)) / REFERENCE_WIDTH, 1)


def compute_strengths(
    row_count: float, pair_error: float, input_width: int, width_ratio: float, multiplier: float
) -> Strengths:
    """`pair_error` is 1 - AUC of the members' shared scores.

    The limits keep every penalty below the optimizer's step, or it would erase the model.
    """
    size = max(row_count, 1) / REFERENCE_ROW_COUNT
    multiplier *= min(math.pow(width_ratio, 0.25), 1.5)
    # Noise hides little of a weak signal, which is also the easiest to overfit.
    difficulty = min(max(math.sqrt(pair_error / REFERENCE_PAIR_ERROR), 0.4), 1.7)
    difficulty = math.pow(difficulty, min(1 / size, 1))  # With many rows, the count decides.
    # A table with few inputs leaves little to overfit.
    noise = multiplier * INPUT_NOISE * math.pow(min(input_width / NARROW_INPUT_WIDTH, 1), 0.75)
    return Strengths(
        rate_factor=min(max(math.pow(size / 2, 0.25), 0.3), 1) / math.sqrt(width_ratio),
        weight_decay=multiplier * WEIGHT_DECAY * min(1 / size, 9),
        l1_factor=multiplier * min(math.pow(size, -0.22), 1.05),
        target_nonzero_count=TARGET_NONZERO_COUNT * width_ratio * math.pow(min(size, 4), 0.4),
        continuous_noise=noise * min(math.pow(size, -0.55) * difficulty, 6),
        indicator_noise=noise * min(math.pow(size, -0.5), 1.5),
        dropout=multiplier * DROPOUT * min(math.pow(size, -0.3), 1.05),
    )


def update_l1_gain(l1_gain: float, nonzero_count: int, target_nonzero_count: float) -> float:
    """Return `l1_gain` after one step towards a power of `nonzero_count / target_nonzero_count`.

    The exponent is larger below the target, where the penalty removes whole hidden units.
    """
    ratio = nonzero_count / target_nonzero_count
    steady_gain = min(max(math.pow(ratio, 0.15 if ratio > 1 else 0.6), MIN_L1_GAIN), MAX_L1_GAIN)
    return l1_gain * math.pow(steady_gain / l1_gain, L1_GAIN_SMOOTHING)


class Penalties:
    """Per-parameter step sizes and penalties. Vectors, such as biases, are not penalized."""

    def __init__(self, parameter_shapes: Mapping[str, tuple[int, ...]]) -> None:
        shapes = list(parameter_shapes.values())
        matrix_indexes = [index for index, shape in enumerate(shapes) if len(shape) > 1]
        values = np.zeros((3, len(shapes)), np.float32)
        rates, is_matrix, thresholds = values
        rates[:] = 1
        is_matrix[matrix_indexes] = 1
        thresholds[matrix_indexes] = HIDDEN_L1_PENALTY
        thresholds[matrix_indexes[:1]] = INPUT_L1_PENALTY
        thresholds[matrix_indexes[-1:]] = 0
        rates[matrix_indexes[-1:]] *= OUTPUT_RATE_FACTOR
        sizes = [math.prod(shape) for shape in shapes]
        self._rates, self._is_matrix, self._thresholds = values.repeat(sizes, axis=1)
        input_index = min(matrix_indexes, default=len(shapes))
        self._input_slice = slice(sum(sizes[:input_index]), sum(sizes[: input_index + 1]))

    def count_nonzero_input_weights(self, weights: FloatArray) -> int:
        return int(np.count_nonzero(weights[self._input_slice] != 0))

    def apply_step(
        self,
        weights: FloatArray,
        direction: FloatArray,
        learning_rate: float,
        strengths: Strengths,
        l1_gain: float,
    ) -> FloatArray:
        """Return `weights` after a step against `direction` and the L1 penalty's proximal step.

        `l1_gain` multiplies the input layer's penalty, and its square root the hidden layers'.
        """
        rates = learning_rate * strengths.rate_factor * self._rates
        stepped: FloatArray = weights - rates * (
            direction + strengths.weight_decay * self._is_matrix * weights
        )
        thresholds = strengths.l1_factor * math.sqrt(l1_gain) * rates * self._thresholds
        thresholds[self._input_slice] *= math.sqrt(l1_gain)
        stepped -= np.maximum(np.minimum(stepped, thresholds), -thresholds)
        return stepped


def get_noise(row_count: int, column_count: int, key: int) -> FloatArray:
    """Return standard normal values: the window of a fixed table that `key` selects.

    Drawing new values would cost more than the gradient. The noise is public and hides nothing.
    """
    table, size = _create_noise_table(), row_count * column_count
    if size >= len(table):
        return np.resize(np.roll(table, key % len(table)), (row_count, column_count))
    start = key % (len(table) - size)
    return table[start : start + size].reshape(row_count, column_count)


@cache
def _create_noise_table() -> FloatArray:
    return np.random.default_rng(0).standard_normal(_NOISE_VALUE_COUNT, np.float32)
