"""The norm screen bounds an update's effect on the step, from a member's first round on."""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR

# The limit, relative to the typical norm at the update's batch size. A tight one costs AUC, so it
# applies only while the sum has unexplained noise: at these values of `missed_ratio`.
MAX_NORM_RATIOS, MISSED_RATIOS = (3.5, 1.5), (1.0, 3.0)


class NormScreen:
    name = "gradients"
    reason = "its gradient is far larger than is typical for its row count, or has the wrong sign"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        missed_ratio = cohort.reference.missed_ratio if cohort.reference else np.mean(MISSED_RATIOS)
        max_ratio = np.interp(missed_ratio, MISSED_RATIOS, MAX_NORM_RATIOS)
        limits = max_ratio * cohort.combine_classes(cohort.typical_norms)
        factors = np.minimum(limits / cohort.combine_classes(cohort.residual_norms), 1)
        if cohort.reference:  # No batch has a negative mean table coefficient.
            factors[(cohort.products[..., -1] * (-1, 1) < 0).any(axis=1)] = 0
        # The square makes exceeding the limit useless. The least multiplier remains while it meets
        # the limit, so that the model learns an unusual honest member's rows and its norm falls.
        least = 1 / MULTIPLIER_DENOMINATOR
        return np.where(factors < least, 0, np.maximum(factors**2, least))
