"""Decides whether members can reach this replica, without I/O.

Members hold a connection to every replica. In each interval, a replica whose workers are available
tells its peers which members it hears. A replica is unreachable if more than half of the roster is
heard by one peer and not by itself. So a minority of members cannot cause a handover, members that
are offline count for nothing, and the peer can never be unreachable by the same comparison.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

# Intervals are counted, not timed, so that a paused replica draws no conclusion when it resumes.
REPORT_LIFETIME_INTERVALS = 6
UNREACHABLE_INTERVALS = 8  # Above the lifetime, so that one report never suffices.


@dataclass
class _Report:
    member_bits: int  # Bit i is set if the peer hears the member with roster index i.
    age_intervals: int = 0


class Health:
    def __init__(self, broadcast: Callable[[bytes], None]) -> None:
        self._broadcast = broadcast
        self._reports: dict[int, _Report] = {}
        self._unreachable_intervals = 0
        self._reason = ""

    def describe_unreachability(self) -> str:
        return self._reason if self._unreachable_intervals >= UNREACHABLE_INTERVALS else ""

    def handle_report(self, peer_id: int, data: bytes) -> None:
        self._reports[peer_id] = _Report(int.from_bytes(data))

    def handle_interval(self, own_bits: int | None, roster_bits: int) -> None:
        """`own_bits` is None if unknown. `roster_bits` marks the active members."""
        for peer_id, report in list(self._reports.items()):
            report.age_intervals += 1
            if report.age_intervals > REPORT_LIFETIME_INTERVALS:
                del self._reports[peer_id]
        if own_bits is None:
            return
        self._broadcast(own_bits.to_bytes((own_bits.bit_length() + 7) // 8))
        for peer_id, report in sorted(self._reports.items()):
            if (
                2 * (report.member_bits & roster_bits & ~own_bits).bit_count()
                > roster_bits.bit_count()
            ):
                self._unreachable_intervals += 1
                self._reason = f"most members cannot reach it, but reach replica {peer_id}"
                return
        self._unreachable_intervals = 0


def pack_bits(indexes: Iterable[int]) -> int:
    is_set = np.bincount(np.fromiter(indexes, np.int64)) > 0
    return int.from_bytes(np.packbits(is_set, bitorder="little").tobytes(), "little")
