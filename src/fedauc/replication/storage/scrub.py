"""Reads the whole log in the background, so that damage is repaired while other copies exist."""

import asyncio

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import FileSystem
from fedauc.replication.contract.records import Record
from fedauc.replication.storage import segments
from fedauc.replication.storage.store import LogStore

_BYTES_PER_SECOND = 16 << 20
_MIN_ENTRY_SECONDS = 0.005
_PASS_INTERVAL_SECONDS = 600.0
_RETRY_INTERVAL_SECONDS = 2.0


async def scrub_log(store: LogStore) -> None:
    while True:
        for name in records.METADATA_NAMES:
            await asyncio.to_thread(store.filesystem.drop_cache, name)
        store.scrub_metadata()
        for index in range(store.durable_index, 0, -1):  # Recent entries are needed first.
            if index > store.durable_index:
                continue
            first_index, record = store.locate_record(index)
            size = await asyncio.to_thread(verify_record, store.filesystem, first_index, record)
            # The entry may have been truncated meanwhile, so the store decides.
            if size is None and index <= store.durable_index:
                store.scrub_entry(index)
            await _limit_read_rate(size or 0)
        await asyncio.sleep(_PASS_INTERVAL_SECONDS)


async def reread_damaged_entries(store: LogStore) -> None:
    """Repair entries from this disk after a transient read error, which needs no peer."""
    while True:
        await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        await _reread_headers(store)
        for index, part in list(store.damaged_parts):
            if part != "data" or not store.needs_copy(index, part):
                continue
            first_index, record = store.locate_record(index)
            # The read of a bad sector can block for seconds.
            data = await asyncio.to_thread(records.read_data, store.filesystem, first_index, record)
            if data is not None and store.needs_copy(index, part):
                store.scrub_entry(index)
            await _limit_read_rate(record.header.data_bytes)


async def _reread_headers(store: LogStore) -> None:
    filesystem = store.filesystem
    gap_indexes = [index for index, part in store.damaged_parts if part == "header"]
    # A later segment's first header proves the last one of its predecessor.
    for first_index, next_index in sorted(set(map(store.get_segment_bounds, gap_indexes)))[::-1]:
        names = records.get_segment_name(first_index), records.get_index_name(first_index)
        if not any(map(filesystem.has_read_error, names)):
            continue
        found = await asyncio.to_thread(segments.read_records, filesystem, first_index, next_index)
        has_new_header = any(
            not record.is_gap
            and store.needs_copy(index, "header")
            and store.get_stored_header(index) is None
            for index, record in enumerate(found, first_index)
        )
        if has_new_header and not store.has_pending_writes:
            store.reread_headers(first_index)


async def _limit_read_rate(byte_count: int) -> None:
    await asyncio.sleep(max(byte_count / _BYTES_PER_SECOND, _MIN_ENTRY_SECONDS))


def verify_record(filesystem: FileSystem, first_index: int, record: Record) -> int | None:
    """Return the number of bytes read, or None if any of them are damaged."""
    if record.is_gap:
        return None
    # After an interrupted repair, the page cache can hold good bytes where the disk has bad ones.
    size = record.end_offset - record.offset
    filesystem.drop_cache(records.get_segment_name(first_index), record.offset, size)
    filesystem.drop_cache(records.get_index_name(first_index))
    is_intact = (
        records.read_data(filesystem, first_index, record) is not None
        and records.is_prefix_intact(filesystem, first_index, record)
        and records.is_slot_intact(filesystem, first_index, record)
    )
    return size if is_intact else None
