"""Every boosting sum has noise in proportion to one row's norm limit: a cell can hold one row.

A job's sums have thousands of cells per row, so noise that leaves them useful cannot hide a row by
itself. Rows hide each other, and the noise grows as the rows with large coefficients become fewer.
Members add it in proportion to their rows, as in `fedauc.training.contract.sum_noise`.
See journal/decisions/rows-in-histograms.md.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import interpolate_table
from fedauc.masking.required_noise import NOISE_MULTIPLIER, SumRows
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows

# The deviation of a sum's noise is this multiple of a row's norm limit, over the class's total
# coefficient in units of the largest one. It is at least `NOISE_MULTIPLIER` times that limit.
NOISE_TIMES_HARD_ROWS, MAX_NOISE_MULTIPLIER = 4000, 16.0
# The maximum hides one row in the counts of 30 jobs. The AUC that it costs falls with the fraud
# rows and with the share of misranked pairs, so the multiplier follows their ratio.
# See journal/bugs/training/counts-reveal-single-rows.md.
MAX_COUNT_MULTIPLIER, ROW_RATIO_PER_COUNT_MULTIPLIER = 2.0, 7e6
# With this many rows, a multiplier of 1 adds about the sampling variance of a leaf's sum.
EQUAL_VARIANCE_ROW_COUNT = 4096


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


def compute_noise_multipliers(
    request: RoundRequest,
    step_rows: Sequence[ScoredRows],
    sample_sizes: NDArray[np.float64],
    weight_ratio: int = 1,
) -> NDArray[np.float64]:
    """Return each class's noise deviation over a row's norm limit.

    The step rows give the mean coefficient, because members could forge their scores.
    """
    pairs = zip(request.tables, step_rows, strict=True)
    means = [interpolate_table(table, rows.scores).mean() for table, rows in pairs]
    hard_row_counts = sample_sizes * means * request.norm_limit / request.max_row_norms
    multipliers = NOISE_TIMES_HARD_ROWS / hard_row_counts.clip(1)
    if request.fold_index is not None:
        auc = float(compute_shares_below(step_rows[0].scores, step_rows[1].scores).mean())
        fraud_count = weight_ratio * sample_sizes[0]  # Weights must not lower this noise.
        multipliers[0] = max(multipliers[0], compute_count_multiplier(fraud_count, auc))
    return np.asarray(multipliers.clip(NOISE_MULTIPLIER, MAX_NOISE_MULTIPLIER))


def compute_count_multiplier(fraud_row_count: float, auc: float) -> float:
    """Return the lowest multiplier of the fraud class in a round that counts values."""
    row_ratio = fraud_row_count / max(1 - auc, 1e-9)
    return min(row_ratio / ROW_RATIO_PER_COUNT_MULTIPLIER, MAX_COUNT_MULTIPLIER)


def count_useful_rows(row_count: float, multiplier: float) -> float:
    """Return the count of rows whose sums without noise would be as precise."""
    return row_count / (1 + EQUAL_VARIANCE_ROW_COUNT * multiplier**2 / row_count)


def create_noise(
    strength: float,
    request: RoundRequest,
    step_rows: Sequence[ScoredRows],
    expected_rows: SumRows,
    sample_sizes: NDArray[np.float64],
    weight_ratio: int = 1,
) -> HistogramNoise | None:
    """`strength` is `sum_noise`. `sample_sizes` are the rows that the members have in memory."""
    if not strength:
        return None
    multipliers = compute_noise_multipliers(request, step_rows, sample_sizes, weight_ratio)
    deviations = np.maximum(
        expected_rows.compute_required_deviations(strength),
        strength * multipliers * np.sqrt(expected_rows.held_row_counts) / sample_sizes,
    )
    fraud, legitimate = (
        ClassNoise(float(norm), float(norm * deviation))
        for norm, deviation in zip(request.max_row_norms, deviations, strict=True)
    )
    return HistogramNoise((fraud, legitimate))
