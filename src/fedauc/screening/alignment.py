"""Finds colluders in the boosting stage, whose offsets are too small for a limit on norms.

Invariant: no member's contribution stays aligned with the rest of the sum's class difference.
Sampling errors and regional differences are not aligned with it, and a coalition's offset is.
A penalty is a moving sum of the member's cosines with it, so an offset keeps only the weight at
which it is a small part of the sum. See journal/decisions/screening-histograms.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Vector
from fedauc.screening.vectors import TINY

PENALTY_PER_COSINE, PENALTY_DECAY = 32, 31 / 32
# The weight falls from 1 to 1/16 between these penalties. The first is a lasting cosine of 0.09,
# which an honest member with a region of its own reaches.
PENALTY_RANGE, LOG_FACTORS = (96, 176), (0, -4)
# A member's own half counts, as in a likelihood ratio. But one with this share of a class can
# hold a signal alone, so only the other members' sum is evidence against it.
LARGE_SHARE = 0.05
CONFIRMED_EVIDENCE = -1.0
TOLERATED_OPPOSITION = 0.2  # Colluders could otherwise cancel every proposed value.


def compute_alignment_factors(penalties: NDArray[np.uint8]) -> Vector:
    return np.asarray(2 ** np.interp(penalties, PENALTY_RANGE, LOG_FACTORS))


def compute_alignment_penalties(factors: NDArray[np.floating]) -> NDArray[np.uint8]:
    """Return the least penalties that give `factors`, or the lowest factor."""
    penalties = np.interp(-np.log2(factors), np.negative(LOG_FACTORS), PENALTY_RANGE)
    return np.asarray(np.rint(penalties * (factors < 1)), np.uint8)


def record_alignments(
    penalties: NDArray[np.uint8],
    products: Vector,
    weights: Vector,
    typical_norms: Vector,
    oppositions: Vector,
    confirmed_shares: Vector,
) -> None:
    """Update `penalties` in place. `products` are those with random vectors.

    `weights` are the terms' weights after screening, and `typical_norms` are by term.
    `oppositions` say how far each update pulls against the proposed values, relative to its limit.
    `confirmed_shares` are evidence in the update's favor; see confirmation.py.
    """
    shares = weights / (weights.sum(axis=0) + TINY)
    means = np.einsum("uc,uck->ck", shares, products)
    # The step gives both classes the same total, so their difference has no part along them.
    scales = np.array([means[1] @ means[1], -means[0] @ means[1]])
    difference = scales @ means
    contributions = np.einsum("uc,uck->uk", shares * scales, products - means)
    smallness = (1 - shares.max(axis=1) / LARGE_SHARE).clip(0)
    others = difference - (1 - smallness[:, None] / 2) * contributions
    # Colluders could dilute their cosines by offsets that cancel, so a norm counts only so far.
    limits = np.linalg.norm(shares * scales * typical_norms, axis=1) * products.shape[2] ** 0.5
    norms = np.minimum(np.linalg.norm(contributions, axis=1), limits)
    norms *= np.linalg.norm(others, axis=1)
    products = (contributions * others).sum(axis=1)
    cosines = np.divide(products, norms, out=np.zeros(len(norms)), where=norms > 0).clip(-1, 1)
    evidence = cosines + (oppositions - TOLERATED_OPPOSITION).clip(0, 1)
    evidence += confirmed_shares * (CONFIRMED_EVIDENCE - evidence)
    sums = np.rint(PENALTY_DECAY * penalties + PENALTY_PER_COSINE * evidence)
    penalties[:] = sums.clip(0, PENALTY_RANGE[1])
