"""Whether the helper delays the rounds, and when another follower should take its role.

A member on the helper's route sends the leader a key and the helper its values at the same time. So
the *lag* from that key to the update's check contains no computing time of the member. The leader
compares it with the time that its own uploads take.

Invariant: a quarter of the members cannot make the helper seem slow, because each route's time is
the longest one that more than a quarter of the round's members reach.

A change costs an epoch, so it is due only once consecutive slow rounds have lost about as much.
Each change doubles that amount for the rest of the job. Times are in seconds.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import Integers, Route

MAX_HOSTILE_SHARE = 0.25
MIN_SLOWDOWN = 2.0
MAX_DETOUR_SECONDS = 0.1  # The helper's route has one more trip between replicas.
MIN_SLOW_ROUND_COUNT = 2
MIN_EXCESS_SECONDS = 1.0  # Of the lags. The last upload's excess is about twice as large.
RETRY_EXCESS_SECONDS = 30.0  # Before a change to a follower that was no faster as the helper.


class RouteSeconds(NamedTuple):
    leader: float
    helper: float


class RouteTimer:
    """Measures one round's collection."""

    def __init__(self, member_count: int, open_time: float) -> None:
        self._open_time = open_time
        self._arrival_times = np.full((member_count, len(Route)), math.inf)  # At the leader.
        self._check_times = np.full(member_count, math.inf)

    def record_arrivals(self, slots: Integers, now: float) -> None:
        """`slots` are from `compute_slots`."""
        self._arrival_times.flat[slots] = now

    def record_checks(self, member_indexes: list[int], now: float) -> None:
        self._check_times[member_indexes] = now

    def measure_routes(self, close_time: float) -> RouteSeconds | None:
        """Return None if a route had too few members."""
        has_arrived = self._arrival_times < math.inf
        rank = max(int(MAX_HOSTILE_SHARE * np.count_nonzero(has_arrived.any(axis=1))), 1)
        has_key = has_arrived[:, Route.HELPER]
        upload_times = self._arrival_times[has_arrived[:, Route.LEADER] & ~has_key, Route.LEADER]
        if min(len(upload_times), int(has_key.sum())) <= rank:
            return None
        check_times = np.minimum(self._check_times[has_key], close_time)
        return RouteSeconds(
            _select_longest(upload_times - self._open_time, rank),
            _select_longest(check_times - self._arrival_times[has_key, Route.HELPER], rank),
        )


class HelperSpeeds:
    """What one leader has measured of one model's helpers."""

    def __init__(self) -> None:
        # By replica ID: the highest ratio of the two routes' times since its last fast round.
        self.slowdowns: defaultdict[int, float] = defaultdict(float)
        self._helper_id: int | None = None
        self._excess_seconds: list[float] = []  # Of its consecutive slow rounds.
        self._change_count = 0

    def start_job(self) -> None:
        self._excess_seconds, self._change_count = [], 0

    def record_round(self, helper_id: int, seconds: RouteSeconds) -> None:
        expected_seconds = seconds.leader + MAX_DETOUR_SECONDS
        slowdown = seconds.helper / expected_seconds
        is_slow = slowdown > MIN_SLOWDOWN
        if helper_id != self._helper_id or not is_slow:
            self._helper_id, self._excess_seconds = helper_id, []
        if is_slow:
            self._excess_seconds.append(seconds.helper - expected_seconds)
        self.slowdowns[helper_id] = max(self.slowdowns[helper_id], slowdown) * is_slow

    def select_successor(self, helper_id: int, candidate_ids: Iterable[int]) -> int | None:
        """Return the candidate that is to replace the helper now, if any."""
        slowdowns = self.slowdowns
        successor_id = min(candidate_ids, key=slowdowns.__getitem__, default=None)
        if successor_id is None or len(self._excess_seconds) < MIN_SLOW_ROUND_COUNT:
            return None
        is_faster = MIN_SLOWDOWN * slowdowns[successor_id] < slowdowns[helper_id]
        min_seconds = MIN_EXCESS_SECONDS if is_faster else RETRY_EXCESS_SECONDS
        is_due = sum(self._excess_seconds) >= min_seconds * 2**self._change_count
        return successor_id if is_due else None

    def record_change(self, successor_id: int) -> None:
        """The successor's last measurement may be outdated, and must not prevent its selection."""
        self.slowdowns[successor_id], self._excess_seconds = 0.0, []
        self._change_count += 1


def _select_longest(seconds: NDArray[np.float64], rank: int) -> float:
    """Return the largest value that remains without the `rank` largest ones."""
    return float(np.sort(seconds)[-1 - rank])
