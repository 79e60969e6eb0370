"""The checker's own rule for rotated terms, from docs/reference/formats-training.md."""

from hashlib import blake2s

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.simulation.checker.masked_sum import Payload
from fedauc.simulation.checker.records import VersionCommitted
from fedauc.simulation.checker.sum_noise import decode_row_deviations

ROTATION_PERIOD = 3
MAX_TERM_SHARE = 0.0015
WEIGHT_FACTORS = {"network": ROTATION_PERIOD, "counting": 1, "rules": 1}


class _Rotation(msgspec.Struct):
    ceiling_limits: tuple[int, int] = (0, 0)
    exempt_bits: bytes = b""
    weight_factor: int = 1
    nonce: bytes = b""


class _Broadcast(msgspec.Struct):
    kind: str
    round_index: int
    rotation: _Rotation = msgspec.field(default_factory=_Rotation)


class RotationChecker:
    """Receives every round of one job, in order."""

    def __init__(self, row_ceilings: list[tuple[int, int] | None], secret: bytes) -> None:
        indexes = (index.to_bytes(4, "little") for index in range(len(row_ceilings)))
        self._keys = [blake2s(index, key=secret, digest_size=16).digest() for index in indexes]
        self._ceilings = np.array([item or (np.inf, np.inf) for item in row_ceilings], float)
        self._limits: dict[tuple[bool, int], int] = {}  # The first positive, by stage and class.

    def compute_weight_factors(self, broadcast: bytes) -> NDArray[np.int64]:
        """Return [member_count, 2]."""
        decoded = msgspec.msgpack.decode(broadcast, type=_Broadcast)
        rotation, indexes = decoded.rotation, np.arange(len(self._ceilings))
        bits = np.unpackbits(np.frombuffer(rotation.exempt_bits, np.uint8))
        is_rotated = self._ceilings < rotation.ceiling_limits
        for index, (key, bit) in enumerate(zip(self._keys, bits, strict=False)):
            is_rotated[index] &= blake2s(key + rotation.nonce).digest()[0] % 2 == bit
        is_due = indexes % ROTATION_PERIOD == decoded.round_index % ROTATION_PERIOD
        return np.where(is_rotated, rotation.weight_factor * is_due[:, None], 1)

    def find_violation(
        self,
        record: VersionCommitted,
        payloads: list[Payload],
        broadcast: bytes,
        is_waiting_round: bool,
    ) -> str | None:
        if error := self._check_limits(broadcast, is_waiting_round):
            return error
        indexes = np.array([update.member_index for update in record.updates])
        factors = self.compute_weight_factors(broadcast)[indexes]
        has_rows = np.array([payload.row_counts for payload in payloads]) > 0
        has_batch = np.array([payload.batch_sizes for payload in payloads]) > 0
        if (has_rows & ~has_batch & (factors > 0)).any():
            return "has an update that lacks a term which is due"
        levels = np.frombuffer(record.masking.levels, np.uint8).reshape(factors.shape)
        if levels[factors == 0].any():
            return "has a term that is not due"
        skipped_members = indexes[has_rows.any(axis=1) & ~(has_rows * factors).any(axis=1)]
        if record.snapshot.skipped_members != skipped_members.tolist():
            return f"lists other skipped members than {skipped_members.tolist()}"
        return None

    def _check_limits(self, broadcast: bytes, is_waiting_round: bool) -> str | None:
        decoded = msgspec.msgpack.decode(broadcast, type=_Broadcast)
        limits, factor = decoded.rotation.ceiling_limits, decoded.rotation.weight_factor
        is_enrolled = np.isfinite(self._ceilings)
        # A member without ceilings has at most 1% of the enrolled rows.
        totals = self._ceilings.sum(0, where=is_enrolled) * (1 + (~is_enrolled).sum(0) / 100)
        for index in np.flatnonzero(limits).tolist():
            if is_waiting_round:
                return "rotates terms in a waiting round"
            first_limit = self._limits.setdefault((decoded.kind == "network", index), limits[index])
            if limits[index] != first_limit or first_limit > MAX_TERM_SHARE * totals[index]:
                return f"has the ceiling limits {limits}"
            is_noisy = decode_row_deviations(broadcast)[index] > 0
            if factor != WEIGHT_FACTORS[decoded.kind] or (is_noisy and factor > 1):
                return f"has the weight factor {factor} in class {index}"
        return None
