"""Limits the rate at which a machine answers TLS handshakes, without I/O.

A handshake precedes its connection's credit, and a storm of them meets a link that nothing has
measured. So the rate starts at what a slow link carries, and grows exponentially while handshakes
wait. It falls only if many authenticated ones needed a retransmission, so an anonymous peer cannot
lower it, and a link that shows no loss is soon unlimited.

All processes of a machine share the state without a lock, as they do a `RateState`.
See journal/decisions/handshake-pacing.md.
"""

import ctypes
from collections import deque
from collections.abc import Callable

from fedauc.transport.link_rate import MEMORY_SECONDS, OVERLOAD_SECONDS

INITIAL_RATE = 40.0  # Rates are in handshakes per second. Each takes about 3 KB in each direction.
BURST_COUNT, BURST_SECONDS = 8, 0.02  # Their sum may start at once.
STARTUP_GROWTH, GROWTH = 4.0, 0.5  # Per second, before and after the first loss.
MAX_LOSS_SHARE, LOSS_SAMPLE_COUNT = 0.15, 16
REDUCTION_FACTOR = 0.9

CallLater = Callable[[float, Callable[[], None]], object]


class HandshakeState(ctypes.Structure):
    """All zeros is a valid initial state. Times are on the monotonic clock."""

    _fields_ = (
        ("rate", ctypes.c_double),
        ("used_count", ctypes.c_double),  # Of the burst, at `admission_time`.
        ("admission_time", ctypes.c_double),
        ("loss_share", ctypes.c_double),
        ("has_lost", ctypes.c_bool),
        ("overload_end_time", ctypes.c_double),
    )


class HandshakePacer:
    def __init__(
        self, state: HandshakeState, get_time: Callable[[], float], call_later: CallLater
    ) -> None:
        self._state, self._get_time, self._call_later = state, get_time, call_later
        self._waiting: deque[Callable[[], bool]] = deque()

    def __len__(self) -> int:
        return len(self._waiting)

    def is_overloaded(self) -> bool:
        return bool(self._get_time() < self._state.overload_end_time)

    def add_handshake(self, start_handshake: Callable[[], bool]) -> None:
        """`start_handshake` returns False if the handshake has ended while it waited."""
        self._waiting.append(start_handshake)
        if len(self._waiting) == 1:
            self._admit_handshakes()

    def record_completion(self, has_retransmitted: bool) -> None:
        state = self._state
        state.loss_share += (has_retransmitted - state.loss_share) / LOSS_SAMPLE_COUNT
        if has_retransmitted and state.loss_share > MAX_LOSS_SHARE:
            state.rate, state.has_lost = max(REDUCTION_FACTOR * state.rate, INITIAL_RATE), True
            state.overload_end_time = self._get_time() + OVERLOAD_SECONDS

    def _admit_handshakes(self) -> None:
        state, now = self._state, self._get_time()
        if not state.rate or now > state.admission_time + MEMORY_SECONDS:
            ctypes.memset(ctypes.byref(state), 0, ctypes.sizeof(state))
            state.rate = INITIAL_RATE
        state.used_count = max(
            state.used_count - max(now - state.admission_time, 0) * state.rate, 0
        )
        state.admission_time = now
        max_count = BURST_COUNT + BURST_SECONDS * state.rate
        while self._waiting and state.used_count + 1 <= max_count:
            if self._waiting.popleft()():
                state.used_count += 1
                if 2 * state.used_count > max_count:
                    state.rate += GROWTH if state.has_lost else STARTUP_GROWTH
        if self._waiting:
            state.overload_end_time = now + OVERLOAD_SECONDS
            self._call_later(1 / state.rate, self._admit_handshakes)
