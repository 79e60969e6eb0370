"""A column's drift is a finding. Only another unit, sign or spelling of a flag is a fault.

See journal/decisions/stateless-member-checks.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedauc.data.encoding.flag_check import AMBIGUOUS_FLAG_REASON, list_flag_columns
from fedauc.data.features.column_statistics import (
    DISTINCT,
    EXTREME_MAGNITUDES,
    GROSS_SHARE,
    MAGNITUDES,
    MIN_ROW_COUNT,
    UNIT_FACTOR,
    UNKNOWN,
    Profile,
    Shift,
    Values,
    compare_profiles,
)
from fedauc.data.features.spec import (
    MAX_TEXT_LENGTH,
    CategoricalFeature,
    FeatureSpec,
    normalize_column_name,
)
from fedauc.data.fitting.profiling import MIN_TAIL_DISTINCT_COUNT, measure_unknown_shares
from fedauc.data.partitions.samples import Partition, RowCounts, sum_row_counts
from fedauc.data.partitions.summary import PartitionSummary, summarize_partitions
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_finding import PartitionFinding
from fedauc.member.reversed_days import changes_gradually, is_negated, select_whole_days
from fedauc.protocol.data_report import DataFinding

# The operator chooses the categories, so an exact share of unknown values would answer any count
# query. It is rounded down to a multiple of this before any check uses it.
UNKNOWN_SHARE_STEP = 1 / 4
FILE_END_SHARE = 1 / 64  # Less than the smallest day of a month.
MIN_END_SAMPLE_SIZE, MAX_END_SAMPLE_SIZE = 1 << 10, 1 << 14
MIN_EXPECTED_ONE_COUNT = 14  # A sample then lacks the 1 of a flag with a probability of 1e-6.
MAX_GROUP_COUNT = 8  # Of consecutive partitions that are too small to be checked alone.


class _Result(NamedTuple):
    """The shift of one column in one class of one partition, or of a group of small ones."""

    partitions: list[Partition]
    class_index: int
    values: Values
    kind: str
    shift: Shift


def check_columns(
    entries: Sequence[CacheEntry], spec: FeatureSpec, row_limits: RowCounts
) -> Iterator[PartitionFinding]:
    """Yield at most one finding per kind and column. `entries` have rows, and are in path order."""
    if not (entries and spec.statistics):
        return
    columns = list(map(normalize_column_name, spec.column_names))
    holdout = spec.statistics.create_profile(columns)
    partitions = [entry.partition for entry in entries]
    groups, summaries = _group_entries(entries, row_limits)
    for (kind, column), results in _compare_groups(
        groups, summaries, spec, holdout, columns
    ).items():
        if kind == "missing_values" and column in map(normalize_column_name, spec.optional_columns):
            continue
        faults = []
        if kind == "scale" and column not in map(normalize_column_name, spec.ranges):
            faults = _list_unit_faults(results, holdout.values[columns.index(column)], partitions)
        if kind == "distribution":
            index = columns.index(column)
            values = {entry.partition: entry.summary.values[index, 1] for entry in entries}
            faults = _list_sign_faults(results, holdout.values[index], values)
        # Files that a column divides, as by date, differ from the table in both directions.
        if faults or kind != "distribution" or len({item.shift.direction for item in results}) == 1:
            yield _summarize_results(column, faults or results, bool(faults), partitions)


def check_flags(entries: Sequence[CacheEntry], spec: FeatureSpec) -> Iterator[PartitionFinding]:
    """-1 trains as 0. That is a fault where it has replaced 1, and else may mean unknown."""
    if not spec.statistics:
        return
    for key in map(normalize_column_name, list_flag_columns(spec)):
        affected, faulty, one_share = [], [], 1 - sum(spec.statistics.columns[key].shares.values())
        for partition, summary in ((entry.partition, entry.summary) for entry in entries):
            has_minus_one, has_one = summary.has_signs[summary.columns.index((key, True))]
            if has_minus_one:
                affected.append(partition)
                if not has_one and one_share * sum(summary.row_counts) >= MIN_EXPECTED_ONE_COUNT:
                    faulty.append(partition)
        if affected:
            text = f"column {key!r:.200} has -1: {AMBIGUOUS_FLAG_REASON}"
            message = DataFinding(
                kind="flag_spelling", column=key[:MAX_TEXT_LENGTH], text=text, is_fault=bool(faulty)
            )
            yield PartitionFinding(message, faulty or affected, None if faulty else 1)


def _group_entries(
    entries: Sequence[CacheEntry], row_limits: RowCounts
) -> tuple[list[list[Partition]], list[PartitionSummary]]:
    """The end of a single file is a group without partitions, so it can leave none out."""
    large = [entry for entry in entries if sum(entry.partition.row_counts) >= MIN_ROW_COUNT]
    groups, summaries = [[entry.partition] for entry in large], [entry.summary for entry in large]
    if small := [e.partition for e in entries if sum(e.partition.row_counts) < MIN_ROW_COUNT]:
        group_count = np.clip(sum(sum_row_counts(small)) // (2 * MIN_ROW_COUNT), 1, MAX_GROUP_COUNT)
        for indexes in np.array_split(np.arange(len(small)), group_count):
            groups.append([small[index] for index in indexes])
            summaries.append(summarize_partitions(groups[-1]))
    size = min(entries[0].partition.row_counts[1], row_limits[1], MAX_END_SAMPLE_SIZE)
    if len(entries) == 1 and size >= MIN_END_SAMPLE_SIZE:
        groups.append([])
        summaries.append(_summarize_file_end(entries[0].partition, size))
    return groups, summaries


def _compare_groups(
    groups: list[list[Partition]],
    summaries: list[PartitionSummary],
    spec: FeatureSpec,
    holdout: Profile,
    columns: list[str],
) -> dict[tuple[str, str], list[_Result]]:
    """Return the most severe result of each group's column, by kind and column."""
    values, candidates = _stack_values(summaries, spec), defaultdict(list)
    for class_index in 1, 0:
        row_counts = (summary.row_counts[class_index] for summary in summaries)
        profiles = list(map(Profile, row_counts, values[:, :, class_index]))
        for index, shifts in enumerate(
            compare_profiles(profiles, holdout, columns, is_coarse=True)
        ):
            for (kind, column), shift in shifts.items():
                fields = profiles[index].values[columns.index(column)]
                if _is_reportable(
                    result := _Result(groups[index], class_index, fields, kind, shift)
                ):
                    # Missing values may be permitted, so they must not hide another shift.
                    candidates[index, column, kind == "missing_values"].append(result)
    results = defaultdict(list)
    for (_, column, _), items in candidates.items():
        result = max(items, key=lambda item: item.shift.is_gross)
        results[result.kind, column].append(result)
    return results


def _summarize_file_end(partition: Partition, sample_size: int) -> PartitionSummary:
    """Describe the last legitimate rows: the newest day, if the file is a month in date order."""
    rows = np.r_[partition.get_class_rows(1, sample_size)]
    order = partition.sample.row_numbers[rows].argsort()
    rows = np.sort(rows[order[-int(FILE_END_SHARE * sample_size) :]])
    sample, priorities = partition.sample.take_rows(rows), partition.priorities[rows]
    return summarize_partitions([replace(partition, sample=sample, priorities=priorities)])


def _stack_values(summaries: Sequence[PartitionSummary], spec: FeatureSpec) -> Values:
    """Return [summary, column, class, field], with the shares of the values that `spec` lacks."""
    values = np.stack([summary.values for summary in summaries])
    for index, feature in enumerate(spec.features):
        if isinstance(feature, CategoricalFeature):
            samples = [counts for item in summaries for counts in item.category_counts[index] or ()]
            shares = np.reshape(measure_unknown_shares(samples, feature), (-1, 2))
            values[:, index, :, UNKNOWN] = shares // UNKNOWN_SHARE_STEP * UNKNOWN_SHARE_STEP
    return values


def _is_reportable(result: _Result) -> bool:
    if result.class_index == 1:  # Customer bases differ moderately in most columns.
        return result.shift.is_gross or (result.kind != "distribution" and bool(result.partitions))
    # The table's statistics describe legitimate rows, from which fraud rows may differ widely.
    if result.kind == "scale":
        return result.shift.direction * result.shift.size >= UNIT_FACTOR
    return result.kind in ("missing_values", "unknown_values") and result.shift.is_gross


def _list_unit_faults(
    results: list[_Result], holdout_values: Values, partitions: list[Partition]
) -> list[_Result]:
    results = [
        item
        for item in results
        if item.class_index == 1
        and item.partitions
        and item.shift.size >= UNIT_FACTOR
        and item.values[DISTINCT] >= MIN_TAIL_DISTINCT_COUNT
    ]
    if len(results) == sum(item.row_counts[1] >= MIN_TAIL_DISTINCT_COUNT for item in partitions):
        return results
    # One of several partitions may hold the table's largest amounts, such as wire transfers.
    low, high = holdout_values[EXTREME_MAGNITUDES]
    return [item for item in results if not low <= item.values[MAGNITUDES][1] <= high]


def _list_sign_faults(
    results: list[_Result], holdout_values: Values, values: dict[Partition, Values]
) -> list[_Result]:
    negated = [
        item for item in results if item.partitions and is_negated(item.values, holdout_values)
    ]
    found = set(select_whole_days({p for item in negated for p in item.partitions}, list(values)))
    if not found or changes_gradually(found, values):
        return []
    return [item for item in negated if found.issuperset(item.partitions)]


def _summarize_results(
    column: str, results: list[_Result], is_fault: bool, partitions: list[Partition]
) -> PartitionFinding:
    worst = max(
        results,
        key=lambda item: (
            item.shift.is_gross,
            bool(item.partitions),
            item.class_index,
            item.shift.size,
        ),
    )
    shift = worst.shift
    matching = [item for item in results if item.shift.direction == shift.direction]
    row_count = sum(sum_row_counts(item.partitions)[item.class_index] for item in matching)
    # Only a difference of most rows that lasts until the newest file is evidence about the table.
    is_widespread = (
        bool(worst.partitions)
        and 2 * row_count > sum(sum_row_counts(partitions))
        and any(partitions[-1] in item.partitions for item in matching)
    )
    rows = " in fraud rows" if worst.class_index == 0 else ""
    rows = rows if worst.partitions else " in the file's last rows"
    message = DataFinding(
        kind=worst.kind,
        column=column[:MAX_TEXT_LENGTH],
        text=f"column {column!r:.200}{rows}: {shift.description} the held-out table",
        is_fault=is_fault,
        direction=shift.direction if is_widespread else 0,
        is_gross=shift.is_gross or (worst.kind == "missing_values" and shift.size >= GROSS_SHARE),
    )
    level = None if is_fault else 1 + is_widespread + 2 * message.is_gross
    return PartitionFinding(message, [p for item in results for p in item.partitions], level)
