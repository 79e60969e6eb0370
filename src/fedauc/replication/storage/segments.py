"""A segment and its index file. Each holds every header, so either can replace the other.

An entry whose header is damaged in both is a *gap*. `chain` gives a gap the term of the nearest
entry, from itself on, whose term is known. That is an upper bound of its real term, and still
identifies the log up to the gap: it is a prefix of the log of that term's leader.
"""

from itertools import count

import numpy as np

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import DIRECTORY, FileSystem
from fedauc.replication.contract.records import INDEX_SLOT_BYTES, RECORD_PREFIX_BYTES, Record

_TEMPORARY_NAME = "temporary"


def list_first_indexes(filesystem: FileSystem) -> list[int]:
    """Return each segment's first index. A lost segment becomes gaps of its predecessor."""
    files = records.list_files_by_index(filesystem, (".segment", ".index"))
    return sorted({1, *(index for index, _ in files)})


def read_records(filesystem: FileSystem, first_index: int, next_index: int | None) -> list[Record]:
    """Return the records before `next_index`, or up to the last intact header if it is None."""
    indexed = records.read_index(filesystem, first_index)
    last_known_index = max(indexed, default=0)
    found: dict[int, Record] = {}
    searched: dict[int, Record] | None = None
    offset = 0
    for index in count(first_index) if next_index is None else range(first_index, next_index):
        record = indexed.get(index)
        if record is None and (index == first_index or index - 1 in found):
            name = records.get_segment_name(first_index)
            record = records.decode_record_prefix(
                filesystem.read(name, offset, RECORD_PREFIX_BYTES), offset
            )
        if record is None or record.header.entry_index != index:
            if searched is None:
                searched = _search_records(filesystem, first_index, offset, index)
                last_known_index = max([last_known_index, *searched])
            record = searched.get(index)
        if record and record.offset >= offset:
            found[index], offset = record, record.end_offset
        elif next_index is None and index >= last_known_index:
            break

    indexes = range(first_index, next_index or max(found, default=0) + 1)
    return [found.get(index) or records.create_gap(index) for index in indexes]


def _search_records(
    filesystem: FileSystem, first_index: int, offset: int, damaged_index: int
) -> dict[int, Record]:
    """Return the records that follow the damaged header at `offset`, by index."""
    content = filesystem.read(records.get_segment_name(first_index), offset)
    position_count = len(content) - RECORD_PREFIX_BYTES + 1
    if position_count <= 0:
        return {}
    # Both header copies of a record start with its index.
    first_words, second_words = (
        np.ndarray(position_count, "<u8", content, start, strides=(1,))
        for start in (0, RECORD_PREFIX_BYTES // 2)
    )
    max_index = damaged_index + len(content) // RECORD_PREFIX_BYTES
    is_candidate = (first_words > damaged_index) & (first_words <= max_index)
    candidates = []
    for position in np.flatnonzero(is_candidate & (first_words == second_words)).tolist():
        prefix = content[position : position + RECORD_PREFIX_BYTES]
        if record := records.decode_record_prefix(prefix, offset + position):
            candidates.append(record)
    # A misdirected record of format 1 has a valid checksum, but no record follows it directly.
    boundaries = {offset + len(content), *(record.offset for record in candidates)}
    candidates.sort(key=lambda record: record.end_offset in boundaries)
    return {record.header.entry_index: record for record in candidates}


def read_indexed_record(filesystem: FileSystem, first_index: int, index: int) -> Record | None:
    record = records.decode_index_slot(records.read_slot(filesystem, first_index, index))
    return record if record and record.header.entry_index == index else None


def replace_index(
    filesystem: FileSystem, first_index: int, segment_records: list[Record], durable_index: int
) -> None:
    content = b"".join(
        records.encode_index_slot(record, index <= durable_index)
        for index, record in enumerate(segment_records, first_index)
    )
    records.write_file(filesystem, _TEMPORARY_NAME, content)
    _publish_temporary_file(filesystem, records.get_index_name(first_index))


def create_segment(filesystem: FileSystem, first_index: int, size: int) -> None:
    """Replace a missing segment with `size` zeros, atomically."""
    filesystem.create(_TEMPORARY_NAME)
    filesystem.truncate(_TEMPORARY_NAME, size)
    _publish_temporary_file(filesystem, records.get_segment_name(first_index))


def extend_segment(filesystem: FileSystem, first_index: int, size: int) -> None:
    """Pad the segment to `size`, so that no later start mistakes lost bytes for a torn write."""
    name = records.get_segment_name(first_index)
    if (filesystem.get_size(name) or 0) < size:
        filesystem.truncate(name, size)
        filesystem.sync(name)


def truncate_segment(
    filesystem: FileSystem, first_index: int, record_count: int, size: int | None
) -> None:
    """Durably shorten both files. The index goes first: a slot without a record implies damage."""
    for name, new_size in (
        (records.get_index_name(first_index), record_count * INDEX_SLOT_BYTES),
        (records.get_segment_name(first_index), size),
    ):
        if new_size is not None:
            filesystem.truncate(name, new_size)
            filesystem.sync(name)


def erase_first_header(filesystem: FileSystem, first_index: int) -> None:
    """The slot goes last, so that a caller that reads it repeats an interrupted call."""
    for name, size in (
        (records.get_segment_name(first_index), RECORD_PREFIX_BYTES),
        (records.get_index_name(first_index), INDEX_SLOT_BYTES),
    ):
        filesystem.write(name, 0, [bytes(size)])
        filesystem.sync(name)


def delete_segment(filesystem: FileSystem, first_index: int) -> None:
    for name in (records.get_index_name(first_index), records.get_segment_name(first_index)):
        filesystem.delete(name)
        filesystem.sync(DIRECTORY)


def _publish_temporary_file(filesystem: FileSystem, name: str) -> None:
    filesystem.sync(_TEMPORARY_NAME)
    filesystem.rename(_TEMPORARY_NAME, name)
    filesystem.sync(DIRECTORY)
