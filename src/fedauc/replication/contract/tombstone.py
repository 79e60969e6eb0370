"""A tombstone stands for an erased entry wherever its data did: in files, messages and archives.

It has the length and the digest of that data. So an erased entry keeps its header and its offset,
and equals a peer's copy that is not erased yet. In a segment, zeros fill the rest of the length.
"""

import struct

from xxhash import xxh3_128_digest

_PREFIX = b"\xc1erased"  # No MessagePack value starts with the byte 0xc1.
_FIELDS = struct.Struct("<I16s")
TOMBSTONE_BYTES = len(_PREFIX) + _FIELDS.size


def create_tombstone(data_bytes: int, data_digest: bytes) -> bytes:
    return _PREFIX + _FIELDS.pack(data_bytes, data_digest)


def is_tombstone(data: bytes) -> bool:
    return data.startswith(_PREFIX)


def describe_data(data: bytes) -> tuple[int, bytes]:
    """Return the length and the digest of `data`, or of the data that it stands for."""
    if is_tombstone(data) and len(data) == TOMBSTONE_BYTES:
        return _FIELDS.unpack_from(data, len(_PREFIX))
    return len(data), xxh3_128_digest(data)
