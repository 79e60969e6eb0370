"""A leader's copying of its log: the archive holds this log's entries up to `archived_index`.

It does no I/O. It finds the end of the archive, compares the last entries there with its own, and
then hands out one batch of writes at a time.
"""

from contextlib import suppress
from functools import partial

from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchivedEntry, ArchiveTask
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.replication.storage.store import LogStore

_MAX_BATCH_BYTES = 1 << 20  # A batch ends with the entry that reaches this size.
_MAX_BATCH_ENTRY_COUNT = 8  # Each costs a round trip, and commits wait for the whole batch.


def create_archived_entry(store: LogStore, index: int) -> ArchivedEntry:
    starts = (start.record_index for start in store.metadata.generation_starts)
    record_index = max((item for item in starts if item <= index), default=0)
    return ArchivedEntry(index, store.get_term(index), store.read_part(index, "data"), record_index)


class Archiver:
    def __init__(self, state: ReplicaState, url: str) -> None:
        self.url = url
        self.archived_index = 0
        self.conflict_index = 0  # The archive holds another entry there.
        self.error = ""  # Of the last task.
        self._state, self._store = state, state.store
        self._next_index = 0  # 0 until the end of the archive is known.
        self._is_task_open = False
        self._retry_time = 0.0

    def take_task(self, last_index: int) -> ArchiveTask | None:
        """`last_index` is stored on a majority, so every later leader has it too."""
        if self._is_task_open or self.conflict_index or self._state.now < self._retry_time:
            return None
        if not self._next_index:
            self._is_task_open = True
            find_end = partial(archive.prepare_writes, estimate=self._store.commit_index)
            return ArchiveTask(self.url, find_end, self._handle_end, self._handle_failure)
        if not (entries := self._read_entries(last_index)):
            return None
        self._is_task_open = True
        return ArchiveTask(
            self.url,
            partial(archive.write_entries, entries=entries),
            partial(self._handle_write, entries[-1].index),
            self._handle_failure,
        )

    def _read_entries(self, last_index: int) -> list[ArchivedEntry]:
        entries, byte_count = [], 0
        with suppress(EntryUnavailableError):  # Copying continues after the repair.
            for index in range(self._next_index, last_index + 1)[:_MAX_BATCH_ENTRY_COUNT]:
                entries.append(entry := create_archived_entry(self._store, index))
                if (byte_count := byte_count + len(entry.data)) >= _MAX_BATCH_BYTES:
                    break
        return entries

    def _handle_end(self, last_index: int) -> None:
        # Empty entries can be equal in two histories, so the comparison starts before them.
        index = min(last_index, self._store.commit_index)
        while (header := self._store.get_stored_header(index)) and not header.data_bytes:
            index -= 1
        self._next_index, self._is_task_open, self.error = max(index, 1), False, ""

    def _handle_write(self, last_index: int, conflict_index: int) -> None:
        self._is_task_open, self.conflict_index = False, conflict_index
        if conflict_index:
            self.error = f"entry {conflict_index} of the archive is of another history"
        else:
            self.archived_index, self._next_index, self.error = last_index, last_index + 1, ""

    def _handle_failure(self, error: str) -> None:
        self._is_task_open, self.error = False, error
        self._retry_time = self._state.now + self._state.election_timeout_seconds
