"""Confidence intervals of an AUC, and of the difference between two models on the same rows.

AUC is the mean, over either class, of each row's placement: the share of the other class that the
row is ranked correctly against. Its variance is the sum over the classes of var(placement) / count
(DeLong, DeLong and Clarke-Pearson, Biometrics 44, 1988). Rows are assumed to be independent.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

NORMAL_QUANTILE = 1.959964  # For a two-sided 95% interval.

ClassScores = tuple[NDArray[np.float32], NDArray[np.float32]]  # Positive, negative.
Placements = NDArray[np.float64]


class Estimate(msgspec.Struct, frozen=True):
    """`low` and `high` bound the 95% confidence interval."""

    value: float
    standard_error: float
    low: float
    high: float


def estimate_auc(positive: NDArray[np.float32], negative: NDArray[np.float32]) -> Estimate:
    return _estimate_mean(*_compute_placements(positive, negative), lower_bound=0.0)


def compare_auc(first: ClassScores, second: ClassScores) -> Estimate:
    """Return AUC(`second`) - AUC(`first`). Both score the same rows in the same order."""
    first_positive, first_negative = _compute_placements(*first)
    positive, negative = _compute_placements(*second)
    return _estimate_mean(positive - first_positive, negative - first_negative, lower_bound=-1.0)


def _compute_placements(
    positive: NDArray[np.float32], negative: NDArray[np.float32]
) -> tuple[Placements, Placements]:
    return compute_shares_below(positive, negative), 1 - compute_shares_below(negative, positive)


def compute_shares_below(scores: NDArray[np.float32], others: NDArray[np.float32]) -> Placements:
    """A tie counts as one half."""
    others = np.sort(others)
    ranks = np.searchsorted(others, scores, "left") + np.searchsorted(others, scores, "right")
    return np.asarray(ranks / (2 * len(others)))


def _estimate_mean(positive: Placements, negative: Placements, lower_bound: float) -> Estimate:
    value = float(positive.mean())
    # One row has no sample variance, so it gets the largest variance that a placement can have.
    error = math.sqrt(
        sum(rows.var(ddof=1) / len(rows) if len(rows) > 1 else 1 for rows in (positive, negative))
    )
    margin = NORMAL_QUANTILE * error
    return Estimate(value, error, max(value - margin, lower_bound), min(value + margin, 1.0))
