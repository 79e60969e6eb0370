"""Confidence intervals of an AUC, and of the difference between two models on the same rows.

AUC is the mean, over either class, of each row's placement: the share of the other class that the
row is ranked correctly against. Its variance is the sum over the classes of var(placement) / count
(DeLong, DeLong and Clarke-Pearson, Biometrics 44, 1988). Rows count as independent, unless the
caller knows their clusters, such as cards.

Few rows often lack the rare, badly ranked ones, so that variance is then too small. Both intervals
allow for that, and tend to DeLong's with more rows. See journal/decisions/auc-intervals.md.
"""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

NORMAL_QUANTILE = 1.959964  # For a two-sided 95% interval.
# The prior for var(placement) / (AUC (1 - AUC)), which is at most 1, and its weight in rows.
_PRIOR_DISPERSION, _PRIOR_ROW_COUNT = 0.6, 10

ClassScores = tuple[NDArray[np.float32], NDArray[np.float32]]  # Positive, negative.
Placements = NDArray[np.float64]
ClusterIds = NDArray[np.uint64]  # Of the positive rows, and then of the negative ones.


class Estimate(msgspec.Struct, frozen=True):
    """`low` and `high` bound the 95% confidence interval."""

    value: float
    standard_error: float
    low: float
    high: float


def estimate_auc(
    positive: NDArray[np.float32],
    negative: NDArray[np.float32],
    cluster_ids: ClusterIds | None = None,
) -> Estimate:
    """The interval is Wilson's score interval, for the row count that gives the same variance."""
    placements = _compute_placements(positive, negative)
    auc, design_effect = (
        float(placements[0].mean()),
        _compute_design_effect(placements, cluster_ids),
    )
    error = _compute_standard_error(placements) * math.sqrt(design_effect)
    if min(len(positive), len(negative)) == 1:
        return Estimate(auc, error, 0.0, 1.0)
    ratio = 0.0  # NORMAL_QUANTILE**2 divided by that row count.
    for rows in placements:
        squares = len(rows) * float(rows.var()) / (auc * (1 - auc) or 1)
        # Rows without any misranked pair say nothing about the dispersion.
        degrees = (len(rows) - 1) * (0 < auc < 1) + _PRIOR_ROW_COUNT
        dispersion = (squares + _PRIOR_ROW_COUNT * _PRIOR_DISPERSION) / degrees
        ratio += NORMAL_QUANTILE**2 * design_effect * dispersion / len(rows)
    return _add_wilson_interval(auc, error, ratio)


def estimate_share(values: NDArray[Any], cluster_ids: ClusterIds | None = None) -> Estimate | None:
    """Return the mean of `values`, which are from 0 to 1. None stands for no rows."""
    if not len(values):
        return None
    share, count = float(values.mean()), len(values) / _compute_design_effect([values], cluster_ids)
    error = math.sqrt(max(share * (1 - share), 0) / count)
    return _add_wilson_interval(share, error, NORMAL_QUANTILE**2 / count)


def _add_wilson_interval(share: float, error: float, ratio: float) -> Estimate:
    center = (share + ratio / 2) / (1 + ratio)
    margin = math.sqrt(ratio * share * (1 - share) + ratio**2 / 4) / (1 + ratio)
    return Estimate(
        share, error, min(max(center - margin, 0.0), share), max(min(center + margin, 1.0), share)
    )


def compare_auc(
    first: ClassScores, second: ClassScores, cluster_ids: ClusterIds | None = None
) -> Estimate:
    """Return AUC(`second`) - AUC(`first`). Both score the same rows in the same order."""
    first_positive, first_negative = _compute_placements(*first)
    positive, negative = _compute_placements(*second)
    differences = positive - first_positive, negative - first_negative
    value, error = float(differences[0].mean()), _compute_standard_error(differences)
    error *= math.sqrt(_compute_design_effect(differences, cluster_ids))
    # One more row could move the difference this far, unless the models have the same scores.
    row_effect = 0.0 if all(map(np.array_equal, first, second)) else 1 / min(map(len, differences))
    inner_margin = math.hypot(NORMAL_QUANTILE * error, row_effect)
    # Too few rows on which the models disagree understate both `value` and `error`.
    outer_margin = NORMAL_QUANTILE * math.hypot(error, row_effect)
    low = value - (inner_margin if value > 0 else outer_margin)
    high = value + (inner_margin if value < 0 else outer_margin)
    return Estimate(value, error, max(low, -1.0), min(high, 1.0))


def _compute_placements(
    positive: NDArray[np.float32], negative: NDArray[np.float32]
) -> tuple[Placements, Placements]:
    return compute_shares_below(positive, negative), 1 - compute_shares_below(negative, positive)


def compute_shares_below(scores: NDArray[np.float32], others: NDArray[np.float32]) -> Placements:
    """A tie counts as one half."""
    others = np.sort(others)
    ranks = np.searchsorted(others, scores, "left") + np.searchsorted(others, scores, "right")
    return np.asarray(ranks / (2 * len(others)))


def _compute_design_effect(classes: Sequence[Placements], cluster_ids: ClusterIds | None) -> float:
    """Return the factor of at least 1 by which correlation within clusters raises the variance."""
    if cluster_ids is None:
        return 1.0
    terms = np.concatenate([(rows - rows.mean()) / len(rows) for rows in classes])
    sums = np.bincount(np.unique(cluster_ids, return_inverse=True)[1], terms)
    if not 0 < (degrees := len(sums) - 1) < len(terms) - 1:
        return 1.0
    # Few clusters, such as a week's days, need Bessel's correction and Student's quantile. This is
    # the Cornish-Fisher series of that quantile's ratio to the normal one.
    square = NORMAL_QUANTILE**2
    ratio = 1 + (square + 1) / (4 * degrees) + (5 * square**2 + 16 * square + 3) / (96 * degrees**2)
    variance = float(sums @ sums) * len(sums) / degrees * ratio**2
    return max(variance / (float(terms @ terms) or 1), 1.0)


def _compute_standard_error(classes: tuple[Placements, Placements]) -> float:
    # One row has no sample variance, so it gets the largest variance that a placement can have.
    return math.sqrt(sum(rows.var(ddof=1) / len(rows) if len(rows) > 1 else 1 for rows in classes))
