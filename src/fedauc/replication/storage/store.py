"""The local log: changes take effect in memory at once and reach the disk in batches.

The driver calls `take_batch`, executes the operations in order (on any thread), and then calls
`complete_batch`. One batch is in flight at a time. Its files are synced concurrently, so it costs
the time of one sync, and nothing waits for the index files. A slot is written after its record's
sync, which it thereby proves. Memory holds two bounded caches and one integer per segment.

Before a batch writes to a file, it checks that the earlier bytes are still there. A replica whose
log was deleted therefore acknowledges nothing more.
"""

from bisect import bisect_right
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Literal, NamedTuple

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import (
    DIRECTORY,
    FileSystem,
    MissingFileError,
    require_file,
)
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.contract.records import GenerationStart, Header, Metadata, Position, Record
from fedauc.replication.contract.tombstone import describe_data, get_remainder, is_tombstone
from fedauc.replication.storage import blocks, chain, segments
from fedauc.replication.storage.cache import WriteBackCache
from fedauc.replication.storage.startup import load_metadata, restore_log

Operation = Callable[[], None]
Part = Literal["header", "data"]

ENTRY_OVERHEAD_BYTES = 4096  # Charged per entry, so that limits in bytes also bound entry counts.
HEAD_BYTES = 64
_MIN_VERIFICATION_BYTES = 64 << 10  # Charged for the reads of a smaller entry.


class StoreLimits(NamedTuple):
    segment_bytes: int = 64 << 20
    segment_entry_count: int = 4096
    cache_bytes: int = 32 << 20
    cached_segment_count: int = 8
    verification_bytes: int = 4 << 20  # Per call of `advance_verification`.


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
        durable_position = 0, 0
        if previous:
            self.metadata = previous.metadata
            self.metadata.needs_verification = True
            durable_position = previous.get_term(previous.durable_index), previous.durable_index
        extent, damaged_indexes = restore_log(filesystem, self.metadata, durable_position)
        self._first_indexes = extent.first_indexes
        self._active_records = extent.tail[extent.first_indexes[-1]]
        self._sealed_sizes = {  # By first index. `restore_log` has padded any short segment.
            first_index: filesystem.get_size(records.get_segment_name(first_index)) or 0
            for first_index in extent.first_indexes[:-1]
        }
        self.last_index = extent.last_index
        self.commit_index = extent.commit_index
        # An entry that may be torn counts in elections, but is acknowledged only once repaired.
        self.durable_index: int = min(
            (index - 1 for index in damaged_indexes if index > extent.durable_index),
            default=self.last_index,
        )
        self.damaged_parts: dict[tuple[int, Part], None] = {}  # An ordered set.
        # By index: verified copies whose write waits for another entry of the same block.
        self._deferred_repairs: dict[int, bytes] = {}
        self._limits = limits
        self._contents = WriteBackCache[int, bytes](limits.cache_bytes)
        self._sealed_records = WriteBackCache[int, list[Record]](limits.cached_segment_count)
        self._sealed_records_with_gaps: dict[int, list[Record]] = {
            first_index: items
            for first_index, items in extent.tail.items()
            if items is not self._active_records and any(record.is_gap for record in items)
        }
        # The entries up to this index have not been read since an unfinished repair.
        self.unverified_index = self.last_index if self.metadata.needs_verification else 0
        if self.unverified_index:
            for first_index in self._first_indexes:  # The repair's writes may not be on disk.
                filesystem.drop_cache(records.get_segment_name(first_index))

        self._operations: list[Operation] = []
        self._unsynced_names: dict[str, None] = {}
        self._pending_slots: list[tuple[int, Record]] = []  # (first index, record)
        self._next_batch_number = 1
        self.completed_batch_number = 0
        self._batch_last_index = 0
        self._metadata_batch_number = 0  # The batch that writes the current metadata.
        self._promise_batch_number = 0  # The batch that writes the current term and crash vector.
        self._repair_batch_number = 0  # The batch that writes the newest repair.
        self.checked_erasure_index = 0  # See `fedauc.replication.consensus.erasure`.
        self.checked_later_indexes: frozenset[int] = frozenset()
        self._erasure_batch_number = 0  # The batch that writes `metadata.tombstones`.

        if end_offset := records.get_end_offset(self._active_records):
            # `append_entry` avoids an unreadable last block only after a read of it has failed.
            filesystem.read(records.get_segment_name(self._first_indexes[-1]), end_offset - 1, 1)
        self._write_tombstones()
        for index in damaged_indexes:
            self.scrub_entry(index)
        self.damaged_parts = dict.fromkeys(sorted(self.damaged_parts))

    @property
    def is_metadata_durable(self) -> bool:
        """Whether every change announced with `save_metadata` is on disk."""
        return self._promise_batch_number <= self.completed_batch_number

    @property
    def is_complete(self) -> bool:
        """Whether no entry is known or suspected to be missing from the disk."""
        return not (self.damaged_parts or self.metadata.needs_verification)

    @property
    def is_writing(self) -> bool:
        return self.completed_batch_number + 1 < self._next_batch_number

    @property
    def is_erasing(self) -> bool:
        return self._erasure_batch_number > self.completed_batch_number

    @property
    def has_pending_writes(self) -> bool:
        return self.is_writing or bool(self._operations)

    def save_metadata(self) -> None:
        self._metadata_batch_number = self._promise_batch_number = self._next_batch_number

    def save_metadata_in_background(self) -> None:
        """Write the metadata with the next batch. Nothing waits for this write."""
        self._metadata_batch_number = self._next_batch_number

    def save_commit_index(self) -> None:
        """Record the commit index for offline readers."""
        commit_index = self.skip_gaps(min(self.commit_index, self.durable_index))
        if commit_index > self.metadata.commit_index:
            self.metadata.commit_index = commit_index
            self.metadata.commit_term = self.get_term(commit_index)
            self.save_metadata_in_background()

    def set_generation_starts(self, starts: tuple[GenerationStart, ...]) -> None:
        """They become durable after all earlier writes, and before any later one."""
        self.metadata.generation_starts = starts
        self._sync_metadata()

    def get_term(self, index: int) -> int:
        return self.locate_record(index)[1].header.term if index else 0

    def get_last_position(self) -> Position:
        """Return (term, index) of the last entry, by which elections compare logs."""
        index = self.skip_gaps(self.last_index)
        return self.get_term(index), index

    def is_gap(self, index: int) -> bool:
        """Return whether the entry has no proven header, so that its term is an upper bound."""
        return index > 0 and self.locate_record(index)[1].is_gap

    def skip_gaps(self, index: int) -> int:
        """Return the last index up to `index` that is not a gap."""
        while self.is_gap(index):
            index -= 1
        return index

    def get_stored_header(self, index: int) -> Header | None:
        """Return the header that the files hold at `index`, with or without a proof."""
        if not 1 <= index <= self.last_index:
            return None
        stored = self.locate_record(index)[1].stored_record
        return stored.header if stored else None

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
        return first_index, self._load_records(position)[index - first_index]

    def read_part(self, index: int, part: Part) -> bytes:
        """Return verified content, or queue it for repair and raise `EntryUnavailableError`."""
        first_index, record = self.locate_record(index)
        if record.is_gap:
            raise EntryUnavailableError(f"the header of log entry {index} is damaged")
        if part == "header":
            return records.encode_header(record.header)
        if (content := self._read_data(first_index, record)) is None:
            raise EntryUnavailableError(f"the {part} of log entry {index} is damaged")
        return content

    def read_head(self, index: int) -> bytes:
        """Return the first `HEAD_BYTES` of a durable entry, which are not verified."""
        first_index, record = self.locate_record(index)
        content = self._deferred_repairs.get(index, self._contents.get_value(index))
        if content is None and not record.is_gap:
            name = records.get_segment_name(first_index)
            content = self.filesystem.read(name, record.data_offset, HEAD_BYTES)
        return (content or b"")[: min(record.header.data_bytes, HEAD_BYTES)]

    def erase_entries(self, tombstones: dict[int, bytes], checked_index: int) -> None:
        """Erase durable entries, by index. No earlier erasure may be pending."""
        self.checked_erasure_index = checked_index
        # The metadata keeps a remainder only until it is written, because it can be long.
        remainders = {
            i: item for i, item in self.metadata.tombstones.items() if get_remainder(item)
        }
        unwritten = {i: item for i, item in remainders.items() if (i, "data") in self.damaged_parts}
        if tombstones or unwritten != remainders:
            self.metadata.tombstones = unwritten | tombstones
            self.save_commit_index()  # No start may take a half-erased entry for a torn append.
            self._sync_metadata()
            self._write_tombstones()

    def get_erased_index(self) -> int:
        """Return the index up to which the disk is known to hold no erasable entry."""
        pending_indexes = self._list_unconfirmed_erasures()
        return min([self.checked_erasure_index, *(index - 1 for index in pending_indexes)])

    def get_erased_later_indexes(self) -> frozenset[int]:
        """Return those of `checked_later_indexes` whose tombstones are known to be on the disk."""
        return self.checked_later_indexes.difference(self._list_unconfirmed_erasures())

    def scrub_entry(self, index: int) -> None:
        """Verify a written entry on disk. Rewrite it from memory, or queue it for repair."""
        first_index, record = self.locate_record(index)
        if record.is_gap:
            self._queue_header_repair(first_index, index)
            return
        is_damaged = not records.is_prefix_intact(self.filesystem, first_index, record)
        if is_damaged and not self._has_read_error(first_index):
            self._write_record(first_index, record, b"")
            is_damaged = False
        if not records.is_slot_intact(self.filesystem, first_index, record):
            self._write_slot(first_index, record)
        content = records.read_data(self.filesystem, first_index, record)
        if content is None:
            is_damaged, content = True, self._contents.get_value(index)
        if is_damaged or (index, "data") in self.damaged_parts:  # A read error may have ended.
            self._mark_damaged(index, "data")
            if content is not None:
                self.repair_part(index, "data", content)

    def get_segment_bounds(self, index: int) -> tuple[int, int]:
        """Return the first index of the entry's segment, and the index after its last entry."""
        bounds = [*self._first_indexes, self.last_index + 1]
        position = bisect_right(bounds, index)
        return bounds[position - 1], bounds[position]

    def reread_headers(self, index: int) -> None:
        """Fill the gaps of the entry's segment from its files. No write may be pending."""
        first_index, next_index = self.get_segment_bounds(index)
        successor = self.locate_record(next_index)[1] if next_index <= self.last_index else None
        if successor is None and self.is_gap(self.last_index):
            return  # No later entry can prove a header.
        known_records = self._load_records(self._first_indexes.index(first_index))
        found_records = segments.read_records(self.filesystem, first_index, next_index)
        merged_records = [
            known if known.stored_record else found
            for known, found in zip(known_records, found_records, strict=True)
        ]
        for record in chain.link_records(merged_records, successor):
            header = record.header
            if not record.is_gap and (header.entry_index, "header") in self.damaged_parts:
                gap = self.locate_record(header.entry_index)[1]
                self._replace_record(first_index, gap._replace(candidate=record[:2]))
                self.repair_part(header.entry_index, "header", records.encode_header(header))

    def advance_verification(self) -> None:
        """Read some unverified entries. Clear `needs_verification` once all repairs are durable."""
        remaining_bytes = self._limits.verification_bytes
        while self.unverified_index and remaining_bytes > 0:
            header = self.locate_record(self.unverified_index)[1].header
            remaining_bytes -= max(header.data_bytes, _MIN_VERIFICATION_BYTES)
            if (header.entry_index, "data") not in self.damaged_parts:
                self.scrub_entry(header.entry_index)
            self.unverified_index -= 1
        if (
            self.metadata.needs_verification
            and not (self.unverified_index or self.damaged_parts)
            and self._repair_batch_number <= self.completed_batch_number
        ):
            self.metadata.needs_verification = False
            self.save_metadata_in_background()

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
        """Raise `MissingFileError` if a file has vanished or shrunk. No write may be pending."""
        expected_names = set(records.METADATA_NAMES)
        for get_name in (records.get_segment_name, records.get_index_name):
            expected_names.update(map(get_name, self._first_indexes))
        if missing_names := expected_names.difference(self.filesystem.list_files()):
            raise MissingFileError(f"{min(missing_names)} was deleted")
        for first_index in self._first_indexes[:-1]:
            name = records.get_segment_name(first_index)
            require_file(self.filesystem, name, self._sealed_sizes[first_index])
        if not self.is_gap(self.last_index):
            name = records.get_segment_name(self._first_indexes[-1])
            require_file(self.filesystem, name, records.get_end_offset(self._active_records))

    def needs_copy(self, index: int, part: Part) -> bool:
        """Return whether the part is damaged, and no verified copy of it awaits its write."""
        is_deferred = part == "data" and index in self._deferred_repairs
        return (index, part) in self.damaged_parts and not is_deferred

    def repair_part(self, index: int, part: Part, content: bytes) -> None:
        """Overwrite a damaged part in place. Data must match its header."""
        first_index, record = self.locate_record(index)
        self._repair_batch_number = self._next_batch_number
        if part == "header":
            self._fill_gap(first_index, records.decode_header(content))
        elif describe_data(content) == (record.header.data_bytes, record.header.data_digest):
            self._deferred_repairs[index] = content
            if not is_tombstone(content):
                self._repeat_erasure(index)
        for repaired_index in filter(self._write_repair, list(self._deferred_repairs)):
            self._cache_content(repaired_index, self._deferred_repairs.pop(repaired_index))
            self.damaged_parts.pop((repaired_index, "data"), None)

    def append_entry(self, term: int, data: bytes, previous_term: int = 0) -> None:
        """`previous_term` is the last entry's term in the leader's log. A gap has only a bound."""
        if not (previous_term and self.is_gap(self.last_index)):
            previous_term = self.get_term(self.last_index)
        offset = records.get_end_offset(self._active_records)
        data_bytes, data_digest = describe_data(data)
        end_offset = offset + records.RECORD_PREFIX_BYTES + data_bytes
        if (
            (offset and end_offset > self._limits.segment_bytes)
            or len(self._active_records) >= self._limits.segment_entry_count
            or self.is_gap(self.last_index)  # The next offset is unknown.
            # An append would make the kernel read the last block.
            or (offset and self._has_read_error(self._first_indexes[-1]))
        ):
            self._seal_segment()
        self.last_index += 1
        header = Header(
            self.last_index,
            term,
            self.commit_index,
            self.durable_index,
            data_bytes,
            data_digest,
            records.encode_link(previous_term),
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
            self._active_records = self._load_records(len(self._first_indexes) - 2)
            self._queue_operation(segments.delete_segment, self._first_indexes.pop())
            self._sealed_records.discard_value(self._first_indexes[-1])
            self._sealed_records_with_gaps.pop(self._first_indexes[-1], None)
        record_count = index - self._first_indexes[-1]
        deleted_records = self._active_records[record_count:]
        del self._active_records[record_count:]
        size: int | None = records.get_end_offset(self._active_records)
        if self.is_gap(index - 1):
            stored_records = filter(None, (record.stored_record for record in deleted_records))
            size = next((record.offset for record in stored_records), None)
        self._queue_operation(
            segments.truncate_segment, self._first_indexes[-1], record_count, size
        )
        self.last_index = index - 1
        self._repeat_erasure(index)
        self.durable_index = min(self.durable_index, self.last_index)
        self._batch_last_index = min(self._batch_last_index, self.last_index)
        self.damaged_parts = {key: None for key in self.damaged_parts if key[0] < index}
        self._deferred_repairs.clear()  # Those that are still damaged are requested again.
        self.unverified_index = min(self.unverified_index, self.last_index)

    def discard_entries(self, index: int) -> None:
        """Delete the entries from `index` on, committed or not, from a log that does not vote."""
        metadata = self.metadata
        self.truncate_log(index)
        self.commit_index = min(self.commit_index, self.last_index)
        if metadata.commit_index >= index:
            metadata.commit_index = metadata.commit_term = 0
        metadata.drop_generation_starts(index)
        self._sync_metadata()

    def restore_candidates(self) -> None:
        """Let a candidate at the end of the log define it, as a start would.

        The commit index came from the deleted entries, so it does not apply to the candidates.
        """
        index, successor = self.last_index, None
        if self.get_stored_header(index) is None:
            return
        while self.is_gap(index):
            first_index, record = self.locate_record(index)
            self._replace_record(first_index, successor := chain.link_record(record, successor))
            self.damaged_parts.pop((index, "header"), None)
            index -= 1
        self.commit_index = min(self.commit_index, index)
        for restored_index in range(index + 1, self.last_index + 1):
            self.scrub_entry(restored_index)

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
            self._batch_last_index = self.get_syncable_index()
        return operations

    def complete_batch(self) -> None:
        self.completed_batch_number += 1
        self.durable_index = self._batch_last_index
        self._contents.evict_values(self.completed_batch_number)

    def get_syncable_index(self) -> int:
        """Return the durable index after a sync of the writes so far."""
        if self.durable_index < self.last_index and self.is_gap(self.durable_index + 1):
            return self.durable_index  # Only the first of consecutive gaps is in `damaged_parts`.
        return min(
            (index - 1 for index, _ in self.damaged_parts if index > self.durable_index),
            default=self.last_index,
        )

    def _read_data(self, first_index: int, record: Record) -> bytes | None:
        """Return verified data, or queue it for repair and return None."""
        index = record.header.entry_index
        content = self._deferred_repairs.get(index, self._contents.get_value(index))
        if content is None and (index, "data") not in self.damaged_parts:
            content = records.read_data(self.filesystem, first_index, record)
        if content is None:
            self._mark_damaged(index, "data")
        return content

    def _list_unconfirmed_erasures(self) -> list[int]:
        indexes = [index for index, _ in self.damaged_parts]
        return [*indexes, *self.metadata.tombstones] if self.is_erasing else indexes

    def _repeat_erasure(self, index: int) -> None:
        self.checked_erasure_index = min(self.checked_erasure_index, index - 1)
        later_indexes = self.checked_later_indexes
        self.checked_later_indexes = frozenset(item for item in later_indexes if item < index)

    def _write_tombstones(self) -> None:
        """Write those that the durable metadata lists, which an earlier process may have begun."""
        for index in self.metadata.tombstones:
            if index > self.last_index or self.is_gap(index):
                continue
            if tombstone := self.metadata.find_tombstone(self.locate_record(index)[1].header):
                self._erasure_batch_number = self._next_batch_number
                self.repair_part(index, "data", tombstone)
                if index in self._deferred_repairs:
                    self._mark_damaged(index, "data")

    def _has_read_error(self, first_index: int) -> bool:
        return self.filesystem.has_read_error(records.get_segment_name(first_index))

    def _write_repair(self, index: int) -> bool:
        """Queue the write of a deferred repair. Return False if it needs another entry first."""
        first_index, record = self.locate_record(index)
        if not self._has_read_error(first_index):
            self._write_record(first_index, record, self._deferred_repairs[index])
            return True
        segment_records = self._load_records(self._first_indexes.index(first_index))
        encoded = blocks.encode_blocks(
            segment_records, record, partial(self._read_data, first_index)
        )
        if encoded is None:
            return False
        (offset, content), last_record = encoded, segment_records[-1]
        name = records.get_segment_name(first_index)
        self._prepare_write(self._unsynced_names, name, offset)
        self._operations.append(partial(self.filesystem.write, name, offset, [content]))
        if not last_record.is_gap and offset + len(content) > last_record.end_offset:
            self._operations.append(partial(self.filesystem.truncate, name, last_record.end_offset))
        return True

    def _mark_damaged(self, index: int, part: Part) -> None:
        self.damaged_parts[index, part] = None
        # Every start reads the entries after the durable index anyway.
        if index <= self.durable_index and not self.metadata.needs_verification:
            self.metadata.needs_verification = True
            self.save_metadata_in_background()

    def _get_cached_records(self, first_index: int) -> list[Record] | None:
        if first_index == self._first_indexes[-1]:
            return self._active_records
        sealed_records = self._sealed_records_with_gaps.get(first_index)
        return sealed_records or self._sealed_records.get_value(first_index)

    def _get_first_record(self, first_index: int) -> Record | None:
        """Return None if the segment must be loaded, because its first slot is damaged."""
        if cached_records := self._get_cached_records(first_index):
            return cached_records[0]
        return segments.read_indexed_record(self.filesystem, first_index, first_index)

    def _load_records(self, position: int) -> list[Record]:
        """Also load the later segments up to a known first record, from which all are linked."""
        if cached_records := self._get_cached_records(self._first_indexes[position]):
            return cached_records
        end_position = position + 1
        while (successor := self._get_first_record(self._first_indexes[end_position])) is None:
            end_position += 1
        bounds = list(pairwise(self._first_indexes[position : end_position + 1]))
        for first_index, next_index in reversed(bounds):
            sealed_records = segments.read_records(self.filesystem, first_index, next_index)
            sealed_records = chain.link_records(sealed_records, successor)
            self._cache_sealed_records(first_index, sealed_records, batch_number=0)
            for index, record in enumerate(sealed_records, first_index):
                if record.is_gap:
                    self._queue_header_repair(first_index, index)
            successor = sealed_records[0]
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
        # A lost header after a candidate is requested too, because it may prove that candidate.
        # In formats 1 and 2 it may not, so the header of such a candidate is requested as well.
        header = self.get_stored_header(index)
        if (
            index == first_index
            or not self.is_gap(index - 1)
            or (self.get_stored_header(index - 1) and not header)
            or (header and not header.linked_term and not self.get_stored_header(index + 1))
        ):
            self._mark_damaged(index, "header")

    def _relink_predecessors(self, header: Header) -> None:
        """Link the gaps before the proven `header` again, as a start would."""
        start_index, successor = header.entry_index, Record(header, 0)
        while self.is_gap(start_index - 1):
            first_index, gap = self.locate_record(start_index - 1)
            if (successor := chain.link_record(gap, successor)) == gap:
                break
            self._replace_record(first_index, successor)
            start_index -= 1
        for index in range(start_index, header.entry_index):
            if not self.is_gap(index):
                self.damaged_parts.pop((index, "header"), None)
            if self.is_gap(index) or index > self.durable_index:
                self.scrub_entry(index)
            else:
                self.unverified_index = max(self.unverified_index, index)

    def _replace_record(self, first_index: int, record: Record) -> None:
        """Replace a gap in memory."""
        self._deferred_repairs.pop(record.header.entry_index, None)
        segment_records = self._sealed_records_with_gaps.get(first_index, self._active_records)
        segment_records[record.header.entry_index - first_index] = record
        if segment_records is not self._active_records:
            self._cache_sealed_records(first_index, segment_records, self._next_batch_number)

    def _fill_gap(self, first_index: int, header: Header) -> None:
        index = header.entry_index
        stored_header = self.get_stored_header(index)
        if header.previous_term or (stored_header and stored_header.term == header.term):
            self._relink_predecessors(header)
        if index > first_index and self.is_gap(index - 1):
            del self.damaged_parts[index, "header"]  # Requested again once its offset is known.
            return
        segment_records = self._sealed_records_with_gaps.get(first_index, self._active_records)
        offset = records.get_end_offset(segment_records[: index - first_index])
        record = segment_records[index - first_index].stored_record
        if record is None or (record.header.term, record.offset) != (header.term, offset):
            record = Record(header._replace(durable_index=0), offset)
        for gap in segment_records[index - first_index + 1 :]:
            if gap.candidate and gap.candidate[1] < record.end_offset:  # It is overwritten.
                self._replace_record(first_index, gap._replace(candidate=None))
        self._replace_record(first_index, record)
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
        self._sealed_sizes[first_index] = size
        self._cache_sealed_records(first_index, self._active_records, self._next_batch_number)
        self._first_indexes.append(self.last_index + 1)
        self._active_records = []
        for get_name in (records.get_segment_name, records.get_index_name):
            self._operations.append(partial(self.filesystem.create, get_name(self.last_index + 1)))
        self._unsynced_names[DIRECTORY] = None

    def _sync_metadata(self) -> None:
        self._queue_syncs()
        self._write_metadata()
        self._queue_syncs()

    def _write_metadata(self) -> None:
        names, content = records.encode_next_metadata(self.metadata)
        for name in names:
            self._prepare_write(self._unsynced_names, name, 0)
            self._queue_operation(records.write_file, name, content)

    def _write_record(self, first_index: int, record: Record, data: bytes) -> None:
        name = records.get_segment_name(first_index)
        self._prepare_write(self._unsynced_names, name, record.offset)
        self._queue_operation(records.write_record, first_index, record, data)

    def _write_slot(self, first_index: int, record: Record) -> None:
        self._pending_slots.append((first_index, record))

    def _prepare_write(self, unsynced_names: dict[str, None], name: str, offset: int) -> None:
        if name not in unsynced_names:
            unsynced_names[name] = None
            self._queue_operation(require_file, name, offset)

    def _cache_content(self, index: int, content: bytes) -> None:
        size = len(content) + ENTRY_OVERHEAD_BYTES
        self._contents.put_value(index, content, size, self._next_batch_number)

    def _queue_operation(self, function: Callable[..., None], *arguments: object) -> None:
        self._operations.append(partial(function, self.filesystem, *arguments))

    def _replace_unreadable_indexes(self, synced_index: int) -> None:
        """Write a new file instead of pending slots, whose write would read a bad block."""
        for first_index in sorted({first_index for first_index, _ in self._pending_slots}):
            if not self.filesystem.has_read_error(records.get_index_name(first_index)):
                continue
            self._pending_slots = [item for item in self._pending_slots if item[0] != first_index]
            segment_records = list(self._load_records(self._first_indexes.index(first_index)))
            # If the error is transient, the old file may have the only copy of a gap's header.
            if not any(record.is_gap for record in segment_records):
                self._queue_operation(
                    segments.replace_index, first_index, segment_records, synced_index
                )

    def _queue_syncs(self) -> None:
        if self._unsynced_names:
            self._operations.append(partial(self.filesystem.sync, *self._unsynced_names))
            self._unsynced_names.clear()
        if not self._pending_slots:
            return
        index_names: dict[str, None] = {}
        synced_index = self.get_syncable_index()
        self._replace_unreadable_indexes(synced_index)
        for first_index, record in self._pending_slots:
            name = records.get_index_name(first_index)
            offset = records.get_slot_offset(first_index, record)
            self._prepare_write(index_names, name, offset)
            slot = records.encode_index_slot(record, record.header.entry_index <= synced_index)
            self._operations.append(partial(self.filesystem.write, name, offset, [slot]))
        self._pending_slots.clear()
        self._operations.append(partial(self.filesystem.start_sync, *index_names))
