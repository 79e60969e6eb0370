"""Members take turns to send the terms that have a negligible share of their class.

Invariant: a rotated term is due in one of `ROTATION_PERIOD` rounds. The broadcast and the member's
enrolled ceilings determine each term's weight factor, so nothing in an update can change it.
A member can read only its own exemption, because another's may show evidence against that member.
See journal/decisions/term-rotation.md.
"""

from collections.abc import Sequence
from hashlib import blake2s

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedauc.masking.plan import Integers
from fedauc.training.contract.interface import MemberPlan

# With more, screening would need over five rounds to name a member with rotated terms.
ROTATION_PERIOD = 3


class Rotation(msgspec.Struct, frozen=True):
    """A term is rotated if its member is not exempt, and has a ceiling below its class's limit."""

    ceiling_limits: tuple[int, int] = (0, 0)
    exempt_bits: bytes = b""  # One bit per member, XOR its `compute_pad_bits` for `nonce`.
    weight_factor: int = 1  # Multiplies the weight and the batch of a rotated term that is due.
    nonce: bytes = b""

    def compute_weight_factors(
        self,
        round_index: int,
        member_indexes: Integers,
        row_ceilings: ArrayLike,
        rotation_keys: Sequence[bytes],
    ) -> Integers:
        """Return each term's factor: `weight_factor` or 0 if it is rotated, and otherwise 1.

        `row_ceilings` has NaN for a member without ceilings.
        """
        is_rotated = np.less(row_ceilings, self.ceiling_limits).reshape(-1, 2)
        if is_rotated.any():
            bits = np.append(np.unpackbits(np.frombuffer(self.exempt_bits, np.uint8)), 0)
            pad_bits = compute_pad_bits(rotation_keys, self.nonce)
            is_rotated &= (bits.take(member_indexes, mode="clip") == pad_bits)[:, None]
        factors = self.weight_factor * find_due_members(round_index, member_indexes)[:, None]
        return np.where(is_rotated, factors, 1)


def derive_rotation_key(job_secret: bytes, member_index: int) -> bytes:
    return blake2s(member_index.to_bytes(4, "little"), key=job_secret, digest_size=16).digest()


def compute_pad_bits(rotation_keys: Sequence[bytes], nonce: bytes) -> NDArray[np.uint8]:
    return np.array([blake2s(key + nonce).digest()[0] & 1 for key in rotation_keys], np.uint8)


def find_due_members(round_index: int, member_indexes: Integers) -> NDArray[np.bool_]:
    return np.asarray((member_indexes - round_index) % ROTATION_PERIOD == 0)


def compute_member_factors(
    rotation: Rotation | None, round_index: int, plan: MemberPlan
) -> list[int]:
    """Return the weight factor of each of one member's classes."""
    if not (rotation and plan.row_ceilings and plan.rotation_key):
        return [1, 1]
    factors = rotation.compute_weight_factors(
        round_index, np.array([plan.member_index]), plan.row_ceilings, [plan.rotation_key]
    )
    return list(factors[0].tolist())
