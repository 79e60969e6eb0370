"""Estimates the rate at which one direction of a machine's link can take bytes, without I/O.

Many simultaneous transfers overflow a link's queue, and each lost packet then stalls its connection
for a retransmission timeout. TCP cannot prevent that, because a transfer ends before its connection
has seen a loss. So the rate is controlled across connections, by their queueing delay:

- While the delay is low, the rate grows: at first to a multiple of the delivery rate, and after the
  first congestion only while transfers wait, by a factor that starts small.
- While it is high on many connections and transfers wait, the link is busy, so its delivery rate is
  its capacity. The rate stays below that until the queue has drained.
- Any other high delay may be that of a few slow paths, which TCP handles. It only limits the rate
  to what the link has recently delivered.
- Jitter, a queue on an idle link, and one that draining does not shorten raise the delay that
  counts as high.
- Stalled connections deliver nothing and so report no delay. Therefore the rate also falls whenever
  too many admitted bytes are undelivered. No delay is tolerated then, so an overload ends even if
  the rules above have mistaken it for jitter or for other traffic.

Members can forge delays. Samples are taken in proportion to delivered bytes, so a forged one costs
real traffic. While few members are active, the capacity stays at least at its last value with many.

All processes of a machine share the state, without a lock, so a paused process blocks nobody. The
state holds only statistics, in which a lost update is noise. See journal/decisions/flow-control.md.
"""

import ctypes
import math

from fedauc.timeouts import TIMEOUTS
from fedauc.transport.member_accounts import MemberActivity

INITIAL_BYTES_PER_SECOND = 1.25e5
# Admitted at once, for the first measurement. A burst on many connections must fit a short queue.
PEER_BURST_BYTES, MEMBER_BURST_BYTES = 128_000, 14_000
MIN_BYTES_PER_SECOND = 4e3
INTERVAL_SECONDS = 0.01
SAMPLE_SECONDS = 0.002  # One delay is sampled per this much of the link's time.
MIN_SAMPLE_BYTES = 1000
TARGET_DELAY_SECONDS = 0.012
DRAIN_SECONDS = 0.15  # A queue is drained within this time, but at no less than half the capacity.
BURST_SECONDS = 0.01  # Unused time that may be made up for.
STARTUP_GAIN = 3.0
MAX_PEAK_GAIN = 1.4
MIN_GROWTH_PER_SECOND, MAX_GROWTH_PER_SECOND = 0.1, 4.0
WINDOW_ROUND_TRIPS, WINDOW_SECONDS = 2, 0.1  # Their sum bounds the undelivered bytes.
FULL_WINDOW_SHARE = 0.25  # Of the proven rate, admitted beyond that bound.
UNDELIVERED_LIFETIME_SECONDS = 1.0  # The mean. Some bytes never arrive, as their peer has failed.
QUEUED_LIFETIME_SECONDS = 10.0  # The same while the link has a queue, which may have lost them.
MAX_LATE_SHARE, LATE_SAMPLE_COUNT = 0.2, 32
MIN_CONGESTED_CONNECTIONS = 5  # More than a replica has peers.
MIN_MEASURED_SECONDS, MIN_MEASURED_BYTES = 0.04, 16_000  # For a delivery rate.
MAX_DRAIN_SECONDS = 2.0  # A delay that outlasts this much draining is caused by other traffic.
MAX_JITTER_SECONDS = 0.15  # A longer delay includes a retransmission.
MAX_IDLE_DELAY_SECONDS = 1.0  # Bounds what one forged or retransmitted sample adds to the window.
# Between two deliveries of a full link: slices that share it end together, and processes stall.
MAX_BUSY_GAP_SECONDS = 0.1
JITTER_SAMPLE_COUNT = 32
MEMORY_SECONDS = 15.0  # Of the peak rate. After this idle time, all is reset.
IDLE_SECONDS = SAMPLE_SECONDS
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
        ("queue_end_time", ctypes.c_double),  # Until then, members' bytes meet a short queue.
        ("last_delay", ctypes.c_double),
        ("jitter", ctypes.c_double),  # The mean difference between consecutive delays.
        ("late_share", ctypes.c_double),  # Of recent samples, delayed by a retransmission.
        ("calibration_end_time", ctypes.c_double),
        ("has_delayed", ctypes.c_bool),  # Even if too briefly for measuring the capacity.
        ("has_congested", ctypes.c_bool),
        ("activity_time", ctypes.c_double),  # Of the last count of active members.
        ("distrust_end_time", ctypes.c_double),  # Until then, no delay reduces the rate.
        ("honest_end_time", ctypes.c_double),
        ("honest_rate", ctypes.c_double),  # The capacity that deliveries had confirmed by then.
        ("measured_rate", ctypes.c_double),  # See `get_measured_rate`. A reset keeps it.
        ("reserved_bytes", ctypes.c_double),  # A total, as are the next two byte counts.
        ("admitted_bytes", ctypes.c_double),  # At `admission_time`. It grows at the current rate.
        ("admission_time", ctypes.c_double),
        ("delivered_bytes", ctypes.c_double),  # Or past their lifetime.
        ("round_trip_seconds", ctypes.c_double),  # The mean, without queues.
        ("unsampled_bytes", ctypes.c_int64),
        ("free_time", ctypes.c_double),  # When all reservations are expected to have ended.
        ("backlog_time", ctypes.c_double),  # Since when reservations have had to wait.
        ("overload_end_time", ctypes.c_double),
        ("slow_end_time", ctypes.c_double),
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
        self, state: RateState, opposite_state: RateState, activity: MemberActivity | None
    ) -> None:
        self._state, self._opposite_state, self.activity = state, opposite_state, activity
        self._burst_bytes = PEER_BURST_BYTES if activity is None else MEMBER_BURST_BYTES

    def get_rate(self) -> float:
        """Return the bytes per second that are admitted now."""
        state, proven_rate = self._state, self.get_proven_rate()
        rate: float = (state.capacity or INITIAL_BYTES_PER_SECOND) * (1 - state.drain_share)
        if self._is_window_full(proven_rate) or state.admission_time < state.calibration_end_time:
            rate = FULL_WINDOW_SHARE * proven_rate
        return max(rate, MIN_BYTES_PER_SECOND)

    def get_proven_rate(self) -> float:
        """Return the capacity, as far as deliveries have confirmed it."""
        state = self._state
        capacity: float = state.capacity or INITIAL_BYTES_PER_SECOND
        startup_rate = 0 if state.has_congested else capacity / STARTUP_GAIN
        return min(capacity, max(float(state.peak_rate), INITIAL_BYTES_PER_SECOND, startup_rate))

    def get_measured_rate(self) -> float:
        """Return the peak rate when many members last filled the link, or 0 if they never have."""
        return float(self._state.measured_rate)

    def is_overloaded(self, now: float) -> bool:
        """Return whether packet loss is likely: transfers wait long, or the capacity is unknown."""
        return bool(now < self._state.overload_end_time)

    def is_idle(self, now: float) -> bool:
        return bool(now > max(self._state.free_time, self._state.delivery_time) + IDLE_SECONDS)

    def is_slow(self, now: float) -> bool:
        """Return whether transfers have recently waited for several seconds without a break."""
        return bool(now < self._state.slow_end_time)

    def reserve_bytes(self, byte_count: int, now: float) -> float:
        """Return the offset of a new reservation, for `compute_wait`."""
        state = self._state
        self._settle_admissions(now)
        self._check_honest_traffic(now)
        if now > state.free_time + DRAIN_SECONDS:
            self._start_phase(0)
        opposite = self._opposite_state  # Most links are symmetric.
        if (
            not (state.has_congested or state.congestion_time)
            and now < opposite.delivery_time + MEMORY_SECONDS
        ):
            state.capacity = max(state.capacity, opposite.peak_rate / 2)
        rate, offset = self.get_rate(), float(state.reserved_bytes)
        wait_seconds = self.compute_wait(offset, now)
        if wait_seconds > -BURST_SECONDS / 2:
            state.interval_waited_seconds += byte_count / rate
        state.reserved_bytes = offset + byte_count
        state.free_time = now + max(wait_seconds, 0) + byte_count / rate
        if wait_seconds > 0:
            self._record_wait(now + wait_seconds, now)
        return offset

    def compute_wait(self, offset: float, now: float) -> float:
        """Return the seconds until a reservation may be used, if the rate stays as it is."""
        state = self._state
        # A reset of the state releases the reservations that precede it.
        missing_bytes = min(offset, state.reserved_bytes) - state.admitted_bytes
        return float(state.admission_time + missing_bytes / self.get_rate() - now)

    def select_sample(self, byte_count: int) -> int:
        """Return the bytes for which this slice's delivery must be recorded, which is mostly 0."""
        state = self._state
        total_bytes: int = state.unsampled_bytes + byte_count
        is_sample = total_bytes >= max(SAMPLE_SECONDS * self.get_proven_rate(), MIN_SAMPLE_BYTES)
        state.unsampled_bytes = 0 if is_sample else total_bytes
        return total_bytes if is_sample else 0

    def record_delivery(
        self,
        connection_id: int,
        byte_count: int,
        delay_seconds: float,
        round_trip_seconds: float,
        now: float,
    ) -> None:
        """`delay_seconds` is the time that the sampled slice's first byte spent in queues."""
        state, slot = self._state, connection_id % _SLOT_COUNT
        self._settle_admissions(now)
        state.sample_times[slot], state.sample_delays[slot] = now, delay_seconds
        # A queue of the link's own bytes would have delivered some while this sample waited.
        if (
            self._get_high_delay()
            < delay_seconds
            < now - state.delivery_time - MAX_BUSY_GAP_SECONDS
        ):
            state.tolerated_delay = state.last_delay = min(delay_seconds, MAX_IDLE_DELAY_SECONDS)
        state.delivery_time = now
        state.delivered_bytes += byte_count
        state.round_trip_seconds += (round_trip_seconds - state.round_trip_seconds) / 8
        is_low = delay_seconds < TARGET_DELAY_SECONDS + state.tolerated_delay
        state.high_sample_count = 0 if is_low else state.high_sample_count + 1
        if 2 * state.high_sample_count > JITTER_SAMPLE_COUNT:  # Jitter leaves some delays low.
            state.jitter *= 0.8
        elif delay_seconds < MAX_JITTER_SECONDS + state.tolerated_delay:
            difference = min(abs(delay_seconds - state.last_delay), self._get_high_delay())
            state.jitter += (difference - state.jitter) / JITTER_SAMPLE_COUNT
            state.last_delay = delay_seconds
        # An interval includes the gap before it, in which a busy process left its bytes unread.
        if not state.interval_bytes:
            state.interval_end_time = now + INTERVAL_SECONDS
        state.interval_bytes += byte_count
        if is_low and not (state.has_congested or state.congestion_time):
            rate = state.interval_bytes / max(now - state.interval_start_time, INTERVAL_SECONDS)
            rate = MAX_PEAK_GAIN * state.delivery_rate if state.has_delayed else STARTUP_GAIN * rate
            state.capacity = max(state.capacity, rate)
        if now >= state.interval_end_time:
            self._end_interval(now)

    def calibrate_after_losses(self, delay_seconds: float, now: float) -> None:
        """Keep the queue empty for one ping interval if a long transfer keeps losing packets.

        A connection that has only ever met a full queue takes that for its base delay, and reports
        no congestion. Its next ping then corrects that.
        """
        state = self._state
        is_late = delay_seconds > MAX_JITTER_SECONDS + state.tolerated_delay
        state.late_share += (is_late - state.late_share) / LATE_SAMPLE_COUNT
        is_backlogged = (
            state.backlog_time + OVERLOAD_SECONDS < now < state.wait_time + DRAIN_SECONDS
        )
        if state.late_share > MAX_LATE_SHARE and is_backlogged and now < state.honest_end_time:
            state.calibration_end_time = now + TIMEOUTS.ping_interval_seconds

    def _is_window_full(self, proven_rate: float) -> bool:
        state = self._state
        undelivered_bytes = min(state.reserved_bytes, state.admitted_bytes) - state.delivered_bytes
        round_trip_seconds = state.round_trip_seconds + state.tolerated_delay
        window_seconds = WINDOW_ROUND_TRIPS * round_trip_seconds + WINDOW_SECONDS
        return bool(undelivered_bytes > self._burst_bytes + window_seconds * proven_rate)

    def _settle_admissions(self, now: float) -> None:
        """Call this before the rate changes."""
        state = self._state
        if not state.capacity or now > max(state.free_time, state.delivery_time) + MEMORY_SECONDS:
            measured_rate = state.measured_rate
            ctypes.memset(ctypes.byref(state), 0, ctypes.sizeof(state))
            state.measured_rate = measured_rate
            state.admission_time = state.interval_start_time = state.free_time = now
            state.admitted_bytes, state.capacity = self._burst_bytes, INITIAL_BYTES_PER_SECOND
        rate, seconds = self.get_rate(), max(now - state.admission_time, 0)
        limit_bytes = max(state.reserved_bytes + BURST_SECONDS * rate, self._burst_bytes)
        state.admission_time = max(state.admission_time, now)
        state.admitted_bytes = min(state.admitted_bytes + seconds * rate, limit_bytes)
        sent_bytes = min(state.reserved_bytes, state.admitted_bytes)
        has_queue = now < state.queue_end_time
        lifetime_seconds = QUEUED_LIFETIME_SECONDS if has_queue else UNDELIVERED_LIFETIME_SECONDS
        decay = math.exp(-seconds / lifetime_seconds)
        state.delivered_bytes = sent_bytes - decay * max(sent_bytes - state.delivered_bytes, 0)

    def _record_wait(self, start_time: float, now: float) -> None:
        state = self._state
        if now > state.wait_time + DRAIN_SECONDS:
            state.backlog_time = now
        state.wait_time = start_time
        if now > state.backlog_time + OVERLOAD_HOLD_SECONDS:
            state.slow_end_time = now + MEMORY_SECONDS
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
        # A process that has stalled reads at once what arrived meanwhile, faster than any link.
        state.peak_rate = max(decay * state.peak_rate, min(state.delivery_rate, state.capacity))
        delay = delays[len(delays) // 4]  # A queue on the shared link delays every connection.
        state.tolerated_delay = min(state.tolerated_delay, delay)
        # A longer delay is that of a proxy or a deep buffer, which holds the bytes without a loss.
        has_short_queue = TARGET_DELAY_SECONDS < delay < MAX_JITTER_SECONDS
        if has_short_queue and state.has_congested and now < state.honest_end_time:
            state.queue_end_time = now + MAX_BUSY_GAP_SECONDS
        else:
            state.queue_end_time = 0
        if state.queue_end_time and self._is_window_full(self.get_proven_rate()):
            state.tolerated_delay = state.jitter = 0
        is_high = delay > self._get_high_delay() and now > state.distrust_end_time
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
            self._reduce_rate(delays, waited_seconds, state.wait_time > start_time)
        elif start_time >= state.calibration_end_time:  # A reduced rate tests no capacity.
            self._increase_rate(min(waited_seconds, MIN_MEASURED_SECONDS))
        self._undo_unconfirmed_reductions(now)

    def _check_honest_traffic(self, now: float) -> bool:
        """Return whether many members are active, or were when the current samples were sent."""
        state = self._state
        if self.activity and now >= state.activity_time + INTERVAL_SECONDS:
            state.activity_time = now
            if self.activity.includes_honest_members():
                state.honest_end_time = now + state.round_trip_seconds + MIN_MEASURED_SECONDS
        return bool(now < state.honest_end_time)

    def _undo_unconfirmed_reductions(self, now: float) -> None:
        state = self._state
        if self.activity is None:
            return
        if self._check_honest_traffic(now):
            if not state.honest_rate:  # Every delay so far may be forged.
                if state.has_congested:  # The others' first samples arrive within one window.
                    seconds = WINDOW_ROUND_TRIPS * self._opposite_state.round_trip_seconds
                    state.distrust_end_time = now + seconds + WINDOW_SECONDS
                state.has_congested = state.has_delayed = False
                self._start_phase(0)
            state.honest_rate = min(state.capacity, state.peak_rate)
            if state.has_congested or 0 < state.measured_rate < state.peak_rate:
                state.measured_rate = state.peak_rate
        else:
            min_rate = state.honest_rate or INITIAL_BYTES_PER_SECOND
            state.capacity = max(state.capacity, min_rate)
            state.peak_rate = max(state.peak_rate, min_rate)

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

    def _increase_rate(self, waited_seconds: float) -> None:
        state = self._state
        state.waited_seconds += waited_seconds
        growth = min(MIN_GROWTH_PER_SECOND + 2 * state.waited_seconds**3, MAX_GROWTH_PER_SECOND)
        if state.capacity < MAX_PEAK_GAIN * state.peak_rate:
            state.capacity *= math.exp(growth * waited_seconds)

    def _reduce_rate(self, delays: list[float], waited_seconds: float, is_waiting: bool) -> None:
        state = self._state
        # The upper quartile includes retransmissions, whose bytes the queue's length does not show.
        delay, upper_delay = delays[len(delays) // 4], delays[3 * len(delays) // 4]
        is_measured = state.congestion_seconds >= self._get_measured_seconds()
        if not is_waiting and state.delivery_rate < state.peak_rate / 2:
            return  # The link has spare capacity, so the delay is elsewhere.
        if is_measured or not state.has_congested:
            state.capacity = min(state.capacity, state.peak_rate)
        connection_count = len(self._list_delays(state.congestion_time))
        state.has_delayed |= self.activity is not None and connection_count > 2
        if connection_count < MIN_CONGESTED_CONNECTIONS:
            return
        state.has_congested |= is_measured
        if not is_waiting:
            state.waited_seconds = 0
            return
        state.waited_seconds = state.waited_seconds + waited_seconds if state.drain_share else 0
        state.drain_share = min((upper_delay - state.tolerated_delay) / DRAIN_SECONDS, 0.5)
        if is_measured:
            # The highest mean, because retransmitted bytes arrive late on an idle link too.
            mean_rate = state.congestion_bytes / max(state.congestion_seconds, MIN_MEASURED_SECONDS)
            if state.congestion_seconds < 4 * self._get_measured_seconds():
                state.congestion_rate = 0  # The first means are too noisy to keep their maximum.
            state.congestion_rate = max(state.congestion_rate, mean_rate)
            # A short delay may be jitter, so the capacity falls gradually.
            min_capacity = state.capacity * math.exp(-INTERVAL_SECONDS / DRAIN_SECONDS)
            state.capacity = min(max(state.congestion_rate, min_capacity), state.peak_rate)
        if state.waited_seconds > MAX_DRAIN_SECONDS + 2 * delay:
            state.tolerated_delay = min(state.congestion_delay, delay)
