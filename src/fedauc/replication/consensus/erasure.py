"""Every erasable entry that a request names becomes a tombstone, in the log and in the archive.

The application makes the request from its committed state, after each start. A process trusts no
earlier one: it checks its log from the first entry, and again from any entry that it rewrites. So
no backup, repair or transfer brings data back for longer than one pass. Nothing here does I/O.
"""

from contextlib import suppress
from functools import partial
from itertools import chain, islice

from fedauc.replication.consensus.archive_requests import ArchiveRequests
from fedauc.replication.consensus.archiver import create_archived_entry
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchivedEntry, ArchiveTask
from fedauc.replication.contract.interface import EntrySelector, EntryUnavailableError
from fedauc.replication.contract.tombstone import add_remainder, is_tombstone, strip_remainder
from fedauc.replication.storage.store import LogStore

_MAX_STEP_ENTRY_COUNT = 128
_MAX_STEP_BYTES = 8 << 20  # Of the entries that a step verifies.


def advance_erasure(
    store: LogStore,
    last_index: int,
    is_erasable: EntrySelector,
    later_indexes: frozenset[int] = frozenset(),
) -> None:
    """Check the next entries. A damaged one is checked again after its repair."""
    if store.is_erasing:
        return
    checked_indexes, tombstones, byte_count = [], {}, 0
    indexes = chain(
        range(store.checked_erasure_index + 1, last_index + 1),
        sorted(later_indexes - store.checked_later_indexes),
    )
    for index in islice(indexes, _MAX_STEP_ENTRY_COUNT):
        if index > store.durable_index or store.is_gap(index) or byte_count >= _MAX_STEP_BYTES:
            break
        checked_indexes.append(index)
        head = store.read_head(index)
        # Damage can make any entry start like an erasable one, and an erasable one like no entry.
        tombstone = store.locate_record(index)[1].header.tombstone
        if is_erasable(head) is not False and strip_remainder(head) != tombstone:
            with suppress(EntryUnavailableError):
                if result := is_erasable(data := store.read_part(index, "data")):
                    tombstones[index] = add_remainder(tombstone, b"" if result is True else result)
                    assert len(tombstones[index]) <= len(data)
                byte_count += len(data)
    store.checked_later_indexes = later_indexes & {*store.checked_later_indexes, *checked_indexes}
    prefix_indexes = [index for index in checked_indexes if index <= last_index]
    store.erase_entries(tombstones, max([store.checked_erasure_index, *prefix_indexes]))


class ArchiveEraser:
    """A leader's copying of its tombstones to the archive, which also stores how far that got.

    It has its own tasks, so a store that refuses to overwrite objects delays no commit.
    """

    def __init__(self, state: ReplicaState, url: str) -> None:
        self.erased_index: int | None = None  # None until it is read from the archive.
        self.later_indexes: set[int] = set()  # Each leader writes these again.
        self.requests = ArchiveRequests(state, url)
        self._store = state.store

    def take_task(self, archived_index: int) -> ArchiveTask | None:
        """The archive must hold this log's entries up to `archived_index`."""
        if not (archived_index and self.requests.is_ready):
            return None
        first_index = (self.erased_index or 0) + 1
        prefix = range(first_index, min(self._store.get_erased_index(), archived_index) + 1)
        pending_indexes = self._store.get_erased_later_indexes() - self.later_indexes
        indexes = prefix or sorted(index for index in pending_indexes if index <= archived_index)
        if not indexes:
            return None
        if self.erased_index is None:
            return self.requests.create_task(
                archive.read_erased_index, partial(self._handle_result, [])
            )
        entries, read_indexes = self._read_tombstones(list(indexes[:_MAX_STEP_ENTRY_COUNT]))
        if not read_indexes:
            return None
        erased_index = read_indexes[-1] if prefix else self.erased_index
        return self.requests.create_task(
            partial(archive.replace_entries, entries=entries, erased_index=erased_index),
            partial(self._handle_result, [] if prefix else read_indexes),
        )

    def _read_tombstones(self, indexes: list[int]) -> tuple[list[ArchivedEntry], list[int]]:
        """Return the tombstones among the first of `indexes`, and the indexes that were read.

        No later leader repeats this, so each entry is verified: damage could hide an erasable one.
        """
        store, entries, read_count, byte_count = self._store, [], 0, 0
        with suppress(EntryUnavailableError):
            while read_count < len(indexes) and byte_count < _MAX_STEP_BYTES:
                if is_tombstone((entry := create_archived_entry(store, indexes[read_count])).data):
                    entries.append(entry)
                read_count += 1
                byte_count += store.locate_record(entry.index)[1].header.data_bytes
        return entries, indexes[:read_count]

    def _handle_result(self, later_indexes: list[int], erased_index: int) -> None:
        self.erased_index = erased_index
        self.later_indexes.update(later_indexes)
