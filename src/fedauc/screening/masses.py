"""Keeps a few members from holding most of a boosting sum's class.

Invariant: a class's mass is at most `MAX_MASS_RATIO` times the larger of the median member's and
the step rows', apart from `SHARED_BUDGET`.

A term's *mass* is its rows' mean loss coefficient, and the step divides each class by the sum's.
A member with ten times the typical mass therefore has ten times its weight in the step, although
its norm can be within the limits. An honest holder of such rows keeps a fifth of the class.
See journal/bugs/screening/inflated-masses-dominate-a-class.md.
"""

import numpy as np

from fedauc.screening.budget import select_restored
from fedauc.screening.cohort import Vector
from fedauc.screening.correlation import CorrelationInputs, estimate_masses
from fedauc.screening.vectors import TINY

MAX_MASS_RATIO = 1.25
SHARED_BUDGET = 0.05  # Of the class's mass. One row can multiply a small member's.
# The candidates for the limit on a term's excess over that ratio. Half of the weight is at most at
# the median, so the last one always suffices.
EXCESS_LIMITS = np.geomspace(1024, MAX_MASS_RATIO - 1, 64)


def compute_mass_factors(inputs: CorrelationInputs, multipliers: Vector) -> Vector:
    """Return the factors of `multipliers` that clip the largest masses of each class."""
    factors = np.ones(len(multipliers))
    for masses, class_weights, step_mass in zip(
        estimate_masses(inputs).T, inputs.class_weights.T, inputs.step.masses, strict=True
    ):
        if not (weights := class_weights * multipliers * factors).any():
            continue
        median = np.quantile(masses, 0.5, weights=weights, method="inverted_cdf")
        ratios, shares = masses / max(median, step_mass), weights / weights.sum()
        if shares @ ratios <= MAX_MASS_RATIO:
            continue
        excesses = ratios - MAX_MASS_RATIO
        candidates = EXCESS_LIMITS[:, None] / np.maximum(excesses, EXCESS_LIMITS[:, None])
        clipped = candidates[(candidates @ (shares * excesses) <= TINY).argmax()]
        is_restored = select_restored((1 - clipped) * shares * ratios / SHARED_BUDGET)
        factors *= np.where(is_restored, 1, clipped)
    return factors
