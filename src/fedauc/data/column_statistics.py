"""Statistics of a table's columns, and the shifts between two tables.

`profiling.py` measures them. The feature spec holds those of the held-out table, so this module
must not import PyArrow. journal/data-checks.md gives the reasons for the limits.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

MIN_ROW_COUNT = 30
MIN_SHARE_INCREASE = 0.25
MIN_STANDARD_ERRORS = 5.0
MIN_SCALE_FACTOR = 5.0
MIN_TAIL_FACTOR = 3.0
# A flag may be 0 for a whole day. Zeros are a shift only where they were rare.
MAX_BASELINE_ZERO_SHARE = 0.05
_SHARE_DESCRIPTIONS = {
    "missing_values": "missing",
    "unknown_values": "not among the model's categories",
    "zero_values": "zero",
}


class ColumnStatistics(msgspec.Struct, frozen=True, omit_defaults=True):
    shares: dict[str, float]  # Of the rows, by the keys of `_SHARE_DESCRIPTIONS`.
    distinct_count: int
    typical_value: float | str | None  # The median number, or the most frequent text.
    # Quantiles of the nonzero absolute values. Empty unless the column has many distinct numbers.
    magnitudes: tuple[float, ...] = ()  # At 15%, 50% and 85%.
    extreme_magnitudes: tuple[float, ...] = ()  # At 2% and 98%.


class TableStatistics(msgspec.Struct, frozen=True):
    row_count: int  # Of the sample.
    columns: dict[str, ColumnStatistics]  # By normalized name.


class Shift(NamedTuple):
    size: float  # The increase of a share, or the factor of a scale in either direction.
    # Rounded so that it holds no cell value. It ends where the name of the baseline follows.
    description: str


Shifts = dict[tuple[str, str], Shift]  # By (kind, normalized column name).


def find_shifts(current: TableStatistics, baseline: TableStatistics | None) -> Shifts:
    if baseline is None or min(current.row_count, baseline.row_count) < MIN_ROW_COUNT:
        return {}
    inverse_count = 1 / current.row_count + 1 / baseline.row_count
    return {
        (kind, name): shift
        for name, column in current.columns.items()
        if name in baseline.columns
        for kind, shift in _compare_column(column, baseline.columns[name], inverse_count)
    }


def _compare_column(
    current: ColumnStatistics, baseline: ColumnStatistics, inverse_count: float
) -> Iterator[tuple[str, Shift]]:
    for kind, share in current.shares.items():
        expected = baseline.shares.get(kind, share)
        increase, mean = share - expected, (share + expected) / 2
        if (
            increase >= MIN_SHARE_INCREASE
            and increase >= MIN_STANDARD_ERRORS * math.sqrt(mean * (1 - mean) * inverse_count)
            and (kind != "zero_values" or expected <= MAX_BASELINE_ZERO_SHARE)
        ):
            text = f"{share:.0%} of the values are {_SHARE_DESCRIPTIONS[kind]}"
            yield kind, Shift(increase, f"{text}, against {expected:.0%} in")
    if current.magnitudes and baseline.magnitudes:
        yield from _compare_scale(current, baseline)


def _compare_scale(
    current: ColumnStatistics, baseline: ColumnStatistics
) -> Iterator[tuple[str, Shift]]:
    """A change of unit moves every quantile. If only some rows have it, it moves one tail."""
    ratios = [new / old for new, old in zip(current.magnitudes, baseline.magnitudes, strict=True)]
    for direction, sign, end in ("larger", 1, -1), ("smaller", -1, 0):
        smallest, median, _ = sorted(ratio**sign for ratio in ratios)
        if smallest >= MIN_SCALE_FACTOR:
            rounded_factor = 10 ** round(math.log10(median))
            text = f"the values are about {rounded_factor:,} times {direction} than in"
            yield "scale", Shift(smallest, text)
        elif current.extreme_magnitudes and baseline.extreme_magnitudes:
            tail_ratio = current.magnitudes[end] / baseline.extreme_magnitudes[end]
            if tail_ratio**sign >= MIN_TAIL_FACTOR:
                yield "scale", Shift(1, f"15% or more of the values are far {direction} than in")
