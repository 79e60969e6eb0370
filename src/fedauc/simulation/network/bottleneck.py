"""A link of limited capacity with a short queue, and TCP-like streams through it, without I/O.

A packet that finds the queue full is lost. Its stream then stalls for a retransmission timeout,
which doubles with each further loss. A few streams share the link without loss, and many do not.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from fedauc.transport.handshake_pacer import CallLater

QUEUE_SECONDS = 0.05
MIN_QUEUE_PACKETS = 12
MIN_PACKET_BYTES = 1500
PACKET_SECONDS = 0.0025  # On a fast link, one simulated packet stands for several.
WINDOW_PACKETS = 2
MIN_RETRANSMISSION_SECONDS, MAX_RETRANSMISSION_SECONDS = 0.25, 8.0


class Bottleneck:
    """One direction of a machine's link."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.lost_packet_count = 0
        self._idle_time = 0.0

    @property
    def packet_bytes(self) -> int:
        return max(MIN_PACKET_BYTES, int(PACKET_SECONDS * self.bytes_per_second))

    def is_full(self, now: float) -> bool:
        min_seconds = MIN_QUEUE_PACKETS * MIN_PACKET_BYTES / self.bytes_per_second
        return self._idle_time - now > max(QUEUE_SECONDS, min_seconds)

    def enqueue_packet(self, byte_count: int, now: float) -> float:
        """Return when the packet has been transmitted."""
        self._idle_time = max(self._idle_time, now) + byte_count / self.bytes_per_second
        return self._idle_time


class Stream:
    """One direction of a connection: ordered and reliable."""

    def __init__(
        self,
        bottlenecks: Sequence[Bottleneck],
        get_time: Callable[[], float],
        call_later: CallLater,
    ) -> None:
        self._bottlenecks, self._get_time, self._call_later = bottlenecks, get_time, call_later
        # Each write's time and length, and each queued packet's departure time and range.
        self._writes: deque[tuple[float, int, Callable[[int, int], None]]] = deque()
        self._packets: deque[tuple[float, int, int, Callable[[int, int], None]]] = deque()
        self._offset = self._queued_bytes = 0
        self._retransmission_seconds = MIN_RETRANSMISSION_SECONDS
        self._is_stalled = False

    def write_bytes(self, byte_count: int, deliver_range: Callable[[int, int], None]) -> None:
        """`deliver_range` gets the start and end of each part of these bytes as it arrives."""
        if not self._bottlenecks:
            deliver_range(0, byte_count)
            return
        self._writes.append((self._get_time(), byte_count, deliver_range))
        self._send_packets()

    def _send_packets(self, due_time: float = math.inf) -> None:
        """A late timer passes its `due_time`, so that a busy event loop costs no capacity."""
        packet_bytes = min(item.packet_bytes for item in self._bottlenecks)
        max_queued_bytes = (WINDOW_PACKETS - 1) * packet_bytes
        while self._writes and not self._is_stalled and self._queued_bytes <= max_queued_bytes:
            now = self._get_time()
            if full := next((item for item in self._bottlenecks if item.is_full(now)), None):
                full.lost_packet_count += 1
                self._is_stalled, seconds = True, self._retransmission_seconds
                self._retransmission_seconds = min(2 * seconds, MAX_RETRANSMISSION_SECONDS)
                self._call_later(seconds, self._retransmit_packet)
                return
            self._retransmission_seconds = MIN_RETRANSMISSION_SECONDS
            (write_time, byte_count, deliver_range), start = self._writes[0], self._offset
            self._offset = end = min(byte_count, start + packet_bytes)
            if end == byte_count:
                self._writes.popleft()
                self._offset = 0
            self._queued_bytes += end - start
            send_time = max(write_time, min(due_time, now))
            time = max(item.enqueue_packet(end - start, send_time) for item in self._bottlenecks)
            self._packets.append((time, start, end, deliver_range))
            self._call_later(max(time - now, 0), partial(self._deliver_packets, time))

    def _retransmit_packet(self) -> None:
        self._is_stalled = False
        self._send_packets()

    def _deliver_packets(self, due_time: float) -> None:
        end_time = max(due_time, self._get_time())
        while self._packets and self._packets[0][0] <= end_time:
            time, start, end, deliver_range = self._packets.popleft()
            self._queued_bytes -= end - start
            deliver_range(start, end)
            self._send_packets(time)
