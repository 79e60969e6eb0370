"""Members whose unmasked scores make them suspects while only two replicas are live.

A finding needs a member's own products, and a group of 512 rows hides them. A suspect's products
reveal more of its rows, so a poorly fitted member or a new fraud pattern must not suffice. See
journal/bugs/screening/false-scores-unnamed-with-two-replicas.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import CODES_PER_UNIT
from fedauc.screening.interface import RoundUpdates
from fedauc.screening.scores import RANGE_MARGIN, compare_class_scores, compute_score_masses

Mask = NDArray[np.bool_]


def find_score_suspects(
    updates: RoundUpdates, is_unmasked: Mask, reference_masses: FloatArray
) -> Mask:
    """Return whether each update has extreme scores, or those of reversed labels.

    `is_unmasked` is [update_count, 2]. The other terms have a random part of their group's scores.
    """
    is_misranked = is_unmasked & (
        compute_score_masses(updates, reference_masses) > reference_masses
    )
    is_reversed = compare_class_scores(updates)[0] & is_misranked.all(axis=1)
    return np.asarray(is_reversed | _find_extreme_terms(updates, is_unmasked).any(axis=1))


def _find_extreme_terms(updates: RoundUpdates, is_unmasked: Mask) -> Mask:
    """Mark mean fraud scores below the typical range of both classes, and legitimate ones above it.

    A class's typical range is from the median of its terms' minima to the median of their maxima.
    The reference's range would make all members suspects if the reference were shifted.
    """
    counts = updates.score_counts
    has_scores = counts > 0
    if not (is_compared := is_unmasked & has_scores).any():
        return is_compared
    starts = (counts.cumsum().reshape(-1, 2) - counts)[has_scores]
    sums, minima, maxima = np.zeros((3, *counts.shape))
    for values, operation in (sums, np.add), (minima, np.minimum), (maxima, np.maximum):
        values[has_scores] = operation.reduceat(updates.score_codes / CODES_PER_UNIT, starts)
    classes = [(is_compared[:, index], index) for index in np.flatnonzero(is_compared.any(axis=0))]
    low = min(np.median(minima[terms]) for terms in classes) - RANGE_MARGIN
    high = max(np.median(maxima[terms]) for terms in classes) + RANGE_MARGIN
    means = sums / counts.clip(1)
    # A new fraud pattern scores like legitimate rows, so `low` must include that class.
    is_low = (means[:, 0] < low) & is_compared[:, 1].any()
    return np.asarray(is_compared & np.stack([is_low, means[:, 1] > high], axis=1))
