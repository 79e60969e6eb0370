"""Compares the columns of each partition, per class, with the held-out table and the baselines.

A difference from the held-out table is a finding. It is a fault, which leaves the partition out,
only if it is gross and no baseline shares it. So a bank that is unusual but steady takes part, as
does one whose change the held-out table shares. See journal/data-checks.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from enum import IntEnum
from functools import cache
from itertools import chain

from fedauc.data.column_statistics import (
    DISTINCT,
    GROSS_SHARE,
    MIN_CONTINUOUS_DISTINCT_COUNT,
    MIN_ROW_COUNT,
    MISSING,
    UNIT_FACTOR,
    UNKNOWN,
    Profile,
    Shift,
    Shifts,
    Values,
    compare_profiles,
)
from fedauc.data.profiling import MIN_TAIL_DISTINCT_COUNT
from fedauc.data.spec import MAX_TEXT_LENGTH, FeatureSpec, normalize_column_name
from fedauc.member.partition_profiles import Finding, PartitionProfile, Window
from fedauc.protocol.data_report import DataFinding

MIN_FAULT_DISTANCE = 0.75  # Halving the values of a narrow column gives about 0.6.
# A column is stable if most baselines have the held-out table's distribution. A column of few
# values, which may be the day, needs several baselines for that.
MIN_STABLE_BASELINE_COUNT = 3

_Key = tuple[str, str]  # The kind and the column.


class _Verdict(IntEnum):
    STEADY = 0
    FIRST = 1  # There is no baseline.
    NEW = 2
    FAULT = 3


_Result = tuple[PartitionProfile, int, Shift]  # With the index of the class.


def check_columns(window: Window, spec: FeatureSpec) -> Iterator[Finding]:
    if spec.statistics is None:
        return
    columns = list(map(normalize_column_name, spec.column_names))
    holdout = spec.statistics.create_profile(columns)
    optional_columns = set(map(normalize_column_name, spec.optional_columns))
    results: dict[_Key, dict[_Verdict, list[_Result]]] = defaultdict(lambda: defaultdict(list))
    for class_index in 1, 0:
        for key, verdict, result in _check_class(window, class_index, holdout, columns):
            if key[0] != "missing_values" or key[1] not in optional_columns:
                results[key][verdict].append(result)
    total = sum(sum(profile.row_counts) for profile in window.present)
    for (kind, column), by_verdict in results.items():
        verdict = max(by_verdict)
        profile, class_index, shift = by_verdict[verdict][0]
        shifted_count = sum(
            other_profile.row_counts[index]
            for other_profile, index, other in chain(*by_verdict.values())
            if other.direction == shift.direction
        )
        is_current = any(item[0] is window.present[-1] for item in chain(*by_verdict.values()))
        is_widespread = is_current and 2 * shifted_count > total
        # Each partition has its own distribution of a calendar column.
        min_verdict = _Verdict.NEW if kind == "distribution" else _Verdict.FIRST
        if is_widespread or verdict >= min_verdict:
            rows = "" if class_index == profile.main_class else " of the smaller class"
            message = DataFinding(
                kind=kind,
                column=column[:MAX_TEXT_LENGTH],
                text=f"column {column!r:.200}{rows}: {shift.description} the held-out table"
                + {_Verdict.STEADY: ", as in earlier jobs", _Verdict.NEW: ", which is new"}.get(
                    verdict, ""
                ),
                is_fault=verdict is _Verdict.FAULT,
                direction=shift.direction if is_widespread else 0,
                is_gross=shift.is_gross or (kind == "missing_values" and shift.size >= GROSS_SHARE),
                is_steady=verdict is _Verdict.STEADY,
            )
            yield Finding(message, list(dict.fromkeys(item[0] for item in by_verdict[verdict])))


def _check_class(
    window: Window, class_index: int, holdout: Profile, columns: list[str]
) -> Iterator[tuple[_Key, _Verdict, _Result]]:
    def compare_class(profiles: list[PartitionProfile], baseline: Profile) -> list[Shifts]:
        return compare_profiles(
            [item.classes[class_index] for item in profiles], baseline, columns, is_coarse=True
        )

    baselines = [
        item for item in window.baselines if item.classes[class_index].row_count >= MIN_ROW_COUNT
    ]
    # The held-out table is no baseline for the smaller class, so there only a change is a finding.
    checked = [item for item in window.accepted if item.main_class == class_index]
    changed = {item for item in window.changed if baselines or item.main_class == class_index}
    checked += filter(changed.__contains__, window.changed)
    shifts = dict(zip(checked, compare_class(checked, holdout), strict=True))
    indexes = {column: index for index, column in enumerate(columns)}

    @cache
    def count_baseline_shifts() -> Counter[str]:
        others = [item for item in baselines if item not in shifts]
        shifts.update(zip(others, compare_class(others, holdout), strict=True))
        return Counter(
            column for item in baselines for kind, column in shifts[item] if kind == "distribution"
        )

    @cache
    def compare_pair(profile: PartitionProfile, baseline: PartitionProfile) -> Shifts:
        return compare_class([profile], baseline.classes[class_index])[0]

    def judge_change(profile: PartitionProfile, key: _Key, shift: Shift) -> _Verdict:
        (kind, column), index = key, indexes[key[1]]
        earlier = [
            item for item in baselines if item.classes[class_index].values[index, MISSING] >= 0
        ]
        if not earlier:
            return _Verdict.FIRST
        if kind == "distribution":
            is_continuous = holdout.values[index, DISTINCT] >= MIN_CONTINUOUS_DISTINCT_COUNT
            min_count = 1 if is_continuous or shift.is_gross else MIN_STABLE_BASELINE_COUNT
            stable_count = len(earlier) - count_baseline_shifts()[column]
            if stable_count < max(min_count, len(earlier) // 2 + 1):
                is_known = any(
                    key in shifts[item] and shifts[item][key].is_gross for item in earlier
                )
                return _Verdict.NEW if shift.is_gross and not is_known else _Verdict.STEADY
        if not all(key in compare_pair(profile, item) for item in reversed(earlier)):
            return _Verdict.STEADY
        changes = sorted(compare_pair(profile, item)[key] for item in earlier)
        values = profile.classes[class_index].values[index]
        return (
            _Verdict.FAULT
            if _is_fault(kind, [shift, changes[len(changes) // 2]], class_index, values)
            else _Verdict.NEW
        )

    for profile in checked:
        verdicts: list[tuple[_Key, _Verdict, _Result]] = []
        for key, shift in shifts[profile].items():
            verdict = judge_change(profile, key, shift) if profile in changed else _Verdict.STEADY
            distinct_count = profile.classes[class_index].values[indexes[key[1]], DISTINCT]
            # In a first job, and after all tables have changed a unit, other units are left out.
            if (
                (key[0], class_index) == ("scale", 1)
                and shift.size >= UNIT_FACTOR
                and distinct_count >= MIN_TAIL_DISTINCT_COUNT
                and (
                    verdict is _Verdict.FIRST
                    or any(
                        key not in shifts[item] and key in compare_pair(profile, item)
                        for item in reversed(checked)
                    )
                )
            ):
                verdict = _Verdict.FAULT
            # Customer bases differ so much that only disjoint distributions need no baseline.
            is_notable = profile.main_class == class_index and (
                key[0] != "distribution" or (shift.is_gross and shift.size == 1)
            )
            if is_notable or verdict >= _Verdict.NEW:
                verdicts.append((key, verdict, (profile, class_index, shift)))
        verdicts.sort(key=lambda item: (-item[1], not item[2][2].is_gross))
        yield from reversed({item[0][1]: item for item in reversed(verdicts)}.values())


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
