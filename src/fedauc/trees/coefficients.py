"""The rows' coefficients `phi` in a boosting round, and their sampling.

Invariant: both classes' coefficients have equal sums, and a fraud row's is at most 1. For
calibrated scores, the mean of the two classes' sums over a node is then the loss's curvature.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.objectives import PAIRWISE_TAIL_SCALE, compute_pairwise_tail

TAIL_RATIO_PER_ROW_RATIO, MIN_TAIL_RATIO, MAX_TAIL_RATIO = 1.5, 6.0, 45.0
BATCH_ROWS_PER_FRAUD_ROW, MIN_BATCH_ROWS, MAX_BATCH_ROWS = 3, 64_000, 600_000  # Per class.
FLOORS = np.geomspace(0.02, 10, 60)


class RoundCoefficients(NamedTuple):
    tables: NDArray[np.float16]
    floors: tuple[float, float]
    dispersion: float


def compute_round_coefficients(
    histograms: NDArray[np.floating], row_counts: tuple[float, float]
) -> RoundCoefficients:
    """Return the `pairwise-tail` coefficients. See `RoundRequest` for the other two fields."""
    counts = np.maximum(row_counts, 1)
    row_ratio = counts[1] / counts[0]
    # A larger ratio would raise a legitimate row's largest coefficient, and so the noise.
    tail_ratio = np.clip(TAIL_RATIO_PER_ROW_RATIO * row_ratio, MIN_TAIL_RATIO, MAX_TAIL_RATIO)
    positive, negative = histograms.astype(np.float64)
    fraud, legitimate, _ = compute_pairwise_tail(positive, negative, tail_ratio)
    tables = np.array([fraud, legitimate / row_ratio]) / (2 * PAIRWISE_TAIL_SCALE)
    tables = tables.clip(max=np.finfo(np.float16).max)
    batch_rows = np.clip(BATCH_ROWS_PER_FRAUD_ROW * counts[0], MIN_BATCH_ROWS, MAX_BATCH_ROWS)
    sampled_shares = ((tables / FLOORS[:, None, None]).clip(max=1) * histograms).sum(axis=2)
    indexes = (sampled_shares * counts >= batch_rows).sum(axis=0)
    floors = FLOORS[indexes.clip(max=len(FLOORS) - 1)]
    weights = tables * histograms + 1e-30
    dispersion = np.average(np.maximum(tables, floors[:, None]), axis=1, weights=weights).sum()
    return RoundCoefficients(
        tables.astype(np.float16), (float(floors[0]), float(floors[1])), float(dispersion)
    )
