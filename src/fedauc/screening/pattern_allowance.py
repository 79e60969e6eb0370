"""Lets the rules learn one member's fraud pattern that the step rows lack.

Invariant: at most one update is exempt in a round, and the squares of all exempt effects add up to
at most `BUDGET` in a job. A hostile member can pose as a holder, so that total bounds its gain.
The leader stores only the total, so it persists while a member is absent, and names no member.

While the rules find such a pattern, its holder differs from the step rows as much as an attacker
does. A lower weight would make that last, because the next rules undo the earlier ones. Unlike
noise, the difference supports the proposed values, and it ends once the rules fit the pattern.
See journal/bugs/screening/correlation-screen-removes-a-pattern.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Vector
from fedauc.screening.correlation import CorrelationInputs, compute_contributions
from fedauc.screening.interface import CELLS, LEAVES, SUPPORT

# Effects are in standard errors of the step rows. A round costs the larger square of the effect on
# the leaves and that on the cells over `CELL_UNIT`, plus that of the support over `SUPPORT_UNIT`.
BUDGET, COST_UNIT, CELL_UNIT, SUPPORT_UNIT = 18.0, 1 / 8, 0.5, 5.0
MIN_SUPPORT, MIN_SUPPORT_RATIO = 1.5, 2.0  # The second is to the effect on the leaves.


def select_exempt_update(
    spent_units: int, inputs: CorrelationInputs, multipliers: Vector
) -> tuple[NDArray[np.bool_], int]:
    """Mark the update with the most support, if it can hold a pattern, and return its cost."""
    is_exempt = np.zeros(len(multipliers), np.bool_)
    if not (measured := compute_contributions(inputs, multipliers)):
        return is_exempt, 0
    values = measured.values / inputs.step.support_error
    index = int((multipliers * values[:, SUPPORT.start]).argmax())
    support, leaf_square = values[index, SUPPORT.start], np.square(values[index, LEAVES]).mean()
    square = max(leaf_square, np.square(values[index, CELLS] / CELL_UNIT).mean())
    cost_units = np.ceil((square + (support / SUPPORT_UNIT) ** 2) / COST_UNIT)
    has_support = support > max(MIN_SUPPORT, MIN_SUPPORT_RATIO * leaf_square**0.5)
    is_exempt[index] = has_support and COST_UNIT * (spent_units + cost_units) <= BUDGET
    return is_exempt, int(cost_units) if is_exempt[index] else 0
