"""A leader's copying of its log: the archive holds this log's entries up to `archived_index`.

It does no I/O. It finds the end of the archive, compares a few entries with its own, and then
hands out one batch at a time. Two histories can have equal entries at an index, but one of them
begins with a generation's record. So it compares the last entry, the last one with data, and each
side's newest record.
"""

from contextlib import suppress
from functools import partial

from fedauc.replication.consensus.archive_requests import SLOW_REQUEST_SECONDS, ArchiveRequests
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchivedEntry, ArchiveTask
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.storage.store import LogStore

_MAX_BATCH_BYTES = 1 << 20  # A batch ends with the entry that reaches this size.
_MAX_BATCH_ENTRY_COUNT = 8  # Commits wait for the whole batch, so a slow archive gets one entry.


def create_archived_entry(store: LogStore, index: int) -> ArchivedEntry:
    data, record_index = store.read_part(index, "data"), _find_record_index(store, index)
    return ArchivedEntry(index, store.get_term(index), data, record_index)


def _find_record_index(store: LogStore, index: int) -> int:
    starts = (start.record_index for start in store.metadata.generation_starts)
    return max((item for item in starts if item <= index), default=0)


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
        self._unverified_indexes: set[int] = set()
        self._verified_indexes = {0}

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
            if self._unverified_indexes:
                entry = create_archived_entry(store, max(self._unverified_indexes))
                execute = partial(archive.compare_entry, entry=entry)
                handle_result = partial(self._handle_comparison, entry.index)
                return requests.create_task(execute, handle_result, len(entry.data))
            if self.archived_index < last_index:
                entries = self._read_entries(last_index)
                return requests.create_task(
                    partial(archive.write_entries, entries=entries),
                    partial(self._handle_write, entries[-1].index),
                    sum(len(entry.data) for entry in entries),
                )
        return None

    def _read_entries(self, last_index: int) -> list[ArchivedEntry]:
        is_slow = self.requests.duration_seconds >= SLOW_REQUEST_SECONDS
        indexes = range(self.archived_index + 1, last_index + 1)
        entries = [create_archived_entry(self._store, indexes[0])]
        with suppress(EntryUnavailableError):
            for index in indexes[1 : 1 if is_slow else _MAX_BATCH_ENTRY_COUNT]:
                if sum(len(entry.data) for entry in entries) >= _MAX_BATCH_BYTES:
                    break
                entries.append(create_archived_entry(self._store, index))
        return entries

    def _handle_end(self, last_index: int) -> None:
        store = self._store
        self._end_index = index = min(last_index, store.commit_index)
        indexes = {index, skip_empty_entries(store, index), _find_record_index(store, index)}
        self._unverified_indexes = indexes - self._verified_indexes

    def _handle_comparison(self, index: int, record_index: int | None) -> None:
        if record_index is None:
            self.conflict_index = index
            return
        self._verified_indexes.add(index)
        if index == self._end_index:
            self._unverified_indexes.add(record_index)
        self._unverified_indexes -= self._verified_indexes
        if not self._unverified_indexes:
            self.archived_index = self._end_index or 0

    def _handle_write(self, last_index: int, conflict_index: int) -> None:
        self.conflict_index = conflict_index
        if not conflict_index:
            self.archived_index = last_index
