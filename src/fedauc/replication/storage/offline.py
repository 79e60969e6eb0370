"""Reads a log directory without changing it or taking its lock."""

from bisect import bisect_right
from collections.abc import Iterator
from functools import lru_cache, partial
from itertools import pairwise
from pathlib import Path

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import FileSystem, LocalFileSystem, StorageError
from fedauc.replication.contract.records import Header, Record
from fedauc.replication.storage import chain, segments
from fedauc.replication.storage.generation_entries import get_application_data
from fedauc.replication.storage.startup import find_extent


class ReadOnlyLog:
    """Iterates over (index, term, data) of every intact entry, verifying every checksum.

    Iteration skips a damaged entry and describes it in `damage`. It ends silently at a torn,
    never acknowledged tail. Entries after `commit_index` may be uncommitted. The record of a
    generation and an erased entry read as empty.
    """

    def __init__(self, filesystem: FileSystem) -> None:
        self._filesystem = filesystem
        metadata = records.read_metadata(filesystem)
        if metadata is None and not records.list_files_by_index(filesystem, ".segment"):
            raise StorageError("the directory holds no log")
        self.metadata = metadata or records.create_metadata("", 0, 1)
        self._extent = find_extent(filesystem, self.metadata)
        self.last_index = self._extent.last_index
        self.commit_index = self._extent.commit_index
        self.damage: list[str] = []
        self._read_records = lru_cache(1)(partial(segments.read_records, filesystem))

    def read_entry(self, index: int) -> bytes:
        """Raise `StorageError` if the entry is damaged."""
        bounds = [*self._extent.first_indexes, self.last_index + 1]
        first_index, next_index = bounds[bisect_right(bounds, index) - 1 :][:2]
        record = self._read_records(first_index, next_index)[index - first_index]
        data = None if record.is_gap else self._verify_record(first_index, record)[0]
        if data is None:
            raise StorageError(f"log entry {index} is damaged; use another replica or the archive")
        return get_application_data(data)

    def __iter__(self) -> Iterator[tuple[int, int, bytes]]:
        filesystem, extent = self._filesystem, self._extent
        is_format_1 = self.metadata.format_version == 1  # It has no slots and one metadata file.
        self.damage = [
            f"{name}: missing or checksum mismatch"
            for name in records.METADATA_NAMES
            if not is_format_1 and records.read_metadata_copy(filesystem, name) is None
        ]
        previous: Header | None = None
        for first_index, next_index in pairwise([*extent.first_indexes, self.last_index + 1]):
            segment_records = segments.read_records(filesystem, first_index, next_index)
            if not is_format_1 and not self._is_index_intact(first_index, segment_records):
                name = records.get_index_name(first_index)
                self.damage.append(f"{name}: missing or checksum mismatch")
            size = filesystem.get_size(records.get_segment_name(first_index)) or 0
            expected_index = first_index
            for index, record in enumerate(segment_records, first_index):
                if record.is_gap or record.offset >= size:
                    continue
                self._report_gap(expected_index, index)
                expected_index = index + 1
                if (
                    previous
                    and previous.entry_index == index - 1
                    and not chain.is_predecessor(previous, record.header)
                ):
                    self.damage.append(
                        f"entries {index - 1} and {index} are of different histories"
                    )
                previous = record.header
                data, problems = self._verify_record(first_index, record)
                self.damage += problems
                if data is not None:
                    yield index, record.header.term, get_application_data(data)
            self._report_gap(expected_index, next_index)
        self._report_gap(self.last_index + 1, extent.durable_index + 1)
        if not extent.has_stored_commit and self.metadata.commit_index <= self.last_index:
            index = self.metadata.commit_index
            self.damage.append(f"entry {index} and the metadata are of different histories")

    def _is_index_intact(self, first_index: int, segment_records: list[Record]) -> bool:
        # A slot is written after its record, so the newest ones may be absent.
        size = self._filesystem.get_size(records.get_index_name(first_index)) or 0
        slot_count = max(
            size // records.INDEX_SLOT_BYTES, self._extent.durable_index + 1 - first_index
        )
        return all(
            records.is_slot_intact(self._filesystem, first_index, record)
            for record in segment_records[:slot_count]
        )

    def _verify_record(self, first_index: int, record: Record) -> tuple[bytes | None, list[str]]:
        filesystem, header = self._filesystem, record.header
        segment_name = records.get_segment_name(first_index)
        location = f"{segment_name}, offset {record.offset}, entry {header.entry_index}"
        problems = []
        if not records.is_prefix_intact(filesystem, first_index, record):
            problems.append(f"{location}: header checksum mismatch")
        tombstone = self.metadata.find_tombstone(header)
        if (data := tombstone or records.read_data(filesystem, first_index, record)) is None:
            problems.append(f"{location}: data checksum mismatch")
        return data, problems

    def _report_gap(self, first_missing_index: int, next_index: int) -> None:
        if first_missing_index < next_index:
            self.damage.append(f"entries {first_missing_index} to {next_index - 1} are missing")


def open_log_read_only(directory: Path) -> ReadOnlyLog:
    try:
        return ReadOnlyLog(LocalFileSystem(directory))
    except (StorageError, OSError) as error:
        raise StorageError(f"{directory}: {error}") from error
