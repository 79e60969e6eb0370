"""The reference screen lowers the weight of members that pull the sum away from the reference.

With the members' weighted mean G_c and the reference gradient R_c of each class c,

    D = sum_c (G_c - R_c)                   the discrepancy
    b_i = sum_c share_ic (g_ic - G_c)       member i's contribution
    z_i = <b_i, D> / standard error

z_i is the derivative of |D|^2 by member i's weight, in units of the reference's sampling error. It
is small for an unusual member whose rows the reference also has. See journal/reference-screen.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector, estimate_norms
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR, RANDOM_VECTOR_COUNT
from fedauc.screening.vectors import TINY

PENALTY_FACTOR = 2**-0.5  # Each unit of penalty multiplies the weight by this.
MAX_PENALTY = 13
PENALTY_PER_Z_SCORE = 1.5
# The z-scores above which the weight falls, at the weights 0 and 1. Lowering a hostile member's
# weight also removes the evidence against it, so the first is lower.
Z_THRESHOLDS = 1.5, 3.5
EXCLUSION_Z_SCORE = 5.0  # A lower z-score leaves the least positive multiplier.
# z-scores are divided by their robust deviation, within these limits. It is small in the first
# rounds, and large if the reference is biased or members are absent.
DEVIATION_LIMITS = 0.5, 2.0


class DiscrepancyScreen:
    name = "reference"
    reason = "its gradients keep pulling the model away from the trusted reference rows"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        if cohort.reference and cohort.shares.any(axis=0).all() and not cohort.is_degraded:
            weights = PENALTY_FACTOR**penalties
            z_scores = _compute_z_scores(cohort, earlier * weights)
            excess = z_scores - np.interp(weights, (0, 1), Z_THRESHOLDS)
            clipped_penalty = round(-np.log(MULTIPLIER_DENOMINATOR) / np.log(PENALTY_FACTOR))
            limits = np.where(z_scores > EXCLUSION_Z_SCORE, MAX_PENALTY, clipped_penalty)
            targets = (penalties + np.rint(PENALTY_PER_Z_SCORE * excess)).clip(0, limits)
            # A weight that rose quickly would follow an alternating attack, and so rectify it.
            penalties[:] = np.maximum(targets, penalties - 1.0)
        return np.asarray(PENALTY_FACTOR**penalties)


def _compute_z_scores(cohort: Cohort, multipliers: Vector) -> Vector:
    weights = cohort.shares * multipliers[:, None]
    means = np.einsum("uc,uck->ck", weights / (weights.sum(axis=0) + TINY), cohort.residuals)
    contributions = np.einsum("uc,uck->uk", cohort.shares, cohort.residuals - means)
    products = (contributions * means.sum(axis=0))[:, RANDOM_VECTOR_COUNT:].sum(axis=1)
    z_scores = products / (estimate_norms(contributions) + TINY)
    low, high = np.quantile(z_scores[cohort.shares.any(axis=1)], (0.25, 0.75))
    deviation = (high - low) / 1.35  # The interquartile range of the standard normal distribution.
    return np.asarray(z_scores / np.clip(deviation, *DEVIATION_LIMITS))
