"""The work audit: a member's gradients must be those of the loss that its scores imply.

Between two versions, an honest member's loss changes by the work `mean(g) . (w' - w)`, and also by
`mean(slope) * (s' - s)` summed over its sorted scores (both by the trapezoid rule). A member that
keeps pushing the weights in some direction claims a loss decrease that its scores do not show.
The audit accumulates that difference. It does not depend on how unusual the member's rows are.

The work along the previous step is exact. The work along the next step, which is unknown when
the workers see the gradient, is estimated from the gradient's sketch. Only fresh updates of
consecutive versions can be compared; the scaling audit also covers late ones.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.screening.context import Context
from fedauc.screening.peers import TINY, Cohort, Peers, compute_ramp
from fedauc.screening.statistics import BLOCK_SHARES

DECAY = 0.95
ACCEPTED_DEVIATIONS = 7.0  # In median absolute deviations.
EXCLUDED_DEVIATIONS = 12.0
MAX_STEP_DEVIATIONS = 8.0
MIN_DEVIATION_FACTOR = 0.6
WARMUP_ROUNDS = 8  # A balance of fewer terms is heavy-tailed, so it needs a larger deviation.


class WorkAudit:
    def __init__(self, member_count: int) -> None:
        self._balances = np.zeros((2, member_count), np.float32)
        # Of the previous round. The work is NaN without a fresh update of the class.
        self._forward_work = np.full((2, member_count), np.nan, np.float32)
        self._blocks = np.zeros((2, len(BLOCK_SHARES), member_count), np.float32)
        self._slopes = np.zeros_like(self._blocks)
        self.state = [self._balances, self._forward_work, self._blocks, self._slopes]

    def compute_multipliers(
        self, cohort: Cohort, slopes: FloatArray, is_measurable: NDArray[np.bool_], round_index: int
    ) -> FloatArray:
        """`slopes` is the loss's derivative at each of the cohort's block means.

        `is_measurable` is False for an update with a very large norm. The sketch's error grows
        with the norm, so its work is random, and would keep a returning member excluded.
        """
        indexes = cohort.member_indexes
        score_changes = cohort.block_means - self._blocks.take(indexes, -1)
        loss_changes = BLOCK_SHARES @ ((slopes + self._slopes.take(indexes, -1)) * score_changes)
        work = cohort.step_work + self._forward_work.take(indexes, -1)
        differences: FloatArray = ((work - loss_changes) / 2).astype(np.float32, copy=False)
        self._blocks[..., indexes], self._slopes[..., indexes] = cohort.block_means, slopes

        peers = Peers(
            cohort.shares * (np.isfinite(differences) & (cohort.ages == 0) & is_measurable)
        )
        # The median holds the centre's work and the trapezoid rule's own error.
        differences -= peers.compute_medians(differences)
        # No single update can buy a credit that covers later claims, or a long exclusion.
        limits = MAX_STEP_DEVIATIONS * peers.compute_medians(np.abs(differences))
        differences = differences.clip(-limits, limits)
        # The work shrinks during a job, so an absent member's balance must decay like its peers'.
        self._balances *= DECAY
        balances = self._balances.take(indexes, -1)
        balances += np.where(peers.is_judged, differences, 0)
        self._balances[:, indexes] = balances
        deviations = peers.compute_typical_values(np.abs(balances), MIN_DEVIATION_FACTOR)
        claims = -(peers.shares * balances).sum(axis=0)
        scales = np.hypot(*peers.shares * deviations) + TINY
        ratios = claims / np.maximum(scales, np.abs(claims) / (2 * EXCLUDED_DEVIATIONS))
        ratios *= min(round_index / WARMUP_ROUNDS, 1)
        return compute_ramp(ratios, ACCEPTED_DEVIATIONS, EXCLUDED_DEVIATIONS)

    def record_step(self, cohort: Cohort, context: Context, step: FloatArray) -> None:
        """Estimate each residual's work along `step`, exactly in the previous step's direction."""
        overlap = step @ context.step / (context.step @ context.step + TINY)
        remainder = context.whiten_steps((step - overlap * context.step)[None])
        work = overlap * cohort.step_work + context.compute_sketches(remainder)[0] @ cohort.sketches
        is_fresh = cohort.is_judged & (cohort.ages == 0)
        self._forward_work[:] = np.nan
        self._forward_work[:, cohort.member_indexes] = np.where(is_fresh, work, np.nan)
