"""Influence screening: limit each member's accumulated contribution to the gradient.

Batch noise averages out over the rounds and a constant offset does not, so an offset of half of
one batch's noise passes the norm limit and still moves the weights far. A member's *influence* is
the moving average of its applied whitened residuals, in typical residual norms. This layer returns
the largest multiplier that keeps the average's norm within `CLIPPED_RATIO` times the median.

- The classes are added, as in the step. On the inputs that identify an honest member, its two
  class gradients cancel once the model fits its fraud rate.
- The average holds what was applied, so a clipped update cannot offset later ones.
- The limit rises with the member's loss, up to twice. Otherwise an honest member could not resist
  an attack on its pattern, and would then be excluded for its reversed scores.
"""

import math

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.screening.peers import TINY, Cohort, compute_median
from fedauc.screening.statistics import SKETCH_SIZE

DECAY = 0.9  # Per round.
CLIPPED_RATIO = 2.2
MIN_TYPICAL_INFLUENCE = 0.25  # Batch noise alone gives about this much.
LATE_TOLERANCE = 1.5  # In typical residual norms. A late member's average has fewer terms.
MIN_MULTIPLIER = 0.1  # This layer never excludes.


class InfluenceScreen:
    def __init__(self, member_count: int) -> None:
        self._influences = np.zeros((member_count, SKETCH_SIZE), np.float32)
        self._idle_rounds = np.zeros(member_count, np.float32)  # Since the member's last update.
        self.state = [self._influences, self._idle_rounds]

    def compute_multipliers(
        self,
        cohort: Cohort,
        typical_norms: FloatArray,
        other_multipliers: FloatArray,
        loss_ratios: FloatArray,
    ) -> FloatArray:
        """Return factors for `other_multipliers`, the combined result of the other layers."""
        indexes, is_judged = cohort.member_indexes, cohort.is_judged.any(axis=0)
        # The average decays once for each round that a late update's member missed.
        missed_rounds = np.minimum(cohort.ages, self._idle_rounds[indexes], dtype=np.float32)
        self._idle_rounds += 1
        self._idle_rounds[indexes] = 0
        if not is_judged.any():
            return np.ones(len(indexes), np.float32)
        decays = DECAY ** (1 + missed_rounds)
        units = np.hypot(*cohort.shares * typical_norms) + 1e-18
        weights = cohort.shares * ((1 - decays) * other_multipliers / units)
        increments = np.einsum("cu,uck->uk", weights, cohort.fixed_sketches)
        influences = self._influences.take(indexes, 0)
        influences *= decays[:, None]

        # The squared norm of `influences + m * increments` is `a m^2 + 2 b m + c`.
        a = np.vecdot(increments, increments).astype(np.float64)
        b = np.vecdot(influences, increments).astype(np.float64)
        c = np.vecdot(influences, influences).astype(np.float64)
        typical = math.sqrt(
            max(compute_median((a + 2 * b + c)[is_judged]), MIN_TYPICAL_INFLUENCE**2)
        )
        limits = np.hypot(
            CLIPPED_RATIO * typical * np.maximum(loss_ratios, 1), LATE_TOLERANCE * (DECAY - decays)
        )
        roots = (np.sqrt(np.maximum(b**2 + a * (limits**2 - c), 0)) - b) / (a + TINY)
        multipliers = np.where(a > TINY, roots.clip(MIN_MULTIPLIER, 1), 1).astype(np.float32)
        clipped = np.flatnonzero(multipliers < 1)
        increments[clipped] *= multipliers[clipped, None]
        influences += increments
        self._influences[indexes] = influences
        return multipliers
