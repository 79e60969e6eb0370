"""Compares the columns of each partition, per class, with the held-out table and the baselines.

A difference from the held-out table is a finding. It is a fault, which leaves the partition out,
only if it is gross and no baseline shares it. So a bank that is unusual but steady takes part, as
does one whose change the held-out table shares. A fault lasts while the partition's difference is
gross and has not halved, also if its file is renamed or rewritten. See journal/data-checks.md.
"""

import math
from collections import Counter, defaultdict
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
    MIN_SCALE_FACTOR,
    MISSING,
    QUANTILES,
    UNIT_FACTOR,
    UNKNOWN,
    ZERO,
    Profile,
    Shift,
    Shifts,
    TableStatistics,
    Values,
    compare_profiles,
)
from fedauc.data.profiling import MIN_TAIL_DISTINCT_COUNT
from fedauc.data.spec import MAX_TEXT_LENGTH, FeatureSpec, normalize_column_name
from fedauc.member.consent import Consent
from fedauc.member.partition_profiles import (
    FindingKey,
    PartitionFinding,
    PartitionProfile,
    PartitionWindow,
    ShiftSizes,
)
from fedauc.protocol.data_report import DataFinding
from fedauc.rounds.quorum import CLASS_NAMES

MIN_FAULT_DISTANCE = 0.75  # Halving the values of a narrow column gives about 0.6.
# A column is stable if most baselines have the held-out table's distribution. A column of few
# values, which may be the day, needs several baselines for that.
MIN_STABLE_BASELINE_COUNT = 3
MIN_STABLE_ROW_COUNT = 50  # With fewer, MIN_DISTANCE is not significant, so a shift may be missed.
MIN_REMAINING_FAULT_SHARE = 0.5  # Of a stored fault's size. A smaller shift is classified again.
MAX_COMPARED_COUNT = 32  # Baselines per shift. Bounds the time for a source of many files.
_EXACT_ROW_COUNT = 1 << 40  # Makes every difference significant.
# For each kind of shift, a field that is NaN if a profile cannot show the shift.
_REQUIRED_FIELDS = {
    "missing_values": MISSING,
    "unknown_values": UNKNOWN,
    "zero_values": ZERO,
    "scale": MAGNITUDES.start,
    "distribution": QUANTILES.start,
}


class _Severity(IntEnum):
    STEADY = 0
    FIRST = 1  # There is no baseline.
    NEW = 2
    FAULT = 3


class _Result(NamedTuple):
    key: FindingKey
    severity: _Severity
    profile: PartitionProfile
    class_index: int
    shift: Shift  # From the held-out table.
    is_outlier: bool  # Whether most of the source's partitions have no shift of this key.


class HoldoutComparison:
    """Compares each class of each profile with the held-out table at most once."""

    def __init__(self, spec: FeatureSpec, consent: Consent) -> None:
        self.columns = list(map(normalize_column_name, spec.column_names))
        self.optional_columns = set(map(normalize_column_name, spec.optional_columns))
        self.holdout = (spec.statistics or TableStatistics(0, {})).create_profile(self.columns)
        medians = zip(self.columns, self.holdout.values[:, MAGNITUDES][:, 1].tolist(), strict=True)
        self.median_magnitudes = {key: value for key, value in medians if 0 < value < math.inf}
        # Their missing values are never a fault.
        self.nullable_columns = self.optional_columns | {
            key for key in self.columns if consent.allows_finding("missing_values", key)
        }
        self._shifts: list[dict[PartitionProfile, Shifts]] = [{}, {}]

    def list_shifts(self, profiles: Sequence[PartitionProfile], class_index: int) -> list[Shifts]:
        known = self._shifts[class_index]
        added = [profile for profile in profiles if profile not in known]
        classes = [profile.classes[class_index] for profile in added]
        shifts = compare_profiles(classes, self.holdout, self.columns, is_coarse=True)
        known.update(zip(added, shifts, strict=True))
        return [known[profile] for profile in profiles]

    def measure_shift_sizes(self, profile: PartitionProfile, key: FindingKey) -> ShiftSizes:
        shifts = (self.list_shifts([profile], index)[0].get(key) for index in range(2))
        positive, negative = (shift.direction * shift.size if shift else 0.0 for shift in shifts)
        return positive, negative


def check_columns(
    window: PartitionWindow, comparison: HoldoutComparison
) -> Iterator[PartitionFinding]:
    results: dict[FindingKey, list[_Result]] = defaultdict(list)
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
    (kind, column), severity, profile, class_index, shift, is_outlier = max(
        results, key=lambda item: item.severity
    )
    alike = [item for item in results if item.shift.direction == shift.direction]
    shifted_count = sum(item.profile.row_counts[item.class_index] for item in alike)
    is_widespread = 2 * shifted_count > sum(sum(item.row_counts) for item in present)
    is_widespread &= any(item.profile is present[-1] for item in alike)
    # Each partition has its own distribution of a calendar column.
    may_be_calendar = kind == "distribution" and not is_outlier
    if is_widespread or severity >= (_Severity.NEW if may_be_calendar else _Severity.FIRST):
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
        self._holdout_magnitudes = window.holdout_magnitudes
        self._fault_sizes = window.fault_sizes
        passed = [item for item in window.changed if item.get_passed_columns(class_index)]
        self._baselines = [
            item
            for item in (*window.column_baselines, *window.baselines, *passed)
            if item.classes[class_index].row_count >= MIN_ROW_COUNT
        ]
        # The held-out table is no baseline for the smaller class, so there only a change counts.
        self._checked = [
            item
            for item in window.present
            if item.main_class == class_index
            or (self._baselines and not item.state.label_columns.issuperset(comparison.columns))
        ]
        self._pair_shifts: dict[tuple[PartitionProfile, PartitionProfile], Shifts] = {}

    def list_results(self) -> Iterator[_Result]:
        """Yield the most severe result of each partition's column."""
        shift_counts = Counter(key for shifts in self._checked_shifts for key in shifts)
        row_counts = (item.classes[self._class_index].row_count for item in self._checked)
        large_count = sum(count >= MIN_STABLE_ROW_COUNT for count in row_counts)
        nullable_columns = self._comparison.nullable_columns
        for profile, shifts in zip(self._checked, self._checked_shifts, strict=True):
            by_column: dict[tuple[str, bool], list[_Result]] = defaultdict(list)
            for key, shift in shifts.items():
                severity = self._classify_shift(profile, key, shift)
                if self._has_other_unit(profile, key, shift, severity):
                    severity = _Severity.FAULT
                # Customer bases differ so much that only a disjoint distribution needs no baseline.
                is_notable = key[0] != "distribution" or (shift.is_gross and shift.size == 1)
                if severity >= _Severity.NEW or (
                    is_notable and profile.main_class == self._class_index
                ):
                    is_first = severity is _Severity.FIRST
                    is_outlier = is_first and 2 * shift_counts[key] < large_count
                    # Permitted missing values must not hide a fault of the other values.
                    is_permitted = key[0] == "missing_values" and key[1] in nullable_columns
                    by_column[key[1], is_permitted].append(
                        _Result(key, severity, profile, self._class_index, shift, is_outlier)
                    )
            for results in by_column.values():
                yield max(results, key=lambda item: (item.severity, item.shift.is_gross))

    def _classify_shift(
        self, profile: PartitionProfile, key: FindingKey, shift: Shift
    ) -> _Severity:
        kind, column = key
        values = self._get_values(profile, column)
        is_gross = shift.is_gross if self._class_index else _is_fault(kind, [shift], 0, values)
        if is_gross and self._has_stored_fault(profile, key, shift):
            return _Severity.FAULT
        if column in profile.get_passed_columns(self._class_index):
            return _Severity.STEADY
        earlier = []
        for item in self._list_baselines(column):
            if self._has_statistic(item, key):
                earlier.append(item)
            elif kind == "scale" and self._has_same_quantiles(profile, item, column):
                return _Severity.STEADY  # `item` has too few distinct values for magnitudes.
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
        changes = []
        for item in reversed(earlier):
            if change := self._compare_pair(profile, item).get(key):
                changes.append(change)
            elif self._may_share_shift(profile, item, key):
                return _Severity.STEADY
        if not changes:
            return _Severity.STEADY
        changes = [shift, sorted(changes)[len(changes) // 2]]
        is_fault = not is_volatile and _is_fault(kind, changes, self._class_index, values)
        return _Severity.FAULT if is_fault else _Severity.NEW

    def _has_stored_fault(self, profile: PartitionProfile, key: FindingKey, shift: Shift) -> bool:
        return any(
            shift.direction * shift.size / size >= MIN_REMAINING_FAULT_SHARE
            for partition in profile.partitions
            for sizes in self._fault_sizes.get((partition.checksum, key), ())
            if (size := sizes[self._class_index])
        )

    def _list_baselines(self, column: str) -> list[PartitionProfile]:
        """A profile from the history has statistics only of the columns on which it passed."""
        return [
            item
            for item in self._baselines
            if not item.partitions or column in item.get_passed_columns(self._class_index)
        ]

    def _has_statistic(self, profile: PartitionProfile, key: FindingKey) -> bool:
        return not math.isnan(self._get_values(profile, key[1])[_REQUIRED_FIELDS[key[0]]])

    def _has_same_quantiles(
        self, profile: PartitionProfile, baseline: PartitionProfile, column: str
    ) -> bool:
        key = "distribution", column
        return self._has_statistic(baseline, key) and not self._has_shift(profile, baseline, key)

    def _may_share_shift(
        self, profile: PartitionProfile, baseline: PartitionProfile, key: FindingKey
    ) -> bool:
        """False if `baseline` is like the held-out table, and only too small to differ."""
        return not self._has_shift(profile, baseline, key) or self._has_shift(baseline, None, key)

    def _has_shift(
        self, profile: PartitionProfile, baseline: PartitionProfile | None, key: FindingKey
    ) -> bool:
        """Compare the measured statistics, without a test of significance."""
        first, second = (
            Profile(_EXACT_ROW_COUNT, self._get_values(item, key[1])[None])
            for item in (profile, baseline)
        )
        return key in compare_profiles([first], second, [key[1]])[0]

    def _is_stable(self, key: FindingKey, shift: Shift, earlier: list[PartitionProfile]) -> bool:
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
        self, profile: PartitionProfile, key: FindingKey, shift: Shift, severity: _Severity
    ) -> bool:
        """Needs no earlier job, so it also finds the old unit after all tables have changed it."""
        if (key[0], self._class_index) != ("scale", 1) or not shift.is_gross:
            return False
        values = self._get_values(profile, key[1])
        if values[DISTINCT] < MIN_TAIL_DISTINCT_COUNT:
            return False
        if self._has_unit_changed(profile, key, shift):
            return True
        if shift.size < UNIT_FACTOR:
            return False
        low, high = self._get_values(None, key[1])[EXTREME_MAGNITUDES]
        # One of several partitions may hold the table's largest amounts, such as wire transfers.
        is_segment = low <= values[MAGNITUDES][1] <= high and not all(
            key in shifts and shifts[key].size >= UNIT_FACTOR for shifts in self._checked_shifts
        )
        if is_segment:
            return False
        return severity is _Severity.FIRST or any(
            key not in shifts and key in self._compare_pair(profile, item)
            for item, shifts in zip(self._checked, self._checked_shifts, strict=True)
        )

    def _has_unit_changed(self, profile: PartitionProfile, key: FindingKey, shift: Shift) -> bool:
        """Whether the held-out table and a new partition have left the unit of all baselines."""
        median = self._comparison.median_magnitudes.get(key[1], math.nan)
        ratios = (item.get(key[1], math.nan) / median for item in self._holdout_magnitudes)
        if not any(ratio**shift.direction >= MIN_SCALE_FACTOR for ratio in ratios):
            return False
        earlier = [item for item in self._list_baselines(key[1]) if self._has_statistic(item, key)]

        def has_new_unit(item: PartitionProfile) -> bool:
            changes = (self._compare_pair(old, item).get(key) for old in (profile, *earlier))
            return all(change and change.is_gross for change in changes)

        return bool(earlier) and any(
            key not in shifts and has_new_unit(item)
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
