"""The class weights of a job's members and the member quorum, from docs/reference/guarantees.md."""

import math

import numpy as np
from numpy.typing import NDArray

from fedauc.simulation.checker.records import JobSpec, Update

UNENROLLED_SHARE = 0.01
UNVERIFIED_SHARE = 0.2
DEPLETED_SHARE = 0.25
ROUNDING_TOLERANCE = 1e-6


class ClassWeights:
    """Arrays have the shape [member_count, 2] and follow the newest applied declarations."""

    def __init__(self, row_ceilings: list[tuple[int, int] | None]) -> None:
        self._is_enrolled = np.array([ceilings is not None for ceilings in row_ceilings], bool)
        self._ceilings = np.array([ceilings or (0, 0) for ceilings in row_ceilings], float)
        self._balanced_ceilings = _balance_ceilings(self._ceilings)
        self._has_declared = np.zeros_like(self._is_enrolled)
        self._row_counts = np.zeros_like(self._ceilings)
        self.values = np.zeros_like(self._ceilings)

    def declare_row_counts(self, updates: list[Update]) -> None:
        member_indexes = [update.member_index for update in updates]
        for class_index in (0, 1):
            counts = [update.row_counts[class_index] for update in updates]
            self._row_counts[member_indexes, class_index] = counts
        self._has_declared[member_indexes] = True
        self.values = self._compute_weights(self._row_counts)

    def _compute_weights(self, row_counts: NDArray[np.float64]) -> NDArray[np.float64]:
        values: NDArray[np.float64] = np.minimum(row_counts, self._ceilings)
        if not self._is_enrolled.all():
            for weights, counts in zip(values.T, row_counts.T, strict=True):
                limit = UNENROLLED_SHARE * weights.sum() or _find_unverified_limit(
                    counts[~self._is_enrolled]
                )
                weights[~self._is_enrolled] = np.minimum(
                    counts[~self._is_enrolled], round(limit, 9)
                )
        return values

    def find_quorum_shortfall(
        self, spec: JobSpec, active_indexes: set[int], updates: list[Update]
    ) -> str | None:
        """Return why the senders of `updates` are not a quorum of `active_indexes`, if so."""
        reported = list(active_indexes.intersection([update.member_index for update in updates]))
        required = math.ceil(spec.quorum_fraction * len(active_indexes) - ROUNDING_TOLERANCE)
        if len(reported) < max(1, required):
            return f"{len(reported)} of {len(active_indexes)} members; {required} are required"
        # The declarations of missing members with ceilings count only if they lower the total.
        is_counted = self._has_declared & ~self._is_enrolled
        is_counted[[update.member_index for update in updates]] = True
        shares = np.maximum(
            self._compute_shares(self._has_declared, list(active_indexes), reported),
            self._compute_shares(is_counted, list(active_indexes), reported),
        )
        if (shares < spec.quorum_weight_fraction - ROUNDING_TOLERANCE).any():
            return f"class shares {shares.round(4)}; {spec.quorum_weight_fraction} is required"
        return None

    def find_dominated_classes(self, member_indexes: list[int]) -> NDArray[np.bool_]:
        """Return whether a prompt round of these members must leave each class closed."""
        weights = self._estimate_weights(self._has_declared)
        largest = weights[member_indexes].max(axis=0)
        others = weights[member_indexes].sum(axis=0) - largest
        absent = np.delete(weights, member_indexes, axis=0).sum(axis=0)
        has_unknown_rows = not (self._has_declared | self._is_enrolled).all()
        has_holders = has_unknown_rows | (absent > (1 - ROUNDING_TOLERANCE) * others)
        return np.asarray(has_holders & (largest > 9 * others))

    def _estimate_weights(self, has_declared: NDArray[np.bool_]) -> NDArray[np.float64]:
        values = self._compute_weights(self._row_counts * has_declared[:, None])
        # A member that has declared nothing fills its ceilings as the enrolled members do.
        is_known = has_declared & self._is_enrolled
        known_ceilings = self._ceilings[is_known].sum(axis=0)
        known_rows = values[is_known].sum(axis=0)
        fill = np.divide(known_rows, known_ceilings, out=np.ones(2), where=known_ceilings > 0)
        return np.where(has_declared[:, None], values, self._ceilings * fill)

    def _compute_shares(
        self, has_declared: NDArray[np.bool_], active_indexes: list[int], reported: list[int]
    ) -> NDArray[np.float64]:
        row_counts = self._row_counts * has_declared[:, None]
        weights = self._estimate_weights(has_declared)
        fills = [self._compute_median_fill(row_counts, index) for index in (0, 1)]
        expected, min_rows = self._ceilings * fills, self._balanced_ceilings * fills
        is_depleted = row_counts < (DEPLETED_SHARE - ROUNDING_TOLERANCE) * min_rows
        totals = np.maximum(weights, expected * is_depleted)[active_indexes].sum(axis=0)
        return np.asarray(
            (weights * ~is_depleted)[reported].sum(axis=0) / np.where(totals > 0, totals, 1)
        )

    def _compute_median_fill(self, row_counts: NDArray[np.float64], class_index: int) -> float:
        counts, ceilings = row_counts[:, class_index], self._ceilings[:, class_index]
        is_known = row_counts.any(axis=1) & (ceilings > 0)
        fills = counts[is_known] / ceilings[is_known]
        return min(1.0, float(np.median(fills))) if len(fills) else 1.0


def _balance_ceilings(ceilings: NDArray[np.float64]) -> NDArray[np.float64]:
    """Lower each legitimate ceiling that is over twice that for the member's fraud share."""
    fraud, legitimate = ceilings.T
    min_odds = 1 / (min(max(len(fraud), 2), 20) - 1)
    odds, counts = (fraud / (fraud.sum() - fraud).clip(1)).clip(min_odds), legitimate
    for _ in range(16):
        balanced = odds * (counts.sum() - counts)
        counts = np.where((balanced > 0) & (legitimate > 2 * balanced), balanced, legitimate)
    return np.column_stack([fraud, counts])


def _find_unverified_limit(counts: NDArray[np.float64]) -> float:
    """Return the largest limit at which no limited count exceeds the permitted share."""
    holder_count = int(np.count_nonzero(counts))
    share = max(UNVERIFIED_SHARE, 2 / max(1, holder_count))
    low, high = 0.0, float(counts.max())
    for _ in range(60):
        limit = (low + high) / 2
        if limit <= share * np.minimum(counts, limit).sum():
            low = limit
        else:
            high = limit
    return high
