"""Compares a member's files with the job's held-out table and with its own earlier jobs.

A finding is a fault, which keeps the member out of the job, only if it is gross and new. So a bank
that is unusual but steady takes part, as does one whose change the held-out table shares. Findings
hold shares, counts and powers of ten, but no cell values. See journal/data-checks.md.
"""

import math
from collections.abc import Iterator, Sequence

import msgspec

from fedauc.data.column_statistics import MIN_ROW_COUNT, TableStatistics, find_shifts
from fedauc.data.spec import MAX_TEXT_LENGTH, FeatureSpec, normalize_column_name
from fedauc.protocol.member_messages import DataFinding

FAULT_KINDS = (
    "scale",
    "missing_values",
    "unknown_values",
    "zero_values",
    "label_rate",
    "unchanged",
)
FAULT_SHARE_INCREASE = 0.6
# Without an earlier job, only a scale that no customer base explains is a fault.
FIRST_JOB_FAULT_SCALE_FACTOR = 25.0
FIRST_JOB_FAULT_DISTINCT_COUNT = 100
LABEL_RATE_FACTOR = 5.0
FAULT_LABEL_RATE_FACTOR = 10.0
VOLUME_FACTOR = 3.0
# Of a change in a Poisson count.
WARNING_STANDARD_ERRORS = 3.5
FAULT_STANDARD_ERRORS = 5.0


class DataProfile(msgspec.Struct, frozen=True):
    """What a member measured in its files for one job. It stays at the member."""

    job_id: int
    row_counts: tuple[int, int]
    checksum: str
    statistics: TableStatistics

    @property
    def is_case_file(self) -> bool:
        """Whether most rows are fraud, as at an investigation unit."""
        return self.row_counts[0] > self.row_counts[1]

    def has_same_rows(self, other: "DataProfile") -> bool:
        """The statistics recognize rows that were exported again with other bytes."""
        return self.checksum == other.checksum or (
            self.row_counts == other.row_counts and self.statistics == other.statistics
        )


def list_findings(
    profile: DataProfile, history: Sequence[DataProfile], spec: FeatureSpec
) -> list[DataFinding]:
    """`history` holds the earlier jobs that the member took part in, oldest first."""
    findings = list(_check_columns(profile, history, spec))
    if history:
        findings += _check_volume(profile, history[-1])
    if sum(profile.row_counts) and (history := [old for old in history if sum(old.row_counts)]):
        findings += _check_label_rate(profile, history)
    return findings


def _check_columns(
    profile: DataProfile, history: Sequence[DataProfile], spec: FeatureSpec
) -> Iterator[DataFinding]:
    statistics = profile.statistics
    shifts = find_shifts(statistics, spec.statistics)
    if not shifts:
        return
    optional_columns = set(map(normalize_column_name, spec.optional_columns))
    earlier = [old for old in history if old.statistics.row_count >= MIN_ROW_COUNT]
    earlier_changes = [(old, find_shifts(statistics, old.statistics)) for old in earlier]
    for (kind, column), shift in shifts.items():
        if kind == "missing_values" and column in optional_columns:
            continue
        changes = [
            (old.job_id, changes.get((kind, column)))
            for old, changes in earlier_changes
            if column in old.statistics.columns
        ]
        text = f"column {column!r:.200}: {shift.description} the held-out table"
        if not changes:
            is_fault = kind == "scale" and shift.size >= FIRST_JOB_FAULT_SCALE_FACTOR
            is_fault &= not profile.is_case_file  # The held-out table is mostly legitimate.
            is_fault &= statistics.columns[column].distinct_count >= FIRST_JOB_FAULT_DISTINCT_COUNT
        else:
            min_size = 0 if kind == "scale" else FAULT_SHARE_INCREASE
            is_fault = all(change and change.size >= min_size for _, change in changes)
            job_id, change = changes[-1]
            text += f"; this is new since job {job_id}" if change else f", much as in job {job_id}"
        # One new value in every row is usually a calendar column, such as the month.
        if kind == "unknown_values" and statistics.columns[column].distinct_count == 1:
            is_fault = False
        yield DataFinding(kind=kind, column=column[:MAX_TEXT_LENGTH], text=text, is_fault=is_fault)


def _check_volume(profile: DataProfile, previous: DataProfile) -> Iterator[DataFinding]:
    count, previous_count = sum(profile.row_counts), sum(previous.row_counts)
    low, high = sorted((count, previous_count))
    if high >= VOLUME_FACTOR * low and _measure_fall(high, low, 1) >= FAULT_STANDARD_ERRORS:
        text = f"{count:,} rows, against {previous_count:,} in job {previous.job_id}"
        yield DataFinding(kind="volume", text=text)


def _check_label_rate(
    profile: DataProfile, history: Sequence[DataProfile]
) -> Iterator[DataFinding]:
    """A class that nearly vanishes is a fault. A rise of fraud is not: it may be a real attack."""
    previous, total = history[-1], sum(profile.row_counts)
    growth = total / sum(previous.row_counts)
    is_warning = is_fault = False
    for index, count in enumerate(profile.row_counts):
        expected = previous.row_counts[index] * growth
        fall = _measure_fall(expected, count, growth)
        low, high = sorted((count, expected))
        is_warning |= high >= LABEL_RATE_FACTOR * low and abs(fall) >= WARNING_STANDARD_ERRORS
        # The count must fall too, so a bank that only adds legitimate rows takes part.
        lowest = min(old.row_counts[index] * min(1, total / sum(old.row_counts)) for old in history)
        is_fault |= (
            FAULT_LABEL_RATE_FACTOR * (count + 1) <= lowest and fall >= FAULT_STANDARD_ERRORS
        )
    if is_warning:
        text = (
            f"{profile.row_counts[0]:,} of {total:,} rows are fraud, against "
            f"{previous.row_counts[0]:,} of {sum(previous.row_counts):,} in job {previous.job_id}"
        )
        yield DataFinding(kind="label_rate", text=text, is_fault=is_fault)


def _measure_fall(expected: float, count: float, growth: float) -> float:
    """Return standard errors. `expected` is an earlier count times `growth`.

    The square root of a Poisson count has a variance of about 1/4.
    """
    return 2 * (math.sqrt(expected) - math.sqrt(count)) / math.sqrt(1 + growth)
