"""Checks the last rows of a source that is a single file.

If that file holds a window of days, a fault starts in its last rows. They are no partition that a
job could leave out, so the result is a finding. It lasts while the history has a good end.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedauc.data.column_statistics import MIN_ROW_COUNT
from fedauc.data.partition_summary import summarize_partitions
from fedauc.data.spec import FeatureSpec
from fedauc.member.column_checks import HoldoutComparison, check_columns
from fedauc.member.data_history import JobRecord
from fedauc.member.partition_profiles import PartitionProfile, PartitionWindow, create_profiles
from fedauc.protocol.data_report import DataFinding

SAMPLE_ROW_COUNT = 1024  # No job has a lower row limit, so every cached sample has these rows.
END_SHARE = 1 / 40  # Less than one day of a 30-day window.


def profile_file_end(window: PartitionWindow, spec: FeatureSpec) -> PartitionProfile | None:
    """Return the profile of the last legitimate rows, if the source is one changed file."""
    if window.accepted or [len(profile.partitions) for profile in window.changed] != [1]:
        return None
    (partition,) = window.changed[0].partitions
    rows = np.r_[partition.get_class_rows(1, SAMPLE_ROW_COUNT)]
    if (row_count := int(END_SHARE * len(rows))) < MIN_ROW_COUNT:
        return None
    rows = np.sort(rows[partition.sample.row_numbers[rows].argsort()[-row_count:]])
    sample, priorities = partition.sample.take_rows(rows), partition.priorities[rows]
    end = replace(partition, row_counts=(0, row_count), sample=sample, priorities=priorities)
    return create_profiles([[end]], [summarize_partitions([end])], spec)[0]


def check_file_end(
    end: PartitionProfile,
    window: PartitionWindow,
    earlier_jobs: Sequence[JobRecord],
    comparison: HoldoutComparison,
) -> Iterator[DataFinding]:
    """The oldest known end is a baseline too, because the file may be sorted by a feature."""
    records = [job.end_profile for job in earlier_jobs if job.end_profile][:1]
    ends = [record.decode_profile(comparison.columns) for record in records]
    for message, _ in check_columns(
        PartitionWindow([end], [], window.historical[:1], ends), comparison
    ):
        if message.is_fault and message.kind != "distribution":  # The last rows have late hours.
            text = f"in the last rows of the file, {message.text}"
            yield msgspec.structs.replace(message, text=text, is_fault=False, direction=0)
