"""The conversion between one round's gradients and the integers that are masked and summed."""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import Integers, SumPlan
from fedauc.masking.quantization import (
    FULL_SCALE_ROWS,
    MAX_NORM,
    TYPICAL_NORM,
    Vectors,
    compute_batch_scales,
)

MIN_GRADIENT_NORM = 1e-12
WRAPPED_NORM_FACTOR = 8
_ROUNDING_OFFSET_COUNT = 2**16


class Aggregate(NamedTuple):
    gradients: NDArray[np.float32]  # [2, encoded_length]: each class's weighted mean gradient.
    coefficients: NDArray[np.float32]  # [update_count, 2]. A class's sum is 1, or 0 if it is empty.
    gradient_norms: tuple[float, float]  # The scale of the next round's updates.
    rounding_variances: tuple[float, float] = 0.0, 0.0  # Of one entry of each class's gradient.

    @property
    def rounding_variance(self) -> float:
        """Of one entry of the sum of both `gradients`."""
        return sum(self.rounding_variances)


@dataclass(frozen=True, slots=True)
class UpdateCodec:
    """A member and the leader each create it from the round's base version."""

    encoded_length: int  # The integers per class. It may change in every round.
    gradient_norms: tuple[float, float]  # The expected norm of each class's aggregate.

    def get_scale(self, class_index: int, batch_size: int) -> float:
        """Return the integer that encodes a value of 1 in the batch's mean gradient."""
        batch_scale = min(batch_size / FULL_SCALE_ROWS, 1)
        return TYPICAL_NORM / self.gradient_norms[class_index] * batch_scale

    def encode_gradient(
        self, gradient: NDArray[np.float32], class_index: int, batch_size: int, rounding_seed: int
    ) -> NDArray[np.float32]:
        """Scale, limit the norm, and round without bias. Raises `ValueError` unless finite."""
        norm, scale = float(gradient.dot(gradient)) ** 0.5, self.get_scale(class_index, batch_size)
        if not math.isfinite(norm):
            raise ValueError(f"the gradient of class {class_index} has the norm {norm}")
        # The lower limit of a small batch keeps a single row's products far below their noise.
        max_norm = MAX_NORM * min(batch_size / FULL_SCALE_ROWS, 1) ** 0.5
        values = gradient * np.float32(max_norm / norm if scale * norm > max_norm else scale)
        start = rounding_seed % _ROUNDING_OFFSET_COUNT
        values += _create_rounding_table(len(values).bit_length())[start : start + len(values)]
        return np.asarray(np.floor(values, out=values))

    def decode_sum(self, sums: NDArray[np.number], plan: SumPlan, weights: Integers) -> Aggregate:
        """`sums` has each class's sum of the encoded gradients under the terms' `weights`."""
        coefficients = weights * compute_batch_scales(plan.batch_sizes)
        totals = coefficients.sum(axis=0)
        factors = np.divide(1, totals, out=np.zeros(2), where=totals > 0)
        units = factors * self.gradient_norms / TYPICAL_NORM
        gradients = sums * units[:, None]
        # Rounding adds a variance of 1/6 to each term, and the opening 1/12 of the heaviest.
        squares = np.square(weights * units)
        norms = np.where(totals > 0, np.linalg.norm(gradients, axis=1), self.gradient_norms)
        return Aggregate(
            gradients.astype(np.float32),
            (coefficients * factors).astype(np.float32),
            tuple(norms.clip(MIN_GRADIENT_NORM).tolist()),
            tuple((squares.sum(axis=0) / 6 + squares.max(axis=0, initial=0) / 12).tolist()),
        )

    def create_empty_aggregate(self, update_count: int) -> Aggregate:
        """Return the replacement for a sum that wrapped around. It lowers the next scale."""
        positive, negative = (WRAPPED_NORM_FACTOR * norm for norm in self.gradient_norms)
        return Aggregate(
            np.zeros((2, self.encoded_length), np.float32),
            np.zeros((update_count, 2), np.float32),
            (positive, negative),
        )

    def compute_product_units(self, vectors: Vectors) -> NDArray[np.float64]:
        """Return [2, vector_count]: the value of an integer product of 1 at the full scale."""
        return np.outer(np.divide(self.gradient_norms, TYPICAL_NORM), np.reciprocal(vectors.scales))


@lru_cache(maxsize=8)  # Jobs of several models alternate.
def _create_rounding_table(length_bits: int) -> NDArray[np.float32]:
    return np.random.default_rng(0).random((1 << length_bits) + _ROUNDING_OFFSET_COUNT, np.float32)
