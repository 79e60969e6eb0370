"""Gradient screening: limit the size of a member's residual, and its hold on any one input.

A large residual is clipped, and excluded only when it is absurd. The model stops fitting the rows
of an excluded member, so an honest member's residual would grow and it could never return.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.screening.peers import TINY, Cohort, compute_clipping

CLIPPED_RATIO = 2.5
EXCLUDED_RATIO = 100.0
# For a member that is late or was recently excluded. Without its updates, neither the model nor
# the whitening covers the rows that identify it, so its honest ratio can exceed `EXCLUDED_RATIO`.
RELAXED_EXCLUDED_RATIO = 1000.0
# Scales a recently excluded member's fresh update between the two limits. Any positive weight adds
# the update to the whitening, and a small one limits a hostile member, which the work audit skips.
RETURN_FACTOR = 0.1
MIN_MEASURABLE_MULTIPLIER = CLIPPED_RATIO / 10  # The work audit skips norm ratios above 10.
MIN_NORM_FACTOR = 1 / 3
CLIPPED_ROW_RATIO = 3.5
MAX_ROW_RATIO = 20.0  # Bounds how long one update can lower its member's weight.
ROW_DECAY = 0.8
ROW_EXPONENT = 3
ROW_AGE_SCALE = 4
MIN_ROW_FACTOR = 1 / 2


def compute_typical_norms(cohort: Cohort) -> FloatArray:
    return cohort.compute_typical_values(cohort.residual_norms, MIN_NORM_FACTOR)


def compute_norm_multipliers(
    cohort: Cohort, typical_norms: FloatArray, was_excluded: NDArray[np.bool_]
) -> FloatArray:
    """`was_excluded` is True for an update whose member was recently excluded by any layer."""
    ratios = _compute_ratios(cohort, cohort.residual_norms, typical_norms)
    multipliers = compute_clipping(ratios, CLIPPED_RATIO)
    is_extreme = (ratios > EXCLUDED_RATIO) & (cohort.ages == 0)
    multipliers *= np.where(is_extreme, np.where(was_excluded, RETURN_FACTOR, 0), 1)
    multipliers[ratios > RELAXED_EXCLUDED_RATIO] = 0
    return multipliers


class RowScreen:
    """A residual of ordinary norm controls an input or a unit if it is spent on that one row.

    The row's weights then grow along the residual, so their inner product grows with the damage.
    An honest batch has a large product now and then, so only a lasting one is clipped.
    """

    def __init__(self, member_count: int) -> None:
        self._ratios = np.ones(member_count, np.float32)  # Smoothed.
        self.state = [self._ratios]

    def compute_multipliers(self, cohort: Cohort) -> FloatArray:
        typical_work = cohort.compute_typical_values(cohort.row_work, MIN_ROW_FACTOR)
        typical_work *= np.sqrt(1 + cohort.ages / ROW_AGE_SCALE)  # The weights have moved since.
        current = np.minimum(_compute_ratios(cohort, cohort.row_work, typical_work), MAX_ROW_RATIO)
        ratios = ROW_DECAY * self._ratios[cohort.member_indexes] + (1 - ROW_DECAY) * current
        self._ratios[cohort.member_indexes] = ratios
        return compute_clipping(ratios, CLIPPED_ROW_RATIO, ROW_EXPONENT)


def _compute_ratios(cohort: Cohort, values: FloatArray, typical_values: FloatArray) -> FloatArray:
    """Compare each update's influence on the aggregate with that of a typical peer of its size.

    The classes are combined by their shares: the few legitimate rows of an investigation unit are
    extreme, but have no influence, so they must not cost the unit its weight.
    """
    influences = np.hypot(*cohort.shares * values)
    typical = np.hypot(*cohort.shares * typical_values) + TINY
    ratios: FloatArray = influences / np.maximum(typical, influences / (2 * RELAXED_EXCLUDED_RATIO))
    return ratios
