"""Lets the rules learn one member's fraud pattern that the step rows lack.

Invariant: at most one update is exempt in a round, and all members share `ROUND_COUNT` such rounds.

While the rules find such a pattern, its holder differs from the step rows as much as an attacker
does. A lower weight would make that last, because the next rules undo the earlier ones. Unlike
noise, the difference supports the proposed values, and it ends once the rules fit the pattern.
See journal/bugs/screening/correlation-screen-removes-a-pattern.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Vector
from fedauc.screening.correlation import CorrelationInputs, compute_contributions
from fedauc.screening.interface import LEAVES, SUPPORT

ALLOWANCE_KEY = "pattern_rounds"  # Of each member's count of exempt rounds, among the penalties.
ROUND_COUNT = 16
SUPPORT_RANGE = 1.5, 20.0  # Of an exempt update, in standard errors of the step rows.
MIN_SUPPORT_RATIO = 2.0  # To the update's products with the random vectors on the leaves.
LIMIT_FACTORS = 1.0, 2.0, np.inf  # Of its limits on the cells, the leaves and the support.


def select_exempt_update(
    round_counts: NDArray[np.uint8], inputs: CorrelationInputs, multipliers: Vector
) -> NDArray[np.bool_]:
    """Mark the update with the most support, if it can hold a pattern. Count it in place."""
    is_exempt = np.zeros(len(multipliers), np.bool_)
    if round_counts.sum() < ROUND_COUNT and (
        measured := compute_contributions(inputs, multipliers)
    ):
        values = measured.values / inputs.step.support_error
        index = int((multipliers * values[:, SUPPORT.start]).argmax())
        min_support = MIN_SUPPORT_RATIO * np.square(values[index, LEAVES]).mean() ** 0.5
        support = values[index, SUPPORT.start]
        is_exempt[index] = max(min_support, SUPPORT_RANGE[0]) < support < SUPPORT_RANGE[1]
    round_counts += is_exempt
    return is_exempt
