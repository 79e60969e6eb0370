"""Limit a member's other attacks to some stages, whose first versions differ from job to job."""

from fedauc.simulation.attacks.histogram_view import HistogramView
from fedauc.simulation.attacks.interface import AnyStageAttack
from fedauc.simulation.attacks.knowledge import RoundView

STAGES = {
    "in_network": f"{__name__}:NetworkRounds",
    "in_boosting": f"{__name__}:BoostingRounds",
    "in_counts": f"{__name__}:CountingRounds",
    "in_rules": f"{__name__}:RuleRounds",
}


class NetworkRounds(AnyStageAttack):
    def is_active(self, view: RoundView) -> bool:
        return not isinstance(view, HistogramView)


class BoostingRounds(AnyStageAttack):
    def is_active(self, view: RoundView) -> bool:
        return isinstance(view, HistogramView)


class CountingRounds(AnyStageAttack):
    """Attack the first `strength` folds."""

    default_strength = 3.0

    def is_active(self, view: RoundView) -> bool:
        fold_index = view.request.fold_index if isinstance(view, HistogramView) else None
        return fold_index is not None and fold_index < self.strength


class RuleRounds(AnyStageAttack):
    def is_active(self, view: RoundView) -> bool:
        return isinstance(view, HistogramView) and view.request.fold_index is None
