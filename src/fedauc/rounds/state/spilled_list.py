"""A list for the state's history, whose memory does not grow: only its newest items are objects.

The others are in two files without names, so nothing can delete or replace them, and no start must
trust them. They are as durable as the rest of the state, which the checkpoint or the log restores.
"""

import os
import struct
import tempfile
import weakref
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any, ClassVar, TypeVar, get_args, overload

import msgspec

from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.records import add_checksum, strip_checksum

Item = TypeVar("Item")

RECENT_ITEM_COUNT = 8
_READ_ITEM_COUNT = 128
_BOUNDS = struct.Struct("<QQ")  # Of one item in the data file.


class _SpillFiles:
    """Items are only appended, so any thread can read those that it knows."""

    def __init__(self, directory: Path | None) -> None:
        self._size, self._descriptors = 0, list[int]()
        for _ in range(2):
            with tempfile.TemporaryFile(dir=directory) as file:
                self._descriptors.append(os.dup(file.fileno()))
            weakref.finalize(self, os.close, self._descriptors[-1])

    def write_item(self, index: int, data: bytes) -> None:
        data, start = add_checksum(data), self._size
        bounds = _BOUNDS.pack(start, start + len(data))
        writes = (data, start), (bounds, index * _BOUNDS.size)
        for descriptor, (content, offset) in zip(self._descriptors, writes, strict=True):
            if os.pwrite(descriptor, content, offset) < len(content):
                raise OSError("the disk is full")
        self._size += len(data)

    def read_items(self, indexes: range) -> Iterator[bytes]:
        data_descriptor, bounds_descriptor = self._descriptors
        length, offset = len(indexes) * _BOUNDS.size, indexes.start * _BOUNDS.size
        bounds = list(_BOUNDS.iter_unpack(os.pread(bounds_descriptor, length, offset)))
        first_offset, end_offset = (min(item, self._size) for item in (bounds[0][0], bounds[-1][1]))
        content = os.pread(data_descriptor, max(end_offset - first_offset, 0), first_offset)
        for start, end in bounds:
            if (data := strip_checksum(content[start - first_offset : end - first_offset])) is None:
                raise StorageError("a temporary file is damaged; restart this replica")
            yield data


class SpilledList(Sequence[Item]):
    """Only the newest items can be replaced, and a copy is for reading only."""

    directory: ClassVar[Path | None] = None  # Of the files. The default may be in memory.

    def __init__(self, item_type: type[Item], items: Iterable[Item] = ()) -> None:
        self._item_type = item_type
        self._decode = msgspec.msgpack.Decoder(item_type).decode
        self._files: _SpillFiles | None = None
        self._spilled_count = 0
        self._recent_items: list[Item] = []
        for item in items:
            self.append(item)

    def __len__(self) -> int:
        return self._spilled_count + len(self._recent_items)

    @overload
    def __getitem__(self, index: int) -> Item: ...

    @overload
    def __getitem__(self, index: slice) -> list[Item]: ...

    def __getitem__(self, index: int | slice) -> Item | list[Item]:
        if isinstance(position := range(len(self))[index], range):
            return [self[item] for item in position]
        if position >= self._spilled_count:
            return self._recent_items[position - self._spilled_count]
        assert self._files
        return self._decode(*self._files.read_items(range(position, position + 1)))

    def __setitem__(self, index: int, item: Item) -> None:
        self._recent_items[range(len(self))[index] - len(self)] = item

    def __iter__(self) -> Iterator[Item]:
        return chain(map(self._decode, self._read_spilled_items()), list(self._recent_items))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and list(self) == list(other)

    def __copy__(self) -> "SpilledList[Item]":
        result = object.__new__(SpilledList)
        vars(result).update(vars(self), _recent_items=list(self._recent_items))
        return result

    def __deepcopy__(self, memo: object) -> "SpilledList[Item]":
        return SpilledList(self._item_type, self)  # The items are immutable.

    def append(self, item: Item) -> None:
        self._recent_items.append(item)
        with suppress(OSError):  # While the disk is full, the items stay in memory.
            while len(self._recent_items) > RECENT_ITEM_COUNT:
                self._files = self._files or _SpillFiles(self.directory)
                data = msgspec.msgpack.encode(self._recent_items[0])
                self._files.write_item(self._spilled_count, data)
                self._spilled_count += 1
                del self._recent_items[0]

    def search_items(self, text: str) -> list[Item]:
        """Return all items that contain `text`, and some others. The rest is not decoded."""
        pattern = text.encode()
        matches = (data for data in self._read_spilled_items() if pattern in data)
        return [*map(self._decode, matches), *self._recent_items]

    def encode_items(self) -> list[bytes]:
        """The `enc_hook` of MessagePack."""
        return [*self._read_spilled_items(), *map(msgspec.msgpack.encode, self._recent_items)]

    def _read_spilled_items(self) -> Iterator[bytes]:
        indexes = range(self._spilled_count)
        for start in indexes[::_READ_ITEM_COUNT]:
            assert self._files
            yield from self._files.read_items(indexes[start : start + _READ_ITEM_COUNT])


def create_spilled_field(item_type: type[Item]) -> Any:
    return msgspec.field(default_factory=lambda: SpilledList(item_type))


def decode_spilled_list(list_type: Any, items: list[bytes]) -> SpilledList[Any]:
    """The `dec_hook` of MessagePack."""
    (item_type,) = get_args(list_type)
    return SpilledList(item_type, map(msgspec.msgpack.Decoder(item_type).decode, items))
