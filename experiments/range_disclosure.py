"""Measure what an operator learns from varied `features.ranges`, under three defenses.

    python -m experiments.range_disclosure

The operator bisects the upper bound over many jobs, on a real member's loader. `rounded-N` widens
each bound to N significant digits. `pinned-N` checks the first bound of each such interval exactly,
and widens the later ones. See journal/bugs/member/ranges-reveal-extreme-values.md.
"""

import tempfile
from decimal import ROUND_CEILING, Context
from pathlib import Path

import numpy as np

from testing.window_bank import WindowBank

LARGEST_AMOUNT, JOB_COUNT = 43_210.5, 24


def create_defense(name):
    """Return the function from a job's upper bound to the one that the member checks."""
    method, _, digit_count = name.partition("-")
    pinned_bounds = {}

    def select_bound(bound):
        if method == "exact":
            return bound
        rounded = float(Context(int(digit_count), ROUND_CEILING).create_decimal(str(bound)))
        is_pinned = method == "pinned" and pinned_bounds.setdefault(rounded, bound) == bound
        return bound if is_pinned else rounded

    return select_bound


def create_range_check(directory, amount, select_bound):
    """Return the function that runs a job, and tells whether the file with `amount` is left out."""
    bank = WindowBank(Path(tempfile.mkdtemp(dir=directory)), day_count=2)
    bank.add_day(lambda columns: {"amount": np.r_[amount, columns["amount"][1:]]})

    def is_left_out(bound):
        bank.fit_spec(ranges={"amount": (0, select_bound(bound))})
        return "unreadable" in bank.run_job()

    return is_left_out


def measure_defense(directory, name):
    select_bound, low, high = create_defense(name), 0, 2**16
    is_left_out = create_range_check(directory, LARGEST_AMOUNT, select_bound)
    known_low, known_high = low, high
    for _ in range(JOB_COUNT):
        middle = (low + high) / 2
        if is_left_out(middle):
            low, known_low = middle, max(known_low, select_bound(middle))
        else:
            high, known_high = middle, min(known_high, select_bound(middle))
    is_left_out = create_range_check(directory, 9999, create_defense(name))
    print(
        f"{name}: the largest amount is in ({known_low:,.2f}, {known_high:,.2f}]; a placeholder of "
        f"9999 is left out with the bound 9998: {is_left_out(9998)}; then 9990: {is_left_out(9990)}"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        for name in "exact", "rounded-2", "rounded-1", "pinned-2", "pinned-1":
            measure_defense(directory, name)
