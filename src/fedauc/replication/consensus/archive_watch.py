"""A generation has no forced successor for as long as its own entries end the archive.

A write finds that out by a conflict. `ReadFence` does so for reads, by the order of requests alone.
`SuccessorSearch` only shortens the time until old replicas and their members follow the successor.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchiveEnd, ArchiveStore, ArchiveTask
from fedauc.replication.contract.generation import Generation

SEARCH_INTERVAL_SECONDS = 5.0


class ReadFence:
    """Holds a read until the leader has archived every index that the archive had after that read.

    One check is open at a time, and covers all reads that preceded it. Commits never wait for it.
    """

    def __init__(self, state: ReplicaState, url: str) -> None:
        self.error = ""  # Of the last check.
        self._state, self._url = state, url
        self._unchecked_reads: list[Callable[[], None]] = []
        self._checked_reads: deque[tuple[int, list[Callable[[], None]]]] = deque()  # By end index.
        self._is_task_open = False
        self._retry_time = 0.0

    @property
    def has_reads(self) -> bool:
        return bool(self._unchecked_reads or self._checked_reads)

    def add_read(self, callback: Callable[[], None]) -> None:
        self._unchecked_reads.append(callback)

    def take_task(self) -> ArchiveTask | None:
        if self._is_task_open or not self._unchecked_reads or self._state.now < self._retry_time:
            return None
        self._is_task_open, commit_index = True, self._state.store.commit_index
        return ArchiveTask(
            self._url,
            lambda store: _find_later_index(store, commit_index),
            partial(self._handle_end, len(self._unchecked_reads)),
            self._handle_failure,
        )

    def pop_confirmed_reads(self, archived_index: int) -> list[Callable[[], None]]:
        callbacks = []
        while self._checked_reads and self._checked_reads[0][0] <= archived_index:
            callbacks += self._checked_reads.popleft()[1]
        return callbacks

    def _handle_end(self, read_count: int, end_index: int) -> None:
        self._checked_reads.append((end_index, self._unchecked_reads[:read_count]))
        del self._unchecked_reads[:read_count]
        self._is_task_open, self.error = False, ""

    def _handle_failure(self, error: str) -> None:
        self._is_task_open, self.error = False, error
        self._retry_time = self._state.now + self._state.election_timeout_seconds


class SuccessorSearch:
    """Reads the newest record of the archive while this directory sees no progress."""

    def __init__(self, url: str) -> None:
        self.generation: Generation | None = None  # Every archived record is in effect.
        self.error = ""  # Of the last request, unless there was progress since.
        self._url = url
        self._end_index = 0
        self._idle_seconds = 0.0
        self._is_task_open = False

    def handle_tick(self, elapsed_seconds: float, has_progress: bool) -> None:
        self._idle_seconds += max(elapsed_seconds, 0.0)
        if has_progress:
            self._idle_seconds, self.error = 0.0, ""

    def take_task(self) -> ArchiveTask | None:
        if self._is_task_open or not self._url or self._idle_seconds < SEARCH_INTERVAL_SECONDS:
            return None
        self._is_task_open = True
        read_end = partial(_read_later_end, known_index=self._end_index)
        return ArchiveTask(self._url, read_end, self._handle_end, self._handle_failure)

    def _handle_end(self, end: ArchiveEnd | None) -> None:
        self._is_task_open, self._idle_seconds, self.error = False, 0.0, ""
        if end:
            self._end_index, self.generation = end.last_index, end.generation

    def _handle_failure(self, error: str) -> None:
        self._is_task_open, self._idle_seconds, self.error = False, 0.0, error


def _find_later_index(store: ArchiveStore, known_index: int) -> int:
    """Return the archive's last index, or `known_index` if no object follows that."""
    has_later_entry = store.has_object(known_index + 1)
    return archive.find_last_index(store, known_index + 1) if has_later_entry else known_index


def _read_later_end(store: ArchiveStore, known_index: int) -> ArchiveEnd | None:
    return archive.read_archive_end(store) if store.has_object(known_index + 1) else None
