"""Keeps a sample and a summary of each partition, so that a job reads only the changed files.

- The cache changes no result: a job gets the rows and findings that it would get without it.
- An entry holds only the requested columns of a file that exists with that content. Every
  other entry is deleted, in memory and on disk.
- A sample is the partition's share of the last job's row limits, with some headroom.
"""

import os
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from xxhash import xxh3_64_intdigest

from fedauc.data.errors import DataError
from fedauc.data.partitions.samples import (
    ColumnRequest,
    JobSample,
    Partition,
    RowCounts,
    SamplePlan,
    add_counts,
    count_distinct_rows,
    read_partition,
)
from fedauc.data.partitions.summary import (
    MAX_HASHED_ROW_COUNT,
    SUMMARY_ROW_COUNT,
    PartitionSummary,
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
        totals = self._count_used_rows()
        downloads = download_files(changed_files)
        for file in changed_files:
            if is_cancelled():
                return
            # A file with IDs may only repeat rows that are already counted.
            is_counted = bool(request.id_column)
            plan = SamplePlan(row_limits, totals, MIN_SAMPLE_SIZES, is_counted)
            totals = add_counts(totals, self._read_entry(file, next(downloads), request, plan))
        plan = SamplePlan(row_limits, self._count_used_rows(), MIN_SAMPLE_SIZES)
        for name, entry in self.entries.items():
            counts, is_counted = entry.partition.row_counts, name not in self._unused_paths
            sizes = plan._replace(is_counted=is_counted).compute_sizes(counts)
            if sum(entry.partition.sample_sizes) > 2 * sum(map(min, sizes, counts)):
                entry.partition = entry.partition.shrink_sample(sizes)

    def extend_samples(self, sample: JobSample, row_limits: RowCounts) -> None:
        """Read the short partitions of a job's `sample` again."""
        self._unused_paths = self.entries.keys() - {item.path for item in sample.partitions}
        plan = SamplePlan(row_limits, sample.row_counts, MIN_SAMPLE_SIZES)
        items = sample.short_partitions
        files = [self.entries[item.path].file for item in items]
        for item, file, download in zip(items, files, download_files(files), strict=True):
            self._read_entry(file, download, item.request, plan.extend_sizes(item))

    def clear_errors(self) -> None:
        """Without this, `update_entries` does not try an unchanged file again."""
        self.errors, self._failed_reads = {}, {}

    def clear_entries(self) -> None:
        self.entries = {}
        self._directory.delete_others([])

    def store_entries(self, is_cancelled: Callable[[], bool]) -> None:
        for entry in self.entries.values():
            if not (entry.is_stored or is_cancelled()):
                self._directory.write_partition(entry.partition, entry.stamp)
                entry.is_stored = True

    def _remove_entry(self, name: str) -> None:
        for mapping in self.entries, self.errors, self._failed_reads:
            mapping.pop(name, None)

    def _count_used_rows(self) -> RowCounts:
        used = [e.partition for name, e in self.entries.items() if name not in self._unused_paths]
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
                (entry.partition, entry.stamp) if entry else self._directory.read_partition(name)
            )
            if found is None:
                return False
            old, old_stamp = found
            has_same_revision = stamp.revision == old_stamp.revision
            if not (has_same_revision or file.has_computed_checksum):
                return False
            is_unmodified = stamp.is_settled and stamp == old_stamp
            if not (is_unmodified or file.compute_checksum() == old.checksum):
                return False
            if (partition := old.convert_sample(file, request)) is None:
                return False
            has_same_cells = old.request.withheld_columns == request.withheld_columns
            summary = entry.summary if entry and has_same_cells else None
            if summary is None or partition is not old:
                summary = summarize_partitions([partition], summary)
        except (DataError, OSError):
            return False  # Reading the file reports the error.
        is_stored = (not entry or entry.is_stored) and (partition, stamp) == found
        self.entries[name] = CacheEntry(file, stamp, partition, summary, is_stored)
        return True

    def _read_entry(
        self, file: SourceFile, download: SourceFile, request: ColumnRequest, plan: SamplePlan
    ) -> RowCounts:
        """Return the file's row counts, which are 0 after an error. `download` is not kept."""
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
            return 0, 0
        self.entries[name] = CacheEntry(file, stamp, partition, summary)
        return partition.row_counts


def read_revisions(files: Iterable[SourceFile]) -> dict[str, Revision]:
    """Omits the files whose revision cannot be read."""
    revisions = {}
    for file in files:
        with suppress(OSError):
            revisions[file.name] = file.read_revision()
    return revisions


def _read_stamp(file: SourceFile) -> FileStamp:
    return FileStamp(revision := file.read_revision(), file.is_settled(revision))
