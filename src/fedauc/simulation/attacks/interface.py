"""The hooks through which an attack changes a member's rows, counts and messages.

A user's attack, named `module:callable`, is called with a `HostileMember` and returns an `Attack`.
A subclass of `Attack` is such a callable. A member applies its attacks in the order listed.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.rows import MemberRows
from fedauc.errors import FedaucError
from fedauc.masking.codec import UpdateCodec
from fedauc.protocol.member_messages import MemberMessage
from fedauc.simulation.attacks.knowledge import HonestSample, RoundView
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.payload import LocalUpdate


class AttackError(FedaucError):
    """An attack name cannot be resolved, or the attack does not apply to the job's model."""


@dataclass(frozen=True)
class HostileMember:
    name: str
    plan: MemberPlan
    sample: HonestSample
    seed: int  # The same for the whole coalition.
    strength: float | None  # The number after `@` in the attack's name.
    rows: MemberRows  # Before any attack.


class Attack:
    """Changes nothing. Override the hooks that the attack needs."""

    default_strength = 1.0
    # Without it, a boosting round calls no hook that takes a view. Changed rows count there too.
    supports_boosting = False

    def __init__(self, member: HostileMember) -> None:
        self.member = member
        self.strength = self.default_strength if member.strength is None else member.strength

    def is_active(self, view: RoundView) -> bool:
        """Return False to make the member honest for this version."""
        return True

    def change_rows(self, rows: MemberRows) -> MemberRows:
        """Return the rows and declared counts from which the member computes its updates."""
        return rows

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        """Modify `update` in place. The gradient of a class with batch size 0 is not sent."""

    def change_payload(self, payload: bytes, view: RoundView) -> bytes:
        return payload

    def change_integers(
        self, values: NDArray[np.int32], codec: UpdateCodec, view: RoundView
    ) -> None:
        """Modify the encoded gradients in place, after their norm is limited and before masking."""

    def change_message(self, message: MemberMessage) -> list[MemberMessage]:
        """Drop, repeat or replace an outgoing message. The in-process runner sends none."""
        return [message]


class AnyStageAttack(Attack):
    """In a boosting round, its hooks get a `HistogramView`."""

    supports_boosting = True
