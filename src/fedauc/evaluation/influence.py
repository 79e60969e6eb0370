"""Estimates how far 5% of the members move an evaluation's AUC with false scores.

Invariant: no group is left out for its scores. An honest bank under a fraud attack sends the same
counts as a hostile one, and the result must show that attack.

A row's *rank* is the share of the held-out table's other class that has a lower score. The AUC
follows the mean rank of each class, so a group changes it by its share of the rows times its
deviation from the other groups' mean ranks. The screener reads a group's mean rank from its row
counts above secret quantiles. See journal/bugs/evaluation/false-scores-move-the-auc.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics

HOSTILE_SHARE = 0.05  # Of the members.
QUANTILE_COUNT = 12  # Of each class.
MIN_REPORTED_DEVIATION = 0.05  # Of a mean rank.
MAX_RANK_DEVIATION, MIN_STANDARD_ERRORS = 0.5, 4  # The first bounds a rank's standard deviation.
REPORTED_CHANGE_STEP = 0.05  # A more exact change would describe the deviating members.

Floats = NDArray[np.float64]


class ClassGroups(NamedTuple):
    """Each array has one value per group."""

    row_counts: Floats
    enrolled_shares: Floats
    mean_ranks: Floats  # Signed, so that a higher one raises the AUC.

    def compute_changes(self) -> Floats:
        """Return each group's effect on the AUC, or 0 if its deviation is not significant."""
        row_counts, weights = self.row_counts, self.enrolled_shares
        if not weights.any():
            return np.zeros(len(weights))
        median = np.quantile(self.mean_ranks, 0.5, weights=weights, method="inverted_cdf")
        deviations = self.mean_ranks - median
        chance = MIN_STANDARD_ERRORS * MAX_RANK_DEVIATION / np.sqrt(row_counts)
        deviations *= np.abs(deviations) > np.maximum(MIN_REPORTED_DEVIATION, chance)
        return np.asarray(deviations * row_counts / row_counts.sum())


def count_hostile_members(member_count: int) -> int:
    """Under 20 members, no change is stated: there are too few to compare a member with."""
    return math.floor(round(HOSTILE_SHARE * member_count, 9))


def draw_quantile_scores(metrics: Metrics, generator: np.random.Generator) -> NDArray[np.float32]:
    """Return [2, QUANTILE_COUNT]: for each class, stratified quantiles of the other class."""
    thresholds, results = metrics.thresholds, []
    for histogram, tail_shares in [
        (metrics.negative_histogram, [item.false_positive_rate for item in thresholds]),
        (metrics.positive_histogram, [item.recall for item in thresholds]),
    ]:
        edges = np.linspace(*metrics.score_range, len(histogram) + 1)
        scores = np.sort([*edges, *(item.score for item in thresholds)])
        shares = np.sort([0, *np.cumsum(histogram) / sum(histogram), *1 - np.array(tail_shares)])
        levels = (np.arange(QUANTILE_COUNT) + generator.random(QUANTILE_COUNT)) / QUANTILE_COUNT
        results.append(np.interp(levels, shares, scores))
    return np.array(results, np.float32)


def estimate_auc_change(changes: list[Floats], hostile_count: int) -> float:
    """Return the rounded effect of the `hostile_count` groups of each class that have the most."""
    change = max(
        sum(np.sort((sign * item).clip(0))[::-1][:hostile_count].sum() for item in changes)
        for sign in (-1, 1)
    )
    return REPORTED_CHANGE_STEP * round(min(float(change), 1) / REPORTED_CHANGE_STEP)
