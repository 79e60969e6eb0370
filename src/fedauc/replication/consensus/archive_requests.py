"""One kind of request to an archive: at most one is open, and a failed one is repeated later."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.archive import ArchiveStore, ArchiveTask

SLOW_REQUEST_SECONDS = 1.0
_MIN_BYTES_PER_SECOND = 125_000  # A transfer at this rate is slow, but not stalled.


class ArchiveRequests:
    def __init__(self, state: ReplicaState, url: str) -> None:
        self.error = ""  # Of the last task.
        self._state, self._url = state, url
        self._is_open = False
        self._retry_time = self._last_seconds = self._transfer_seconds = 0.0
        self._start_time = math.inf  # Of the first task since the last success.

    @property
    def is_ready(self) -> bool:
        return not self._is_open and self._state.now >= self._retry_time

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
        self._is_open, self._transfer_seconds = True, transfer_bytes / _MIN_BYTES_PER_SECOND
        self._start_time = min(self._start_time, self._state.now)
        handle_success = partial(self._handle_success, handle_result, self._state.now)
        return ArchiveTask(self._url, execute, handle_success, self._handle_failure)

    def _handle_success(
        self, handle_result: Callable[[Any], None], start_time: float, result: object
    ) -> None:
        self._is_open, self.error = False, ""
        self._last_seconds, self._start_time = self._state.now - start_time, math.inf
        handle_result(result)

    def _handle_failure(self, error: str) -> None:
        self._is_open, self.error = False, error
        self._retry_time = self._state.now + self._state.election_timeout_seconds
