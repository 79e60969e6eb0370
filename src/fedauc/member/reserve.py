"""A file with preallocated blocks, for the entries that a full disk keeps out of their own files.

Invariant: after a restart, `entries` starts with each entry that `append_entry` accepted since the
last `clear_entries`. No write changes the file's size, so none needs a free block.

An entry is its length and its CRC-32, both as uint32, and its bytes. A length of 0 ends the list.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

from fedauc.files import replace_file

RESERVE_DIRECTORY = "reserve"
_HEADER = struct.Struct("<II")
_STAT_BLOCK_BYTES = 512


class ReserveFile:
    def __init__(self, path: Path, byte_count: int) -> None:
        """A missing file is created, unless `byte_count` is 0 or the directory is not writable."""
        self._path, self._byte_count, self._end = path, byte_count, 0
        self.entries: list[bytes] = []
        self.allocate_blocks()
        with suppress(OSError):
            self._decode_entries(path.read_bytes())

    def allocate_blocks(self) -> None:
        """Create a missing file, or allocate the holes of a sparse one, such as a restored copy."""
        with suppress(OSError):
            if self._byte_count and not self._path.exists():
                with replace_file(self._path, is_private=True) as path:
                    self._allocate_file(path)
            elif self._path.stat().st_blocks * _STAT_BLOCK_BYTES < self._byte_count:
                self._allocate_file(self._path)

    def append_entry(self, entry: bytes) -> bool:
        """Return whether `entry` is synced to disk."""
        data = _HEADER.pack(len(entry), zlib.crc32(entry)) + entry
        if is_written := self._write_bytes(self._end, data + bytes(_HEADER.size)):
            self._end += len(data)
            self.entries.append(entry)
        return is_written

    def clear_entries(self) -> None:
        if self.entries and self._write_bytes(0, bytes(self._end)):
            self._end, self.entries = 0, []

    def _allocate_file(self, path: Path) -> None:
        with path.open("r+b") as file:
            os.posix_fallocate(file.fileno(), 0, self._byte_count)

    def _decode_entries(self, data: bytes) -> None:
        while (start := self._end + _HEADER.size) <= len(data):
            length, checksum = _HEADER.unpack_from(data, self._end)
            entry = data[start : start + length]
            if not length or zlib.crc32(entry) != checksum:
                return
            self._end = start + length
            self.entries.append(entry)

    def _write_bytes(self, offset: int, data: bytes) -> bool:
        if offset + len(data) > self._byte_count:
            return False
        try:
            with self._path.open("r+b") as file:
                file.seek(offset)
                file.write(data)
                file.flush()
                os.fdatasync(file.fileno())
        except OSError:
            return False
        return True
