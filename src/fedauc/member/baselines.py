"""Selects the part of a member's history that applies to one job.

A partition is a baseline only for the label and the columns on which it passed the checks. Its
larger class is nearly the same under every label, so the column checks of that class use the jobs
of all labels.
"""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from fedauc.data.partitions import ColumnRequest, Partition
from fedauc.data.spec import LabelValues, normalize_column_name
from fedauc.data.spellings import compute_key
from fedauc.member.data_history import (
    MAX_JOB_COUNT,
    DataHistory,
    FaultRecord,
    JobRecord,
    PartitionRecord,
    ProfileRecord,
)
from fedauc.member.partition_profiles import CheckState, FindingKey, PartitionProfile, ShiftSizes
from fedauc.member.renamed_paths import map_paths_by_row_count, map_renamed_paths

MIN_REWRITTEN_ROW_SHARE = 0.9  # A file with fewer of its earlier rows may hold other days.


class Baselines:
    def __init__(
        self, history: DataHistory, request: ColumnRequest, partitions: Sequence[Partition]
    ) -> None:
        """`history` has only the earlier jobs. `partitions` are the readable ones of the source."""
        self.label, self.label_values = normalize_column_name(request.label), request.label_values
        self.column_keys = list(map(normalize_column_name, request.columns or ()))
        self._withheld_keys = frozenset(map(normalize_column_name, request.withheld_columns))
        self.read_keys = frozenset(self.column_keys) - self._withheld_keys
        self._row_counts = {partition.checksum: partition.row_counts for partition in partitions}

        self.all_jobs = history.jobs
        self._label_jobs = list(filter(self._has_same_labels, history.jobs))
        self.recent_jobs = self._label_jobs[-MAX_JOB_COUNT:]
        by_path = {os.fsencode(partition.path): partition for partition in partitions}
        used = [
            item for job in self.recent_jobs for item in job.superseded_partitions + job.partitions
        ]
        self.used_paths = {os.fsdecode(record.path) for record in used}
        # The last version of each file that a job with this label used, also under another name.
        self.previous_records: dict[str, PartitionRecord] = {}
        earlier_paths = {item.path for item in used} | {item.path for item in history.faults}
        last_records = [
            item
            for job in self.recent_jobs[-1:]
            for item in job.superseded_partitions + job.partitions
        ]
        successors = map_paths_by_row_count(
            {item.path: sum(item.row_counts) for item in last_records},
            {path: sum(partition.row_counts) for path, partition in by_path.items()},
        )
        successors |= map_renamed_paths(earlier_paths, set(by_path))
        for item in used:
            for path in {item.path, successors.get(item.path, item.path)}:
                self.previous_records[os.fsdecode(path)] = replace(item, path=path)
        self._last_checksums = {record.checksum for record in last_records}
        self.faults = [
            replace(fault, path=successors.get(fault.path, fault.path)) for fault in history.faults
        ]
        self._label_columns = self._collect_checked_columns(self._label_jobs)
        self._any_label_columns = self._collect_checked_columns(history.jobs)
        self._fault_keys: dict[str, set[FindingKey]] = defaultdict(set)
        self._inherited_faults: dict[str, set[str]] = defaultdict(set)
        self.fault_sizes: dict[tuple[str, FindingKey], list[ShiftSizes]] = defaultdict(list)
        # Of the stored faults of blocks in cents, by the partition's checksum and the column.
        self.usual_block_sizes: dict[str, dict[str, int]] = defaultdict(dict)
        for fault in self.faults:
            if (partition := by_path.get(fault.path)) and _may_be_rewrite(partition, fault):
                if fault.column:
                    self._add_fault(partition.checksum, fault)
                elif fault.label == self.label:
                    self._inherited_faults[partition.path].add(fault.kind)
            row_counts = self._row_counts.get(fault.checksum)
            if fault.column or (fault.label, fault.row_counts) == (self.label, row_counts):
                self._add_fault(fault.checksum, fault)

        records = [job.profile for job in self.recent_jobs if job.profile]
        self.historical = [record.decode_profile(self.column_keys) for record in records]
        decoded = {
            (record.row_counts, record.values): profile
            for record, profile in zip(records, self.historical, strict=True)
        }
        # The kinds of partitions that are gone, with the checksum and the record of each.
        self.replaced: dict[PartitionProfile, tuple[str, ProfileRecord]] = {}
        for job in self.recent_jobs[-1:]:
            for checksum, record in self._list_absent_records(job):
                profile = decoded.get((record.row_counts, record.values))
                self.replaced[profile or record.decode_profile(self.column_keys)] = checksum, record

    def get_check_state(self, partition: Partition) -> CheckState:
        checksum = partition.checksum
        # A file that returns to an older version may lose the labels that have arrived since.
        is_reverted = (
            partition.path in self.previous_records and checksum not in self._last_checksums
        )
        return CheckState(
            checksum in self._label_columns and not is_reverted,
            self._withheld_keys.union(self._any_label_columns.get(checksum, ())),
            self._withheld_keys.union(self._label_columns.get(checksum, ())),
            frozenset(self._fault_keys.get(checksum, ())),
            frozenset(self._inherited_faults.get(partition.path, ())),
        )

    def get_previous_record(self, partition: Partition) -> PartitionRecord | None:
        """Return the file's last used version, if it may have the same rows."""
        record = self.previous_records.get(partition.path)
        return record if record and _may_be_rewrite(partition, record) else None

    def list_sibling_records(self, record: PartitionRecord) -> list[PartitionRecord]:
        """Return the other partitions of the last job that has `record`."""
        for job in reversed(self.recent_jobs):
            records = job.superseded_partitions + job.partitions
            others = [item for item in records if item.checksum != record.checksum]
            if len(others) < len(records):
                return others
        return []

    def get_passed_columns(self, partition: Partition) -> frozenset[str]:
        """Return the columns on which `partition` passed an earlier job with this label."""
        return self._label_columns.get(partition.checksum, frozenset())

    def list_column_baselines(self) -> Iterator[PartitionProfile]:
        """Yield the absent partitions of each column's last job, unless `replaced` has them."""
        for job, keys in self._list_last_jobs(self._label_jobs):
            if job is not self._label_jobs[-1]:
                for _, record in self._list_absent_records(job):
                    yield record.decode_profile(self.column_keys, keys)
        for job, keys in self._list_last_jobs(self.all_jobs):
            if not self._has_same_labels(job):
                for _, record in self._list_absent_records(job):
                    yield record.decode_profile(self.column_keys, keys).remove_labels()

    def _add_fault(self, checksum: str, fault: FaultRecord) -> None:
        key = fault.kind, fault.column
        self._fault_keys[checksum].add(key)
        self.fault_sizes[checksum, key].append(fault.shift_sizes)
        if fault.usual_block_size is not None:
            self.usual_block_sizes[checksum][fault.column] = fault.usual_block_size

    def _has_same_labels(self, job: JobRecord) -> bool:
        """Other `label_values` are equivalent if the job's remaining files have the same counts.

        If none remains, they are equivalent unless a value has moved to another class.
        """
        if job.label != self.label:
            return False
        if job.label_values is None or job.label_values == self.label_values:
            return True
        matches = [
            record.row_counts == self._row_counts[record.checksum]
            for record in job.partitions
            if record.checksum in self._row_counts
        ]
        if matches:
            return all(matches)
        old, new = _map_label_groups(job.label_values), _map_label_groups(self.label_values)
        return all(old[key] == new[key] for key in old.keys() & new.keys())

    def _get_read_keys(self, job: JobRecord) -> frozenset[str]:
        return self.read_keys if job.column_keys is None else job.column_keys

    def _collect_checked_columns(self, jobs: Sequence[JobRecord]) -> dict[str, frozenset[str]]:
        columns: dict[str, frozenset[str]] = {}
        for job in jobs:
            for record in job.partitions:
                index, known = record.column_set_index, columns.get(record.checksum, frozenset())
                keys = self._get_read_keys(job) if index is None else job.column_sets[index]
                columns[record.checksum] = keys if known <= keys else known | keys
        return columns

    def _list_last_jobs(
        self, jobs: Sequence[JobRecord]
    ) -> Iterator[tuple[JobRecord, frozenset[str]]]:
        """Yield each job that was the last to read some of `read_keys`, with those keys."""
        remaining_keys = self.read_keys
        for job in reversed(jobs):
            if keys := remaining_keys & self._get_read_keys(job):
                remaining_keys -= keys
                yield job, keys

    def _list_absent_records(self, job: JobRecord) -> list[tuple[str, ProfileRecord]]:
        return [item for item in job.other_profiles.items() if item[0] not in self._row_counts]


def _may_be_rewrite(partition: Partition, record: PartitionRecord | FaultRecord) -> bool:
    return sum(partition.row_counts) >= MIN_REWRITTEN_ROW_SHARE * sum(record.row_counts)


def _map_label_groups(values: LabelValues) -> dict[str, int]:
    groups = enumerate(values.list_groups())
    return {compute_key(value): index for index, group in groups for value in group}
