"""Estimates the rate at which one direction of a machine's link can take bytes, without I/O.

Many simultaneous transfers overflow a link's queue, and each lost packet then stalls its connection
for a retransmission timeout. TCP cannot prevent that, because a transfer ends before its connection
has seen a loss. So the rate is controlled across connections, by their queueing delay:

- While the delay is low, the rate grows: at first to twice the delivery rate, and after the first
  congestion only while transfers wait, by a factor that starts small.
- While it is high on many connections and transfers wait, the link is busy, so its delivery rate is
  its capacity. The rate stays below that until the queue has drained.
- Any other high delay may be that of a few slow paths, which TCP handles. It only limits the rate
  to what the link has recently delivered.
- Jitter, and a queue that draining does not shorten, raise the delay that counts as high.

All processes of a machine share the state, without a lock, so a paused process blocks nobody. The
state holds only statistics, in which a lost update is noise. See journal/flow-control.md.
"""

import ctypes
import math

INITIAL_BYTES_PER_SECOND = 1.25e5  # On a slower link, the first burst can cause an election.
MIN_BYTES_PER_SECOND = 4e3
INTERVAL_SECONDS = 0.01
TARGET_DELAY_SECONDS = 0.012
DRAIN_SECONDS = 0.15  # A queue is drained within this time, but at no less than half the capacity.
BURST_SECONDS = 0.01  # Unused time that may be made up for.
STARTUP_GAIN = 2.0
MAX_PEAK_GAIN = 4.0
MIN_GROWTH_PER_SECOND, MAX_GROWTH_PER_SECOND = 0.1, 4.0
MIN_CONGESTED_CONNECTIONS = 5  # More than a replica has peers.
MIN_MEASURED_SECONDS, MIN_MEASURED_BYTES = 0.04, 16_000  # For a delivery rate.
MAX_DRAIN_SECONDS = 2.0  # A delay that outlasts this much draining is caused by other traffic.
MAX_JITTER_SECONDS = 0.15  # A longer delay includes a retransmission.
JITTER_SAMPLE_COUNT = 32
MEMORY_SECONDS = 15.0  # Of the peak rate. After this idle time, all is reset.
OVERLOAD_SECONDS = 1.5  # Of waiting without a break.
OVERLOAD_HOLD_SECONDS = 5.0  # Bridges the pause between two rounds.
_SLOT_COUNT = 64


class RateState(ctypes.Structure):
    """All zeros is a valid initial state. Times are on the monotonic clock."""

    _fields_ = (
        ("capacity", ctypes.c_double),  # In bytes per second, as are the other rates.
        ("drain_share", ctypes.c_double),  # Of `capacity`, left unused.
        ("delivery_rate", ctypes.c_double),
        ("peak_rate", ctypes.c_double),
        ("tolerated_delay", ctypes.c_double),  # That of other traffic.
        ("high_sample_count", ctypes.c_int64),  # Consecutive.
        ("last_delay", ctypes.c_double),
        ("jitter", ctypes.c_double),  # The mean difference between consecutive delays.
        ("has_congested", ctypes.c_bool),
        ("free_time", ctypes.c_double),  # When all reservations have ended.
        ("backlog_time", ctypes.c_double),  # Since when reservations have had to wait.
        ("overload_end_time", ctypes.c_double),
        ("wait_time", ctypes.c_double),  # The start of the last reservation that had to wait.
        ("waited_seconds", ctypes.c_double),  # Since the delay last crossed the target.
        ("delivery_time", ctypes.c_double),
        ("interval_start_time", ctypes.c_double),
        ("interval_end_time", ctypes.c_double),
        ("interval_bytes", ctypes.c_double),
        ("interval_waited_seconds", ctypes.c_double),
        ("congestion_time", ctypes.c_double),  # Since when the delay is high, or 0.
        ("congestion_delay", ctypes.c_double),  # The lowest.
        ("congestion_bytes", ctypes.c_double),
        ("congestion_seconds", ctypes.c_double),
        ("congestion_rate", ctypes.c_double),
        # The newest sample of each connection, so that no connection outvotes the others.
        ("sample_times", ctypes.c_double * _SLOT_COUNT),
        ("sample_delays", ctypes.c_double * _SLOT_COUNT),
    )


class LinkRate:
    def __init__(
        self, state: RateState, opposite_state: RateState, machine_states: list[RateState]
    ) -> None:
        self._machine_states = machine_states
        self._state, self._opposite_state = state, opposite_state

    def get_rate(self) -> float:
        """Return the bytes per second that are admitted now."""
        state = self._state
        rate: float = (state.capacity or INITIAL_BYTES_PER_SECOND) * (1 - state.drain_share)
        return max(rate, MIN_BYTES_PER_SECOND)

    def is_overloaded(self, now: float) -> bool:
        """Return whether packet loss is likely: transfers wait long, or the capacity is unknown."""
        return bool(now < self._state.overload_end_time)

    def reserve_bytes(self, byte_count: int, now: float) -> float:
        """Return the time from which `byte_count` bytes may be sent."""
        state = self._state
        if not state.capacity or now > max(state.free_time, state.delivery_time) + MEMORY_SECONDS:
            # On a slow link the initial rate is far too high, which other traffic may have shown.
            capacities = [item.capacity for item in self._machine_states if item.capacity]
            capacity = min([INITIAL_BYTES_PER_SECOND, *capacities])
            ctypes.memset(ctypes.byref(state), 0, ctypes.sizeof(state))
            state.capacity, state.interval_start_time = capacity, now
        if now > state.free_time + DRAIN_SECONDS:
            self._start_phase(0)
        opposite = self._opposite_state
        if (
            not (state.has_congested or state.congestion_time)
            and now < opposite.delivery_time + MEMORY_SECONDS
        ):
            state.capacity = max(
                state.capacity, opposite.peak_rate / 2
            )  # Most links are symmetric.
        seconds = byte_count / self.get_rate()
        if state.free_time > now - BURST_SECONDS:
            state.interval_waited_seconds += seconds
        start_time: float = max(state.free_time, now - BURST_SECONDS)
        state.free_time = start_time + seconds
        if start_time > now:
            self._record_wait(start_time, now)
        return start_time

    def record_delivery(
        self, connection_id: int, byte_count: int, delay_seconds: float, now: float
    ) -> None:
        """`delay_seconds` is the time that the first of these bytes spent in queues."""
        state, slot = self._state, connection_id % _SLOT_COUNT
        state.sample_times[slot], state.sample_delays[slot] = now, delay_seconds
        state.delivery_time = now
        is_low = delay_seconds < TARGET_DELAY_SECONDS + state.tolerated_delay
        state.high_sample_count = 0 if is_low else state.high_sample_count + 1
        if 2 * state.high_sample_count > JITTER_SAMPLE_COUNT:  # Jitter leaves some delays low.
            state.jitter *= 0.8
        elif delay_seconds < MAX_JITTER_SECONDS:
            difference = min(abs(delay_seconds - state.last_delay), self._get_high_delay())
            state.jitter += (difference - state.jitter) / JITTER_SAMPLE_COUNT
            state.last_delay = delay_seconds
        # An interval includes the gap before it, in which a busy process left its bytes unread.
        if not state.interval_bytes:
            state.interval_end_time = now + INTERVAL_SECONDS
        state.interval_bytes += byte_count
        if now >= state.interval_end_time:
            self._end_interval(now)

    def _record_wait(self, start_time: float, now: float) -> None:
        state = self._state
        if now > state.wait_time + DRAIN_SECONDS:
            state.backlog_time = now
        state.wait_time = start_time
        if now > state.backlog_time + OVERLOAD_SECONDS:
            state.overload_end_time = now + OVERLOAD_HOLD_SECONDS
        elif not state.has_congested and start_time > state.backlog_time + MIN_MEASURED_SECONDS:
            state.overload_end_time = max(state.overload_end_time, now + OVERLOAD_SECONDS)

    def _end_interval(self, now: float) -> None:
        state = self._state
        start_time, state.interval_start_time = state.interval_start_time, now
        byte_count, state.interval_bytes = state.interval_bytes, 0
        waited_seconds, state.interval_waited_seconds = state.interval_waited_seconds, 0
        seconds, delays = now - start_time, self._list_delays(start_time)
        if seconds < INTERVAL_SECONDS / 2 or not delays:
            return  # Another process has just ended this interval.
        decay = math.exp(-seconds / MEMORY_SECONDS)
        weight = -math.expm1(-seconds / self._get_measured_seconds())
        state.delivery_rate += weight * (byte_count / seconds - state.delivery_rate)
        state.peak_rate = max(decay * state.peak_rate, state.delivery_rate)
        delay = delays[len(delays) // 4]  # A queue on the shared link delays every connection.
        state.tolerated_delay = min(state.tolerated_delay, delay)
        is_high = delay > self._get_high_delay()
        if is_high != bool(state.congestion_time):
            self._start_phase(start_time if is_high else 0)
        elif is_high:
            state.congestion_delay = min(state.congestion_delay, delay)
            state.congestion_bytes += byte_count
            # A longer interval includes time in which nothing was sent.
            state.congestion_seconds += min(
                seconds, max(self._get_measured_seconds(), 4 * byte_count / self.get_rate())
            )
        if is_high:
            self._reduce_rate(delay, waited_seconds, state.wait_time > start_time)
        else:
            self._increase_rate(byte_count / seconds, min(waited_seconds, MIN_MEASURED_SECONDS))

    def _get_measured_seconds(self) -> float:
        rate: float = max(self._state.capacity, MIN_BYTES_PER_SECOND)
        return max(MIN_MEASURED_SECONDS, MIN_MEASURED_BYTES / rate)

    def _get_high_delay(self) -> float:
        return float(TARGET_DELAY_SECONDS + 2 * self._state.jitter + self._state.tolerated_delay)

    def _start_phase(self, congestion_time: float) -> None:
        state = self._state
        if state.drain_share:
            state.waited_seconds = 0
        state.congestion_time, state.congestion_delay, state.drain_share = (
            congestion_time,
            math.inf,
            0,
        )
        state.congestion_bytes = state.congestion_seconds = state.congestion_rate = 0

    def _list_delays(self, start_time: float) -> list[float]:
        samples = zip(self._state.sample_times[:], self._state.sample_delays[:], strict=True)
        return sorted(delay for time, delay in samples if time > start_time)

    def _increase_rate(self, delivery_rate: float, waited_seconds: float) -> None:
        state = self._state
        state.waited_seconds += waited_seconds
        growth = min(MIN_GROWTH_PER_SECOND + 2 * state.waited_seconds**3, MAX_GROWTH_PER_SECOND)
        if state.capacity < MAX_PEAK_GAIN * state.peak_rate:
            state.capacity *= math.exp(growth * waited_seconds)
        if not state.has_congested:
            state.capacity = max(self.get_rate(), STARTUP_GAIN * delivery_rate)

    def _reduce_rate(self, delay: float, waited_seconds: float, is_waiting: bool) -> None:
        state = self._state
        is_measured = state.congestion_seconds >= self._get_measured_seconds()
        if not is_waiting and state.delivery_rate < state.peak_rate / 2:
            return  # The link has spare capacity, so the delay is elsewhere.
        if is_measured:
            state.capacity = min(state.capacity, state.peak_rate)
        if len(self._list_delays(state.congestion_time)) < MIN_CONGESTED_CONNECTIONS:
            return
        state.has_congested |= is_measured
        if not is_waiting:
            state.waited_seconds = 0
            return
        state.waited_seconds = state.waited_seconds + waited_seconds if state.drain_share else 0
        state.drain_share = min((delay - state.tolerated_delay) / DRAIN_SECONDS, 0.5)
        if is_measured:
            # The highest mean, because retransmitted bytes arrive late on an idle link too.
            mean_rate = state.congestion_bytes / max(state.congestion_seconds, MIN_MEASURED_SECONDS)
            if state.congestion_seconds < 4 * self._get_measured_seconds():
                state.congestion_rate = 0  # The first means are too noisy to keep their maximum.
            state.congestion_rate = max(state.congestion_rate, mean_rate)
            state.capacity = state.congestion_rate
        if state.waited_seconds > MAX_DRAIN_SECONDS + 2 * delay:
            state.tolerated_delay = min(state.congestion_delay, delay)
