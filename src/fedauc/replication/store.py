"""The local log: changes take effect in memory at once and reach the disk in batches.

The driver calls `take_batch`, executes the operations in order (on any thread), and then calls
`complete_batch`. One batch is in flight at a time. Metadata is written before entries, so a
durable entry implies a durable term. Memory holds two bounded caches and one integer per segment.
"""

from bisect import bisect_right
from collections.abc import Callable
from copy import copy
from functools import partial
from typing import Literal, NamedTuple

from fedauc.replication import records
from fedauc.replication.cache import WriteBackCache
from fedauc.replication.filesystem import FileSystem, StorageError
from fedauc.replication.interface import EntryUnavailableError
from fedauc.replication.records import Header, Metadata, Record
from fedauc.replication.startup import load_log

Operation = Callable[[], None]
Part = Literal["data", "attachment"]

ENTRY_OVERHEAD_BYTES = 4096  # Charged per entry, so that limits in bytes also bound entry counts.


class StoreLimits(NamedTuple):
    segment_bytes: int = 64 << 20
    segment_entry_count: int = 4096
    cache_bytes: int = 32 << 20
    cached_segment_count: int = 8


class LogStore:
    def __init__(self, filesystem: FileSystem, initial: Metadata, limits: StoreLimits) -> None:
        self.filesystem = filesystem
        self.metadata, self._first_indexes, self._active_records = load_log(filesystem, initial)
        self.last_index = self._first_indexes[-1] + len(self._active_records) - 1
        self.durable_index = self.last_index
        self.damaged_parts: dict[tuple[int, Part], None] = {}  # An ordered set.
        self._limits = limits
        self._contents = WriteBackCache[tuple[int, Part], bytes](limits.cache_bytes)
        self._sealed_records = WriteBackCache[int, list[Record]](limits.cached_segment_count)
        self._attachments = records.list_files_by_index(filesystem, ".attachment")
        self._requested_release_index = 0

        self._operations: list[Operation] = []
        self._unsynced_names: dict[str, None] = {}
        self._has_new_files = False
        self._next_batch_number = 1
        self.completed_batch_number = 0
        self._batch_last_index = 0
        self._metadata_batch_number = 0  # The batch that writes the current metadata.
        self._promise_batch_number = 0  # The batch that writes the current term and crash vector.

        self.commit_index = self.metadata.commit_index
        if self.last_index:
            last_header = self.locate_record(self.last_index)[1].header
            self.commit_index = max(self.commit_index, last_header.commit_index)
            self.metadata.term = max(self.metadata.term, last_header.term)

    @property
    def is_metadata_durable(self) -> bool:
        """Whether every change announced with `save_metadata` is on disk."""
        return self._promise_batch_number <= self.completed_batch_number

    @property
    def is_writing(self) -> bool:
        return self.completed_batch_number + 1 < self._next_batch_number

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
        return self.get_term(self.last_index), self.last_index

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

    def has_attachment(self, index: int) -> bool:
        return records.has_attachment(self.locate_record(index)[1].header, self.metadata)

    def read_part(self, index: int, part: Part) -> bytes:
        """Return verified content, or queue it for repair and raise `EntryUnavailableError`."""
        content = self._contents.get_value((index, part))
        if content is None and (index, part) not in self.damaged_parts:
            content = self._read_from_disk(index, part)
        if content is None:
            self.damaged_parts[index, part] = None
            raise EntryUnavailableError(f"the {part} of log entry {index} is damaged")
        return content

    def scrub_entry(self, index: int) -> None:
        """Verify a durable entry on disk. Rewrite it from memory, or queue it for repair."""
        first_index, record = self.locate_record(index)
        if not records.is_prefix_intact(self.filesystem, first_index, record):
            prefix = records.encode_record_prefix(record.header)
            self._queue_write(records.get_segment_name(first_index), record.offset, [prefix])
        parts: list[Part] = ["data", "attachment"] if self.has_attachment(index) else ["data"]
        for part in parts:
            if self._read_from_disk(index, part) is None:
                self.damaged_parts[index, part] = None
                if (content := self._contents.get_value((index, part))) is not None:
                    self.repair_part(index, part, content)

    def scrub_index_file(self, index: int) -> None:
        """If the durable entry `index` follows a sealed segment, verify that segment's index."""
        position = bisect_right(self._first_indexes, index) - 1
        if position and self._first_indexes[position] == index:
            first_index = self._first_indexes[position - 1]
            self.filesystem.drop_cache(records.get_index_name(first_index))
            if not records.count_indexed_records(self.filesystem, first_index):
                self._write_index(first_index, self._load_sealed_records(position - 1))

    def repair_part(self, index: int, part: Part, content: bytes) -> None:
        """Overwrite a damaged part in place if `content` has the digest in its header."""
        first_index, record = self.locate_record(index)
        header = record.header
        expected_digest = header.data_digest if part == "data" else header.attachment_digest
        if records.compute_digest(content) != expected_digest:
            return
        if part == "data":
            self._write_record(first_index, record, content)
        else:
            self._write_attachment(header, content)
        del self.damaged_parts[index, part]

    def append_entry(self, term: int, data: bytes, attachment: bytes | None) -> None:
        if (
            records.get_end_offset(self._active_records) >= self._limits.segment_bytes
            or len(self._active_records) >= self._limits.segment_entry_count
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
            records.NO_ATTACHMENT if attachment is None else records.compute_digest(attachment),
        )
        if attachment is not None:
            self._attachments.append((self.last_index, records.get_attachment_name(header)))
            self._write_attachment(header, attachment)
        record = Record(header, records.get_end_offset(self._active_records))
        self._active_records.append(record)
        self._write_record(self._first_indexes[-1], record, data)

    def truncate_log(self, index: int) -> None:
        """Delete the uncommitted entries from `index` on."""
        self._queue_syncs()
        while self._first_indexes[-1] > index:
            self._active_records = self._load_sealed_records(len(self._first_indexes) - 2)
            self._queue_operation(records.delete_segment, self._first_indexes.pop())
            self._sealed_records.discard_value(self._first_indexes[-1])
        del self._active_records[index - self._first_indexes[-1] :]
        size = records.get_end_offset(self._active_records)
        self._queue_operation(records.truncate_segment, self._first_indexes[-1], size)
        self.last_index = index - 1
        self.durable_index = min(self.durable_index, self.last_index)
        self._batch_last_index = min(self._batch_last_index, self.last_index)
        self._delete_attachments(lambda attachment_index: attachment_index >= index)
        self.damaged_parts = {key: None for key in self.damaged_parts if key[0] < index}

    def release_attachments(self, last_index: int) -> None:
        last_index = min(last_index, self.commit_index)
        self._requested_release_index = max(self._requested_release_index, last_index)

    def take_batch(self) -> list[Operation]:
        """Return the pending operations, or none while a batch is in flight."""
        if self.is_writing:
            return []
        self._queue_syncs()
        self._apply_release()
        operations, self._operations = self._operations, []
        if self._metadata_batch_number == self._next_batch_number:
            metadata = copy(self.metadata)
            operations.insert(0, partial(records.write_metadata, self.filesystem, metadata))
        if operations:
            self._next_batch_number += 1
            self._batch_last_index = self.last_index
        return operations

    def complete_batch(self) -> None:
        self.completed_batch_number += 1
        self.durable_index = self._batch_last_index
        self._contents.evict_values(self.completed_batch_number)

    def _apply_release(self) -> None:
        index = min(self._requested_release_index, self.durable_index)
        if index <= self.metadata.released_index:
            return
        has_files = bool(self._attachments) and self._attachments[0][0] <= index
        if has_files or any(part == "attachment" for _, part in self.damaged_parts):
            self.save_commit_index()
            self.metadata.released_index = index
            self._metadata_batch_number = self._next_batch_number
            self._delete_attachments(lambda attachment_index: attachment_index <= index)
            self.damaged_parts = {
                key: None for key in self.damaged_parts if key[1] == "data" or key[0] > index
            }

    def _delete_attachments(self, is_selected: Callable[[int], bool]) -> None:
        for index, name in self._attachments:
            if is_selected(index):
                self._operations.append(partial(self.filesystem.delete, name))
                self._contents.discard_value((index, "attachment"))
        self._attachments = [item for item in self._attachments if not is_selected(item[0])]

    def _read_from_disk(self, index: int, part: Part) -> bytes | None:
        first_index, record = self.locate_record(index)
        if part == "data":
            return records.read_data(self.filesystem, first_index, record)
        return records.read_attachment(self.filesystem, record.header)

    def _load_sealed_records(self, position: int) -> list[Record]:
        first_index, next_index = self._first_indexes[position : position + 2]
        if (sealed_records := self._sealed_records.get_value(first_index)) is not None:
            return sealed_records
        sealed_records = records.read_index(self.filesystem, first_index)
        if sealed_records:
            self._cache_sealed_records(first_index, sealed_records, batch_number=0)
            return sealed_records
        sealed_records = records.scan_segment(self.filesystem, first_index)
        if len(sealed_records) != next_index - first_index:
            raise StorageError(
                f"{records.get_segment_name(first_index)} and its index file are both damaged; "
                "restart this replica, and it will fetch the entries from its peers"
            )
        self._write_index(first_index, sealed_records)
        return sealed_records

    def _cache_sealed_records(
        self, first_index: int, items: list[Record], batch_number: int
    ) -> None:
        self._sealed_records.evict_values(self.completed_batch_number)
        self._sealed_records.put_value(first_index, items, 1, batch_number)

    def _seal_segment(self) -> None:
        # A segment is durable before its successor exists, so only the last one can be torn.
        self._queue_syncs()
        self._write_index(self._first_indexes[-1], self._active_records)
        self._first_indexes.append(self.last_index + 1)
        self._active_records = []

    def _write_index(self, first_index: int, sealed_records: list[Record]) -> None:
        content = records.encode_index(sealed_records)
        self._queue_operation(records.write_file, records.get_index_name(first_index), content)
        self._has_new_files = True
        self._cache_sealed_records(first_index, sealed_records, self._next_batch_number)

    def _write_record(self, first_index: int, record: Record, data: bytes) -> None:
        buffers = [records.encode_record_prefix(record.header), data]
        self._queue_write(records.get_segment_name(first_index), record.offset, buffers)
        self._cache_content((record.header.entry_index, "data"), data)

    def _write_attachment(self, header: Header, attachment: bytes) -> None:
        self._queue_operation(records.write_file, records.get_attachment_name(header), attachment)
        self._has_new_files = True
        self._cache_content((header.entry_index, "attachment"), attachment)

    def _cache_content(self, key: tuple[int, Part], content: bytes) -> None:
        size = len(content) + ENTRY_OVERHEAD_BYTES
        self._contents.put_value(key, content, size, self._next_batch_number)

    def _queue_write(self, name: str, offset: int, buffers: list[bytes]) -> None:
        self._operations.append(partial(self.filesystem.write, name, offset, buffers))
        self._unsynced_names[name] = None

    def _queue_operation(self, function: Callable[..., None], *arguments: object) -> None:
        self._operations.append(partial(function, self.filesystem, *arguments))

    def _queue_syncs(self) -> None:
        self._operations += [partial(self.filesystem.sync, name) for name in self._unsynced_names]
        self._unsynced_names.clear()
        if self._has_new_files:
            self._operations.append(self.filesystem.sync_directory)
            self._has_new_files = False
