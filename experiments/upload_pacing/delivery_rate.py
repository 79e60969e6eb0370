"""The upload pacer that byte credit replaced (journal/decisions/flow-control.md).

A thousand simultaneous uploads overflow the link's queue. Some then wait for a TCP retransmission,
and so do the replicas' heartbeats. TCP cannot prevent that, because an upload ends before its
connection has seen a loss. So the messages that request uploads are held back here. To the protocol
that is a network delay, and each member's messages stay in order. See
journal/decisions/wide-area.md.

As in BBR, the window is the highest recent delivery rate times a little more than the base delay.
The base delay is that of each round's first members, whose uploads meet an empty queue.
"""

import heapq
import math
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median_low

MIN_WINDOW, INITIAL_WINDOW = 14, 84  # Uploads in flight, over all workers of a replica.
WINDOW_GAIN = 1.25
WINDOW_DECAY = 0.7  # Per round.
EXPIRY_FACTOR = 5  # A request leaves the window after this many base delays.
INITIAL_DELAY_SECONDS = 0.1
FIRST_UPLOAD_FACTOR = 1.5  # A connection's first upload is slower, because of TCP slow start.
SLOW_DELAY_SECONDS = 1.0
SLOW_RATE_FACTOR = 4  # Slow members' own delays spread their uploads.
SAMPLED_ROUND_COUNT = 8
MAX_BURST_SECONDS = 0.02


@dataclass(eq=False, slots=True)
class PacedMember:
    send: Callable[[bytes], None]
    held_messages: list[bytes] = field(default_factory=list)
    request_time: float | None = None  # Of the request that has no upload yet.
    is_sampled: bool = False  # Whether that request measures the base delay.
    is_slow: bool = False  # Such a member is served first, and outside the window.
    has_uploaded: bool = False


@dataclass(order=True, slots=True)
class _QueueEntry:
    priority: float
    member: PacedMember = field(compare=False)


class UploadPacer:
    """Call `release_messages` after the other methods, and at the time that it returns."""

    def __init__(self, worker_count: int, get_time: Callable[[], float]) -> None:
        self._min_window = math.ceil(MIN_WINDOW / worker_count)
        self._get_time = get_time
        self._random = random.Random(0)
        self._queue: list[_QueueEntry] = []
        self._in_flight: dict[PacedMember, float] = {}  # Request times, oldest first.
        self._upload_times: deque[float] = deque([-math.inf])
        self._extra_window = (INITIAL_WINDOW - MIN_WINDOW) / worker_count
        # The initial value outweighs the first round, whose members may be reading their files.
        self._delay_samples = deque(
            [INITIAL_DELAY_SECONDS] * (self._min_window + 1), SAMPLED_ROUND_COUNT * self._min_window
        )
        self._base_delay_seconds = INITIAL_DELAY_SECONDS
        self._round_request_count = 0
        self._release_time = -math.inf

    def start_round(self) -> None:
        self._round_request_count = 0
        self._extra_window *= WINDOW_DECAY

    def send_message(self, member: PacedMember, data: bytes, requests_upload: bool) -> None:
        if member.held_messages:
            member.held_messages.append(data)
        elif requests_upload and member not in self._in_flight:
            member.held_messages.append(data)
            heapq.heappush(self._queue, _QueueEntry(self._random.random() - member.is_slow, member))
        else:
            member.send(data)

    def record_upload(self, member: PacedMember) -> None:
        if member.request_time is None:
            return
        now, times = self._get_time(), self._upload_times
        self._in_flight.pop(member, None)
        delay_seconds, member.request_time = now - member.request_time, None
        member.is_slow = delay_seconds > SLOW_DELAY_SECONDS
        if member.is_sampled and not member.is_slow:
            self._delay_samples.append(delay_seconds)
            self._base_delay_seconds = median_low(self._delay_samples)
        times.append(now)
        while times[0] < now - WINDOW_GAIN * self._base_delay_seconds:
            times.popleft()
        factor, member.has_uploaded = 1 if member.has_uploaded else FIRST_UPLOAD_FACTOR, True
        if delay_seconds <= factor * self._base_delay_seconds:  # The link has spare capacity.
            self._extra_window += 1
        self._extra_window = max(self._extra_window, len(times))

    def release_messages(self) -> float:
        """Send the messages that are due. Return when to call this next, at the latest."""
        now = self._get_time()
        self._expire_requests(now)
        window = self._min_window + self._extra_window
        while self._queue:
            if len(self._in_flight) >= window:
                return self._get_expiry_time()
            if self._release_time > now:
                return self._release_time
            member = heapq.heappop(self._queue).member
            self._release_member(member, now)
            if member.is_slow or self._round_request_count >= self._min_window:
                self._release_time = max(self._release_time, now - MAX_BURST_SECONDS)
                rate = window / (WINDOW_GAIN * self._base_delay_seconds)
                self._release_time += 1 / (rate * SLOW_RATE_FACTOR if member.is_slow else rate)
        return math.inf

    def _expire_requests(self, now: float) -> None:
        is_link_idle = now > self._upload_times[-1] + SLOW_DELAY_SECONDS
        while self._in_flight and now >= self._get_expiry_time():
            del self._in_flight[next(iter(self._in_flight))]
            if is_link_idle and self._queue:  # The members are reading their files, for example.
                self._extra_window += 1

    def _get_expiry_time(self) -> float:
        return next(iter(self._in_flight.values())) + EXPIRY_FACTOR * self._base_delay_seconds

    def _release_member(self, member: PacedMember, now: float) -> None:
        member.request_time = now
        member.is_sampled = not member.is_slow and self._round_request_count < self._min_window
        if not member.is_slow:
            self._in_flight[member] = now
            self._round_request_count += 1
        messages, member.held_messages = member.held_messages, []
        for data in messages:
            member.send(data)
