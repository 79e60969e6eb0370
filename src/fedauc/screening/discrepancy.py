"""The reference screen lowers the weight of members that pull the sum away from the reference.

For each class c, G_c is the members' weighted mean gradient, R_c the reference gradient, and m(g) a
gradient's mass. The step rescales the classes to equal masses, so the comparison does too:

    D = sum_c (m(R_c) / m(G_c) G_c - R_c)                   the discrepancy
    b_i = sum_c share_ic (g_ic - m(g_ic) / m(G_c) G_c)      member i's contribution
    z_i = <b_i, D> / its standard error

z_i is the derivative of |D|^2 by member i's weight, in units of the reference's sampling error. It
is small for an unusual member whose rows the reference also has. See journal/reference-screen.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector, estimate_norms
from fedauc.screening.interface import RANDOM_VECTOR_COUNT
from fedauc.screening.messages import ReferenceSummary
from fedauc.screening.vectors import TINY

PENALTY_FACTOR = 2**-0.5  # Each unit of penalty multiplies the weight by this.
PENALTY_PER_Z_SCORE = 1.5
# Members that resemble an absent one also have high z-scores, and lowering their weights balances
# the sum. The second limit, and so a finding, needs an outlying z-score of a large contribution.
PENALTY_LIMITS = 6, 13
OUTLIER_INTERQUARTILE_RANGES = 2.5
# The z-scores above which the penalty grows, at 0 and at the first limit. Lowering a hostile
# member's weight also removes the evidence against it, so the second is lower.
Z_THRESHOLDS = 4.5, 0.5
MAX_MASS_RATIO = 16.0
BASIS = slice(RANDOM_VECTOR_COUNT, -1)
MAX_INTERQUARTILE_RANGE = 2.5  # Wider z-scores are rescaled. About 2 with an unbiased reference.


class DiscrepancyScreen:
    name = "reference"
    reason = "its gradients keep pulling the model away from the trusted reference rows"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        if cohort.reference and cohort.shares.any(axis=0).all():
            contributions, discrepancy = compute_contributions(
                cohort, np.array(cohort.reference.products), earlier * PENALTY_FACTOR**penalties
            )
            norms = estimate_norms(contributions) + TINY
            z_scores = contributions[:, BASIS] @ discrepancy[BASIS] / norms
            has_rows = cohort.shares.any(axis=1)
            low, median, high = np.quantile(z_scores[has_rows], (0.25, 0.5, 0.75))
            z_scores -= max(median, 0)  # A biased reference must not lower every weight.
            is_outlier = z_scores > OUTLIER_INTERQUARTILE_RANGES * (high - low)
            is_outlier &= norms >= np.quantile(norms[has_rows], 0.75)
            limits = np.maximum(np.take(PENALTY_LIMITS, is_outlier), penalties)
            z_scores /= max((high - low) / MAX_INTERQUARTILE_RANGE, 1)
            excess = z_scores - np.interp(penalties, (0, PENALTY_LIMITS[0]), Z_THRESHOLDS)
            # A weight that rose quickly would follow an alternating attack, and so rectify it.
            changes = np.rint(PENALTY_PER_Z_SCORE * excess).clip(-1)
            penalties[:] = (penalties + changes * has_rows).clip(0, limits)
        return np.asarray(PENALTY_FACTOR**penalties)


def compute_mass_ratios(masses: NDArray[np.floating], base_masses: NDArray[np.floating]) -> Vector:
    """Return 1 where a base mass is 0, as it is for an objective that does not rescale classes."""
    ratios = np.divide(masses, base_masses, out=np.ones(masses.shape), where=base_masses != 0)
    return np.asarray(ratios.clip(0, MAX_MASS_RATIO))


def _subtract_scaled(products: Vector, base: Vector) -> Vector:
    return np.asarray(products - compute_mass_ratios(products[..., -1:], base[..., -1:]) * base)


def compute_contributions(cohort: Cohort, reference: Vector, multipliers: Vector) -> tuple[Vector, Vector]:
    """Return the products of each b_i, and those of D."""
    weights = cohort.shares * multipliers[:, None]
    means = np.einsum("uc,uck->ck", weights / (weights.sum(axis=0) + TINY), cohort.products)
    discrepancy = -_subtract_scaled(reference, means).sum(axis=0)
    contributions = np.einsum("uc,uck->uk", cohort.shares, _subtract_scaled(cohort.products, means))
    return contributions, discrepancy
