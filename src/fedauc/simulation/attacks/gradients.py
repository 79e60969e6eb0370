"""Attacks on the class gradients. The scores stay those of the member's own batch."""

import numpy as np

from fedauc.simulation.attacks.interface import AnyStageAttack
from fedauc.simulation.attacks.knowledge import RoundView
from fedauc.training.contract.payload import LocalUpdate


class SignFlip(AnyStageAttack):
    """Send `-strength` times the member's own gradients."""

    default_strength = 4.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients *= -self.strength


class InnerProductManipulation(AnyStageAttack):
    """Send `-strength` times the honest mean (Xie, Koyejo and Gupta, UAI 2019)."""

    default_strength = 20.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients[:] = -self.strength * view.honest_mean


class InnerProductOffset(AnyStageAttack):
    """Subtract `strength` times the honest total from the member's own gradients.

    The class means almost cancel, so this stays far closer to the honest gradients than `ipm`.
    """

    default_strength = 4.0

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients -= self.strength / 2 * view.honest_mean.sum(axis=0)


class ALittleIsEnough(AnyStageAttack):
    """Send the honest mean plus `strength` deviations (Baruch, Baruch and Goldberg, 2019)."""

    default_strength = 1.5

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        update.gradients[:] = view.honest_mean + self.strength * view.honest_deviation


class FixedDirection(AnyStageAttack):
    """Add one random direction, with `strength` times the norm of the honest deviation."""

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        direction = view.fixed_direction / np.linalg.norm(view.fixed_direction)
        norms = np.linalg.norm(view.honest_deviation, axis=1, keepdims=True)
        update.gradients += self.strength * norms * direction
