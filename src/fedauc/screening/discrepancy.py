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
Z_THRESHOLDS = 0.5, 4.5
EXCLUSION_Z_SCORE = 5.0  # A lower z-score leaves the least positive multiplier.
MAX_MASS_RATIO = 16.0


class DiscrepancyScreen:
    name = "reference"
    reason = "its gradients keep pulling the model away from the trusted reference rows"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        if cohort.reference and cohort.shares.any(axis=0).all():
            weights = PENALTY_FACTOR**penalties
            z_scores = _compute_z_scores(
                cohort, np.array(cohort.reference.products), earlier * weights
            )
            clipped_penalty = round(-np.log(MULTIPLIER_DENOMINATOR) / np.log(PENALTY_FACTOR))
            excess = z_scores - np.interp(penalties, (0, clipped_penalty), Z_THRESHOLDS[::-1])
            limits = np.where(z_scores > EXCLUSION_Z_SCORE, MAX_PENALTY, clipped_penalty)
            targets = (penalties + np.rint(PENALTY_PER_Z_SCORE * excess)).clip(0, limits)
            # A weight that rose quickly would follow an alternating attack, and so rectify it.
            penalties[:] = np.maximum(targets, penalties - 1.0)
        return np.asarray(PENALTY_FACTOR**penalties)


def compute_mass_ratios(masses: NDArray[np.floating], base_masses: NDArray[np.floating]) -> Vector:
    """A mass is a class gradient's product with the shift direction. If that is 0, return 1."""
    ratios = np.divide(masses, base_masses, out=np.ones(masses.shape), where=base_masses != 0)
    return np.asarray(ratios.clip(0, MAX_MASS_RATIO))


def _subtract_scaled(products: Vector, base: Vector) -> Vector:
    return np.asarray(products - compute_mass_ratios(products[..., -1:], base[..., -1:]) * base)


def _compute_z_scores(cohort: Cohort, reference: Vector, multipliers: Vector) -> Vector:
    basis = slice(RANDOM_VECTOR_COUNT, -1)
    weights = cohort.shares * multipliers[:, None]
    means = np.einsum("uc,uck->ck", weights / (weights.sum(axis=0) + TINY), cohort.products)
    discrepancy = -_subtract_scaled(reference, means).sum(axis=0)[basis]
    contributions = np.einsum("uc,uck->uk", cohort.shares, _subtract_scaled(cohort.products, means))
    z_scores = contributions[:, basis] @ discrepancy / (estimate_norms(contributions) + TINY)
    # A biased reference must not lower every member's weight.
    return np.asarray(z_scores - max(np.median(z_scores[cohort.shares.any(axis=1)]), 0))
