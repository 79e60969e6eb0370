"""One kind of request to an archive. A failed one is repeated later.

By default at most one is open. With a higher `max_open_count`, an unanswered one is repeated too,
and a result is dropped if that of a later task has been handled.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.archive import ArchiveStore, ArchiveTask
from fedauc.timeouts import TIMEOUTS

SLOW_REQUEST_SECONDS = 1.0
_MIN_BYTES_PER_SECOND = 125_000  # A transfer at this rate is slow, but not stalled.


class ArchiveRequests:
    def __init__(self, state: ReplicaState, url: str, max_open_count: int = 1) -> None:
        self.error = ""  # Of the last task.
        self._state, self._url, self._max_open_count = state, url, max_open_count
        self._open_count = 0
        self._task_number = self._handled_number = 0  # Of the newest task, and newest handled one.
        self._repeat_time = 0.0  # When the newest task counts as unanswered.
        self._retry_time = self._last_seconds = self._transfer_seconds = 0.0
        self._start_time = math.inf  # Of the first task since the last success.

    @property
    def is_ready(self) -> bool:
        start_time = max(self._retry_time, self._repeat_time if self._is_open else 0.0)
        return self._open_count < self._max_open_count and self._state.now >= start_time

    @property
    def _is_open(self) -> bool:
        return self._handled_number < self._task_number

    @property
    def wait_seconds(self) -> float:
        """For how long tasks have been open or failing, less the time that their bytes may take."""
        transfer_seconds = 0.0 if self.error else self._transfer_seconds
        return max(self._state.now - self._start_time - transfer_seconds, 0.0)

    @property
    def duration_seconds(self) -> float:
        """Of the last successful task, or of the current attempts if they have taken longer."""
        return max(self._last_seconds, self._state.now - self._start_time)

    def describe_delay(self) -> str:
        is_slow = self._is_open and self.duration_seconds >= SLOW_REQUEST_SECONDS
        return self.error or f"its requests take over {SLOW_REQUEST_SECONDS:g} s" * is_slow

    def create_task(
        self,
        execute: Callable[[ArchiveStore], Any],
        handle_result: Callable[[Any], None],
        transfer_bytes: int = 0,
    ) -> ArchiveTask:
        now, self._transfer_seconds = self._state.now, transfer_bytes / _MIN_BYTES_PER_SECOND
        self._open_count, self._task_number = self._open_count + 1, self._task_number + 1
        self._start_time = min(self._start_time, now)
        self._repeat_time = now + TIMEOUTS.stall_seconds
        handle_success = partial(self._handle_success, handle_result, now)
        return ArchiveTask(
            self._url,
            execute,
            partial(self._close_task, self._task_number, handle_success),
            partial(self._close_task, self._task_number, self._handle_failure),
        )

    def _close_task(self, number: int, handle_outcome: Callable[[Any], None], outcome: Any) -> None:
        self._open_count -= 1
        if number > self._handled_number:
            self._handled_number = number
            handle_outcome(outcome)

    def _handle_success(
        self, handle_result: Callable[[Any], None], start_time: float, result: object
    ) -> None:
        self.error = ""
        self._last_seconds, self._start_time = self._state.now - start_time, math.inf
        handle_result(result)

    def _handle_failure(self, error: str) -> None:
        self.error = error
        self._retry_time = self._state.now + self._state.election_timeout_seconds
