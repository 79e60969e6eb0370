"""Keeps a sample and a summary of each partition, so that a job reads only the changed files.

- The cache changes no result: a job gets the rows and findings that it would get without it.
- An entry holds only the requested columns of a file that exists with that content. Every
  other entry is deleted, in memory and on disk.
- A sample is the partition's share of the last job's row limits, with some headroom.
"""

import os
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

import pyarrow as pa
from xxhash import xxh3_64_intdigest

from fedauc.data.errors import DataError
from fedauc.data.features.column_statistics import MIN_ROW_COUNT
from fedauc.data.partitions.sample_plan import MAX_CLASS_BYTES, SamplePlan
from fedauc.data.partitions.samples import (
    ColumnRequest,
    JobSample,
    Partition,
    RowCounts,
    add_counts,
    count_distinct_rows,
    read_partition,
    remove_reserved_fraud_rows,
)
from fedauc.data.partitions.summary import (
    MAX_HASHED_ROW_COUNT,
    SUMMARY_ROW_COUNT,
    PartitionSummary,
    can_summarize,
    summarize_partitions,
)
from fedauc.data.storage.base import Revision, SourceFile, StorageError, download_files
from fedauc.data.tables.reading import report_read_errors
from fedauc.member.cache_directory import CacheDirectory, FileStamp

MIN_SAMPLE_SIZES = MAX_HASHED_ROW_COUNT, SUMMARY_ROW_COUNT


@dataclass
class CacheEntry:
    file: SourceFile
    stamp: FileStamp
    partition: Partition
    summary: PartitionSummary
    is_stored: bool = False


class PartitionCache:
    def __init__(self, directory: CacheDirectory) -> None:
        self.entries: dict[str, CacheEntry] = {}  # By path.
        self.errors: dict[str, DataError] = {}  # Of the other paths of the last `update_entries`.
        self.request: ColumnRequest | None = None  # That of the last `update_entries`.
        self._directory = directory
        self._failed_reads: dict[str, tuple[FileStamp | None, ColumnRequest]] = {}
        self._unused_paths: Collection[str] = ()  # The last job left these partitions out.
        self._totals: tuple[list[object], RowCounts] = [], (0, 0)  # A memo of `_count_used_rows`.

    def update_entries(
        self,
        files: Sequence[SourceFile],
        request: ColumnRequest,
        row_limits: RowCounts | None,
        is_cancelled: Callable[[], bool] = lambda: False,
    ) -> None:
        """Afterwards, each of `files` is in `entries` or in `errors`, unless it was cancelled."""
        for name in (self.entries.keys() | self.errors.keys()) - {file.name for file in files}:
            self._remove_entry(name)
        self.request = request
        changed_files = [file for file in files if not self._reuse_entry(file, request)]
        self._directory.delete_others(name for name, e in self.entries.items() if e.is_stored)
        totals, id_count = self._count_used_rows(), self._count_sketched_ids()
        file_sizes = {name: revision[1] for name, revision in read_revisions(changed_files).items()}
        byte_count, downloads = max(sum(file_sizes.values()), 1), download_files(changed_files)
        for file in changed_files:
            if is_cancelled():
                return
            # A file with IDs may only repeat rows that are already counted.
            is_counted, byte_share = (
                bool(request.id_column),
                file_sizes.get(file.name, 0) / byte_count,
            )
            plan = SamplePlan(row_limits, totals, MIN_SAMPLE_SIZES, is_counted, byte_share)
            if entry := self._read_entry(file, next(downloads), request, plan):
                totals = add_counts(totals, entry.partition.row_counts)
                id_count += entry.partition.row_counts[1]
                _shrink_entry(entry, plan, id_count, len(files))
        if changed_files:
            pa.default_memory_pool().release_unused()
        totals, id_count = self._count_used_rows(), self._count_sketched_ids()
        for name, entry in self.entries.items():
            plan = SamplePlan(row_limits, totals, is_counted=name not in self._unused_paths)
            _shrink_entry(entry, plan, id_count, len(files))

    def list_job_entries(self, names: Iterable[str] | None = None) -> list[CacheEntry]:
        """Return copies without any reserved row. By default, of all entries without an error."""
        names = self.entries.keys() - self.errors.keys() if names is None else names
        entries = [self.entries[name] for name in names]
        partitions = remove_reserved_fraud_rows([entry.partition for entry in entries])
        return [replace(e, partition=item) for e, item in zip(entries, partitions, strict=True)]

    def remove_short_entries(self, sample: JobSample) -> list[SourceFile]:
        """Return their files. The caller releases `sample`, and then calls `extend_samples`."""
        self._unused_paths = self.entries.keys() - {item.path for item in sample.partitions}
        return [self.entries.pop(item.path).file for item in sample.short_partitions]

    def extend_samples(self, files: Sequence[SourceFile], plan: SamplePlan) -> None:
        assert self.request
        plan, id_count = plan._replace(min_sizes=MIN_SAMPLE_SIZES), self._count_sketched_ids()
        for file, download in zip(files, download_files(files), strict=True):
            if entry := self._read_entry(file, download, self.request, plan):
                id_count += entry.partition.row_counts[1]
                _shrink_entry(entry, plan, id_count, len(files))

    def clear_errors(self) -> None:
        """Without this, `update_entries` does not try an unchanged file again."""
        self.errors, self._failed_reads = {}, {}

    def clear_entries(self) -> None:
        self.entries = {}
        self._directory.delete_others([])

    def unload_entries(self) -> None:
        """The next `update_entries` loads the stored entries again."""
        self.entries = {name: entry for name, entry in self.entries.items() if not entry.is_stored}

    def store_entries(self, is_cancelled: Callable[[], bool]) -> None:
        for entry in self.entries.values():
            if not (entry.is_stored or is_cancelled()):
                self._directory.write_partition(entry.partition, entry.stamp, entry.summary)
                entry.is_stored = True

    def _remove_entry(self, name: str) -> None:
        for mapping in self.entries, self.errors, self._failed_reads:
            mapping.pop(name, None)

    def _list_used_partitions(self) -> list[Partition]:
        return [e.partition for name, e in self.entries.items() if name not in self._unused_paths]

    def _count_sketched_ids(self) -> int:
        """An ID counts once for each file that has it."""
        return sum(partition.row_counts[1] for partition in self._list_used_partitions())

    def _count_used_rows(self) -> RowCounts:
        used = self._list_used_partitions()
        key: list[object] = [(partition.checksum, partition.request) for partition in used]
        if key != self._totals[0]:
            self._totals = key, count_distinct_rows(used)
        return self._totals[1]

    def _reuse_entry(self, file: SourceFile, request: ColumnRequest) -> bool:
        """Return whether the file need not be read. If it must be, it has no entry afterwards."""
        name = file.name
        entry = self.entries.pop(name, None)
        try:
            stamp = _read_stamp(file)
            if stamp.is_settled and self._failed_reads.get(name) == (stamp, request):
                return True
            found = (
                (entry.partition, entry.stamp, entry.summary)
                if entry
                else self._directory.read_partition(name)
            )
            if found is None:
                return False
            old, old_stamp, summary = found
            has_same_revision = stamp.revision == old_stamp.revision
            if not (has_same_revision or file.has_computed_checksum):
                return False
            is_unmodified = stamp.is_settled and stamp == old_stamp
            if not (is_unmodified or file.compute_checksum() == old.checksum):
                return False
            if (partition := old.convert_sample(file, request)) is None:
                return False
            if partition is not old:
                has_same_cells = old.request.withheld_columns == request.withheld_columns
                previous = summary if has_same_cells else None
                if not can_summarize(partition, previous):
                    return False
                summary = summarize_partitions([partition], previous)
        except (DataError, OSError):
            return False  # Reading the file reports the error.
        is_stored = (not entry or entry.is_stored) and (partition, stamp) == found[:2]
        self.entries[name] = CacheEntry(file, stamp, partition, summary, is_stored)
        return True

    def _read_entry(
        self, file: SourceFile, download: SourceFile, request: ColumnRequest, plan: SamplePlan
    ) -> CacheEntry | None:
        """Return None after an error. `download` is not kept."""
        name, stamp = file.name, None
        self._remove_entry(name)
        try:
            with report_read_errors(name):
                stamp, download = _read_stamp(file), download.pin_version()
                checksum = download.compute_checksum()
                seed = xxh3_64_intdigest(os.fsencode(name) + checksum.encode())
                partition = read_partition(download, checksum, request, plan, seed)
                download.check_version()
            summary = summarize_partitions([partition])
        except StorageError:  # Leaving the file out would shrink the window.
            raise
        except DataError as error:
            # A traceback would keep the rows alive.
            error.__cause__ = error.__context__ = None
            self.errors[name] = error.with_traceback(None)
            self._failed_reads[name] = stamp, request
            return None
        self.entries[name] = CacheEntry(file, stamp, partition, summary)
        return self.entries[name]


def read_revisions(files: Iterable[SourceFile]) -> dict[str, Revision]:
    """Omits the files whose revision cannot be read."""
    revisions = {}
    for file in files:
        with suppress(OSError):
            revisions[file.name] = file.read_revision()
    return revisions


def _shrink_entry(entry: CacheEntry, plan: SamplePlan, id_count: int, file_count: int) -> None:
    """The data checks need the summary, and the rows only of a file below `MIN_ROW_COUNT`."""
    partition, min_sizes = entry.partition, (MIN_ROW_COUNT, MIN_ROW_COUNT)
    # A first job may give a column another type than the guess, and then needs a new summary.
    summary_bytes = file_count * SUMMARY_ROW_COUNT * partition.row_bytes
    if plan.row_limits is None and summary_bytes <= 2 * MAX_CLASS_BYTES:
        min_sizes = MIN_SAMPLE_SIZES
    partition = partition.shrink_sample(plan._replace(min_sizes=min_sizes))
    if (sketch := partition.id_sketch) and (trimmed := sketch.trim_keys(id_count)) is not sketch:
        partition = replace(partition, id_sketch=trimmed)
    if partition is not entry.partition:
        entry.partition, entry.is_stored = partition, False


def _read_stamp(file: SourceFile) -> FileStamp:
    return FileStamp(revision := file.read_revision(), file.is_settled(revision))
