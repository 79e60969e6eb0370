"""The noise screen finds offsets that are new in every round, and so are outside the basis.

Honest members' differences cancel in the sum, and such an offset does not. So the random products
of D correlate with those of b_i only if member i adds an offset. A penalty is the cumulative sum of
that hypothesis's log likelihood ratios, over the rounds in which the basis misses much of D.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import RANDOM, Cohort, Vector, estimate_norms
from fedauc.screening.vectors import TINY

PENALTY_FACTOR = 2**-0.125
MAX_PENALTY = 38
PENALTY_GAIN = 16.0
MAX_PENALTY_DECREASE = 4  # Per round. Without evidence, the decrease is 1.
MIN_MISSED_RATIO = 0.8  # Of the missed part of |D|^2 to the reference's sampling variance.


class NoiseScreen:
    name = "noise"
    reason = "its gradients keep adding noise that the other members' gradients do not cancel"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        multipliers = earlier * PENALTY_FACTOR**penalties
        if comparison := cohort.compare_to_reference(multipliers):
            reference, discrepancy, contributions, norms, counted_norms = comparison
            variance = float(estimate_norms(discrepancy) ** 2 + TINY)
            ratio = min(reference.missed_ratio, variance / float(reference.error_norm**2 + TINY))
            severity = np.log2(max(ratio / MIN_MISSED_RATIO, 1))
            offsets = contributions * (multipliers * counted_norms / norms)[:, None]
            evidence = (offsets * (discrepancy - offsets / 2))[:, RANDOM].sum(axis=1) / variance
            changes = np.rint(PENALTY_GAIN * severity * evidence - 1).clip(-MAX_PENALTY_DECREASE)
            penalties[:] = (penalties + changes * cohort.has_rows).clip(0, MAX_PENALTY)
        return np.asarray(PENALTY_FACTOR**penalties)
