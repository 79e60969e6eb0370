"""Compares the columns of each partition, per class, with the held-out table and the baselines.

A difference from the held-out table is a finding. It is a fault, which leaves the partition out,
only if it is gross and no baseline shares it. So a bank that is unusual but steady takes part, as
does one whose change the held-out table shares. See journal/data-checks.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

from fedauc.data.column_statistics import (
    DISTINCT,
    EXTREME_MAGNITUDES,
    GROSS_SHARE,
    MAGNITUDES,
    MIN_CONTINUOUS_DISTINCT_COUNT,
    MIN_ROW_COUNT,
    MISSING,
    UNIT_FACTOR,
    UNKNOWN,
    Shift,
    Shifts,
    TableStatistics,
    Values,
    compare_profiles,
)
from fedauc.data.profiling import MIN_TAIL_DISTINCT_COUNT
from fedauc.data.spec import MAX_TEXT_LENGTH, FeatureSpec, normalize_column_name
from fedauc.member.partition_profiles import PartitionFinding, PartitionProfile, PartitionWindow
from fedauc.protocol.data_report import DataFinding
from fedauc.rounds.quorum import CLASS_NAMES

MIN_FAULT_DISTANCE = 0.75  # Halving the values of a narrow column gives about 0.6.
# A column is stable if most baselines have the held-out table's distribution. A column of few
# values, which may be the day, needs several baselines for that.
MIN_STABLE_BASELINE_COUNT = 3
MIN_STABLE_ROW_COUNT = 50  # With fewer, MIN_DISTANCE is not significant, so a shift may be missed.
MAX_COMPARED_COUNT = 32  # Baselines per shift. Bounds the time for a source of many files.

_Key = tuple[str, str]  # The kind and the column.


class _Severity(IntEnum):
    STEADY = 0
    FIRST = 1  # There is no baseline.
    NEW = 2
    FAULT = 3


class _Result(NamedTuple):
    key: _Key
    severity: _Severity
    profile: PartitionProfile
    class_index: int
    shift: Shift  # From the held-out table.


class HoldoutComparison:
    """Compares each class of each profile with the held-out table at most once."""

    def __init__(self, spec: FeatureSpec) -> None:
        self.columns = list(map(normalize_column_name, spec.column_names))
        self.optional_columns = set(map(normalize_column_name, spec.optional_columns))
        self.holdout = (spec.statistics or TableStatistics(0, {})).create_profile(self.columns)
        self._shifts: list[dict[PartitionProfile, Shifts]] = [{}, {}]

    def list_shifts(self, profiles: Sequence[PartitionProfile], class_index: int) -> list[Shifts]:
        known = self._shifts[class_index]
        added = [profile for profile in profiles if profile not in known]
        classes = [profile.classes[class_index] for profile in added]
        shifts = compare_profiles(classes, self.holdout, self.columns, is_coarse=True)
        known.update(zip(added, shifts, strict=True))
        return [known[profile] for profile in profiles]


def check_columns(
    window: PartitionWindow, comparison: HoldoutComparison
) -> Iterator[PartitionFinding]:
    results: dict[_Key, list[_Result]] = defaultdict(list)
    for class_index in 1, 0:
        for result in _ClassCheck(window, comparison, class_index).list_results():
            results[result.key].append(result)
    for (kind, column), items in results.items():
        if kind != "missing_values" or column not in comparison.optional_columns:
            yield from _summarize_results(items, window.present)


def _summarize_results(
    results: list[_Result], present: list[PartitionProfile]
) -> Iterator[PartitionFinding]:
    """Yield the finding of one kind and column, unless it is steady and concerns few rows."""
    (kind, column), severity, profile, class_index, shift = max(
        results, key=lambda item: item.severity
    )
    alike = [item for item in results if item.shift.direction == shift.direction]
    shifted_count = sum(item.profile.row_counts[item.class_index] for item in alike)
    is_widespread = 2 * shifted_count > sum(sum(item.row_counts) for item in present)
    is_widespread &= any(item.profile is present[-1] for item in alike)
    # Each partition has its own distribution of a calendar column.
    if is_widespread or severity >= (_Severity.NEW if kind == "distribution" else _Severity.FIRST):
        rows = "" if class_index == profile.main_class else f" in {CLASS_NAMES[class_index]} rows"
        text = f"column {column!r:.200}{rows}: {shift.description} the held-out table"
        message = DataFinding(
            kind=kind,
            column=column[:MAX_TEXT_LENGTH],
            text=text + ", which is new" * (severity is _Severity.NEW),
            is_fault=severity is _Severity.FAULT,
            direction=shift.direction if is_widespread else 0,
            is_gross=shift.is_gross or (kind == "missing_values" and shift.size >= GROSS_SHARE),
            # A bank that has missed a change of unit needs attention every day.
            is_steady=severity is _Severity.STEADY
            and not (class_index and shift.size >= UNIT_FACTOR),
        )
        profiles = dict.fromkeys(item.profile for item in results if item.severity is severity)
        yield PartitionFinding(message, list(profiles))


class _ClassCheck:
    def __init__(
        self, window: PartitionWindow, comparison: HoldoutComparison, class_index: int
    ) -> None:
        self._comparison, self._class_index = comparison, class_index
        self._baselines = [
            item
            for item in window.baselines
            if item.classes[class_index].row_count >= MIN_ROW_COUNT
        ]
        # The held-out table is no baseline for the smaller class, so there only a change counts.
        changed = [
            item for item in window.changed if self._baselines or item.main_class == class_index
        ]
        self._checked = [
            item for item in window.accepted if item.main_class == class_index
        ] + changed
        self._changed = set(changed)
        self._pair_shifts: dict[tuple[PartitionProfile, PartitionProfile], Shifts] = {}

    def list_results(self) -> Iterator[_Result]:
        """Yield the most severe result of each partition's column."""
        for profile, shifts in zip(self._checked, self._checked_shifts, strict=True):
            by_column: dict[str, list[_Result]] = defaultdict(list)
            for key, shift in shifts.items():
                severity = self._classify_shift(profile, key, shift)
                if self._has_other_unit(profile, key, shift, severity):
                    severity = _Severity.FAULT
                # Customer bases differ so much that only a disjoint distribution needs no baseline.
                is_notable = key[0] != "distribution" or (shift.is_gross and shift.size == 1)
                if severity >= _Severity.NEW or (
                    is_notable and profile.main_class == self._class_index
                ):
                    by_column[key[1]].append(
                        _Result(key, severity, profile, self._class_index, shift)
                    )
            for results in by_column.values():
                yield max(results, key=lambda item: (item.severity, item.shift.is_gross))

    def _classify_shift(self, profile: PartitionProfile, key: _Key, shift: Shift) -> _Severity:
        if profile not in self._changed:
            return _Severity.STEADY
        kind, column = key
        earlier = [item for item in self._baselines if self._get_values(item, column)[MISSING] >= 0]
        if kind == "distribution":
            earlier = [item for item in earlier if item.has_quantiles]
        if not earlier:
            return _Severity.FIRST
        is_volatile = kind == "distribution" and not self._is_stable(key, shift, earlier)
        if is_volatile:
            known = (shifts[key] for shifts in self._list_shifts(earlier) if key in shifts)
            if not shift.is_gross or any(item.is_gross for item in known):
                return _Severity.STEADY
        if (step := math.ceil(len(earlier) / MAX_COMPARED_COUNT)) > 1:
            pairs = zip(earlier, self._list_shifts(earlier), strict=True)
            gaps = {
                item: abs(shifts[key].size - shift.size) for item, shifts in pairs if key in shifts
            }
            earlier = earlier[::step] + sorted(gaps, key=gaps.__getitem__)[:MAX_COMPARED_COUNT]
        if not all(key in self._compare_pair(profile, item) for item in reversed(earlier)):
            return _Severity.STEADY
        changes = sorted(self._compare_pair(profile, item)[key] for item in earlier)
        changes, values = [shift, changes[len(changes) // 2]], self._get_values(profile, column)
        is_fault = not is_volatile and _is_fault(kind, changes, self._class_index, values)
        return _Severity.FAULT if is_fault else _Severity.NEW

    def _is_stable(self, key: _Key, shift: Shift, earlier: list[PartitionProfile]) -> bool:
        is_continuous = self._get_values(None, key[1])[DISTINCT] >= MIN_CONTINUOUS_DISTINCT_COUNT
        min_count = 1 if is_continuous or shift.is_gross else MIN_STABLE_BASELINE_COUNT
        row_counts = [
            item.classes[self._class_index].row_count
            for item, shifts in zip(earlier, self._list_shifts(earlier), strict=True)
            if key not in shifts
        ]
        stable_count = sum(count >= MIN_STABLE_ROW_COUNT for count in row_counts)
        return stable_count >= min_count and stable_count > len(earlier) - len(row_counts)

    def _has_other_unit(
        self, profile: PartitionProfile, key: _Key, shift: Shift, severity: _Severity
    ) -> bool:
        """Needs no earlier job, so it also finds the old unit after all tables have changed it."""
        if (key[0], self._class_index) != ("scale", 1) or shift.size < UNIT_FACTOR:
            return False
        values = self._get_values(profile, key[1])
        low, high = self._get_values(None, key[1])[EXTREME_MAGNITUDES]
        # One of several partitions may hold the table's largest amounts, such as wire transfers.
        is_segment = len(self._checked) > 1 and low <= values[MAGNITUDES][1] <= high
        if is_segment or values[DISTINCT] < MIN_TAIL_DISTINCT_COUNT:
            return False
        return severity is _Severity.FIRST or any(
            key not in shifts and key in self._compare_pair(profile, item)
            for item, shifts in zip(self._checked, self._checked_shifts, strict=True)
        )

    @cached_property
    def _checked_shifts(self) -> list[Shifts]:
        return self._list_shifts(self._checked)

    def _list_shifts(self, profiles: list[PartitionProfile]) -> list[Shifts]:
        return self._comparison.list_shifts(profiles, self._class_index)

    def _compare_pair(self, profile: PartitionProfile, baseline: PartitionProfile) -> Shifts:
        if (pair := (profile, baseline)) not in self._pair_shifts:
            first, second = (item.classes[self._class_index] for item in pair)
            (self._pair_shifts[pair],) = compare_profiles([first], second, self._comparison.columns)
        return self._pair_shifts[pair]

    def _get_values(self, profile: PartitionProfile | None, column: str) -> Values:
        """None selects the held-out table."""
        selected = profile.classes[self._class_index] if profile else self._comparison.holdout
        values: Values = selected.values[self._comparison.columns.index(column)]
        return values


def _is_fault(kind: str, changes: list[Shift], class_index: int, values: Values) -> bool:
    """`changes` are the shifts from the held-out table and from the median baseline."""
    if not all(change.is_gross for change in changes):
        return False
    if class_index == 1:
        return kind != "distribution" or min(changes).size >= MIN_FAULT_DISTANCE
    # A new fraud pattern may move most fraud rows anywhere, as card testing does to tiny amounts.
    if kind == "scale":
        return all(change.direction > 0 and change.size >= UNIT_FACTOR for change in changes)
    field = {"missing_values": MISSING, "unknown_values": UNKNOWN}.get(kind)
    return field is not None and bool(values[field] == 1)
