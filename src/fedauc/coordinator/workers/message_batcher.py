"""Delivers workers' messages about single members in batches.

The receiver's work then grows with a round's duration, and not with its message count. The first
message after an idle interval is delivered at once, and so is any message that a round waits for.
"""

import asyncio
from collections.abc import Callable

from fedauc.rounds.messages.role_messages import NoisyProducts
from fedauc.rounds.messages.worker_messages import (
    MemberReport,
    Presence,
    Refusal,
    RequestRead,
    UpdateBatch,
    WorkerMessage,
)

BATCH_INTERVAL_SECONDS = 0.008

_BatchedMessage = UpdateBatch | NoisyProducts | Refusal | Presence | MemberReport | RequestRead


class MessageBatcher:
    def __init__(self, on_messages: Callable[[int, list[WorkerMessage]], None]) -> None:
        self._on_messages = on_messages
        self._undelivered: dict[int, list[WorkerMessage]] = {}  # By worker index.
        self._timer: asyncio.TimerHandle | None = None

    def add_messages(self, worker_index: int, messages: list[WorkerMessage]) -> None:
        if messages:
            self._undelivered.setdefault(worker_index, []).extend(messages)
            if not (self._timer and all(isinstance(item, _BatchedMessage) for item in messages)):
                self._deliver_batch()

    def discard_messages(self, worker_index: int) -> None:
        self._undelivered.pop(worker_index, None)

    def _deliver_batch(self) -> None:
        if self._timer:
            self._timer.cancel()
        batch, self._undelivered, self._timer = self._undelivered, {}, None
        if batch:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(BATCH_INTERVAL_SECONDS, self._deliver_batch)
        for worker_index, messages in batch.items():
            self._on_messages(worker_index, messages)
