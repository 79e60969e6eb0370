"""Statistics of a table's columns, and the shifts between two tables.

`profiling.py` measures them. The feature spec holds those of the held-out table, so this module
must not import PyArrow. journal/decisions/data-checks.md gives the reasons for the limits.
"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

MIN_ROW_COUNT = 8
MIN_SHARE_INCREASE = 0.25
MIN_STANDARD_ERRORS = 5.0
MIN_SCALE_FACTOR = 5.0
MIN_TAIL_FACTOR = 3.0
UNIT_FACTOR = 25.0  # No difference between customer bases explains this factor.
MIN_DISTANCE = 0.375  # Kolmogorov-Smirnov.
GROSS_SHARE = 0.6  # Of the rows: the increase of a share, or the distance.
# A flag may be 0 for a whole day. Zeros are a shift only where they were rare.
RARE_SHARE = 0.05
# A column with fewer values, such as the month, can jump without being wrong.
MIN_CONTINUOUS_DISTINCT_COUNT = 20
QUANTILE_COUNT = 16
SHARE_DESCRIPTIONS = {
    "missing_values": "missing",
    "unknown_values": "not among the model's categories",
    "zero_values": "zero",
}
# The fields of `Profile.values`. The first three are the shares.
MISSING, UNKNOWN, ZERO, DISTINCT = range(4)
MAGNITUDES, EXTREME_MAGNITUDES, QUANTILES = slice(4, 7), slice(7, 9), slice(9, 9 + QUANTILE_COUNT)
FIELD_COUNT = QUANTILES.stop

Values = NDArray[np.float32]


class Profile(NamedTuple):
    """`TableStatistics` as an array, so that many partitions are compared in one pass."""

    row_count: int
    values: Values  # [column_count, FIELD_COUNT]. NaN where a statistic does not apply.


class ColumnStatistics(msgspec.Struct, frozen=True, omit_defaults=True):
    shares: dict[str, float]  # Of the rows, by the keys of `SHARE_DESCRIPTIONS`.
    distinct_count: int
    # The median number, or the most frequent text. If the spec does not list that text, it is the
    # result of `ValueMatcher.find_index`: the index of its digest, or -1.
    typical_value: float | str | None
    # Quantiles of the nonzero absolute values. Empty unless the column has many distinct numbers.
    magnitudes: tuple[float, ...] = ()  # At 15%, 50% and 85%.
    extreme_magnitudes: tuple[float, ...] = ()  # At 2% and 98%.
    # Evenly spaced quantiles of the numbers, or of the hashes of the categories, as bfloat16.
    quantiles: bytes = b""

    def __post_init__(self) -> None:
        lengths = len(self.magnitudes), len(self.extreme_magnitudes), len(self.quantiles)
        if lengths[0] not in (0, 3) or lengths[1] not in (0, 2) or lengths[2] not in (0, 32):
            raise ValueError(f"the magnitudes and quantiles have the invalid lengths {lengths}")


class TableStatistics(msgspec.Struct, frozen=True, omit_defaults=True):
    row_count: int  # Of the sample.
    columns: dict[str, ColumnStatistics]  # By normalized name.
    has_label_f: bool = False  # Whether the table writes the label false as `F`.

    def create_profile(self, column_keys: Sequence[str]) -> Profile:
        absent, no_quantiles = ColumnStatistics({}, 0, None), b"\xff" * 2 * QUANTILE_COUNT
        columns = [self.columns.get(key, absent) for key in column_keys]
        fields: list[float] = []
        for column in columns:
            fields += map(column.shares.get, SHARE_DESCRIPTIONS, (math.nan,) * 3)
            fields.append(column.distinct_count)
            fields += column.magnitudes or (math.nan,) * 3
            fields += column.extreme_magnitudes or (math.nan,) * 2
        quantiles = decode_values(b"".join(column.quantiles or no_quantiles for column in columns))
        values = np.empty((len(columns), FIELD_COUNT), np.float32)
        with np.errstate(over="ignore"):
            values[:, : QUANTILES.start] = np.reshape(fields, (-1, QUANTILES.start))
        values[:, QUANTILES] = quantiles.reshape(-1, QUANTILE_COUNT)
        return Profile(self.row_count, values)


class Shift(NamedTuple):
    size: float  # The change of a share, the factor of a scale, or the distance of distributions.
    # Rounded so that it holds no cell value. The name of the baseline follows it.
    description: str
    direction: int  # 1 if the share or the values are higher than in the baseline, else -1.
    is_gross: bool  # Whether most rows are affected.


Shifts = dict[tuple[str, str], Shift]  # By (kind, normalized column name).
_IndexedShift = tuple[int, int, str, Shift]  # The indexes of the profile and the column; the kind.


def encode_values(values: Values) -> bytes:
    """Truncate to bfloat16, whose 8 significant bits quote no amount or identifier."""
    return (values.view(np.uint32) >> 16).astype("<u2").tobytes()


def decode_values(data: bytes) -> Values:
    return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32)


def find_shifts(current: TableStatistics, baseline: TableStatistics | None) -> Shifts:
    """Return one shift per column at most. A moderate change of a distribution is usual."""
    if baseline is None:
        return {}
    keys = list(current.columns)
    (shifts,) = compare_profiles(
        [current.create_profile(keys)], baseline.create_profile(keys), keys
    )
    selected: dict[str, tuple[str, str]] = {}
    for kind, column in sorted(shifts, key=lambda key: not shifts[key].is_gross):
        if kind != "distribution" or shifts[kind, column].is_gross:
            selected.setdefault(column, (kind, column))
    return {key: shifts[key] for key in selected.values()}


def compare_profiles(
    profiles: Sequence[Profile],
    baseline: Profile,
    column_keys: Sequence[str],
    is_coarse: bool = False,
) -> list[Shifts]:
    """Return the shifts of each of `profiles`. With `is_coarse`, no text states a share."""
    shifts: list[Shifts] = [{} for _ in profiles]
    indexes = [index for index, item in enumerate(profiles) if item.row_count >= MIN_ROW_COUNT]
    if not indexes or baseline.row_count < MIN_ROW_COUNT:
        return shifts
    values = np.stack([profiles[index].values for index in indexes])
    row_counts = np.array([[profiles[index].row_count] for index in indexes])
    # The significant difference of two means, for values whose standard deviation is 1.
    tolerances = MIN_STANDARD_ERRORS * np.sqrt(1 / row_counts + 1 / baseline.row_count)
    with np.errstate(all="ignore"):
        for compare_values in (
            partial(_compare_shares, is_coarse),
            _compare_scales,
            _compare_distributions,
        ):
            for index, column, kind, shift in compare_values(values, baseline.values, tolerances):
                shifts[indexes[index]].setdefault((kind, column_keys[column]), shift)
    return shifts


def _compare_shares(
    is_coarse: bool, values: Values, baseline: Values, tolerances: Values
) -> Iterator[_IndexedShift]:
    shares, expected = values[..., :DISTINCT], baseline[:, :DISTINCT]
    changes, means = shares - expected, (shares + expected) / 2
    limits = np.maximum(MIN_SHARE_INCREASE, tolerances[..., None] * np.sqrt(means * (1 - means)))
    is_shifted = changes >= limits
    is_shifted[..., ZERO] &= expected[:, ZERO] <= RARE_SHARE
    is_baseline_empty = expected[:, MISSING] >= 1 - RARE_SHARE
    is_shifted[..., MISSING] |= is_baseline_empty & (-changes >= limits)[..., MISSING]
    kinds = list(SHARE_DESCRIPTIONS)
    for index, column, field in np.argwhere(is_shifted).tolist():
        kind, change = kinds[field], changes.item(index, column, field)
        share = shares.item(index, column, field)
        direction = 1 if change > 0 else -1
        text = (
            f"{'more' if change > 0 else 'fewer'} values are {SHARE_DESCRIPTIONS[kind]} than in"
            if is_coarse
            else f"{share:.0%} of the values are {SHARE_DESCRIPTIONS[kind]}, "
            f"against {expected.item(column, field):.0%} in"
        )
        # One new value in every row is usually a calendar column, such as the month.
        is_gross = change >= GROSS_SHARE and (
            field != UNKNOWN or values.item(index, column, DISTINCT) > 1
        )
        yield index, column, kind, Shift(abs(change), text, direction, is_gross)


def _compare_scales(
    values: Values, baseline: Values, tolerances: Values
) -> Iterator[_IndexedShift]:
    """A change of unit moves every quantile. If only some rows have it, it moves one tail."""
    ratios = values[..., MAGNITUDES] / baseline[:, MAGNITUDES]
    tail_ratios = values[..., MAGNITUDES][..., ::2] / baseline[:, EXTREME_MAGNITUDES]
    # For log-normal values, this is the factor of one standard deviation.
    spreads = np.sqrt(baseline[:, MAGNITUDES][:, 2] / baseline[:, MAGNITUDES][:, 0])
    limits = np.maximum(MIN_SCALE_FACTOR, spreads**tolerances)
    has_tails = ~np.isnan(values[..., EXTREME_MAGNITUDES.start])
    for name, direction, end in ("larger", 1, -1), ("smaller", -1, 0):
        factors = np.sort(ratios**direction).clip(max=np.finfo(np.float32).max)
        for index, column in np.argwhere(factors[..., 0] >= limits).tolist():
            smallest, median, _ = factors[index, column].tolist()
            text = f"the values are about {10 ** round(math.log10(median)):,} times {name} than in"
            yield index, column, "scale", Shift(smallest, text, direction, True)
        is_tail_shifted = has_tails & (tail_ratios[..., end] ** direction >= MIN_TAIL_FACTOR)
        for index, column in np.argwhere(is_tail_shifted).tolist():
            text = f"15% or more of the values are far {name} than in"
            yield index, column, "scale", Shift(1, text, direction, False)


def measure_distances(values: Values, baseline: Values) -> Values:
    """Return [profile, column]: a lower bound of the share of the rows that have changed."""
    changes = np.nan_to_num(np.abs(values[..., :DISTINCT] - baseline[:, :DISTINCT])).max(axis=-1)
    shares = 1 - np.fmax(values[..., MISSING], baseline[:, MISSING])  # Of the compared rows.
    distances = np.maximum(*_bound_distances(values, baseline).values())
    return np.asarray(np.fmax(changes, shares * distances))


def _bound_distances(values: Values, baseline: Values) -> dict[int, Values]:
    """By direction. If quantile i is below the other's quantile j, it is over (i - j) / 16."""
    quantiles = np.ascontiguousarray(np.moveaxis(values[..., QUANTILES], -1, 0))
    expected = np.ascontiguousarray(baseline[:, QUANTILES].T)[:, None]
    ranks, distances = np.arange(1, QUANTILE_COUNT + 1, dtype=np.int8)[:, None, None], {}
    for direction, lower, higher in (1, expected, quantiles), (-1, quantiles, expected):
        higher_counts = (higher[:, None] > lower).sum(axis=0, dtype=np.int8)
        distances[direction] = (ranks + higher_counts).max(axis=0) / QUANTILE_COUNT - 1
    return distances


def _compare_distributions(
    values: Values, baseline: Values, tolerances: Values
) -> Iterator[_IndexedShift]:
    missing_shares = np.maximum(values[..., MISSING], baseline[:, MISSING])
    limits = np.maximum(MIN_DISTANCE, tolerances / (2 * np.sqrt(1 - missing_shares)))
    is_numeric = ~np.isnan(baseline[:, ZERO])
    is_comparable = np.isnan(values[..., ZERO]) != is_numeric
    for direction, distances in _bound_distances(values, baseline).items():
        for index, column in np.argwhere(is_comparable & (distances >= limits)).tolist():
            distance, pair = (
                distances.item(index, column),
                (values[index, column], baseline[column]),
            )
            is_gross = distance >= GROSS_SHARE and is_numeric[column] and not _may_jump(*pair)
            change = ("lower", "higher")[direction > 0] if is_numeric[column] else "different"
            text = f"{'most' if distance >= GROSS_SHARE else 'many'} values are {change} than in"
            yield index, column, "distribution", Shift(distance, text, direction, bool(is_gross))


def _may_jump(first: Values, second: Values) -> bool:
    """A column of few values may, but not as far as to a placeholder such as -999."""
    if max(first[DISTINCT], second[DISTINCT]) >= MIN_CONTINUOUS_DISTINCT_COUNT:
        return False
    low, high = sorted(max(1, *map(abs, item[QUANTILES].tolist())) for item in (first, second))
    return bool(high < UNIT_FACTOR * low)
