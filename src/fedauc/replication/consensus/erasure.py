"""Up to the requested index, every erasable entry of the log and the archive becomes a tombstone.

The application requests that from its committed state, after each start. A process trusts no
earlier one: it checks its log from the first entry, and again from any entry that it rewrites. So
no backup, repair or transfer brings data back for longer than one pass. Nothing here does I/O.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fedauc.replication.consensus.archiver import create_archived_entry
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchivedEntry, ArchiveTask
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.contract.tombstone import is_tombstone
from fedauc.replication.storage.store import LogStore

_MAX_STEP_ENTRY_COUNT = 128
_MAX_STEP_BYTES = 8 << 20  # Of the entries that a step verifies.
_RETRY_SECONDS = 5.0


EntrySelector = Callable[[bytes], bool]  # Takes at least the first `HEAD_BYTES` of an entry.


def advance_erasure(store: LogStore, last_index: int, is_erasable: EntrySelector) -> None:
    """Check the next entries. A damaged one is checked again after its repair."""
    if store.is_erasing:
        return
    index, erased_indexes, byte_count = store.checked_erasure_index, [], 0
    end_index = min(last_index, store.durable_index, index + _MAX_STEP_ENTRY_COUNT)
    while index < end_index and byte_count < _MAX_STEP_BYTES and not store.is_gap(index + 1):
        index += 1
        if is_erasable(store.read_head(index)):
            with suppress(EntryUnavailableError):
                # Damage can make any entry start like an erasable one.
                if is_erasable(data := store.read_part(index, "data")):
                    erased_indexes.append(index)
                byte_count += len(data)
    store.erase_entries(erased_indexes, index)


class ArchiveEraser:
    """A leader's copying of its tombstones to the archive, which also stores how far that got.

    It has its own tasks, so a store that refuses to overwrite objects delays no commit.
    """

    def __init__(self, state: ReplicaState, url: str) -> None:
        self.erased_index: int | None = None  # None until it is read from the archive.
        self.error = ""  # Of the last task.
        self._state, self._url = state, url
        self._is_task_open = False
        self._retry_time = 0.0

    def take_task(self, archived_index: int) -> ArchiveTask | None:
        """The archive must hold this log's entries up to `archived_index`."""
        store = self._state.store
        last_index = min(store.get_erased_index(), archived_index)
        is_waiting = self._is_task_open or self._state.now < self._retry_time
        if is_waiting or last_index <= (self.erased_index or 0):
            return None
        execute = archive.read_erased_index
        if self.erased_index is not None:
            entries, index = self._read_tombstones(self.erased_index, last_index)
            if index == self.erased_index:
                return None
            execute = partial(archive.replace_entries, entries=entries, erased_index=index)
        self._is_task_open = True
        return ArchiveTask(self._url, execute, self._handle_result, self._handle_failure)

    def _read_tombstones(self, index: int, last_index: int) -> tuple[list[ArchivedEntry], int]:
        """Return those after `index`, and the last index that was read.

        No later leader repeats this, so each entry is verified: damage could hide an erasable one.
        """
        store, entries, byte_count = self._state.store, [], 0
        last_index = min(last_index, index + _MAX_STEP_ENTRY_COUNT)
        with suppress(EntryUnavailableError):
            while index < last_index and byte_count < _MAX_STEP_BYTES:
                if is_tombstone((entry := create_archived_entry(store, index + 1)).data):
                    entries.append(entry)
                index += 1
                byte_count += store.locate_record(index)[1].header.data_bytes
        return entries, index

    def _handle_result(self, erased_index: int) -> None:
        self._is_task_open, self.erased_index, self.error = False, erased_index, ""

    def _handle_failure(self, error: str) -> None:
        self._is_task_open, self.error = False, error
        self._retry_time = self._state.now + _RETRY_SECONDS
