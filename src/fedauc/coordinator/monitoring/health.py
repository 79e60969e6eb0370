"""Decides whether members can reach this replica, without I/O.

Members hold a connection to every replica. In each interval, a replica whose workers are available
tells its peers which members it hears. A member is *cut off* if a peer has received bytes from it
after it fell silent here, so members that are offline or busy count for nothing.

A replica is unreachable if the cut-off members of one peer are more than half of the roster, or if
that peer has the quorums of more running jobs than this replica. So members that a quorum does not
need cannot cause a handover, and the peer can never be unreachable by the same comparison.

A connected member may send no update, so a quorum of connections can fail to commit. A replica is
therefore also unreachable if some job has long had no version, and a peer hears all of its members
and more. Hostile members can provoke that during a long round, so each election doubles the wait.
It is longer while members' transfers fill the link, because a handover would only repeat them. It
still ends, because those transfers may belong to another model.
"""

from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import reduce
from operator import or_
from typing import NamedTuple

import msgspec
import numpy as np

from fedauc.rounds.state.replicated_state import ClusterState

# Intervals are counted, not timed, so that a paused replica draws no conclusion when it resumes.
REPORT_LIFETIME_INTERVALS = 6
UNREACHABLE_INTERVALS = 8  # Above the lifetime, so that one report never suffices.
RECENT_INTERVALS = 2
STALLED_INTERVALS = 180  # 45 s, above the default wait for members to load and to answer.
SLOW_LINK_INTERVAL_WEIGHT = 0.25  # Of an interval in which members' transfers fill the link.
SILENT_INTERVALS = 5  # Above the age of a peer's recent bytes when its report arrives.


class MemberBits(NamedTuple):
    """Bit i stands for the member with roster index i."""

    heard: int  # Has a connection that is not stalled. An idle one stalls seconds after a busy one.
    recent: int  # Has sent bytes in the last `RECENT_INTERVALS`.
    # Heard members that the author's roster lacks, as after its restart, and if each is recent.
    unlisted: Mapping[str, bool] = {}

    def encode_bits(self) -> bytes:
        length = (max(self.heard, self.recent).bit_length() + 7) // 8
        fields = self.heard.to_bytes(length), self.recent.to_bytes(length), self.unlisted
        return msgspec.msgpack.encode(fields)

    def add_unlisted_members(self, indexes: Mapping[str, int]) -> "MemberBits":
        names = self.unlisted.keys() & indexes.keys()
        return MemberBits(
            self.heard | pack_bits(indexes[name] for name in names),
            self.recent | pack_bits(indexes[name] for name in names if self.unlisted[name]),
        )


def decode_member_bits(data: bytes) -> MemberBits:
    heard, recent, unlisted = msgspec.msgpack.decode(
        data, type=tuple[bytes, bytes, dict[str, bool]]
    )
    return MemberBits(int.from_bytes(heard), int.from_bytes(recent), unlisted)


@dataclass
class _Report:
    heard_bits: int = 0
    cut_off_bits: int = 0
    is_direct: bool = False
    age_intervals: int = 0


class Health:
    def __init__(
        self,
        broadcast: Callable[[bytes], None],
        count_quorums: Callable[[int], int],
        get_member_indexes: Callable[[], Mapping[str, int]] = dict,
        is_link_slow: Callable[[], bool] = lambda: False,
    ) -> None:
        """`count_quorums` takes a bit set of members, and counts the running jobs with a quorum."""
        self._broadcast, self._count_quorums = broadcast, count_quorums
        self._get_member_indexes, self._is_link_slow = get_member_indexes, is_link_slow
        self._reports: dict[int, _Report] = {}
        self._heard_history = deque([-1], SILENT_INTERVALS)  # This replica's bit sets.
        self._unreachable_intervals = 0
        self._reason = ""
        self._job_id = self._version = self._term = 0
        self._idle_intervals = 0.0
        self._stalled_intervals = STALLED_INTERVALS

    def describe_unreachability(self) -> str:
        return self._reason if self._unreachable_intervals >= UNREACHABLE_INTERVALS else ""

    def record_progress(self, job_id: int, version: int, term: int) -> None:
        """Take the result of `find_slowest_job`, and the current term."""
        is_stalled = self._idle_intervals >= self._stalled_intervals
        if job_id != self._job_id:
            self._stalled_intervals = STALLED_INTERVALS
        elif term != self._term and is_stalled:
            self._stalled_intervals *= 2
        if (job_id, version, term) != (self._job_id, self._version, self._term):
            self._job_id, self._version, self._term = job_id, version, term
            self._idle_intervals = 0

    def handle_report(self, peer_id: int, data: bytes, is_direct: bool = True) -> None:
        """A report that another peer has forwarded counts only while no direct one arrives."""
        bits, previous = decode_member_bits(data), self._reports.get(peer_id, _Report())
        if previous.is_direct and not is_direct:
            return
        if bits.unlisted:
            bits = bits.add_unlisted_members(self._get_member_indexes())
        cut_off_bits = previous.cut_off_bits | bits.recent & ~reduce(or_, self._heard_history)
        self._reports[peer_id] = _Report(bits.heard, cut_off_bits & bits.heard, is_direct)

    def handle_interval(self, own_bits: MemberBits | None, roster_bits: int) -> None:
        """`own_bits` is None if unknown. `roster_bits` marks the active members."""
        for peer_id, report in list(self._reports.items()):
            report.age_intervals += 1
            if report.age_intervals > REPORT_LIFETIME_INTERVALS:
                del self._reports[peer_id]
        self._idle_intervals += SLOW_LINK_INTERVAL_WEIGHT if self._is_link_slow() else 1
        if own_bits is None:
            return
        self._broadcast(own_bits.encode_bits())
        self._heard_history.append(own_bits.heard)
        heard_bits, is_suspected, self._reason = own_bits.heard & roster_bits, False, ""
        for peer_id, report in sorted(self._reports.items(), reverse=True):
            report.cut_off_bits &= ~own_bits.heard
            peer_bits = report.heard_bits & roster_bits
            if self._describe_missing_members(heard_bits, peer_bits, roster_bits):
                is_suspected = True
                peer_bits &= heard_bits | report.cut_off_bits
                if members := self._describe_missing_members(heard_bits, peer_bits, roster_bits):
                    self._reason = f"{members} cannot reach it, but reach replica {peer_id}"
        self._unreachable_intervals = self._unreachable_intervals + 1 if is_suspected else 0

    def _describe_missing_members(self, own_bits: int, peer_bits: int, roster_bits: int) -> str:
        """Return an empty text if the members that only the peer has are too few to matter."""
        missing_count = (peer_bits & ~own_bits).bit_count()
        if not missing_count:
            return ""
        own_count, peer_count = self._count_quorums(own_bits), self._count_quorums(peer_bits)
        if own_count > peer_count:
            return ""
        if 2 * missing_count > roster_bits.bit_count():
            return "most members"
        if peer_count > own_count:
            return "members that the quorum needs"
        is_stalled = self._idle_intervals >= self._stalled_intervals and peer_count
        if is_stalled and not own_bits & ~peer_bits:
            return "members that the stalled job may need"
        return ""


def find_slowest_job(state: ClusterState) -> tuple[int, int]:
    """Return the ID and version of the running job that has waited longest for one, or zeros."""
    models = (model for model in state.models.values() if model.get_running_job())
    model = min(models, key=lambda item: item.job_state.snapshot_index, default=None)
    return (model.jobs[-1].job_id, model.version) if model else (0, 0)


def pack_bits(indexes: Iterable[int]) -> int:
    is_set = np.bincount(np.fromiter(indexes, np.int64)) > 0
    return int.from_bytes(np.packbits(is_set, bitorder="little").tobytes(), "little")
