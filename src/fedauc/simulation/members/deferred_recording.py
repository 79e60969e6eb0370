"""Keeps history recording off a round's critical path.

A message is timed and queued when it is sent or received. Hashing, encoding and writing wait until
the process has been idle for a moment, which in a round is while the leader computes.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from fedauc.protocol.member_messages import MemberMessage, Reply, RoundModel
from fedauc.simulation.recording import Recorder

IDLE_SECONDS = 0.003
MAX_QUEUE_LENGTH = 2048  # Bounds the payloads that a busy process keeps in memory.


class DeferredRecorder(Recorder):
    """Takes over `target`. The caller invokes `flush_events` before it closes `target`."""

    def __init__(self, target: Recorder) -> None:
        self._target = target
        self._loop = asyncio.get_running_loop()
        self._queue: list[tuple[float, Callable[..., object], tuple[Any, ...]]] = []
        self._call_time = 0.0
        self._is_check_scheduled = False
        get_time, target.get_time = target.get_time, lambda: self._call_time
        self.get_time = get_time
        self.emit = lambda event: self.enqueue_call(target.emit, event)

    def record_sent(
        self, member: str, replica_id: int, message: MemberMessage, mask_key: bytes = b""
    ) -> None:
        self.enqueue_call(self._target.record_sent, member, replica_id, message, mask_key)

    def record_reply(self, member: str, replica_id: int, reply: Reply, is_discarded: bool) -> None:
        self.enqueue_call(self._target.record_reply, member, replica_id, reply, is_discarded)

    def record_computation(self, member: str, model: RoundModel) -> None:
        self.enqueue_call(self._target.record_computation, member, model)

    def flush_events(self) -> None:
        for call_time, function, arguments in self._queue:
            self._call_time = call_time
            function(*arguments)
        self._queue.clear()

    def enqueue_call(self, function: Callable[..., object], *arguments: object) -> None:
        self._queue.append((self.get_time(), function, arguments))
        if not self._is_check_scheduled:
            self._schedule_check()

    def _schedule_check(self) -> None:
        self._is_check_scheduled = True
        self._loop.call_later(IDLE_SECONDS, self._flush_if_idle, len(self._queue))

    def _flush_if_idle(self, previous_length: int) -> None:
        if previous_length < len(self._queue) < MAX_QUEUE_LENGTH:
            self._schedule_check()
        else:
            self._is_check_scheduled = False
            self.flush_events()
