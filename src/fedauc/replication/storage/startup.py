"""Brings a log directory to a consistent, durable state after any crash.

An entry with an intact header is deleted only if it is provably torn: no slot, later record or
metadata calls it durable, and its segment ends before it does. Any other unreadable entry may have
been acknowledged, so it stays in the log, with all later ones, and is repaired from a peer.

Only file sizes, the last headers and the possibly unsynced entries are read, so the time does not
depend on the size of the entries. A padded segment therefore looks complete, so
`Metadata.needs_verification` is stored before any padding.
"""

from itertools import pairwise
from typing import NamedTuple

import msgspec

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import FileSystem, StorageError
from fedauc.replication.contract.records import Metadata, Position, Record
from fedauc.replication.storage import chain, segments


class LogExtent(NamedTuple):
    first_indexes: list[int]  # Of each segment; the last one is active.
    # By first index: the records of the last segments, which include all possibly unsynced ones.
    tail: dict[int, list[Record]]
    last_index: int
    durable_index: int  # Known to have been synced. It exceeds `last_index` after a loss.
    commit_index: int
    has_stored_commit: bool  # Whether the log holds the entry that the metadata calls committed.


def load_metadata(filesystem: FileSystem, initial: Metadata) -> Metadata:
    """Return the stored metadata, or `initial` marked as a lost disk if there is none."""
    metadata = records.read_metadata(filesystem)
    if metadata is None:
        return msgspec.structs.replace(initial, has_lost_data=True)
    found, expected = (
        f"replica {item.replica_id} in cluster {item.cluster_id!r}" for item in (metadata, initial)
    )
    if found != expected:
        raise StorageError(f"the log directory belongs to {found}; expected {expected}")
    return metadata


def find_extent(filesystem: FileSystem, metadata: Metadata, durable_index: int = 0) -> LogExtent:
    """Find the end of the log without changing it. `durable_index` is a known lower bound."""
    first_indexes = segments.list_first_indexes(filesystem)
    durable_index = max(durable_index, metadata.commit_index)
    located: list[tuple[int, Record]] = []
    next_index, commit_index = None, 0
    for first_index in reversed(first_indexes):
        segment_records = segments.read_records(filesystem, first_index, next_index)
        located[:0] = [(first_index, record) for record in segment_records]
        if segment_records:
            next_index = first_index
        headers = [record.header for record in segment_records if not record.is_gap]
        durable_index = max([durable_index, *(header.durable_index for header in headers)])
        commit_index = max([commit_index, *(header.commit_index for header in headers)])
        for index, record in enumerate(segment_records, first_index):
            if index > durable_index and records.is_marked_synced(filesystem, first_index, record):
                durable_index = index
        covers_stored_commit = not commit_index < metadata.commit_index < first_index
        if headers and headers[0].entry_index <= durable_index and covers_stored_commit:
            break

    last_index = 0
    for first_index, record in located:
        if not record.is_gap:
            if is_torn(filesystem, first_index, record, durable_index):
                break
            last_index = record.header.entry_index
    located = [item for item in located if item[1].header.entry_index <= last_index]
    linked = chain.link_records([record for _, record in located], None)
    tail: dict[int, list[Record]] = {}
    for (first_index, _), record in zip(located, linked, strict=True):
        tail.setdefault(first_index, []).append(record)
    commit_index = max((item.header.commit_index for item in linked if not item.is_gap), default=0)
    if commit_index < metadata.commit_index and _matches_stored_commit(linked, metadata):
        commit_index = min(metadata.commit_index, last_index)
    return LogExtent(
        [index for index in first_indexes if index <= max(last_index, 1)],
        tail or {1: []},
        last_index,
        durable_index,
        commit_index,
        has_stored_commit=commit_index >= metadata.commit_index,
    )


def _matches_stored_commit(tail_records: list[Record], metadata: Metadata) -> bool:
    """Return False if the segments may be of another history than the metadata."""
    for record in reversed(tail_records):
        header = record.header
        if header.entry_index <= metadata.commit_index:
            if not metadata.commit_term:
                return header.entry_index == metadata.commit_index
            return header.term == metadata.commit_term or (
                record.is_gap and header.term > metadata.commit_term
            )
    return False


def is_torn(filesystem: FileSystem, first_index: int, record: Record, durable_index: int) -> bool:
    """Damage to a sector does not change a file's size, but an interrupted append leaves it short.

    A segment that is missing or ends before `record` starts has lost earlier entries too.
    """
    if record.header.entry_index <= durable_index:
        return False
    size = filesystem.get_size(records.get_segment_name(first_index))
    return size is not None and record.offset <= size < record.end_offset


def restore_log(
    filesystem: FileSystem, metadata: Metadata, durable_position: Position
) -> tuple[LogExtent, list[int]]:
    """Update `metadata` and the files. Return the extent and the entries found to be damaged.

    `durable_position` is an entry that is known to have been synced, or (0, 0).
    The extent's `tail` also holds each earlier segment in which a gap was found.
    """
    durable_term, durable_index = durable_position
    extent = find_extent(filesystem, metadata, durable_index)
    if _erase_unlinked_header(filesystem, metadata, extent):
        extent = find_extent(filesystem, metadata, extent.durable_index)
    _require_readable_end(filesystem, extent)
    active_index = extent.first_indexes[-1]
    active_records = extent.tail[active_index]
    last_term = active_records[-1].header.term if active_records else 0
    # Formats 1 and 2 did not record an unfinished repair.
    metadata.needs_verification |= metadata.format_version < 3 and extent.last_index > 0
    metadata.format_version, metadata.skips_recovery = records.FORMAT_VERSION, False
    metadata.drop_generation_starts(extent.last_index + 1)
    metadata.term = max(metadata.term, last_term)
    if not extent.has_stored_commit:
        position = metadata.commit_term or last_term, metadata.commit_index
        metadata.required_position = max(metadata.required_position, position)
        metadata.commit_index = metadata.commit_term = 0
    if extent.durable_index > extent.last_index or not extent.has_stored_commit:
        position = max(last_term, durable_term), extent.durable_index
        metadata.required_position = max(metadata.required_position, position)
        metadata.has_lost_data = True
    metadata.needs_verification |= metadata.has_lost_data and extent.last_index > 0
    # A loss is recorded before its evidence is deleted.
    records.write_metadata(filesystem, metadata)

    for first_index in reversed(segments.list_first_indexes(filesystem)):
        if first_index > active_index:
            segments.delete_segment(filesystem, first_index)
    damaged_indexes: list[int] = []
    successor = None
    bounds = list(pairwise([*extent.first_indexes, extent.last_index + 1]))
    for first_index, next_index in reversed(bounds):
        segment_records = extent.tail.get(first_index)
        if segment_records is None:
            first_record = segments.read_indexed_record(filesystem, first_index, first_index)
            if first_record and _is_complete(filesystem, first_record, next_index, successor):
                successor = first_record
                continue
            segment_records = segments.read_records(filesystem, first_index, next_index)
            segment_records = chain.link_records(segment_records, successor)
            if any(record.is_gap for record in segment_records):
                extent.tail[first_index] = segment_records
        damaged_indexes[:0] = _restore_segment(
            filesystem, metadata, first_index, segment_records, extent.durable_index
        )
        successor = next(iter(segment_records), None)
    size = records.get_end_offset(active_records)
    segments.truncate_segment(filesystem, active_index, len(active_records), size)
    # In format 1, these files held members' unmasked updates until a round applied them.
    for _, name in records.list_files_by_index(filesystem, ".attachment"):
        filesystem.delete(name)
    return extent, damaged_indexes


def _erase_unlinked_header(filesystem: FileSystem, metadata: Metadata, extent: LogExtent) -> bool:
    """Make peers confirm a backup of format 1 or 2 that was copied over later segments.

    In those formats, a term's empty first entry fits any predecessor. If a segment begins with one
    that is synced but newer than the metadata, it becomes a gap. Return whether there was one.
    """
    if metadata.format_version > 2 or len(metadata.incarnations) == 1:
        return False
    for first_index in extent.first_indexes[1:]:
        record = segments.read_indexed_record(filesystem, first_index, first_index)
        if record and record.header.term > metadata.term and first_index <= extent.durable_index:
            if not record.header.previous_term:
                segments.erase_first_header(filesystem, first_index)
            return not record.header.previous_term
    return False


def _require_readable_end(filesystem: FileSystem, extent: LogExtent) -> None:
    """A read error may be transient, so it must not decide which bytes are deleted.

    An intact index does not prove the end either: after a power loss, it can lack synced entries.
    """
    active_index = extent.first_indexes[-1]
    for first_index in segments.list_first_indexes(filesystem):
        name = records.get_segment_name(first_index)
        if first_index < active_index or not filesystem.has_read_error(name):
            continue
        kept_bytes = records.get_end_offset(extent.tail.get(first_index, []))
        if (filesystem.get_size(name) or 0) > kept_bytes:
            raise StorageError(
                f"{name} has an I/O error, and may hold entries after {extent.last_index}; nothing "
                "was changed. If the error persists, move this log directory away if the other "
                "replicas are ready, or else replace the file with a copy of its readable sectors"
            )


def _is_complete(
    filesystem: FileSystem, first_record: Record, next_index: int, successor: Record | None
) -> bool:
    """Return whether both files of a sealed segment reach the predecessor of `successor`.

    `first_record` then has a proof too, which the previous segment relies on.
    """
    first_index = first_record.header.entry_index
    record = segments.read_indexed_record(filesystem, first_index, next_index - 1)
    if (
        record is None
        or record.end_offset > (filesystem.get_size(records.get_segment_name(first_index)) or 0)
        or chain.link_record(record, successor).is_gap
    ):
        return False
    if record.header.term == first_record.header.term:
        return True
    segment_records = segments.read_records(filesystem, first_index, next_index)
    return not chain.link_records(segment_records, successor)[0].is_gap


def _restore_segment(
    filesystem: FileSystem,
    metadata: Metadata,
    first_index: int,
    segment_records: list[Record],
    durable_index: int,
) -> list[int]:
    """Give both files their full size, and return the indexes of entries found to be damaged."""
    name = records.get_segment_name(first_index)
    stored_size, size = filesystem.get_size(name), 0
    damaged_indexes = []
    for index, record in enumerate(segment_records, first_index):
        is_intact = False
        if stored := record.stored_record:
            size = stored.end_offset
            is_intact = size <= (stored_size or 0)
            if is_intact and index > durable_index:
                is_intact = _rewrite_entry(filesystem, first_index, stored)
        if record.is_gap or not is_intact:
            damaged_indexes.append(index)
    if damaged_indexes and damaged_indexes[0] <= durable_index and not metadata.needs_verification:
        metadata.needs_verification = True
        records.write_metadata(filesystem, metadata)
    if stored_size is None:
        segments.create_segment(filesystem, first_index, size)
    elif stored_size < size:
        segments.extend_segment(filesystem, first_index, size)
    filesystem.sync(name)
    segments.replace_index(filesystem, first_index, segment_records, durable_index)
    return damaged_indexes


def _rewrite_entry(filesystem: FileSystem, first_index: int, record: Record) -> bool:
    """Write a possibly unsynced entry again. Return whether its data is intact.

    After a failed fsync, the page cache can hold bytes that are marked clean and are not on disk.
    """
    name = records.get_segment_name(first_index)
    data = records.read_data(filesystem, first_index, record)
    is_intact = records.is_prefix_intact(filesystem, first_index, record) and data is not None
    if filesystem.has_read_error(name) and not is_intact:
        return False  # Only a repair can write its blocks whole.
    records.write_record(filesystem, first_index, record, data or b"")
    return data is not None
