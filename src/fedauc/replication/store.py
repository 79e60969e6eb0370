"""The local log: changes take effect in memory at once and reach the disk in batches.

The driver calls `take_batch`, executes the operations in order (on any thread), and then calls
`complete_batch`. One batch is in flight at a time. Its files are synced concurrently, so it costs
the time of one sync, and nothing waits for the index files. Memory holds two bounded caches and one
integer per segment.

Before a batch writes to a file, it checks that the earlier bytes are still there. A replica whose
log was deleted therefore acknowledges nothing more.
"""

from bisect import bisect_right
from collections.abc import Callable
from functools import partial
from typing import Literal, NamedTuple

from fedauc.replication import records, segments
from fedauc.replication.cache import WriteBackCache
from fedauc.replication.filesystem import DIRECTORY, FileSystem, MissingFileError, require_file
from fedauc.replication.interface import EntryUnavailableError
from fedauc.replication.records import Header, Metadata, Record
from fedauc.replication.startup import load_metadata, restore_log

Operation = Callable[[], None]
Part = Literal["header", "data"]

ENTRY_OVERHEAD_BYTES = 4096  # Charged per entry, so that limits in bytes also bound entry counts.


class StoreLimits(NamedTuple):
    segment_bytes: int = 64 << 20
    segment_entry_count: int = 4096
    cache_bytes: int = 32 << 20
    cached_segment_count: int = 8


class LogStore:
    def __init__(
        self,
        filesystem: FileSystem,
        initial: Metadata,
        limits: StoreLimits,
        previous: "LogStore | None" = None,
    ) -> None:
        """`previous` is the store that raised `MissingFileError`. It knows what was durable."""
        self.filesystem = filesystem
        self.metadata: Metadata = load_metadata(filesystem, initial)
        if previous:
            self.metadata = previous.metadata
        extent, damaged_indexes = restore_log(
            filesystem, self.metadata, previous.durable_index if previous else 0
        )
        self._first_indexes = extent.first_indexes
        self._active_records = extent.tail[extent.first_indexes[-1]]
        self.last_index = extent.last_index
        self.commit_index = min(extent.commit_index, self.last_index)
        # An entry that may be torn counts in elections, but is acknowledged only once repaired.
        self.durable_index: int = min(
            (index - 1 for index in damaged_indexes if index > extent.durable_index),
            default=self.last_index,
        )
        self.damaged_parts: dict[tuple[int, Part], None] = {}  # An ordered set.
        self._limits = limits
        self._contents = WriteBackCache[int, bytes](limits.cache_bytes)
        self._sealed_records = WriteBackCache[int, list[Record]](limits.cached_segment_count)
        self._sealed_records_with_gaps: dict[int, list[Record]] = {}

        self._operations: list[Operation] = []
        self._unsynced_names: dict[str, None] = {}
        self._unsynced_index_names: dict[str, None] = {}
        self._next_batch_number = 1
        self.completed_batch_number = 0
        self._batch_last_index = 0
        self._metadata_batch_number = 0  # The batch that writes the current metadata.
        self._promise_batch_number = 0  # The batch that writes the current term and crash vector.

        for index in reversed(damaged_indexes):  # A gap takes its term from later entries.
            self.scrub_entry(index)
        self.damaged_parts = dict.fromkeys(sorted(self.damaged_parts))

    @property
    def is_metadata_durable(self) -> bool:
        """Whether every change announced with `save_metadata` is on disk."""
        return self._promise_batch_number <= self.completed_batch_number

    @property
    def is_writing(self) -> bool:
        return self.completed_batch_number + 1 < self._next_batch_number

    @property
    def has_pending_writes(self) -> bool:
        return self.is_writing or bool(self._operations)

    def save_metadata(self) -> None:
        self._metadata_batch_number = self._promise_batch_number = self._next_batch_number

    def save_commit_index(self) -> None:
        """Record the commit index for offline readers. Nothing waits for this write."""
        commit_index = min(self.commit_index, self.durable_index)
        if commit_index > self.metadata.commit_index:
            self.metadata.commit_index = commit_index
            self._metadata_batch_number = self._next_batch_number

    def get_term(self, index: int) -> int:
        return self.locate_record(index)[1].header.term if index else 0

    def get_last_position(self) -> tuple[int, int]:
        """Return (term, index) of the last entry, by which elections compare logs."""
        index = self.skip_gaps(self.last_index)
        return self.get_term(index), index

    def is_gap(self, index: int) -> bool:
        """Return whether the entry has no intact header, so that its term is an upper bound."""
        return index > 0 and self.locate_record(index)[1].is_gap

    def skip_gaps(self, index: int) -> int:
        """Return the last index up to `index` that is not a gap."""
        while self.is_gap(index):
            index -= 1
        return index

    def find_last_index(self, max_index: int, max_term: int) -> int:
        """Return the last index up to `max_index` whose term is at most `max_term`."""
        max_index = min(max_index, self.last_index)
        if self.get_term(max_index) <= max_term:
            return max_index
        return bisect_right(range(1, max_index + 1), max_term, key=self.get_term)

    def locate_record(self, index: int) -> tuple[int, Record]:
        """Return the first index of the entry's segment, and the entry's record."""
        first_index = self._first_indexes[-1]
        if index >= first_index:
            return first_index, self._active_records[index - first_index]
        position = bisect_right(self._first_indexes, index) - 1
        first_index = self._first_indexes[position]
        return first_index, self._load_sealed_records(position)[index - first_index]

    def read_part(self, index: int, part: Part) -> bytes:
        """Return verified content, or queue it for repair and raise `EntryUnavailableError`."""
        first_index, record = self.locate_record(index)
        if record.is_gap:
            raise EntryUnavailableError(f"the header of log entry {index} is damaged")
        if part == "header":
            return records.encode_header(record.header)
        content = self._contents.get_value(index)
        if content is None and (index, part) not in self.damaged_parts:
            content = records.read_data(self.filesystem, first_index, record)
        if content is None:
            self.damaged_parts[index, part] = None
            raise EntryUnavailableError(f"the {part} of log entry {index} is damaged")
        return content

    def scrub_entry(self, index: int) -> None:
        """Verify a written entry on disk. Rewrite it from memory, or queue it for repair."""
        first_index, record = self.locate_record(index)
        if record.is_gap:
            self._queue_header_repair(first_index, index)
            return
        if not records.is_prefix_intact(self.filesystem, first_index, record):
            self._write_record(first_index, record, b"")
        if not records.is_slot_intact(self.filesystem, first_index, record):
            self._write_slot(first_index, record)
        if records.read_data(self.filesystem, first_index, record) is None:
            self.damaged_parts[index, "data"] = None
            if (content := self._contents.get_value(index)) is not None:
                self.repair_part(index, "data", content)

    def scrub_metadata(self) -> bool:
        """Rewrite both pairs of metadata files if one is damaged. Return whether all are intact."""
        if all(
            records.read_metadata_copy(self.filesystem, name) for name in records.METADATA_NAMES
        ):
            return True
        for _ in range(2):
            self._write_metadata()
            self._queue_syncs()
        return False

    def check_files(self) -> None:
        """Raise `MissingFileError` if a file has vanished. No write may be pending."""
        expected_names = set(records.METADATA_NAMES)
        for get_name in (records.get_segment_name, records.get_index_name):
            expected_names.update(map(get_name, self._first_indexes))
        if missing_names := expected_names.difference(self.filesystem.list_files()):
            raise MissingFileError(f"{min(missing_names)} was deleted")
        if not self.is_gap(self.last_index):
            name = records.get_segment_name(self._first_indexes[-1])
            require_file(self.filesystem, name, records.get_end_offset(self._active_records))

    def repair_part(self, index: int, part: Part, content: bytes) -> None:
        """Overwrite a damaged part in place. Data must have the digest in its header."""
        first_index, record = self.locate_record(index)
        if part == "header":
            self._fill_gap(first_index, records.decode_header(content))
        elif records.compute_digest(content) == record.header.data_digest:
            self._write_record(first_index, record, content)
            self._cache_content(index, content)
            del self.damaged_parts[index, part]

    def append_entry(self, term: int, data: bytes) -> None:
        if (
            records.get_end_offset(self._active_records) >= self._limits.segment_bytes
            or len(self._active_records) >= self._limits.segment_entry_count
            or self.is_gap(self.last_index)  # The next offset is unknown.
        ):
            self._seal_segment()
        self.last_index += 1
        header = Header(
            self.last_index,
            term,
            self.commit_index,
            self.durable_index,
            len(data),
            records.compute_digest(data),
        )
        record = Record(header, records.get_end_offset(self._active_records))
        self._active_records.append(record)
        self._write_record(self._first_indexes[-1], record, data)
        self._write_slot(self._first_indexes[-1], record)
        self._cache_content(self.last_index, data)

    def truncate_log(self, index: int) -> None:
        """Delete the uncommitted entries from `index` on."""
        if not self.is_metadata_durable:
            self._write_metadata()  # A known loss is recorded before its evidence is deleted.
        self._queue_syncs()
        while self._first_indexes[-1] >= max(index, 2):
            self._active_records = self._load_sealed_records(len(self._first_indexes) - 2)
            self._queue_operation(segments.delete_segment, self._first_indexes.pop())
            self._sealed_records.discard_value(self._first_indexes[-1])
            self._sealed_records_with_gaps.pop(self._first_indexes[-1], None)
        record_count = index - self._first_indexes[-1]
        deleted_records = self._active_records[record_count:]
        del self._active_records[record_count:]
        size: int | None = records.get_end_offset(self._active_records)
        if self.is_gap(index - 1):
            size = next((record.offset for record in deleted_records if not record.is_gap), None)
        self._queue_operation(
            segments.truncate_segment, self._first_indexes[-1], record_count, size
        )
        self.last_index = index - 1
        self.durable_index = min(self.durable_index, self.last_index)
        self._batch_last_index = min(self._batch_last_index, self.last_index)
        self.damaged_parts = {key: None for key in self.damaged_parts if key[0] < index}

    def take_batch(self) -> list[Operation]:
        """Return the pending operations, or none while a batch is in flight."""
        if self.is_writing:
            return []
        if self._metadata_batch_number == self._next_batch_number:
            self._write_metadata()
        self._queue_syncs()
        operations, self._operations = self._operations, []
        if operations:
            self._next_batch_number += 1
            self._batch_last_index = min(
                (index - 1 for index, _ in self.damaged_parts if index > self.durable_index),
                default=self.last_index,
            )
        return operations

    def complete_batch(self) -> None:
        self.completed_batch_number += 1
        self.durable_index = self._batch_last_index
        self._contents.evict_values(self.completed_batch_number)

    def _load_sealed_records(self, position: int) -> list[Record]:
        first_index, next_index = self._first_indexes[position : position + 2]
        sealed_records = self._sealed_records_with_gaps.get(first_index)
        if sealed_records := sealed_records or self._sealed_records.get_value(first_index):
            return sealed_records
        sealed_records = segments.read_records(self.filesystem, first_index, next_index)
        if sealed_records[-1].is_gap:
            next_term = self.get_term(next_index)
            sealed_records = segments.read_records(
                self.filesystem, first_index, next_index, next_term
            )
        self._cache_sealed_records(first_index, sealed_records, batch_number=0)
        for index, record in enumerate(sealed_records, first_index):
            if record.is_gap:
                self._queue_header_repair(first_index, index)
        return sealed_records

    def _cache_sealed_records(
        self, first_index: int, items: list[Record], batch_number: int
    ) -> None:
        if any(record.is_gap for record in items):
            self._sealed_records_with_gaps[first_index] = items
        else:
            self._sealed_records_with_gaps.pop(first_index, None)
            self._sealed_records.evict_values(self.completed_batch_number)
            self._sealed_records.put_value(first_index, items, 1, batch_number)

    def _queue_header_repair(self, first_index: int, index: int) -> None:
        # Consecutive gaps are filled in order, because each record starts where the last one ends.
        if index == first_index or not self.is_gap(index - 1):
            self.damaged_parts[index, "header"] = None

    def _fill_gap(self, first_index: int, header: Header) -> None:
        index = header.entry_index
        segment_records = self._sealed_records_with_gaps.get(first_index, self._active_records)
        offset = records.get_end_offset(segment_records[: index - first_index])
        record = Record(header._replace(commit_index=0, durable_index=0), offset)
        segment_records[index - first_index] = record
        if segment_records is not self._active_records:
            self._cache_sealed_records(first_index, segment_records, self._next_batch_number)
        del self.damaged_parts[index, "header"]
        self._queue_operation(require_file, records.get_segment_name(first_index))
        self._queue_operation(segments.extend_segment, first_index, record.end_offset)
        self._write_slot(first_index, record)
        self.scrub_entry(index)
        if record is not segment_records[-1] and self.is_gap(index + 1):
            self._queue_header_repair(first_index, index + 1)

    def _seal_segment(self) -> None:
        first_index = self._first_indexes[-1]
        size = 0 if self.is_gap(self.last_index) else records.get_end_offset(self._active_records)
        self._queue_operation(require_file, records.get_segment_name(first_index), size)
        self._cache_sealed_records(first_index, self._active_records, self._next_batch_number)
        self._first_indexes.append(self.last_index + 1)
        self._active_records = []
        # The first write creates each file.
        self._unsynced_names[records.get_segment_name(self.last_index + 1)] = None
        self._unsynced_index_names[records.get_index_name(self.last_index + 1)] = None
        self._unsynced_names[DIRECTORY] = None

    def _write_metadata(self) -> None:
        names, content = records.encode_next_metadata(self.metadata)
        for name in names:
            self._prepare_write(self._unsynced_names, name, 0)
            self._queue_operation(records.write_file, name, content)

    def _write_record(self, first_index: int, record: Record, data: bytes) -> None:
        name, buffers = (
            records.get_segment_name(first_index),
            [records.encode_record_prefix(record), data],
        )
        self._prepare_write(self._unsynced_names, name, record.offset)
        self._operations.append(partial(self.filesystem.write, name, record.offset, buffers))

    def _write_slot(self, first_index: int, record: Record) -> None:
        name, offset = (
            records.get_index_name(first_index),
            records.get_slot_offset(first_index, record),
        )
        self._prepare_write(self._unsynced_index_names, name, offset)
        slot = records.encode_index_slot(record)
        self._operations.append(partial(self.filesystem.write, name, offset, [slot]))

    def _prepare_write(self, unsynced_names: dict[str, None], name: str, offset: int) -> None:
        if name not in unsynced_names:
            unsynced_names[name] = None
            self._queue_operation(require_file, name, offset)

    def _cache_content(self, index: int, content: bytes) -> None:
        size = len(content) + ENTRY_OVERHEAD_BYTES
        self._contents.put_value(index, content, size, self._next_batch_number)

    def _queue_operation(self, function: Callable[..., None], *arguments: object) -> None:
        self._operations.append(partial(function, self.filesystem, *arguments))

    def _queue_syncs(self) -> None:
        for sync, names in (
            (self.filesystem.sync, self._unsynced_names),
            (self.filesystem.start_sync, self._unsynced_index_names),
        ):
            if names:
                self._operations.append(partial(sync, *names))
                names.clear()
