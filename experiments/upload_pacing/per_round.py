"""A rejected `upload_pacer`: the window changes once per round, by the mean delay.

See journal/decisions/wide-area.md.
"""

import heapq
import math
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import fmean, median_low

MIN_WINDOW, INITIAL_WINDOW = 14, 84  # Uploads in flight, over all workers of a replica.
WINDOW_GAIN = 1.25
# After each round the window grows, or shrinks if the mean delay exceeded this many base delays.
WINDOW_GROWTH, WINDOW_DECAY, CONGESTION_FACTOR = 1.3, 0.5, 1.5
EXPIRY_FACTOR = 5  # A request leaves the window after this many base delays.
INITIAL_DELAY_SECONDS = 0.1
SLOW_DELAY_SECONDS = 1.0
SAMPLED_ROUND_COUNT = 8
MIN_RATE_SAMPLE_COUNT = 32
MAX_BURST_SECONDS = 0.02


@dataclass(eq=False, slots=True)
class PacedMember:
    send: Callable[[bytes], None]
    held_messages: list[bytes] = field(default_factory=list)
    request_time: float | None = None  # Of the request that has no upload yet.
    has_uploaded: bool = False
    is_sampled: bool = False  # Whether that request measures the base delay.
    is_slow: bool = False  # Such a member is served first, and outside the window.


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
        self._round_delays: list[float] = []
        self._base_delay_seconds = INITIAL_DELAY_SECONDS
        self._round_request_count = 0
        self._release_time = -math.inf

    def start_round(self) -> None:
        self._round_request_count = 0
        if self._round_delays:
            is_congested = fmean(self._round_delays) > CONGESTION_FACTOR * self._base_delay_seconds
            self._extra_window *= WINDOW_DECAY if is_congested else WINDOW_GROWTH
            self._extra_window = min(self._extra_window, 4 * len(self._round_delays) + 4)
            self._round_delays = []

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
        now = self._get_time()
        self._in_flight.pop(member, None)
        delay_seconds, member.request_time = now - member.request_time, None
        member.is_slow = delay_seconds > SLOW_DELAY_SECONDS
        if not member.is_slow:
            self._round_delays.append(delay_seconds)
            if member.is_sampled:
                self._delay_samples.append(delay_seconds)
                self._base_delay_seconds = median_low(self._delay_samples)
        if (
            not member.has_uploaded
            and delay_seconds <= CONGESTION_FACTOR * self._base_delay_seconds
        ):
            self._extra_window += 1  # Slow start.
        member.has_uploaded = True
        self._record_delivery(now)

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
                self._release_time += WINDOW_GAIN * self._base_delay_seconds / window
        return math.inf

    def _record_delivery(self, now: float) -> None:
        times, interval_seconds = self._upload_times, WINDOW_GAIN * self._base_delay_seconds
        times.append(now)
        while times[0] < now - interval_seconds and len(times) > MIN_RATE_SAMPLE_COUNT:
            times.popleft()
        rate = len(times) / max(now - times[0], interval_seconds)
        self._extra_window = max(self._extra_window, rate * interval_seconds)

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
