"""The file operations that the log needs, on one flat directory.

File contents are durable only after `sync`, and file names only after a `sync` of `DIRECTORY`.
Reads may come from any thread. All other operations come from one thread at a time.
"""

import ctypes
import errno
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Protocol

from fedauc.errors import FedaucError
from fedauc.files import hold_directory_lock

DIRECTORY = "."

BLOCK_BYTES = 4096
_MAX_PAGE_BYTES = 2 << 20
_SYNC_THREAD_COUNT = 16
_PUNCH_HOLE = 0x01 | 0x02  # FALLOC_FL_KEEP_SIZE and FALLOC_FL_PUNCH_HOLE.


class StorageError(FedaucError):
    """The log directory cannot be used, so the replica stops."""


class MissingFileError(StorageError):
    """A file of an open log was deleted or truncated, so the log must be opened again."""


class FileSystem(Protocol):
    def list_files(self) -> list[str]: ...

    def get_size(self, name: str) -> int | None:
        """Return None if the file is missing."""

    def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        """Return up to `length` bytes. A missing file reads as empty, a bad sector as zeros."""

    def has_read_error(self, name: str) -> bool:
        """Return whether a `read` of the file has returned zeros for a bad sector."""

    def drop_cache(self, name: str, offset: int = 0, length: int = 0) -> None:
        """Sync the file, and make the next read come from the disk. `length=0` means all."""

    def create(self, name: str) -> None:
        """Create the file if it is missing. Changes to a missing file raise `MissingFileError`.

        A write that created its file could replace a deleted one with zeros, and go unnoticed.
        """

    def write(self, name: str, offset: int, buffers: Sequence[bytes]) -> None:
        """Write `buffers` consecutively at `offset`."""

    def truncate(self, name: str, size: int) -> None: ...

    def clear_range(self, name: str, start_offset: int, end_offset: int) -> None:
        """Like a write of zeros, which takes no space if the file system has sparse files."""

    def sync(self, *names: str) -> None:
        """Sync the files concurrently, in no particular order."""

    def start_sync(self, *names: str) -> None:
        """Wait for the syncs of the previous call, then sync `names` in the background."""

    def rename(self, name: str, new_name: str) -> None: ...

    def delete(self, name: str) -> None:
        """Delete the file if it exists."""


class LocalFileSystem:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # A file stays open from its first write to its sync, which reports write-back errors.
        self._descriptors: dict[str, int] = {}
        self._executor = ThreadPoolExecutor(_SYNC_THREAD_COUNT, "log-sync")
        self._background_syncs: list[Future[None]] = []
        self._unreadable_names: set[str] = set()

    def list_files(self) -> list[str]:
        try:
            return [path.name for path in self._directory.iterdir()]
        except FileNotFoundError:
            return []

    def get_size(self, name: str) -> int | None:
        try:
            return (self._directory / name).stat().st_size
        except FileNotFoundError:
            return None

    def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        try:
            return self._read_range(name, offset, length)
        except FileNotFoundError:
            return b""
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        self._unreadable_names.add(name)
        # Bisection keeps the readable blocks.
        size = self.get_size(name) or 0
        end = size if length is None else min(size, offset + length)
        middle = ((offset // BLOCK_BYTES + (end - 1) // BLOCK_BYTES) // 2 + 1) * BLOCK_BYTES
        if not offset < middle < end:
            return bytes(max(end - offset, 0))
        return self.read(name, offset, middle - offset) + self.read(name, middle, end - middle)

    def has_read_error(self, name: str) -> bool:
        return name in self._unreadable_names

    def drop_cache(self, name: str, offset: int = 0, length: int = 0) -> None:
        # The kernel drops only pages that lie wholly inside the range.
        start = offset - offset % _MAX_PAGE_BYTES
        length = length and offset + length - start + _MAX_PAGE_BYTES
        with suppress(FileNotFoundError), (self._directory / name).open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), start, length, os.POSIX_FADV_DONTNEED)

    def create(self, name: str) -> None:
        with _detect_deletion(name):
            os.close(os.open(self._directory / name, os.O_WRONLY | os.O_CREAT, 0o600))

    def write(self, name: str, offset: int, buffers: Sequence[bytes]) -> None:
        descriptor = self._get_descriptor(name)
        written_bytes = os.pwritev(descriptor, buffers, offset)
        if written_bytes < sum(map(len, buffers)):
            # After a short write, the next write either continues or raises the cause.
            self.write(name, offset + written_bytes, [b"".join(buffers)[written_bytes:]])

    def truncate(self, name: str, size: int) -> None:
        os.ftruncate(self._get_descriptor(name), size)

    def clear_range(self, name: str, start_offset: int, end_offset: int) -> None:
        descriptor, length = self._get_descriptor(name), end_offset - start_offset
        if os.fstat(descriptor).st_size < end_offset:
            os.ftruncate(descriptor, end_offset)
        if not _punch_hole(descriptor, start_offset, length):
            self.write(name, start_offset, [bytes(length)])  # It raises the cause of a real error.

    def sync(self, *names: str) -> None:
        futures = self._submit_syncs(names[1:])
        _sync_descriptor(names[0], self._take_descriptor(names[0]))
        for future in futures:
            future.result()

    def start_sync(self, *names: str) -> None:
        for future in self._background_syncs:
            future.result()
        self._background_syncs = self._submit_syncs(names)

    def rename(self, name: str, new_name: str) -> None:
        with _detect_deletion(name):
            (self._directory / name).replace(self._directory / new_name)
        self._unreadable_names.discard(new_name)

    def delete(self, name: str) -> None:
        if name in self._descriptors:
            os.close(self._descriptors.pop(name))
        (self._directory / name).unlink(missing_ok=True)

    def close(self) -> None:
        self._executor.shutdown()
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _read_range(self, name: str, offset: int, length: int | None) -> bytes:
        with (self._directory / name).open("rb") as file:
            file.seek(offset)
            return file.read(length)

    def _submit_syncs(self, names: Sequence[str]) -> list[Future[None]]:
        submit = self._executor.submit
        return [submit(_sync_descriptor, name, self._take_descriptor(name)) for name in names]

    def _take_descriptor(self, name: str) -> int:
        self._get_descriptor(name)
        return self._descriptors.pop(name)

    def _get_descriptor(self, name: str) -> int:
        if name not in self._descriptors:
            flags = os.O_RDONLY if name == DIRECTORY else os.O_WRONLY
            with _detect_deletion(name):
                self._descriptors[name] = os.open(self._directory / name, flags)
        return self._descriptors[name]


@contextmanager
def _detect_deletion(name: str) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        description = "the log directory" if name == DIRECTORY else name
        raise MissingFileError(f"{description} was deleted") from None


def _punch_hole(descriptor: int, offset: int, length: int) -> bool:
    fallocate = getattr(ctypes.CDLL(None), "fallocate", None)  # Only Linux has it.
    bounds = ctypes.c_int64(offset), ctypes.c_int64(length)
    return fallocate is not None and fallocate(descriptor, _PUNCH_HOLE, *bounds) == 0


def _sync_descriptor(name: str, descriptor: int) -> None:
    try:
        (os.fsync if name == DIRECTORY else os.fdatasync)(descriptor)
    finally:
        os.close(descriptor)


def require_file(filesystem: FileSystem, name: str, min_size: int = 0) -> None:
    size = filesystem.get_size(name)
    if size is None:
        raise MissingFileError(f"{name} was deleted")
    if size < min_size:
        raise MissingFileError(f"{name} was truncated to {size} bytes; expected {min_size}")


@contextmanager
def lock_directory(directory: Path) -> Iterator[LocalFileSystem]:
    """Create `directory` if it is missing, and hold an exclusive lock on it."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    LocalFileSystem(directory.parent).sync(DIRECTORY)
    error = StorageError(f"{directory} is locked by a running replica; stop it first")
    with hold_directory_lock(directory, error), closing(LocalFileSystem(directory)) as filesystem:
        yield filesystem
