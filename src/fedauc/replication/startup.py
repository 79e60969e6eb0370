"""Brings a log directory to a consistent, durable state after any crash.

An entry with an intact header is deleted only if it is provably torn: no later record or metadata
calls it durable, and its segment ends before it does. Any other unreadable entry may have been
acknowledged, so it stays in the log, with all later ones, and is repaired from a peer.

Only file sizes, the last headers and the possibly unsynced entries are read, so the time does not
depend on the size of the entries.
"""

from itertools import pairwise
from typing import NamedTuple

import msgspec

from fedauc.replication import records, segments
from fedauc.replication.filesystem import FileSystem, StorageError
from fedauc.replication.records import Metadata, Record


class LogExtent(NamedTuple):
    first_indexes: list[int]  # Of each segment; the last one is active.
    # By first index: the records of the last segments, which include all possibly unsynced ones.
    tail: dict[int, list[Record]]
    last_index: int
    durable_index: int  # Known to have been synced. It exceeds `last_index` after a loss.
    commit_index: int


def load_metadata(filesystem: FileSystem, initial: Metadata) -> Metadata:
    """Return the stored metadata, or `initial` marked as a lost disk if there is none."""
    metadata = records.read_metadata(filesystem)
    if metadata is None:
        return msgspec.structs.replace(initial, has_lost_data=True)
    found, expected = (
        f"replica {item.replica_id} of {len(item.incarnations)} in cluster {item.cluster_id!r}"
        for item in (metadata, initial)
    )
    if found != expected:
        raise StorageError(f"the log directory belongs to {found}; expected {expected}")
    return metadata


def find_extent(filesystem: FileSystem, metadata: Metadata, durable_index: int = 0) -> LogExtent:
    """Find the end of the log without changing it. `durable_index` is a known lower bound."""
    first_indexes = segments.list_first_indexes(filesystem)
    commit_index = metadata.commit_index
    durable_index = max(durable_index, commit_index)
    located: list[tuple[int, Record]] = []
    next_index, next_term = None, 0
    for first_index in reversed(first_indexes):
        segment_records = segments.read_records(filesystem, first_index, next_index, next_term)
        located[:0] = [(first_index, record) for record in segment_records]
        if segment_records:
            next_index, next_term = first_index, segment_records[0].header.term
        headers = [record.header for record in segment_records if not record.is_gap]
        durable_index = max([durable_index, *(header.durable_index for header in headers)])
        commit_index = max([commit_index, *(header.commit_index for header in headers)])
        if headers and headers[0].entry_index <= durable_index:
            break

    last_index = 0
    for first_index, record in located:
        if not record.is_gap:
            if is_torn(filesystem, first_index, record, durable_index):
                break
            last_index = record.header.entry_index
    tail: dict[int, list[Record]] = {}
    for first_index, record in located:
        if record.header.entry_index <= last_index:
            tail.setdefault(first_index, []).append(record)
    first_indexes = [index for index in first_indexes if index <= max(last_index, 1)]
    return LogExtent(first_indexes, tail or {1: []}, last_index, durable_index, commit_index)


def is_torn(filesystem: FileSystem, first_index: int, record: Record, durable_index: int) -> bool:
    """Damage to a sector does not change a file's size, but an interrupted append leaves it short.

    A segment that is missing or ends before `record` starts has lost earlier entries too.
    """
    if record.header.entry_index <= durable_index:
        return False
    size = filesystem.get_size(records.get_segment_name(first_index))
    return size is not None and record.offset <= size < record.end_offset


def restore_log(
    filesystem: FileSystem, metadata: Metadata, durable_index: int
) -> tuple[LogExtent, list[int]]:
    """Update `metadata` and the files. Return the extent and the entries found to be damaged."""
    extent = find_extent(filesystem, metadata, durable_index)
    active_index = extent.first_indexes[-1]
    active_records = extent.tail[active_index]
    metadata.format_version = records.FORMAT_VERSION
    metadata.has_lost_data |= extent.durable_index > extent.last_index
    metadata.commit_index = min(metadata.commit_index, extent.last_index)
    if active_records:
        metadata.term = max(metadata.term, active_records[-1].header.term)
    # A detected loss is recorded before its evidence is deleted.
    stored_metadata = msgspec.structs.replace(metadata, skips_recovery=False)
    records.write_metadata(filesystem, stored_metadata)
    metadata.sequence_number = stored_metadata.sequence_number

    for first_index in reversed(segments.list_first_indexes(filesystem)):
        if first_index > active_index:
            segments.delete_segment(filesystem, first_index)
    damaged_indexes = []
    for first_index, next_index in pairwise([*extent.first_indexes, extent.last_index + 1]):
        segment_records = extent.tail.get(first_index)
        if segment_records is None:
            if segments.has_complete_files(filesystem, first_index, next_index):
                continue
            segment_records = segments.read_records(filesystem, first_index, next_index)
        damaged_indexes += _restore_segment(
            filesystem, first_index, segment_records, extent.durable_index
        )
    size = records.get_end_offset(active_records)
    segments.truncate_segment(filesystem, active_index, len(active_records), size)
    # In format 1, these files held members' unmasked updates until a round applied them.
    for _, name in records.list_files_by_index(filesystem, ".attachment"):
        filesystem.delete(name)
    return extent, damaged_indexes


def _restore_segment(
    filesystem: FileSystem, first_index: int, segment_records: list[Record], durable_index: int
) -> list[int]:
    """Give both files their full size, and return the indexes of entries found to be damaged."""
    name = records.get_segment_name(first_index)
    stored_size = filesystem.get_size(name) or 0
    size = max((record.end_offset for record in segment_records if not record.is_gap), default=0)
    segments.extend_segment(filesystem, first_index, size)
    damaged_indexes = []
    for index, record in enumerate(segment_records, first_index):
        is_intact = not record.is_gap and record.end_offset <= stored_size
        if is_intact and index > durable_index:
            is_intact = _rewrite_entry(filesystem, first_index, record)
        if not is_intact:
            damaged_indexes.append(index)
    filesystem.sync(name)
    segments.replace_index(filesystem, first_index, segment_records)
    return damaged_indexes


def _rewrite_entry(filesystem: FileSystem, first_index: int, record: Record) -> bool:
    """Write a possibly unsynced entry again. Return whether its data is intact.

    After a failed fsync, the page cache can hold bytes that are marked clean and are not on disk.
    """
    data = records.read_data(filesystem, first_index, record)
    buffers = [records.encode_record_prefix(record), data or b""]
    filesystem.write(records.get_segment_name(first_index), record.offset, buffers)
    return data is not None
