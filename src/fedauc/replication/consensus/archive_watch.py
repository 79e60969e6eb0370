"""A generation has no forced successor for as long as its own entries end the archive.

A write finds that out by a conflict. `ReadFence` does so for reads, by the order of requests alone.
`SuccessorSearch` only shortens the time until old replicas and their members follow the successor.
`ArchiveProbe` tells operators and a waiting leader whether a follower reaches the archive.
"""

import math
from collections import deque
from collections.abc import Callable
from functools import partial

from fedauc.replication.consensus.archive_requests import SLOW_REQUEST_SECONDS, ArchiveRequests
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract import archive
from fedauc.replication.contract.archive import ArchiveEnd, ArchiveStore, ArchiveTask
from fedauc.replication.contract.generation import Generation

SEARCH_INTERVAL_SECONDS = 5.0
PROBE_INTERVAL_SECONDS = 10.0
# A lost request ends only at the store's timeout, 60 s. This many probes span that time.
MAX_OPEN_PROBE_COUNT = 16


class ReadFence:
    """Holds a read until the leader has archived every index that the archive had after that read.

    One check is open at a time, and covers all reads that preceded it. Commits never wait for it.
    """

    def __init__(self, state: ReplicaState, url: str) -> None:
        self.requests = ArchiveRequests(state, url)
        self._store = state.store
        self._unchecked_reads: list[Callable[[], None]] = []
        self._checked_reads: deque[tuple[int, list[Callable[[], None]]]] = deque()  # By end index.

    @property
    def is_log_outdated(self) -> bool:
        """Whether a read waits for an entry that another leader has archived."""
        return bool(self._checked_reads) and self._checked_reads[-1][0] > self._store.last_index

    def add_read(self, callback: Callable[[], None]) -> None:
        self._unchecked_reads.append(callback)

    def take_task(self) -> ArchiveTask | None:
        if not (self._unchecked_reads and self.requests.is_ready):
            return None
        commit_index = self._store.commit_index
        return self.requests.create_task(
            lambda store: _find_later_index(store, commit_index, lambda: self._store.last_index),
            partial(self._handle_end, len(self._unchecked_reads)),
        )

    def pop_confirmed_reads(self, archived_index: int) -> list[Callable[[], None]]:
        callbacks = []
        while self._checked_reads and self._checked_reads[0][0] <= archived_index:
            callbacks += self._checked_reads.popleft()[1]
        return callbacks

    def _handle_end(self, read_count: int, end_index: int) -> None:
        self._checked_reads.append((end_index, self._unchecked_reads[:read_count]))
        del self._unchecked_reads[:read_count]


class ArchiveProbe:
    """A follower's requests to the archive: at intervals, and often while its leader waits."""

    def __init__(self, state: ReplicaState) -> None:
        self.requests = ArchiveRequests(state, state.generation.archive_url, MAX_OPEN_PROBE_COUNT)
        self._state = state
        self._success_time = -math.inf
        self._wait_time = math.inf  # Since when the leader has waited.

    @property
    def has_access(self) -> bool:
        return self._success_time > -math.inf and not self.requests.error

    @property
    def duration_seconds(self) -> float | None:
        """Of a request, or None unless the last one succeeded during the leader's wait."""
        is_recent = self.has_access and self._success_time > self._wait_time
        return self.requests.duration_seconds if is_recent else None

    def set_leader_waiting(self, is_waiting: bool) -> None:
        self._wait_time = min(self._wait_time, self._state.now) if is_waiting else math.inf

    def take_task(self) -> ArchiveTask | None:
        seconds = SLOW_REQUEST_SECONDS if self._wait_time < math.inf else PROBE_INTERVAL_SECONDS
        if not self.requests.is_ready or self._state.now - self._success_time < seconds:
            return None
        index = self._state.store.commit_index
        return self.requests.create_task(lambda store: store.has_object(index), self._handle_end)

    def _handle_end(self, has_object: bool) -> None:
        self._success_time = self._state.now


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


def _find_later_index(
    store: ArchiveStore, known_index: int, get_last_index: Callable[[], int]
) -> int:
    """Return an index from `known_index` on that no object followed during this call.

    A later object is usually the leader's own. The end of its log then bounds the archive's, which
    a search would pursue for as long as the leader writes.
    """
    if not store.has_object(known_index + 1):
        return known_index
    last_index = max(get_last_index(), known_index + 1)
    has_later_entry = store.has_object(last_index + 1)
    return archive.find_last_index(store, last_index + 1) if has_later_entry else last_index


def _read_later_end(store: ArchiveStore, known_index: int) -> ArchiveEnd | None:
    return archive.read_archive_end(store) if store.has_object(known_index + 1) else None
