"""A source supplies only entries that the requester's generation starts from, or has committed.

Two histories can have the same index and term, so entries are compared by content.
"""

from contextlib import suppress
from typing import Annotated

import msgspec

from fedauc.replication.consensus.messages import Entry
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchiveStore
from fedauc.replication.contract.generation import Generation, decode_generation
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.contract.records import GenerationStart
from fedauc.replication.storage.generation_entries import create_start
from fedauc.replication.storage.store import ENTRY_OVERHEAD_BYTES, LogStore

MAX_RESPONSE_BYTES = 4 << 20  # Only a single entry can exceed it.

EntryKey = tuple[int, bytes]  # (term, digest of the data)


class FetchRequest(msgspec.Struct, array_like=True):
    generation: Generation
    first_index: Annotated[int, msgspec.Meta(ge=1)]
    keys: list[EntryKey | None]  # The requester's entries from `first_index` on. None is a gap.


class FetchResponse(msgspec.Struct, array_like=True):
    generation: Generation  # The source's.
    record_index: int | None = None  # None unless the source's log has the requested generation.
    matched_count: int = 0  # Of the request's `keys`.
    entries: list[Entry] = []  # Those after the matched ones.
    generation_starts: tuple[GenerationStart, ...] = ()


def get_entry_key(store: LogStore, index: int) -> EntryKey | None:
    header = store.get_stored_header(index)
    return (header.term, header.data_digest) if header else None


def read_from_log(
    store: LogStore, request: FetchRequest, record_index: int, last_index: int
) -> FetchResponse:
    starts = store.metadata.generation_starts
    next_index = request.first_index
    for index, key in zip(range(next_index, last_index + 1), request.keys, strict=False):
        own_key = None if store.is_gap(index) else get_entry_key(store, index)
        if key and key == own_key:
            next_index = index + 1
        # Histories part at a record. Any other gap matches if a later entry does.
        elif (key and own_key) or any(start.record_index == index for start in starts):
            break
    entries: list[Entry] = []
    byte_count = 0
    with suppress(EntryUnavailableError):  # The requester turns to another source.
        for index in range(next_index, last_index + 1):
            byte_count += store.locate_record(index)[1].header.data_bytes + ENTRY_OVERHEAD_BYTES
            if entries and byte_count > MAX_RESPONSE_BYTES:
                break
            entries.append(Entry(store.get_term(index), store.read_part(index, "data")))
    matched_count = next_index - request.first_index
    return FetchResponse(request.generation, record_index, matched_count, entries, starts)


def read_from_archive(
    store: ArchiveStore, request: FetchRequest, record_index: int
) -> FetchResponse:
    """Block on `store`. The archive compares nothing, because it has no digests."""
    entries, starts, byte_count = [], [], 0
    for index in range(request.first_index, record_index + 1):
        entry = archive.read_entry(store, index)
        entries.append(Entry(entry.term, entry.data))
        if generation := decode_generation(entry.data):
            starts.append(create_start(index, generation))
        byte_count += len(entry.data) + ENTRY_OVERHEAD_BYTES
        if byte_count >= MAX_RESPONSE_BYTES:
            break
    return FetchResponse(request.generation, record_index, 0, entries, tuple(starts))
