"""A `FileSystem` in memory that keeps only what POSIX promises.

A power loss keeps any subset of the unsynced writes and directory changes, and tears writes. A
failed sync leaves the written bytes readable but never makes them durable, as Linux does.
"""

import errno
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from random import Random

from fedauc.replication.contract.filesystem import DIRECTORY, MissingFileError

Change = tuple[int, bytes | None]  # (offset, data) of a write, or (size, None) of a truncation.


@dataclass(slots=True)
class _File:
    content: bytearray = field(default_factory=bytearray)
    durable_content: bytearray = field(default_factory=bytearray)
    unsynced_changes: list[Change] = field(default_factory=list)

    def write_back(self) -> None:
        for change in self.unsynced_changes:
            _apply_change(self.durable_content, *change)
        self.unsynced_changes.clear()


def _apply_change(content: bytearray, offset: int, data: bytes | None) -> None:
    content.extend(bytes(max(0, offset - len(content))))
    if data is None:
        del content[offset:]
    else:
        content[offset : offset + len(data)] = data


class SimulatedDisk:
    def __init__(self, contents: dict[str, bytes] | None = None) -> None:
        self._files = {
            name: _File(bytearray(content), bytearray(content))
            for name, content in (contents or {}).items()
        }
        self._durable_files = dict(self._files)
        self._unsynced_links: list[dict[str, _File | None]] = []  # Each item is atomic.
        # Counts down with each change or sync. The one that finds 0 raises `OSError`.
        self.steps_until_failure: int | None = None
        self.is_failure_an_error = False  # Otherwise the failure stands for a crash at that step.
        self.on_step: Callable[[], None] | None = None  # Called before each change or sync.
        self.sync_count = 0
        self._background_files: list[_File] = []

    @property
    def has_unsynced_changes(self) -> bool:
        files = self._files.values()
        return bool(self._unsynced_links) or any(file.unsynced_changes for file in files)

    def list_files(self) -> list[str]:
        return list(self._files)

    def get_size(self, name: str) -> int | None:
        return len(self._files[name].content) if name in self._files else None

    def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        if name not in self._files:
            return b""
        return bytes(
            self._files[name].content[offset : None if length is None else offset + length]
        )

    def has_read_error(self, name: str) -> bool:
        return False  # Simulated damage is permanent, and changes the bytes.

    def drop_cache(self, name: str, offset: int = 0, length: int = 0) -> None:
        if file := self._files.get(name):
            file.write_back()
            file.content = bytearray(file.durable_content)

    def create(self, name: str) -> None:
        if name not in self._files:
            self._files[name] = _File()
            self._unsynced_links.append({name: self._files[name]})

    def write(self, name: str, offset: int, buffers: Sequence[bytes]) -> None:
        data = b"".join(buffers)
        if self.steps_until_failure == 0:
            self._change_file(name, offset, data[: len(data) // 2])
        self._count_step(errno.ENOSPC)
        self._change_file(name, offset, data)

    def truncate(self, name: str, size: int) -> None:
        self._count_step()
        self._change_file(name, size, None)

    def clear_range(self, name: str, start_offset: int, end_offset: int) -> None:
        self.write(name, start_offset, [bytes(end_offset - start_offset)])

    def sync(self, *names: str) -> None:
        self.sync_count += 1
        for name in names[:: 1 if self.sync_count % 2 else -1]:
            if name == DIRECTORY:
                self._count_step()
                self._durable_files, self._unsynced_links = dict(self._files), []
                continue
            file = self._get_file(name)
            if self.steps_until_failure == 0 and self.is_failure_an_error:
                file.unsynced_changes.clear()
            self._count_step()
            file.write_back()

    def start_sync(self, *names: str) -> None:
        self._count_step()
        self.finish_background_syncs()
        self._background_files = list(map(self._get_file, names))

    def finish_background_syncs(self) -> None:
        while self._background_files:
            self._background_files.pop().write_back()

    def rename(self, name: str, new_name: str) -> None:
        self._count_step()
        file = self._files[new_name] = self._get_file(name)
        del self._files[name]
        self._unsynced_links.append({name: None, new_name: file})

    def delete(self, name: str) -> None:
        self._count_step()
        if self._files.pop(name, None):
            self._unsynced_links.append({name: None})

    def copy_durable_contents(self) -> dict[str, bytes]:
        return {name: bytes(file.durable_content) for name, file in self._durable_files.items()}

    def is_durable(self, suffix: str, data: bytes) -> bool:
        """Return whether a file whose name ends with `suffix` durably contains `data`."""
        return any(
            name.endswith(suffix) and data in file.durable_content
            for name, file in reversed(self._durable_files.items())
        )

    def lose_power(self, random: Random) -> None:
        keep_probability = random.choice((0.0, 0.5, 0.9))
        files: dict[str, _File | None] = dict(self._durable_files)
        for links in self._unsynced_links:
            if random.random() < keep_probability:
                files.update(links)
        self._files = {}
        for name, file in files.items():
            if file is None:
                continue
            content = bytearray(file.durable_content)
            for offset, data in file.unsynced_changes:
                if data and random.random() < 0.3:
                    start, end = sorted(random.randint(0, len(data)) for _ in range(2))
                    start = random.choice((0, start))
                    offset, data = offset + start, data[start:end]
                if random.random() < keep_probability:
                    _apply_change(content, offset, data)
            self._files[name] = _File(content, bytearray(content))
        self._durable_files, self._unsynced_links = dict(self._files), []

    def flip_bit(self, name: str, offset: int, bit_index: int) -> None:
        file = self._files[name]
        for content in (file.content, file.durable_content):
            if offset < len(content):
                content[offset] ^= 1 << bit_index

    def damage_file(self, name: str, change: Change, is_cached: bool = False) -> None:
        """Change the stored bytes. If `is_cached`, reads return the old ones until `drop_cache`."""
        file = self._files[name]
        _apply_change(file.durable_content, *change)
        if not is_cached:
            _apply_change(file.content, *change)

    def lose_file(self, name: str) -> None:
        self._files.pop(name, None)
        self._durable_files.pop(name, None)
        for links in self._unsynced_links:
            links.pop(name, None)

    def replace_file(self, name: str, content: bytes) -> None:
        self.lose_file(name)
        file = _File(bytearray(content), bytearray(content))
        self._files[name] = self._durable_files[name] = file

    def create_durable_view(self) -> "SimulatedDisk":
        """Return a disk, for reading only, that shares this one's durable contents."""
        view = SimulatedDisk()
        view._files = {
            name: _File(file.durable_content, file.durable_content)
            for name, file in self._durable_files.items()
            if self._files.get(name) is file
        }
        return view

    def _get_file(self, name: str) -> _File:
        if name not in self._files:
            raise MissingFileError(f"{name} was deleted")
        return self._files[name]

    def _change_file(self, name: str, offset: int, data: bytes | None) -> None:
        file = self._get_file(name)
        _apply_change(file.content, offset, data)
        file.unsynced_changes.append((offset, data))

    def _count_step(self, error_number: int = errno.EIO) -> None:
        if self.on_step:
            self.on_step()
        if self.steps_until_failure == 0:
            self.steps_until_failure = None
            raise OSError(error_number, "simulated disk failure")
        if self.steps_until_failure is not None:
            self.steps_until_failure -= 1
