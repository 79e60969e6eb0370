"""The row ceilings of simulated members."""

import math

CEILING_FACTOR = 1.5


def compute_row_ceilings(row_counts: tuple[int, int]) -> tuple[int, int]:
    """Return the ceilings with which a simulation enrolls a member that has `row_counts`."""
    return math.ceil(CEILING_FACTOR * row_counts[0]), math.ceil(CEILING_FACTOR * row_counts[1])
