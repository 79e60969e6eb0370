"""Members take turns to send the terms that have a negligible share of their class.

Invariant: a rotated term is due in one of `ROTATION_PERIOD` rounds. The broadcast and the member's
enrolled ceilings determine each term's weight factor, so nothing in an update can change it.
See journal/decisions/term-rotation.md.
"""

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedauc.masking.plan import Integers

# With more, screening would need over five rounds to name a member with rotated terms.
ROTATION_PERIOD = 3
# A member that ignores the rotation does not announce it, and so stays exempt.
IGNORABLE_FIELDS = ("rotation",)


class Rotation(msgspec.Struct, frozen=True):
    """A term is rotated if its member is not exempt, and has a ceiling below its class's limit."""

    ceiling_limits: tuple[int, int] = (0, 0)
    exempt_bits: bytes = b""  # One bit per member. Any further members are not exempt.
    weight_factor: int = 1  # Multiplies the weight and the batch of a rotated term that is due.

    def find_rotated_terms(
        self, member_indexes: Integers, row_ceilings: ArrayLike
    ) -> NDArray[np.bool_]:
        """Return [len(member_indexes), 2]. `row_ceilings` has NaN for a member without ceilings."""
        bits = np.append(np.unpackbits(np.frombuffer(self.exempt_bits, np.uint8)), 0)
        is_exempt = bits.take(member_indexes, mode="clip")[:, None] > 0
        return np.asarray(np.less(row_ceilings, self.ceiling_limits) & ~is_exempt)

    def compute_weight_factors(
        self, round_index: int, member_indexes: Integers, row_ceilings: ArrayLike
    ) -> Integers:
        """Return each term's factor: `weight_factor` or 0 if it is rotated, and otherwise 1."""
        factors = self.weight_factor * find_due_members(round_index, member_indexes)[:, None]
        return np.where(self.find_rotated_terms(member_indexes, row_ceilings), factors, 1)


def find_due_members(round_index: int, member_indexes: Integers) -> NDArray[np.bool_]:
    return np.asarray((member_indexes - round_index) % ROTATION_PERIOD == 0)


def compute_member_factors(
    rotation: Rotation | None,
    round_index: int,
    member_index: int,
    row_ceilings: tuple[int, int] | None,
) -> list[int]:
    """Return the weight factor of each of one member's classes."""
    if not (rotation and row_ceilings):
        return [1, 1]
    factors = rotation.compute_weight_factors(round_index, np.array([member_index]), row_ceilings)
    return list(factors[0].tolist())
