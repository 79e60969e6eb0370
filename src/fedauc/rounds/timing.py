"""When a round that has its quorum closes, and which members receive its model.

An update counts only in the round of its base version, and the trainer selects each round's kind:

- A *prompt round* waits until the straggler deadline: the time to the quorum, plus that time again
  or `straggler_timeout_seconds` if longer. Among hundreds of members some packet is lost in every
  round, so once the missing members are a negligible tail, the round lasts only a little longer.
- A *waiting round* gives each member `slow_member_timeout_seconds` for its model. At the start of a
  job it also waits for members to connect and to read their files.

A member is *slow* if its last two answers took longer than a prompt round allows. It receives only
the models of waiting rounds, so that it is idle when one opens, unless a quorum needs it.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.protocol.job import JobSpec
from fedauc.rounds.quorum import Quorum

Mask = NDArray[np.bool_]

TAIL_SHARE = 0.03  # Of the members, and of each class's weight.
TAIL_TIME_FACTOR = 1.25


class RoundTimer:
    """Arrays are indexed by member index. Times are in seconds on a monotonic clock."""

    def __init__(self, spec: JobSpec, quorum: Quorum, job_start_time: float, now: float) -> None:
        member_count = len(quorum.is_member)
        self._spec, self._quorum, self._job_start_time = spec, quorum, job_start_time
        self.open_time = now
        self._round_count = 0
        self._is_waiting_round = False
        self._quorum_seconds: float | None = None
        self._tail_seconds = math.inf
        self._prompt_seconds = self._first_round_seconds = spec.straggler_timeout_seconds
        self.is_deferred = np.zeros(member_count, np.bool_)  # Does not receive the round's model.
        self._is_loading = np.ones(member_count, np.bool_)
        self._is_busy = np.zeros(member_count, np.bool_)  # Has not answered its newest model.
        self._model_times = np.full(member_count, now)
        # Each member's last two answer times, newest first; NaN if unknown.
        self._delays = np.full((2, member_count), np.nan)

    def select_deferred_members(
        self, is_waiting_round: bool, is_connected: Mask, now: float
    ) -> None:
        """Set `is_deferred` for the next round, before its model is published."""
        self._prompt_seconds = self._compute_straggler_seconds()
        if self._round_count == 1:
            self._first_round_seconds = self._prompt_seconds
        delays = np.where(self._is_busy, [now - self._model_times, self._delays[0]], self._delays)
        is_slow = self._is_slow(delays) & ~self._is_loading
        self.is_deferred = is_slow & is_connected & (not is_waiting_round)

    def open_round(self, is_waiting_round: bool, now: float) -> None:
        self._round_count += 1
        self._is_waiting_round = is_waiting_round
        self.open_time, self._quorum_seconds, self._tail_seconds = now, None, math.inf
        self._record_models(~self._is_busy & ~self.is_deferred, now)

    def get_deferral_deadline(self) -> float:
        """Return when a round without a quorum must call `send_deferred_models`."""
        return self.open_time + self._prompt_seconds if self.is_deferred.any() else math.inf

    def send_deferred_models(self, now: float) -> None:
        self._record_models(self.is_deferred & ~self._is_busy, now)
        self.is_deferred[:] = False

    def record_model_request(self, member_index: int, now: float) -> None:
        """The member has connected, or its update was refused."""
        if not self.is_deferred[member_index]:
            self._record_models(member_index, now)

    def record_rows_loaded(self, member_index: int, now: float) -> None:
        """Time spent on reading files does not make a member slow."""
        if self._is_loading[member_index]:
            self._is_loading[member_index] = False
            self._model_times[member_index] = now

    def record_answers(self, member_indexes: Sequence[int], now: float) -> None:
        indexes = np.array(member_indexes)
        indexes = indexes[self._is_busy[indexes]]
        delays = np.where(self._is_loading[indexes], np.nan, now - self._model_times[indexes])
        self._delays[:, indexes] = delays, self._delays[0, indexes]
        self._is_busy[indexes] = self._is_loading[indexes] = False

    def compute_close_time(self, is_awaited: Mask, is_connected: Mask, now: float) -> float:
        """Return when to stop waiting for the members in `is_awaited`, given a quorum by `now`."""
        if self._quorum_seconds is None:
            self._quorum_seconds = now - self.open_time
        # In a leader's first round, members are still moving to it.
        is_straggler = is_awaited & (is_connected | (self._round_count == 1))
        is_straggler &= (self._model_times >= self.open_time) & ~self._is_slow(self._delays)
        close_time = self._compute_straggler_deadline(is_straggler, now)
        if self._is_waiting_round:
            deadlines = self._compute_waiting_deadlines(is_connected)
            return float(deadlines[is_awaited].max(initial=close_time))
        return close_time

    def _is_slow(self, delays: NDArray[np.float64]) -> Mask:
        # The first round can close before the workers have sent its model to every member.
        is_inconclusive = np.isnan(delays[1]) & (delays[0] <= 2 * self._first_round_seconds)
        return np.asarray((np.fmin(*delays) > self._prompt_seconds) & ~is_inconclusive)

    def _record_models(self, members: Mask | int, now: float) -> None:
        self._is_busy[members], self._model_times[members] = True, now

    def _compute_waiting_deadlines(self, is_connected: Mask) -> NDArray[np.float64]:
        spec, timeout = self._spec, self._spec.slow_member_timeout_seconds
        # A member may first have to finish an older model. Reconnecting gains no more than that.
        deadlines = np.minimum(self._model_times, self.open_time + timeout) + timeout
        deadlines[self._delays.min(axis=0) > timeout] = -math.inf
        load_deadline = self._job_start_time + spec.load_timeout_seconds
        deadlines[self._is_loading] = np.maximum(deadlines[self._is_loading], load_deadline)
        is_first_answer = np.isnan(self._delays[0]) & ~self._is_loading
        is_first_answer &= self._model_times <= load_deadline
        deadlines[is_first_answer] = self._model_times[is_first_answer] + timeout
        connect_deadline = self._job_start_time + spec.connect_timeout_seconds
        return np.where(is_connected, deadlines, connect_deadline)

    def _compute_straggler_deadline(self, is_straggler: Mask, now: float) -> float:
        if not is_straggler.any():
            return now
        if (
            not self._is_waiting_round
            and self._tail_seconds == math.inf
            and self._quorum.compute_share(is_straggler) <= TAIL_SHARE
        ):
            self._tail_seconds = TAIL_TIME_FACTOR * (now - self.open_time)
        return self.open_time + min(self._compute_straggler_seconds(), self._tail_seconds)

    def _compute_straggler_seconds(self) -> float:
        quorum_seconds = self._quorum_seconds or 0.0
        # A long wait for the quorum, as after an outage, must not double itself. A leader's first
        # quorum waited for connections or files, so it does not predict how long the others take.
        limit_seconds = self._spec.slow_member_timeout_seconds if self._round_count > 1 else 0.0
        extra_seconds = min(quorum_seconds, limit_seconds)
        return quorum_seconds + max(extra_seconds, self._spec.straggler_timeout_seconds)
