"""The archive holds a prefix of one history, because objects are created in order and only once.

Each object is one log entry. A generation that finds other bytes at its next index has been
superseded by a forced one, whose record is there. Only an entry's tombstone ever replaces it.
Every function here blocks on the store.
"""

from bisect import bisect_left
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import msgspec

from fedauc.errors import FedaucError
from fedauc.replication.contract import records
from fedauc.replication.contract.generation import (
    Generation,
    GenerationError,
    decode_generation,
    encode_generation,
)
from fedauc.replication.contract.tombstone import describe_data

FORMAT_VERSION = 1
_ERASURE_OBJECT = 0  # No entry has this index. See `read_erased_index`.


class ArchiveError(FedaucError):
    """An object of the archive is missing or damaged."""


class ArchiveStore(Protocol):
    """Each method raises `OSError` or a `FedaucError` on a failure, within a bounded time."""

    def create_object(self, index: int, content: bytes) -> bool:
        """Create the object atomically and durably. Return False if it exists."""

    def read_object(self, index: int) -> bytes | None:
        """Return None only if the object is certain to be absent."""

    def has_object(self, index: int) -> bool: ...

    def replace_objects(self, contents: dict[int, bytes]) -> None:
        """Write each object atomically and durably, in order, and keep no earlier copy of it."""


class ArchiveTask(NamedTuple):
    """The driver calls `execute` on another thread, and then one of the handlers."""

    url: str
    execute: Callable[[ArchiveStore], Any]
    handle_result: Callable[[Any], None]
    handle_failure: Callable[[str], None]


class ArchivedEntry(msgspec.Struct, array_like=True):
    index: int
    term: int
    data: bytes
    record_index: int  # Of the newest generation that the writer's log had begun by this entry.
    format_version: int = FORMAT_VERSION


class ArchiveEnd(NamedTuple):
    last_index: int
    term: int
    last_digest: str
    generation: Generation | None  # The newest record, or None in generation 0.


def find_last_index(store: ArchiveStore, estimate: int = 0) -> int:
    """Return the index of the last object, with two requests if it is `estimate`."""
    low_index, high_index, step = estimate, estimate + 1, 1
    while low_index and not store.has_object(low_index):
        low_index, high_index, step = max(low_index - step, 0), low_index, 2 * step
    while high_index > estimate and store.has_object(high_index):
        low_index, high_index, step = high_index, high_index + step, 2 * step
    indexes = range(low_index + 1, high_index)
    return low_index + bisect_left(indexes, True, key=lambda index: not store.has_object(index))


def read_entry(store: ArchiveStore, index: int) -> ArchivedEntry:
    content = records.strip_checksum(store.read_object(index) or b"")
    if content is None:
        raise ArchiveError(f"entry {index} of the archive is missing or damaged")
    entry = msgspec.msgpack.decode(content, type=ArchivedEntry)
    if entry.format_version > FORMAT_VERSION:
        raise ArchiveError(
            f"entry {index} of the archive has format version {entry.format_version}; "
            f"this release reads versions up to {FORMAT_VERSION}"
        )
    if entry.index != index:
        raise ArchiveError(f"object {index} of the archive holds entry {entry.index}")
    return entry


def write_entries(store: ArchiveStore, entries: list[ArchivedEntry]) -> int:
    """Return the index of the first entry that the archive holds with other content, or 0."""
    for entry in entries:
        is_created = store.create_object(entry.index, _encode_object(entry))
        if not (is_created or _is_same_entry(read_entry(store, entry.index), entry)):
            return entry.index
    return 0


def compare_entry(store: ArchiveStore, entry: ArchivedEntry) -> int | None:
    """Return the `record_index` of the archive's entry, or None if it has other content."""
    stored = read_entry(store, entry.index)
    return stored.record_index if _is_same_entry(stored, entry) else None


def read_erased_index(store: ArchiveStore) -> int:
    """Return the index up to which the archive holds no erasable entry, or 0 if it is unknown."""
    content = records.strip_checksum(store.read_object(_ERASURE_OBJECT) or b"")
    # fedauc 0.5 stored a plain integer. It wrote no remainders, so its work is repeated.
    value = msgspec.msgpack.decode(content, type=int | tuple[int]) if content else 0
    return value[0] if isinstance(value, tuple) else 0


def replace_entries(store: ArchiveStore, entries: list[ArchivedEntry], erased_index: int) -> int:
    """Write the tombstones `entries`, and then `erased_index`, which is returned."""
    contents = {entry.index: _encode_object(entry) for entry in entries}
    store.replace_objects(contents | {_ERASURE_OBJECT: _encode_object((erased_index,))})
    return erased_index


def prepare_writes(store: ArchiveStore, estimate: int) -> int:
    """Return the last index. The indexes after it may be filled with data, whatever was erased."""
    last_index = find_last_index(store, estimate)
    if read_erased_index(store) > last_index:
        replace_entries(store, [], last_index)
    return last_index


def read_archive_end(store: ArchiveStore) -> ArchiveEnd:
    if not (last_index := find_last_index(store)):
        return ArchiveEnd(0, 0, "", None)
    entry = read_entry(store, last_index)
    generation = decode_generation(entry.data)
    if generation is None and entry.record_index:
        generation = decode_generation(read_entry(store, entry.record_index).data)
    return ArchiveEnd(last_index, entry.term, describe_data(entry.data)[1].hex(), generation)


def archive_generation(store: ArchiveStore, generation: Generation) -> None:
    """Put a forced record into effect, if the archive is its base."""
    if generation.base is None or generation.base.replica_id is not None:
        return
    index = generation.base.last_index + 1
    entry = ArchivedEntry(index, generation.term, encode_generation(generation), index)
    if write_entries(store, [entry]):
        raise GenerationError(
            f"the archive has gained entry {index} since it was read, so replicas of an earlier "
            "generation still commit. Stop them, or repeat this command"
        )


def _is_same_entry(first: ArchivedEntry, second: ArchivedEntry) -> bool:
    return (first.term, describe_data(first.data)) == (second.term, describe_data(second.data))


def _encode_object(value: ArchivedEntry | tuple[int]) -> bytes:
    return records.add_checksum(msgspec.msgpack.encode(value))
