"""The norm screen bounds an update's effect on the step, from a member's first round on."""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR
from fedauc.screening.vectors import TINY

MAX_NORM_RATIO = 3.0  # Relative to the typical norm at the update's batch size.
# A member differs from the consortium about as much as a random batch of this size does.
HETEROGENEITY_ROW_COUNT = 16


class NormScreen:
    name = "gradients"
    reason = "its gradient is far larger than is typical for its row count"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        # The classes count by their shares: an investigation unit's few legitimate rows are
        # extreme, but have no effect on the step.
        norms = np.hypot(*(cohort.shares * cohort.residual_norms).T)
        limits = MAX_NORM_RATIO * np.hypot(*(cohort.shares * _compute_typical_norms(cohort)).T)
        factors = np.minimum((limits + TINY) / (norms + TINY), 1)
        # The square makes exceeding the limit useless. The least multiplier remains while it meets
        # the limit, so that the model learns an unusual honest member's rows and its norm falls.
        least = 1 / MULTIPLIER_DENOMINATOR
        if cohort.reference:  # No batch has a negative mean coefficient.
            factors[(cohort.products[..., -1] * (-1, 1) < 0).any(axis=1)] = 0
        return np.where(factors < least, 0, np.maximum(factors**2, least))


def _compute_size_factors(batch_sizes: NDArray[np.integer]) -> Vector:
    """Return the typical norm of a batch's residual, relative to that of one row."""
    return np.asarray(np.sqrt(1 / np.maximum(batch_sizes, 1) + 1 / HETEROGENEITY_ROW_COUNT))


def _compute_typical_norms(cohort: Cohort) -> Vector:
    """The median is over groups, not rows, so that a few large members cannot move it."""
    factors = _compute_size_factors(cohort.updates["batch_sizes"])
    deviations = np.array(cohort.reference.row_deviations if cohort.reference else (0.0, 0.0))
    for class_index, indexes in enumerate(cohort.representatives):
        if len(indexes) and not (cohort.is_degraded and cohort.reference):
            median = np.median((cohort.residual_norms / factors)[indexes, class_index])
            deviations[class_index] = max(deviations[class_index], median)
    return np.asarray(factors * deviations)
