"""ByzFL's optimized attacks (Gonzalez et al., 2025), as an outside check of screening.

Name them as `benchmarks.quality.byzfl_attacks:OptimalIpm`, and likewise `OptimalAlie`. In
each version, ByzFL searches for the strength that moves an aggregator furthest from the honest
mean. Its aggregators are stateless, so it searches against the stateless part of our screening:
the limit on residual norms.
"""

import importlib
import importlib.util
import sys
from typing import ClassVar

import numpy as np

from fedauc.screening.norm import MAX_NORM_RATIOS
from fedauc.simulation.attacks.interface import Attack
from fedauc.simulation.attacks.knowledge import BATCH_COUNT, RoundView
from fedauc.training.contract.payload import LocalUpdate

# The package's __init__ imports its image benchmarks and torchvision; the attacks need neither.
sys.modules.setdefault("byzfl", importlib.util.module_from_spec(importlib.util.find_spec("byzfl")))
byzfl_attacks = importlib.import_module("byzfl.attacks")


def average_within_norm_limit(vectors: np.ndarray) -> np.ndarray:
    norms = np.linalg.norm(vectors - vectors[:BATCH_COUNT].mean(axis=0), axis=1)
    return vectors[norms <= MAX_NORM_RATIOS[0] * np.median(norms)].mean(axis=0)


class OptimalIpm(Attack):
    attack_class = byzfl_attacks.Optimal_InnerProductManipulation
    _newest: ClassVar[tuple[RoundView | None, np.ndarray]] = None, np.empty(0)

    def change_update(self, update: LocalUpdate, view: RoundView) -> None:
        if self._newest[0] is not view:  # One search serves the whole coalition.
            attack = self.attack_class(
                average_within_norm_limit, pre_agg_list=[], f=round(0.05 * BATCH_COUNT), delta=1.0
            )
            type(self)._newest = view, attack(view.honest_gradients.reshape(BATCH_COUNT, -1))
        update.gradients[:] = self._newest[1].reshape(2, -1)


class OptimalAlie(OptimalIpm):
    attack_class = byzfl_attacks.Optimal_ALittleIsEnough
