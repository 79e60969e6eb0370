"""What flow control records per member name, so that reconnecting gains a member nothing."""

import ctypes
import zlib
from collections.abc import Callable

INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES = 128 << 10, 2 << 20
INITIAL_WINDOW_SECONDS = 0.01
MAX_HOSTILE_SHARE = 0.1
SLOT_COUNT = 1 << 14  # Members whose names collide count as one.
_UNKNOWN, _IDLE, _ACTIVE = range(3)


class MemberAccount:
    """Bounds the credit that a member leaves unused, and so the link time that it can waste."""

    def __init__(self, name: str) -> None:
        self.member_id = zlib.crc32(name.encode())
        self._unused_bytes = 0  # Includes the credit of closed connections.
        self._window_bytes = 0  # Twice its longest message.

    def count_free_bytes(self, get_rate: Callable[[], float]) -> int:
        if (window_bytes := self._window_bytes) < INITIAL_WINDOW_BYTES:
            initial_bytes = min(int(INITIAL_WINDOW_SECONDS * get_rate()), INITIAL_WINDOW_BYTES)
            window_bytes = max(window_bytes, initial_bytes)
        return window_bytes - self._unused_bytes

    def record_grant(self, byte_count: int) -> None:
        max_bytes = max(self._window_bytes, INITIAL_WINDOW_BYTES)
        self._unused_bytes = min(self._unused_bytes + byte_count, max_bytes)

    def record_delivery(self, byte_count: int, message_bytes: int, held_bytes: int) -> None:
        """The message has `message_bytes` so far, and its connection has credit for `held_bytes`.

        Each delivered byte also repays one byte of a closed connection's credit.
        """
        self._unused_bytes = max(self._unused_bytes - 2 * byte_count, held_bytes)
        self._window_bytes = max(self._window_bytes, min(2 * message_bytes, MAX_WINDOW_BYTES))


class MemberActivity(ctypes.Structure):
    """Which of a machine's members have an unfinished transfer in one direction."""

    _fields_ = (("states", ctypes.c_uint8 * SLOT_COUNT),)

    def set_active(self, member_id: int, is_active: bool) -> None:
        self.states[member_id % SLOT_COUNT] = _ACTIVE if is_active else _IDLE

    def includes_honest_members(self) -> bool:
        states = bytes(self.states)
        return states.count(_ACTIVE) > MAX_HOSTILE_SHARE * (SLOT_COUNT - states.count(_UNKNOWN))
