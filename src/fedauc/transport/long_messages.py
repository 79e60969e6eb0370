"""Bounds the memory of members' unfinished messages, without I/O.

Invariant: in one process, the bytes by which those messages exceed the usual length sum to at most
`MAX_EXCESS_BYTES`. Above that, the connection with the oldest such message is closed.

Honest members of a job send updates of about one length, and announce it before they get credit.
The usual length is twice the longest that a round has requested, or that more members have
announced than can be hostile. The latter covers updates that precede their round. So a job with
large updates raises it before they arrive, and hostile members cannot.
"""

import ctypes
from collections.abc import Callable

from fedauc.transport.member_accounts import INITIAL_WINDOW_BYTES, MAX_HOSTILE_SHARE, SLOT_COUNT

MAX_EXCESS_BYTES = 32 << 20
_MAX_LENGTH = (1 << 32) - 1

Close = Callable[[str], None]


class MessageLengths(ctypes.Structure):
    """Each member's longest announcement to a machine, or 0 if it has never connected."""

    _fields_ = (("byte_counts", ctypes.c_uint32 * SLOT_COUNT),)


class LongMessages:
    def __init__(self, lengths: MessageLengths) -> None:
        self._lengths = lengths.byte_counts
        self.usual_bytes = INITIAL_WINDOW_BYTES
        self._excess_bytes: dict[Close, int] = {}  # Oldest first.
        self._total_bytes = 0

    def record_demand(self, member_id: int, byte_count: int) -> None:
        if byte_count > self._lengths[member_id % SLOT_COUNT]:
            self._lengths[member_id % SLOT_COUNT] = min(byte_count, _MAX_LENGTH)

    def record_length(self, close: Close, byte_count: int) -> None:
        """The connection that `close` ends holds `byte_count` bytes. It records 0 as it closes."""
        if byte_count <= self.usual_bytes:
            self._total_bytes -= self._excess_bytes.pop(close, 0)
            return
        excess_bytes = byte_count - self.usual_bytes
        self._total_bytes += excess_bytes - self._excess_bytes.get(close, 0)
        self._excess_bytes[close] = excess_bytes
        if self._total_bytes > MAX_EXCESS_BYTES:
            lengths = sorted(filter(None, self._lengths[:]), reverse=True)
            self.expect_length(lengths[int(MAX_HOSTILE_SHARE * len(lengths))])
        while self._total_bytes > MAX_EXCESS_BYTES:
            next(iter(self._excess_bytes))(
                f"too many members have an unfinished message of over {self.usual_bytes} bytes"
            )

    def expect_length(self, byte_count: int) -> None:
        """Honest members send messages of about `byte_count` bytes."""
        usual_bytes = 2 * byte_count
        if (gained_bytes := usual_bytes - self.usual_bytes) > 0:
            self.usual_bytes = usual_bytes
            self._excess_bytes = {
                close: byte_count - gained_bytes
                for close, byte_count in self._excess_bytes.items()
                if byte_count > gained_bytes
            }
            self._total_bytes = sum(self._excess_bytes.values())
