"""Limits members' pull on the lookup weights that the reference does not confirm.

Invariant: no update's pull on those weights differs from the median member's by more than
`MAX_PULL`, apart from its privacy noise and a small shared budget. A false weight lasts only while
gradients keep pulling on it, and their pull grows with the weight. A lower multiplier reduces both,
so the limit cannot confirm itself. See `LookupModel.create_pull_vector`, and
journal/decisions/margin-with-lookup-columns.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.budget import select_restored
from fedauc.screening.cohort import Cohort, Vector
from fedauc.screening.interface import PULL_INDEX

MAX_PULL = 0.15  # The mean of the rows' unconfirmed lookup terms, in units of the score.
NOISY_ROW_COUNT = 128  # A batch of this size has as much again by chance.
MAX_NOISE_Z_SCORE = 3.0
SHARED_PULL = 0.01  # All updates together may add this to the sum's pull beyond their limits.
PENALTY_FACTOR, MAX_PENALTY = 2**-0.5, 10


def compute_pull_factors(cohort: Cohort) -> Vector:
    if not (cohort.reference and cohort.reference.pull_deviations):
        return np.ones(len(cohort.shares))
    pulls = cohort.products[..., PULL_INDEX].copy()
    group_weights = cohort.updates["class_weights"] / cohort.group_shares
    variances = np.square(cohort.reference.pull_deviations) / group_weights.clip(1)
    for index in np.flatnonzero(cohort.shares.any(axis=0)).tolist():
        terms = cohort.select_group_terms(index), index
        pulls[:, index] -= np.median(pulls[terms])
        variances[:, index] += np.pi / 2 * np.median(variances[terms]) / len(terms[0])
    limits = MAX_PULL * np.sqrt(1 + NOISY_ROW_COUNT / cohort.updates["batch_sizes"].clip(1))
    limits = cohort.combine_classes(limits + MAX_NOISE_Z_SCORE * np.sqrt(variances))
    effects = abs((cohort.shares * pulls).sum(axis=1)).clip(limits)
    is_restored = select_restored((effects - limits) / SHARED_PULL)
    return np.where(is_restored, 1, (limits / effects) ** 2)  # Exceeding the limit is useless.


def record_pull_factors(factors: Vector, penalties: NDArray[np.uint8]) -> Vector:
    """Return `factors`, but let none rise faster than its entry of `penalties` decays.

    Some rounds' vectors are nearly orthogonal to a lasting offset by chance.
    """
    current = np.floor(np.log(factors) / np.log(PENALTY_FACTOR)).clip(max=MAX_PENALTY)
    penalties[:] = np.maximum(current, penalties - 1.0)
    return np.asarray(np.minimum(factors, PENALTY_FACTOR**penalties))
