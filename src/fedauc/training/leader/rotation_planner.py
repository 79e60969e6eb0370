"""Decides which terms a round rotates. `training/contract/rotation.py` has the rule.

Invariant: over consecutive rounds that rotate its class, a term's weight factors add up to less
than the count of those rounds plus `ROTATION_PERIOD`, whatever its member sends.

A *slot* is the rotated terms of one class that are due in the same rounds. The slots are fixed, so
the rotation lets differences between sums reveal at most a slot's total.
"""

import math
from hashlib import blake2s
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import MIN_GROUP_ROWS, Integers
from fedauc.screening.admission import convert_row_ceilings
from fedauc.training.contract.rotation import (
    ROTATION_PERIOD,
    Rotation,
    compute_pad_bits,
    derive_rotation_key,
    find_due_members,
)
from fedauc.training.leader.participation import Participation

MAX_TERM_SHARE = 0.0015  # Of a rotated term's ceiling to its class's declared rows.
# The rows exclude those of the slot's largest term.
MIN_SLOT_TERM_COUNT, MIN_SLOT_ROW_COUNT = 8, 4 * MIN_GROUP_ROWS

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]


class RotationPolicy(NamedTuple):
    weight_factor: int  # See `Rotation`.
    max_slot_shares: tuple[float, float]  # Of a slot's ceilings to its class's declared rows.
    max_ceiling: float = math.inf


# The slots differ as their members do. With larger ones, that noise costs AUC where columns
# identify members, most of all in the fraud class (journal/decisions/term-rotation.md).
NETWORK_POLICY = RotationPolicy(ROTATION_PERIOD, (0.005, 0.025))
# A boosting vector covers all rows, so a higher weight would need more noise. Without it, only
# terms that are too small for a rule may rotate, and no legitimate ones: they decide the recall.
BOOSTING_POLICY = RotationPolicy(1, (0.0015, 0), 3 * MIN_GROUP_ROWS)


class RotationState(msgspec.Struct):
    """An empty field has its value at the start of a job."""

    # Fixed by a stage's first round, so that no member can move them in the rounds that favor it.
    ceiling_limits: tuple[int, int] | None = None
    rotating_bits: bytes = b""  # One bit per member that is not exempt.
    has_screener: bool = True  # In the newest round.


class RotationPlanner:
    def __init__(
        self,
        policy: RotationPolicy,
        row_ceilings: list[tuple[int, int] | None],
        min_sum_rows: int,
        state: RotationState,
        job_secret: bytes,
    ) -> None:
        self._policy, self._row_ceilings = policy, convert_row_ceilings(row_ceilings)
        self._min_slot_rows = max(MIN_SLOT_ROW_COUNT, min_sum_rows)
        self._member_indexes = np.arange(len(row_ceilings))
        self._job_secret = job_secret
        self._keys = [derive_rotation_key(job_secret, i) for i in range(len(row_ceilings))]
        self._slots = [find_due_members(i, self._member_indexes) for i in range(ROTATION_PERIOD)]
        self._ceiling_limits = state.ceiling_limits
        self.has_screener = state.has_screener
        bits = np.frombuffer(state.rotating_bits or bytes(len(row_ceilings)), np.uint8)
        self._is_rotating = np.unpackbits(bits)[: len(row_ceilings)].astype(np.bool_)

    def create_state(self) -> RotationState:
        bits = np.packbits(self._is_rotating).tobytes()
        return RotationState(self._ceiling_limits, bits, self.has_screener)

    def find_small_terms(self) -> Mask:
        """Return [member_count, 2]: whether each term is small enough to be rotated."""
        return np.asarray(self._row_ceilings < (self._ceiling_limits or 0))

    def create_rotation(
        self, participation: Participation, is_allowed: Mask | bool, round_index: int
    ) -> Rotation | None:
        """Rotate each class that `is_allowed`, if every slot hides its members' rows.

        The result is None for a job with too few members to fill the slots, or with no secret that
        could hide the exemptions. Without a screener, nothing rotates: large groups already delay
        the first evidence against a member.
        """
        if len(self._keys) < ROTATION_PERIOD * MIN_SLOT_TERM_COUNT or not self._job_secret:
            return None
        limits = np.array(self._ceiling_limits or (0, 0)) * is_allowed * self.has_screener
        is_rotated = self.find_small_terms() & self._is_rotating[:, None]
        rows = participation.list_present_rows() * is_rotated
        for slot_rows in (rows[slot] for slot in self._slots):
            limits *= np.count_nonzero(slot_rows, axis=0) >= MIN_SLOT_TERM_COUNT
            limits *= slot_rows.sum(axis=0) - slot_rows.max(axis=0) >= self._min_slot_rows
        if not limits.any():
            return Rotation()
        # A failover can repeat a round with other exemptions, which must not have the same pad.
        content = round_index.to_bytes(8, "little") + self._is_rotating.tobytes()
        nonce = blake2s(content, key=self._job_secret, digest_size=8).digest()
        exempt_bits = np.packbits(
            ~self._is_rotating ^ compute_pad_bits(self._keys, nonce)
        ).tobytes()
        return Rotation(tuple(limits.tolist()), exempt_bits, self._policy.weight_factor, nonce)

    def compute_weight_factors(self, rotation: Rotation | None, round_index: int) -> Integers:
        """Return [member_count, 2]."""
        arguments = round_index, self._member_indexes, self._row_ceilings, self._keys
        return (rotation or Rotation()).compute_weight_factors(*arguments)

    def record_round(
        self,
        rotation: Rotation | None,
        round_index: int,
        member_indexes: Integers,
        may_rotate: Mask,
        class_totals: Floats,
    ) -> None:
        """`may_rotate` has one value per update.

        An exemption ends only after the member's due round. Its weight would otherwise count both
        in the exempt rounds and in the due round that stands for them.
        """
        if self._ceiling_limits is None:
            fraud, legitimate = map(self._select_ceiling_limit, (0, 1), class_totals)
            self._ceiling_limits = fraud, legitimate
        if rotation and any(rotation.ceiling_limits):
            is_due = find_due_members(round_index, member_indexes)
            may_rotate = may_rotate & (is_due | self._is_rotating[member_indexes])
        self._is_rotating[member_indexes] = may_rotate

    def _select_ceiling_limit(self, class_index: int, class_total: float) -> int:
        """Return the highest limit that `MAX_TERM_SHARE` and the policy allow."""
        limit = min(MAX_TERM_SHARE * class_total, self._policy.max_ceiling)
        for slot in self._slots:
            ceilings = np.sort(self._row_ceilings[slot, class_index])
            is_excess = ceilings.cumsum() >= self._policy.max_slot_shares[class_index] * class_total
            limit = ceilings.min(where=is_excess, initial=limit)
        return int(limit)
