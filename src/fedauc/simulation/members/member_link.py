"""One direction of a simulated member's network link."""

import asyncio
from collections import deque
from collections.abc import Callable


class DelayedLink:
    """Delivers messages in order, after their transmission time and `delay_seconds`."""

    def __init__(self, delay_seconds: float, seconds_per_byte: float) -> None:
        self._delay_seconds, self._seconds_per_byte = delay_seconds, seconds_per_byte
        self._loop = asyncio.get_running_loop()
        self._idle_time = 0.0  # When the queued messages have been transmitted.
        self._queue: deque[tuple[Callable[[bytes], None], bytes]] = deque()

    def send_message(self, deliver: Callable[[bytes], None], data: bytes) -> None:
        if not (self._delay_seconds or self._seconds_per_byte):
            deliver(data)
            return
        start_time = max(self._idle_time, self._loop.time())
        self._idle_time = start_time + len(data) * self._seconds_per_byte
        self._queue.append((deliver, data))
        self._loop.call_at(self._idle_time + self._delay_seconds, self._deliver_oldest)

    def _deliver_oldest(self) -> None:
        deliver, data = self._queue.popleft()
        deliver(data)
