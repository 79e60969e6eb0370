"""A leader's copying of its log: the archive holds this log's entries up to `archived_index`.

It does no I/O. It finds the end of the archive, compares two entries there with its own, and then
hands out one write at a time.
"""

from contextlib import suppress
from functools import partial

from fedauc.replication.consensus.archive_requests import ArchiveRequests
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchivedEntry, ArchiveTask
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.storage.store import LogStore


def create_archived_entry(store: LogStore, index: int) -> ArchivedEntry:
    starts = (start.record_index for start in store.metadata.generation_starts)
    record_index = max((item for item in starts if item <= index), default=0)
    return ArchivedEntry(index, store.get_term(index), store.read_part(index, "data"), record_index)


def skip_empty_entries(store: LogStore, index: int) -> int:
    """Return the last index up to `index` whose entry may have data, or 0."""
    while (header := store.get_stored_header(index)) and not header.data_bytes:
        index -= 1
    return index


class Archiver:
    def __init__(self, state: ReplicaState, url: str) -> None:
        self.url = url
        self.archived_index = 0
        self.conflict_index = 0  # The archive holds another entry there.
        self.requests = ArchiveRequests(state, url)
        self._store = state.store
        self._end_index: int | None = None  # The archive's last one that is committed here.

    @property
    def error(self) -> str:
        if self.conflict_index:
            return f"entry {self.conflict_index} of the archive is of another history"
        return self.requests.error

    def take_task(self, last_index: int) -> ArchiveTask | None:
        """`last_index` is stored on a majority, so every later leader has it too."""
        requests, store = self.requests, self._store
        if self.conflict_index or not requests.is_ready:
            return None
        if self._end_index is None:
            find_end = partial(archive.prepare_writes, estimate=store.commit_index)
            return requests.create_task(find_end, self._handle_end)
        with suppress(EntryUnavailableError):  # Copying continues after the repair.
            if self.archived_index < (index := self._end_index):
                indexes = sorted({skip_empty_entries(store, index), index} - {0})
                entries = [create_archived_entry(store, item) for item in indexes]
                execute = partial(archive.compare_history, entries=entries)
            elif (index := self.archived_index + 1) <= last_index:
                entries = [create_archived_entry(store, index)]
                execute = partial(archive.write_entries, entries=entries)
            else:
                return None
            handle_result = partial(self._handle_write, index)
            return requests.create_task(execute, handle_result, len(entries[0].data))
        return None

    def _handle_end(self, last_index: int) -> None:
        self._end_index = min(last_index, self._store.commit_index)

    def _handle_write(self, last_index: int, conflict_index: int) -> None:
        self.conflict_index = conflict_index
        if not conflict_index:
            self.archived_index = last_index
