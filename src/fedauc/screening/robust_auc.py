"""The AUC of members' shared scores, which the threat model's hostile sets cannot move far.

The largest weights are capped first, because few members are hostile.

A score's *placement* is the share of the other class that it ranks correctly against, so a class's
mean placement is the AUC. A group of scores loses weight if its mean placement differs from the
others', in either direction, by more than its sampling error and the members' usual differences.
Its sampling error follows from its weight, which ceilings limit, and not from its score count.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.pool import Segment
from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.screening.admission import compute_share_limit
from fedauc.screening.cohort import HOSTILE_MEMBER_SHARE, Vector

MAX_HOSTILE_WEIGHT_SHARE = 0.4  # Of a class: 30% of its rows, declared at 1.5 times their count.
LIMITED_WEIGHT_SHARE = 0.15
ITERATION_COUNT = 6  # Each improves the other class's distribution, and the center.
MIN_GROUP_COUNT = 5  # Fewer groups do not show how much honest members differ.
MAX_Z_SCORE = 2.0
DECAY_EXPONENT = 4  # Of the weight of a group beyond its tolerance.


def compute_robust_weights(segment: Segment, weights: Vector) -> Vector:
    """Return each group's share of its class, or zeros if a class has none of `weights`."""
    result = np.zeros(len(weights))
    if not (masks := _list_class_masks(segment, weights)):
        return result
    hostile_count = round(HOSTILE_MEMBER_SHARE * len(np.unique(segment.groups["member_index"])))
    fraud, legitimate = (_ClassScores(segment, weights, mask, hostile_count) for mask in masks)
    for iteration in range(ITERATION_COUNT):
        fraud.reweight_groups(legitimate.compute_ranks(), uses_median=iteration == 0)
        legitimate.reweight_groups(1 - fraud.compute_ranks(), uses_median=iteration == 0)
    for mask, scores in zip(masks, (fraud, legitimate), strict=True):
        result[mask] = scores.weights / scores.weights.sum()
    return result


def compute_weighted_auc(segment: Segment, weights: Vector) -> tuple[float, int] | None:
    """Return the AUC and the effective count of fraud scores, or None if a class has no weight."""
    if not (masks := _list_class_masks(segment, weights)):
        return None
    fraud, legitimate = (_ClassScores(segment, weights, mask, 0) for mask in masks)
    auc = np.average(fraud.compute_group_means(legitimate.compute_ranks()), weights=fraud.weights)
    return float(auc), round(fraud.weights.sum() ** 2 / (fraud.weights**2 / fraud.counts).sum())


def _list_class_masks(segment: Segment, weights: Vector) -> list[NDArray[np.bool_]]:
    masks = [(segment.groups["class_index"] == index) & (weights > 0) for index in range(2)]
    return masks if all(mask.any() for mask in masks) else []


def _limit_weights(weights: Vector, hostile_count: int) -> Vector:
    """Cap `weights`, so that any `hostile_count` of them approach `LIMITED_WEIGHT_SHARE` at most.

    If the class has so few holders that a cap could favor the hostile ones, there is none.
    """
    if not 0 < hostile_count < MAX_HOSTILE_WEIGHT_SHARE * len(weights):
        return weights
    return weights.clip(max=compute_share_limit(weights, LIMITED_WEIGHT_SHARE / hostile_count))


class _ClassScores:
    """The groups of one class. A table has one value per score code, from the lowest."""

    def __init__(
        self, segment: Segment, weights: Vector, mask: NDArray[np.bool_], hostile_count: int
    ) -> None:
        counts = segment.groups["score_count"].astype(np.intp)
        self.counts = counts[mask]
        self._may_have_outliers = hostile_count > 0 or len(self.counts) >= MIN_GROUP_COUNT
        self.weights = self._full_weights = _limit_weights(weights[mask], hostile_count)
        self._table_indexes = segment.codes[mask.repeat(counts)].astype(np.intp) + MAX_SCORE_CODE
        self._row_counts = weights[mask] * self._compute_median(self.counts / weights[mask])

    def compute_ranks(self) -> Vector:
        """Return the table of the share of the class's weight below each code. Ties count half."""
        score_weights = (self.weights / self.counts).repeat(self.counts)
        masses = np.bincount(self._table_indexes, score_weights, 2 * MAX_SCORE_CODE + 1)
        return np.asarray((masses.cumsum() - masses / 2) / masses.sum())

    def compute_group_means(self, table: Vector) -> Vector:
        starts = self.counts.cumsum() - self.counts
        return np.asarray(np.add.reduceat(table[self._table_indexes], starts) / self.counts)

    def reweight_groups(self, placements: Vector, uses_median: bool) -> None:
        if not self._may_have_outliers:
            return
        means = self.compute_group_means(placements)
        mean = np.average(means, weights=self.weights)
        variance = np.average(
            self.compute_group_means((placements - mean) ** 2), weights=self.weights
        )
        errors = np.sqrt(variance / self._row_counts)
        deviations = abs(means - (self._compute_median(means) if uses_median else mean))
        heterogeneity = self._compute_median((deviations - errors).clip(0))
        # One row of a group may have any placement.
        tolerances = MAX_Z_SCORE * (errors + heterogeneity) + 1 / self._row_counts
        self.weights = self._full_weights / (deviations / tolerances).clip(1) ** DECAY_EXPONENT

    def _compute_median(self, values: Vector) -> float:
        return float(np.quantile(values, 0.5, weights=self._full_weights, method="inverted_cdf"))
