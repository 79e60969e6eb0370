"""The members' row counts, their screening multipliers, and which of them a round has."""

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import MAX_SMALL_BATCH_RATIO
from fedauc.screening.admission import (
    compute_depleted_weights,
    compute_unenrolled_limits,
    convert_row_ceilings,
    estimate_class_weights,
)
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR
from fedauc.training.contract.payload import MAX_BATCH_ROWS

# With two live replicas, only suspects are screened in small groups, which reveal more about their
# rows. Hostile members that wait until that ends void a large group once in nine rounds.
SUSPECT_ROUND_COUNT = 8
DOMINANCE_RATIO = (
    9  # Of one member's weight to all others'. Above it, a sum is nearly its gradient.
)
_MEMBER_DTYPE = np.dtype(
    [
        ("row_counts", "<u4", 2),
        ("has_reported", "?"),
        ("is_present", "?"),
        ("removed_share", "<f2"),
        ("suspect_round_count", "u1"),
    ]
)


class Participation:
    def __init__(self, row_ceilings: list[tuple[int, int] | None], state: bytes) -> None:
        """Start a job, or resume from the result of `encode_state`."""
        self._row_ceilings = convert_row_ceilings(row_ceilings)
        data = bytearray(state or _MEMBER_DTYPE.itemsize * len(row_ceilings))
        self._members = np.frombuffer(data, _MEMBER_DTYPE)
        self.class_weights = self._estimate_class_weights()

    def record_updates(
        self, member_indexes: NDArray[np.int64], row_counts: NDArray[np.int64]
    ) -> float:
        """Return the share of the members that are in this round or the last, but not in both."""
        members = self._members
        was_present = members["is_present"].copy()
        members["is_present"] = False
        members["is_present"][member_indexes] = members["has_reported"][member_indexes] = True
        members["row_counts"][member_indexes] = row_counts
        self.class_weights = self._estimate_class_weights()
        return self._compute_share(was_present != members["is_present"])

    def compute_class_totals(self) -> NDArray[np.float64]:
        return np.asarray(self.class_weights.sum(axis=0))

    def estimate_missing_share(self, usual_rows: NDArray[np.float64]) -> float:
        """Return the larger share of a class that absent, screened or depleted members withhold.

        A member with neither ceilings nor a declared row may hold any share, so the result is 1.
        """
        if (np.isnan(self._row_ceilings[:, 0]) & ~self._members["row_counts"].any(axis=1)).any():
            return 1.0
        return float(self.compute_missing_shares(usual_rows).max())

    def compute_missing_shares(self, usual_rows: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return that share for each class, without the members whose rows are unknown."""
        row_counts = self._members["row_counts"].astype(np.float64)
        depleted_weights = compute_depleted_weights(row_counts, self._row_ceilings, usual_rows)
        totals = np.maximum(self.class_weights, depleted_weights).sum(axis=0)
        missing_rows = totals - self.count_accepted_rows(is_present_only=True)
        return np.asarray(missing_rows / totals.clip(1))

    def get_declared_rows(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the class weights and the row counts, with 0 for a member that never reported."""
        weights = self.class_weights * self._members["has_reported"][:, None]
        return weights, self._members["row_counts"].astype(np.float64)

    def has_declared_rows(self) -> bool:
        return bool(self._members["has_reported"].any())

    def has_unknown_rows(self) -> bool:
        """Return whether a member has neither enrolled ceilings nor declared row counts."""
        return bool((np.isnan(self._row_ceilings[:, 0]) & ~self._members["has_reported"]).any())

    def list_absent_members(self) -> list[int]:
        return np.flatnonzero(~self._members["is_present"]).tolist()

    def compute_absent_share(self) -> float:
        """Return the absent members' larger share of a class, or 1 if their rows are unknown."""
        return 1.0 if self.has_unknown_rows() else self._compute_share(~self._members["is_present"])

    def find_dominated_classes(self, absent_members: list[int]) -> NDArray[np.bool_]:
        """Return whether one member has nearly all of each class, because others are absent.

        The absent members have at least as much weight as the other present ones, or unknown rows.
        """
        weights = np.delete(self.class_weights, absent_members, axis=0)
        largest = weights.max(axis=0, initial=0)
        others = weights.sum(axis=0) - largest
        is_unknown = np.isnan(self._row_ceilings[:, 0]) & ~self._members["has_reported"]
        # The factor keeps equal weights equal after rounding.
        has_holders = self.class_weights[absent_members].sum(axis=0) > (1 - 1e-6) * others
        has_holders |= is_unknown[absent_members].any()
        return np.asarray(has_holders & (largest > DOMINANCE_RATIO * others))

    def compute_batch_limits(self) -> NDArray[np.int64]:
        """Return the weight limits of a member without ceilings, as batch sizes.

        A limit is rounded up, unless that makes the rows so light that the sum could stay closed.
        """
        row_counts = self.get_declared_rows()[1]
        limits = np.array(compute_unenrolled_limits(row_counts, self._row_ceilings))
        sizes = np.minimum(np.ceil(limits), np.floor(MAX_SMALL_BATCH_RATIO * limits))
        return np.asarray(sizes.clip(1, MAX_BATCH_ROWS), np.int64)

    def record_multipliers(
        self, member_indexes: NDArray[np.int64], multipliers: NDArray[np.float64]
    ) -> None:
        self._members["removed_share"][member_indexes] = 1 - multipliers

    def get_removed_shares(self) -> NDArray[np.float64]:
        return self._members["removed_share"].astype(np.float64)

    def find_distrusted(self, member_indexes: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return whether screening last removed at least half of each member's weight."""
        return np.asarray(self._members["removed_share"][member_indexes] >= 0.5)

    def record_suspects(
        self, member_indexes: NDArray[np.int64], multipliers: NDArray[np.float64]
    ) -> list[int]:
        """Return the members that this round makes suspects."""
        counts = self._members["suspect_round_count"]
        counts[member_indexes] -= counts[member_indexes] > 0
        suspects: list[int] = member_indexes[multipliers <= 1 / MULTIPLIER_DENOMINATOR].tolist()
        counts[suspects] = SUSPECT_ROUND_COUNT
        return suspects

    def find_suspects(self, member_indexes: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return whether each member lost nearly all weight in one of its most recent rounds."""
        return np.asarray(self._members["suspect_round_count"][member_indexes] > 0)

    def compute_suspect_ranks(self, round_index: int) -> NDArray[np.float64]:
        """Rank the newest suspects highest. Those of one round have a lasting, arbitrary order."""
        counts = self._members["suspect_round_count"].astype(np.int64)
        products = np.arange(1, len(counts) + 1) * (1 + round_index + counts)
        return np.asarray(counts + products * 2**0.5 % 1)

    def list_present_rows(self) -> NDArray[np.float64]:
        """Return each member's class weights under its newest multiplier, or 0 if it is absent."""
        multipliers = (1 - self._members["removed_share"]) * self._members["is_present"]
        return np.asarray(multipliers[:, None] * self.class_weights)

    def count_accepted_rows(self, is_present_only: bool = False) -> NDArray[np.float64]:
        """Return the class totals under each member's newest screening multiplier."""
        multipliers = 1 - self._members["removed_share"]
        if is_present_only:
            multipliers *= self._members["is_present"]
        return np.asarray(multipliers @ self.class_weights)

    def compute_accepted_share(self, member_indexes: list[int]) -> float:
        """Return the members' larger share of a class's declared rows that screening accepts."""
        weights = self.get_declared_rows()[0] * (1 - self.get_removed_shares())[:, None]
        return float((weights[member_indexes].sum(axis=0) / weights.sum(axis=0).clip(1)).max())

    def encode_state(self) -> bytes:
        return self._members.tobytes()

    def _compute_share(self, mask: NDArray[np.bool_]) -> float:
        """Return the larger of the shares of the two classes that the members of `mask` hold."""
        return float((mask @ self.class_weights / np.maximum(self.compute_class_totals(), 1)).max())

    def _estimate_class_weights(self) -> NDArray[np.float64]:
        row_counts, has_reported = self._members["row_counts"], self._members["has_reported"]
        return estimate_class_weights(row_counts.astype(float), self._row_ceilings, has_reported)
