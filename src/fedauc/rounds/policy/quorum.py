"""The member quorum: a share of the job's members that holds a share of each class's weight.

A member is *depleted* in a class if it declares a small part of its expected rows, as with an empty
or truncated file. Its expected weight then counts as missing, whether or not it reports.

A missing member's declaration cannot be verified. So if it has ceilings, the others are also a
quorum whenever they would be one without that declaration.
"""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import Integers
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import JobStatus
from fedauc.screening.admission import (
    compute_depleted_weights,
    convert_row_ceilings,
    estimate_class_weights,
    list_usual_rows,
)

CLASS_NAMES = ("fraud", "legitimate")
MAX_NAMED_MEMBERS = 10
ROUNDING_TOLERANCE = 1e-9  # Keeps 2/3 of 300 members at 200, and all members' share at 1.


class Quorum:
    """Arrays are indexed by member index."""

    def __init__(
        self,
        spec: JobSpec,
        row_ceilings: list[tuple[int, int] | None],
        member_indexes: Mapping[str, int],
        usual_row_counts: Mapping[int, tuple[int, int]],
    ) -> None:
        """`usual_row_counts` holds declarations of earlier jobs, for members without ceilings."""
        self._names = {index: name for name, index in member_indexes.items()}
        self._spec = spec
        self._row_ceilings = convert_row_ceilings(row_ceilings)
        self._has_ceilings = ~np.isnan(self._row_ceilings[:, 0])
        self._usual_rows = list_usual_rows(row_ceilings, usual_row_counts)
        self._depleted_weights: NDArray[np.float64] | None = None
        self._row_counts = np.zeros_like(self._row_ceilings)
        self._has_declared = np.zeros(len(row_ceilings), np.bool_)
        self._weights: NDArray[np.float64] | None = None
        self._shares: NDArray[np.float64] | None = None  # [2, member_count]
        self._known_quorum: NDArray[np.bool_] | None = None  # Every superset is a quorum too.
        self.is_member = np.zeros(len(row_ceilings), np.bool_)
        self.member_count = self.required_count = 0

    def set_members(self, member_indexes: list[int]) -> None:
        self.is_member[:] = False
        self.is_member[member_indexes] = True
        self.member_count = len(member_indexes)
        fraction = self._spec.quorum_fraction - ROUNDING_TOLERANCE
        self.required_count = max(1, math.ceil(fraction * self.member_count))
        self._clear_caches()

    def declare_row_counts(self, member_indexes: Integers, row_counts: Integers) -> None:
        is_known = self._has_declared[member_indexes].all()
        if not (is_known and np.array_equal(self._row_counts[member_indexes], row_counts)):
            self._row_counts[member_indexes] = row_counts
            self._has_declared[member_indexes] = True
            self._clear_caches()

    def find_shortfall(self, has_reported: NDArray[np.bool_]) -> str | None:
        """Return why the members in `has_reported` are not a quorum, or None if they are."""
        if self._known_quorum is not None and (has_reported >= self._known_quorum).all():
            return None
        count = int(np.count_nonzero(has_reported & self.is_member))
        if count < self.required_count:
            return f"{count} of {self.member_count} members; {self.required_count} are required"
        if not (required := self._spec.quorum_weight_fraction):
            return None
        weights, depleted_weights = self._get_weights(), self._get_depleted_weights()
        shares = _compute_reported_shares(weights, depleted_weights, has_reported)
        if shares.all() and shares.min() >= required - ROUNDING_TOLERANCE:
            self._known_quorum = has_reported.copy()
            return None
        shares = np.maximum(shares, self._compute_shares_by_ceilings(has_reported))
        for name, class_weights, depleted, share in zip(
            CLASS_NAMES, weights.T, depleted_weights.T, shares, strict=True
        ):
            if not class_weights[has_reported].any():
                return f"no member with {name} rows (a member sends none below its min_class_rows)"
            if share < required - ROUNDING_TOLERANCE:
                return (
                    f"members with {share:.1%} of the {name} rows; {required:.0%} is required"
                    + self._describe_depletion(depleted * self._has_declared)
                )
        return None

    def compute_share(self, is_selected: NDArray[np.bool_]) -> float:
        """Return the largest of the selected members' shares: of the members, and of each class."""
        class_shares = self._get_shares() @ is_selected
        return float(max(np.count_nonzero(is_selected) / self.member_count, *class_shares))

    def compute_excess_shares(self) -> NDArray[np.float64]:
        """Return by how much each member's larger class share exceeds an equal share."""
        excess_shares = self._get_shares().max(axis=0) - 1 / self.member_count
        return np.where(excess_shares > ROUNDING_TOLERANCE, excess_shares, 0)

    def describe_sizes(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return each member's larger class share, and its weight in both classes."""
        return self._get_shares().max(axis=0), self._get_weights().sum(axis=1)

    def _get_shares(self) -> NDArray[np.float64]:
        if self._shares is None:
            weights = self._get_weights()
            self._shares = np.ascontiguousarray((weights / weights.sum(axis=0).clip(1e-30)).T)
        return self._shares

    def _clear_caches(self) -> None:
        self._weights = self._depleted_weights = self._shares = self._known_quorum = None

    def _compute_shares_by_ceilings(self, has_reported: NDArray[np.bool_]) -> NDArray[np.float64]:
        """Return the shares as if the missing members with ceilings had never declared rows."""
        has_declared = self._has_declared & (has_reported | ~self._has_ceilings)
        row_counts = self._row_counts * has_declared[:, None]
        weights = self._compute_weights(row_counts, has_declared)
        depleted_weights = self._compute_depleted_weights(row_counts)
        return _compute_reported_shares(weights, depleted_weights, has_reported)

    def _describe_depletion(self, weights: NDArray[np.float64]) -> str:
        indexes = np.argsort(-weights, kind="stable")[: np.count_nonzero(weights)]
        if not len(indexes):
            return ""
        return (
            f" ({join_names([self._names[index] for index in indexes])} sent far fewer such rows "
            "than their ceilings or earlier jobs imply; check their files and min_class_rows, "
            "or enroll their true ceilings)"
        )

    def _get_depleted_weights(self) -> NDArray[np.float64]:
        if self._depleted_weights is None:
            self._depleted_weights = self._compute_depleted_weights(self._row_counts)
        return self._depleted_weights

    def _compute_depleted_weights(self, row_counts: NDArray[np.float64]) -> NDArray[np.float64]:
        weights = compute_depleted_weights(row_counts, self._row_ceilings, self._usual_rows)
        return weights * self.is_member[:, None]

    def _get_weights(self) -> NDArray[np.float64]:
        if self._weights is None:
            self._weights = self._compute_weights(self._row_counts, self._has_declared)
        return self._weights

    def _compute_weights(
        self, row_counts: NDArray[np.float64], has_declared: NDArray[np.bool_]
    ) -> NDArray[np.float64]:
        weights = estimate_class_weights(row_counts, self._row_ceilings, has_declared)
        return weights * self.is_member[:, None]


def _compute_reported_shares(
    weights: NDArray[np.float64],
    depleted_weights: NDArray[np.float64],
    has_reported: NDArray[np.bool_],
) -> NDArray[np.float64]:
    totals = np.maximum(weights, depleted_weights).sum(axis=0)
    return np.asarray(has_reported @ (weights * (depleted_weights == 0)) / totals.clip(1e-30))


def describe_missed_deadline(status: JobStatus) -> str:
    job = status.job
    reason = (
        f"version {job.last_version + 1} was not committed within "
        f"round_deadline_seconds={job.round_deadline_seconds:g}"
    )
    if status.waiting_reason:
        reason += f"; {status.waiting_reason}; missing: {join_names(status.missing_members)}"
    return reason


def join_names(names: list[str]) -> str:
    unlisted_count = len(names) - MAX_NAMED_MEMBERS
    return ", ".join(names[:MAX_NAMED_MEMBERS]) + f" and {unlisted_count} more" * (
        unlisted_count > 0
    )
