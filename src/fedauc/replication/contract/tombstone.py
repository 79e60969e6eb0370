"""A tombstone stands for an erased entry wherever its data did: in files, messages and archives.

It has the length and the digest of that data. So an erased entry keeps its header and its offset,
and equals a peer's copy that is not erased yet. In a segment, zeros fill the rest of the length.

If only a part of the entry is erased, the tombstone ends with the *remainder*, which the
application reads instead. The header's digest cannot verify it, so it has its own checksum. Such a
tombstone has another prefix, or else the loss of its remainder to zeros would leave a valid one.
"""

import struct

from xxhash import xxh3_128_digest

_PREFIX = b"\xc1erased"  # No MessagePack value starts with the byte 0xc1.
_REMAINDER_PREFIX = b"\xc1remain"  # It has the length of `_PREFIX`.
_FIELDS = struct.Struct("<I16s")
TOMBSTONE_BYTES = len(_PREFIX) + _FIELDS.size
_REMAINDER_FIELDS = struct.Struct("<I16s")  # Its length, and a digest of the tombstone and of it.
REMAINDER_OFFSET = TOMBSTONE_BYTES + _REMAINDER_FIELDS.size


def create_tombstone(data_bytes: int, data_digest: bytes) -> bytes:
    return _PREFIX + _FIELDS.pack(data_bytes, data_digest)


def add_remainder(tombstone: bytes, remainder: bytes) -> bytes:
    if not remainder:
        return tombstone
    tombstone = _REMAINDER_PREFIX + tombstone[len(_PREFIX) :]
    digest = xxh3_128_digest(tombstone + remainder)
    return tombstone + _REMAINDER_FIELDS.pack(len(remainder), digest) + remainder


def get_remainder(tombstone: bytes) -> bytes:
    return tombstone[REMAINDER_OFFSET:]


def is_tombstone(data: bytes) -> bool:
    return data.startswith((_PREFIX, _REMAINDER_PREFIX))


def strip_remainder(data: bytes) -> bytes | None:
    """Return the unverified result of `create_tombstone` that the start of `data` stands for."""
    return _PREFIX + data[len(_PREFIX) : TOMBSTONE_BYTES] if is_tombstone(data) else None


def parse_tombstone(data: bytes) -> bytes | None:
    """Return the tombstone of which `data` consists apart from trailing zeros, if it is intact."""
    if (tombstone := strip_remainder(data)) is None or len(data) < TOMBSTONE_BYTES:
        return None
    length = int.from_bytes(data[TOMBSTONE_BYTES : TOMBSTONE_BYTES + 4], "little")
    remainder = data[REMAINDER_OFFSET : REMAINDER_OFFSET + length]
    tombstone = add_remainder(tombstone, remainder)
    return tombstone if data == tombstone.ljust(len(data), b"\0") else None


def describe_data(data: bytes) -> tuple[int, bytes]:
    """Return the length and the digest of `data`, or of the data that it stands for."""
    if parse_tombstone(data) == data:
        return _FIELDS.unpack_from(data, len(_PREFIX))
    return len(data), xxh3_128_digest(data)
