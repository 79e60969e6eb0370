"""Builds writes of whole blocks, because a partial write makes the kernel read the block first."""

from collections.abc import Callable

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import BLOCK_BYTES
from fedauc.replication.contract.records import Record


def encode_blocks(
    segment_records: list[Record], record: Record, read_data: Callable[[Record], bytes | None]
) -> tuple[int, bytes] | None:
    """Return the offset and content of the blocks that `record` overlaps.

    Return None unless `read_data` has every entry in them. A read error may be transient, so no
    byte is ever replaced with padding. Zeros follow only the segment's end.
    """
    start_offset = record.offset - record.offset % BLOCK_BYTES
    end_offset = record.end_offset + -record.end_offset % BLOCK_BYTES
    if not segment_records[-1].is_gap:
        end_offset = min(end_offset, segment_records[-1].end_offset)
    parts = []
    for item in segment_records:
        if item.is_gap or item.end_offset <= start_offset or item.offset >= end_offset:
            continue
        if (data := read_data(item)) is not None:
            encoded = records.encode_record_prefix(item) + data.ljust(item.header.data_bytes, b"\0")
            parts.append(encoded[max(start_offset - item.offset, 0) : end_offset - item.offset])
    content = b"".join(parts)
    if len(content) != end_offset - start_offset:
        return None
    return start_offset, content + bytes(-end_offset % BLOCK_BYTES)
