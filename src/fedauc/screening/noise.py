"""The noise screen finds offsets that are new in every round, and so are outside the basis.

Honest members' differences cancel in the sum, and such an offset does not. So the random products
of the discrepancy D correlate with those of a member's contribution b only if it has an offset.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector, estimate_norms
from fedauc.screening.discrepancy import BASIS, compute_contributions
from fedauc.screening.interface import RANDOM_VECTOR_COUNT
from fedauc.screening.vectors import TINY

PENALTY_FACTOR = 2**-0.125
MAX_PENALTY = 32
GAIN = 6
DOWN = 4
NG = 1.5


class NoiseScreen:
    name = "noise"
    reason = "its gradients keep adding noise that the other members' gradients do not cancel"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        if (reference := cohort.reference) and cohort.shares.any(axis=0).all():
            multipliers = earlier * PENALTY_FACTOR**penalties
            contributions, discrepancy = compute_contributions(cohort, np.array(reference.products), multipliers)
            contributions *= multipliers[:, None]
            variance = estimate_norms(discrepancy) ** 2 + TINY
            missed = variance / reference.unit_deviation**2 - np.square(discrepancy[BASIS]).sum()
            gain = np.log2(max(missed / (NG * reference.error_variance + TINY), 1))
            terms = contributions * (discrepancy - contributions / 2)
            log_likelihood_ratios = terms[:, :RANDOM_VECTOR_COUNT].sum(axis=1) / variance
            changes = np.rint(GAIN * gain * log_likelihood_ratios - 1).clip(-DOWN)
            penalties[:] = (penalties + changes).clip(0, MAX_PENALTY)
        return np.asarray(PENALTY_FACTOR**penalties)
