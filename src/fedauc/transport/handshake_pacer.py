"""Limits the rate at which a machine answers TLS handshakes, without I/O.

A handshake precedes its connection's credit, so it gives no delay samples. Handshakes instead get a
share of the capacity that members' transfers last measured. A link that those have never filled
delays no handshake, and only counts as overloaded while they would fill a slow one.

The newest waiting handshake starts first, because a full listener evicts the oldest.
All processes of a machine share the state without a lock.
See journal/decisions/handshake-pacing.md.
"""

import ctypes
from collections.abc import Callable

from fedauc.transport.link_rate import INITIAL_BYTES_PER_SECOND, OVERLOAD_SECONDS

HANDSHAKE_BYTES = 3000  # In each direction.
CAPACITY_SHARE = 0.6
BURST_COUNT, BURST_SECONDS = 7, 0.02  # Their sum may start at once.

CallLater = Callable[[float, Callable[[], None]], object]


class HandshakeState(ctypes.Structure):
    """All zeros is a valid initial state. Times are on the monotonic clock."""

    _fields_ = (
        ("free_time", ctypes.c_double),  # When the started handshakes have used their share.
        ("overload_end_time", ctypes.c_double),
        ("progress_time", ctypes.c_double),  # Of the newest start or completion.
    )


class HandshakePacer:
    def __init__(
        self,
        state: HandshakeState,
        get_capacity: Callable[[], float],
        get_time: Callable[[], float],
        call_later: CallLater,
    ) -> None:
        """`get_capacity` returns bytes per second, or 0 if the link has never been full."""
        self._state, self._get_capacity = state, get_capacity
        self._get_time, self._call_later = get_time, call_later
        self._waiting: dict[Callable[[], object], None] = {}  # Oldest first.
        self._is_resume_scheduled = False

    def is_overloaded(self) -> bool:
        return bool(self._get_time() < self._state.overload_end_time)

    def get_progress_time(self) -> float:
        return float(self._state.progress_time)

    def record_progress(self) -> None:
        self._state.progress_time = self._get_time()

    def add_handshake(self, start_handshake: Callable[[], object]) -> None:
        self._waiting[start_handshake] = None
        self._start_handshakes()

    def remove_handshake(self, start_handshake: Callable[[], object]) -> None:
        self._waiting.pop(start_handshake, None)

    def _resume(self) -> None:
        self._is_resume_scheduled = False
        self._start_handshakes()

    def _start_handshakes(self) -> None:
        state, now, capacity = self._state, self._get_time(), self._get_capacity()
        seconds = HANDSHAKE_BYTES / max(CAPACITY_SHARE * capacity, INITIAL_BYTES_PER_SECOND)
        max_free_time = now + BURST_COUNT * seconds + BURST_SECONDS
        while self._waiting:
            free_time = max(state.free_time, now) + seconds
            if free_time > max_free_time:
                state.overload_end_time = now + OVERLOAD_SECONDS
                if capacity:
                    break
            state.free_time, state.progress_time = min(free_time, max_free_time), now
            self._waiting.popitem()[0]()
        if self._waiting and not self._is_resume_scheduled:
            self._is_resume_scheduled = True
            self._call_later(seconds, self._resume)
