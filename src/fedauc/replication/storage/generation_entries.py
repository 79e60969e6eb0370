"""Finds the records of generations in a log. A record has the same position in every log.

A forced record names its base. A planned one names the term of the only leader that may append it,
and is that term's last entry in the parent generation. So a log that holds a record in effect also
holds the entries that its generation starts from.
"""

from collections.abc import Iterable
from contextlib import suppress

from fedauc.replication.contract import records
from fedauc.replication.contract.generation import (
    ENTRY_PREFIX,
    MAX_RECORD_BYTES,
    Generation,
    decode_generation,
    encode_generation,
    is_generation_entry,
)
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.contract.records import GenerationStart
from fedauc.replication.contract.tombstone import get_remainder, is_tombstone
from fedauc.replication.storage.store import LogStore


def get_application_data(data: bytes) -> bytes:
    """The application reads the record of a generation as empty, and a tombstone's remainder."""
    if is_tombstone(data):
        return get_remainder(data)
    return b"" if is_generation_entry(data) else data


def create_start(index: int, generation: Generation) -> GenerationStart:
    return GenerationStart(index, generation.number, generation.digest, generation.history_id)


def find_record_index(store: LogStore, generation: Generation) -> int | None:
    """Return the index of the record in this log, if any. That of generation 0 is 0."""
    start = store.metadata.generation_start
    if start.digest == generation.digest:
        index = start.record_index
        if not index or (index <= store.last_index and store.is_gap(index)):
            return index
    else:
        index = store.find_last_index(store.last_index, generation.term)
    header = store.get_stored_header(index)
    digest = records.compute_digest(encode_generation(generation))
    return index if header and header.data_digest == digest and not store.is_gap(index) else None


def find_last_data_index(store: LogStore, min_index: int) -> int:
    """Return the last index above `min_index` whose entry may be non-empty, or `min_index`."""
    for index in range(store.last_index, min_index, -1):
        record = store.locate_record(index)[1]
        if record.is_gap or record.header.data_bytes:
            return index
    return min_index


def read_generation(store: LogStore, index: int) -> Generation | None:
    """Return the record at `index`, if it is one. Raise `EntryUnavailableError` if it may be."""
    if not index:
        return None
    record = store.locate_record(index)[1]
    if record.is_gap or 0 < record.header.data_bytes <= MAX_RECORD_BYTES:
        return decode_generation(store.read_part(index, "data"))
    return None


def list_generations(store: LogStore, indexes: Iterable[int]) -> dict[int, Generation]:
    """Return the readable records, by index. Of other entries, only the first bytes are read."""
    generations = {}
    for index in indexes:
        first_index, record = store.locate_record(index)
        if record.is_gap or not 0 < record.header.data_bytes <= MAX_RECORD_BYTES:
            continue
        name, offset = records.get_segment_name(first_index), record.data_offset
        if store.filesystem.read(name, offset, len(ENTRY_PREFIX)) == ENTRY_PREFIX:
            with suppress(EntryUnavailableError):
                if generation := read_generation(store, index):
                    generations[index] = generation
    return generations
