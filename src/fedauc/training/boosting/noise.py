"""Every boosting sum has noise in proportion to one row's norm limit: a cell can hold one row.

Members add it in proportion to their rows, as in `fedauc.training.sum_noise`.
"""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.masking.required_noise import NOISE_MULTIPLIER, SumRows


class ClassNoise(NamedTuple):
    max_row_norm: float
    row_deviation: float  # Of each row's part of the noise, in each coordinate.


class HistogramNoise(msgspec.Struct, frozen=True):
    classes: tuple[ClassNoise, ClassNoise]

    def compute_unit_deviations(self) -> NDArray[np.float64]:
        return np.array([item.row_deviation / item.max_row_norm for item in self.classes])

    def compute_mean_deviations(self, row_counts: Iterable[float]) -> NDArray[np.float64]:
        """Return the deviation of each class's mean vector of a holder of `row_counts` rows."""
        pairs = zip(self.classes, row_counts, strict=True)
        return np.array([item.row_deviation / count**0.5 if count else 0 for item, count in pairs])

    def add_noise(
        self, vectors: FloatArray, row_counts: Iterable[float], generator: np.random.Generator
    ) -> None:
        """Change in place the mean class `vectors` of a member that holds `row_counts` rows."""
        for vector, deviation in zip(
            vectors, self.compute_mean_deviations(row_counts), strict=True
        ):
            if deviation:
                vector += np.float32(deviation) * generator.standard_normal(len(vector), np.float32)


def create_noise(
    strength: float,
    max_row_norms: Iterable[float],
    expected_rows: SumRows,
    sample_sizes: NDArray[np.float64],
) -> HistogramNoise | None:
    """`strength` is `sum_noise`. `sample_sizes` are the rows that the members have in memory."""
    if not strength:
        return None
    deviations = np.maximum(
        expected_rows.compute_required_deviations(strength),
        strength * NOISE_MULTIPLIER * np.sqrt(expected_rows.held_row_counts) / sample_sizes,
    )
    fraud, legitimate = (
        ClassNoise(float(norm), float(norm * deviation))
        for norm, deviation in zip(max_row_norms, deviations, strict=True)
    )
    return HistogramNoise((fraud, legitimate))
