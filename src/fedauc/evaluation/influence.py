"""Limits how far 5% of the members move an evaluation's AUC with false scores.

Invariant: no group moves the AUC by more than its members' enrolled share of the class, unless its
rows rank like the others', or all such groups together add under `MAX_EXCESS_CHANGE`.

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
MAX_EXCESS_CHANGE = 0.01  # Of the AUC, per class.
MIN_EXCLUDED_DEVIATION, MIN_REPORTED_DEVIATION = 0.15, 0.05  # Of a mean rank.
MAX_RANK_DEVIATION, MIN_STANDARD_ERRORS = 0.5, 4  # The first bounds a rank's standard deviation.
REPORTED_CHANGE_STEP = 0.05  # A more exact change would describe the deviating members.

Floats = NDArray[np.float64]


class ClassGroups(NamedTuple):
    """Each array has one value per group."""

    row_counts: Floats
    enrolled_shares: Floats
    mean_ranks: Floats  # Signed, so that a higher one raises the AUC.

    def compute_changes(self, is_kept: NDArray[np.bool_], min_deviation: float) -> Floats:
        """Return each group's effect on the AUC, or 0 if its deviation is not significant."""
        row_counts, weights = self.row_counts * is_kept, self.enrolled_shares * is_kept
        if not weights.any():
            return np.zeros(len(weights))
        median = np.quantile(self.mean_ranks, 0.5, weights=weights, method="inverted_cdf")
        deviations = self.mean_ranks - median
        chance = MIN_STANDARD_ERRORS * MAX_RANK_DEVIATION / np.sqrt(self.row_counts)
        deviations *= np.abs(deviations) > np.maximum(min_deviation, chance)
        return np.asarray(deviations * row_counts / row_counts.sum())


def count_hostile_members(member_count: int) -> int:
    """Under 20 members, nobody is limited: there are too few others to compare a member with."""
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


def find_excessive_groups(groups: ClassGroups, hostile_count: int) -> NDArray[np.bool_]:
    """Mark up to `hostile_count` groups. Leaving one out raises the others' shares of the rows."""
    is_kept = np.ones(len(groups.row_counts), np.bool_)
    for excluded_count in range(hostile_count):
        changes = np.abs(groups.compute_changes(is_kept, MIN_EXCLUDED_DEVIATION))
        excesses = np.sort(excess := (changes - groups.enrolled_shares).clip(0))[::-1]
        if excesses[: hostile_count - excluded_count].sum() <= MAX_EXCESS_CHANGE:
            break
        is_kept[excess.argmax()] = False
    return ~is_kept


def estimate_auc_change(changes: list[Floats], hostile_count: int) -> float:
    """Return the rounded effect of the `hostile_count` groups of each class that have the most."""
    change = max(
        sum(np.sort((sign * item).clip(0))[::-1][:hostile_count].sum() for item in changes)
        for sign in (-1, 1)
    )
    return REPORTED_CHANGE_STEP * round(min(float(change), 1) / REPORTED_CHANGE_STEP)
