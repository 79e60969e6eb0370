"""Holders of a new fraud pattern keep half of their weight, as far as that cannot bias the sum.

The model scores a new pattern as legitimate, so its holder's gradient is large, and a lower weight
keeps it so. No screen can tell such rows from false ones: a hostile member can hold the same rows.
So all members that look like holders share one budget, which bounds their joint effect on the sum.
See journal/decisions/unconfirmed-patterns.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector
from fedauc.screening.scores import find_false_scores

HOLDER_KEY = "patterns"  # Of each member's `had_poor_fit` flag, among the screens' penalties.
MAX_RESTORED_MULTIPLIER = 1 / 2
MAX_RESTORED_SHARE = 0.01  # Of the fraud class's weight.
MAX_RESTORED_ERROR_RATIO = 0.5  # Of the holders' residual norms to the sum's sampling error.
MIN_EXPECTED_ROW_COUNT = 5.0  # One reference in 150 lacks a pattern with that many expected rows.

Mask = NDArray[np.bool_]


def find_possible_patterns(cohort: Cohort) -> Mask:
    """Return which updates differ from the reference mainly in a fraud class that rows can give."""
    is_impossible = (cohort.find_negative_masses() | find_false_scores(cohort)).any(axis=1)
    fraud_norms, legitimate_norms = (cohort.shares * cohort.residual_norms).T
    is_possible = (fraud_norms > legitimate_norms) & ~_find_poor_fits(cohort)[:, 1]
    is_possible &= ~is_impossible & ~cohort.is_grouped[:, 0]
    return np.asarray(is_possible & bool(cohort.reference))


def record_holders(
    cohort: Cohort, is_possible: Mask, multipliers: Vector, had_poor_fit: NDArray[np.uint8]
) -> Mask:
    """Return the holders, and flag in `had_poor_fit` those that need the budget.

    A flagged member stays a holder while it needs the budget, although the model fits its pattern.
    """
    is_lowered, has_poor_fit = multipliers < MAX_RESTORED_MULTIPLIER, _find_poor_fits(cohort)[:, 0]
    had_poor_fit |= is_possible & has_poor_fit & is_lowered
    return is_possible & (has_poor_fit | (is_lowered & (had_poor_fit > 0)))


def find_rare_patterns(cohort: Cohort) -> Mask:
    """Return which updates have a possible loss, and rows that the reference can lack by chance."""
    if not (reference := cohort.reference):
        return np.zeros(len(cohort.shares), bool)
    max_mass = 3 * reference.high_masses[0] - 2 * abs(reference.products[0][-1])
    is_rare = cohort.shares[:, 0] < MIN_EXPECTED_ROW_COUNT / reference.fraud_row_count
    return np.asarray(is_rare & (abs(cohort.products[:, 0, -1]) <= max_mass))


def compute_min_multipliers(cohort: Cohort, is_restored: Mask) -> Vector:
    """Divide the budget equally among `is_restored`, as far as each needs it. Others get 0."""
    multipliers = np.zeros(len(is_restored))
    if cohort.reference and is_restored.any():
        max_norm = MAX_RESTORED_ERROR_RATIO * cohort.reference.error_norm
        norm_costs = cohort.combine_classes(cohort.residual_norms) / max_norm
        costs = np.maximum(norm_costs, cohort.shares[:, 0] / MAX_RESTORED_SHARE)[is_restored]
        needs = np.sort(MAX_RESTORED_MULTIPLIER * costs)
        limit = ((1 + needs - needs.cumsum()) / np.arange(len(needs), 0, -1)).max()
        multipliers[is_restored] = (limit / costs).clip(max=MAX_RESTORED_MULTIPLIER)
    return multipliers


def _find_poor_fits(cohort: Cohort) -> Mask:
    high_masses = cohort.reference.high_masses if cohort.reference else np.inf
    limits = np.minimum(cohort.compute_fit_limits(), high_masses)
    return np.asarray((cohort.masses > limits) & (cohort.shares > 0))
