"""Attacks on the declared counts, the payload format and the timing."""

import numpy as np

from fedauc.simulation.attacks.counts import MAX_ROW_COUNT
from fedauc.simulation.attacks.interface import AnyStageAttack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import LocalUpdate


class CountInflation(AnyStageAttack):
    """Declare `strength` times the true row counts."""

    default_strength = 1000.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        positive, negative = (
            min(round(count * self.strength), MAX_ROW_COUNT) for count in update.row_counts
        )
        update.row_counts = positive, negative


class Malformed(AnyStageAttack):
    """Cycle through NaN and infinite gradients, and truncated, padded and random payloads."""

    def _select_variant(self, view: RoundView) -> int:
        return (view.base_version + self.member.plan.member_index) % 5

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if (variant := self._select_variant(view)) < 2:
            update.gradients[:, 0] = (np.nan, np.inf)[variant]

    def change_payload(self, payload: bytes, view: RoundView) -> bytes:
        match self._select_variant(view):
            case 2:
                return payload[: len(payload) // 2]
            case 3:
                return payload + bytes(2)
            case 4:
                return np.random.default_rng(view.base_version).bytes(len(payload))
        return payload


class Intermittent(AnyStageAttack):
    """Apply the member's other attacks only in one version out of every `strength`."""

    default_strength = 5.0

    def is_active(self, view: RoundView) -> bool:
        return view.base_version % max(round(self.strength), 1) == 0


class Stop(AnyStageAttack):
    """Make the member honest from the base version `strength` on, as after a repair."""

    default_strength = 10.0

    def is_active(self, view: RoundView) -> bool:
        return view.base_version < self.strength
