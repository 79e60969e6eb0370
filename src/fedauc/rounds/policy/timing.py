"""When a round that has its quorum closes, and which members receive its model.

An update counts only in the round of its base version, and the trainer selects each round's kind:

- A *prompt round* waits until the straggler deadline: while answers keep arriving, but at most as
  long again as the quorum took since the proposal. So a slow link lengthens the round and wastes no
  upload. Among hundreds of members some packet is lost in every round, so once the missing members
  are a negligible tail, the round lasts only a little longer.
  A large member computes longer, and its absence biases the sum. So it has an *allowance* beyond
  that deadline: its share of the rows above an equal share, times `slow_member_timeout_seconds`.
- A *waiting round* gives each member `slow_member_timeout_seconds` for its model. At the start of a
  job it also waits for members to connect and to read their files. A member has
  `connect_timeout_seconds` to return after its disconnection or an election, but never more
  time than it could gain by reconnecting. A handshake is anonymous until it ends, so each one
  restarts that timeout for all members that have just disconnected.
- Either kind also waits for a large member that restarts or is late, while it has credit.
- A new epoch opens a round again. A member that alone kept it open has two timeouts in all epochs.

A member is *slow* if its last two answers took longer than a prompt round allows, or its only
answer twice as long. It receives only the models of waiting rounds, so that it is idle when one
opens, unless a quorum needs it. Its delay may have been transient, so it is measured again after
`REMEASUREMENT_FACTOR` times that delay.

Arrays are indexed by member index. Times are in seconds on a monotonic clock.
"""

import enum
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedauc.protocol.job import JobSpec
from fedauc.rounds.messages.environment import LinkObserver
from fedauc.rounds.policy.credits import WaitCredits
from fedauc.rounds.policy.quorum import Quorum
from fedauc.timeouts import TIMEOUTS

Mask = NDArray[np.bool_]
Seconds = NDArray[np.float64]

TAIL_SHARE = 0.03  # Of the members, and of each class's weight.
TAIL_TIME_FACTOR = 1.25
REMEASUREMENT_FACTOR = 16


@dataclass(frozen=True)
class RoundTimeouts:
    straggler_seconds: float
    slow_member_seconds: float
    connect_seconds: float
    connect_deadline: float
    load_deadline: float

    def __post_init__(self) -> None:
        # Otherwise a waiting round would give a slow member less time than a prompt one.
        assert 0 <= self.straggler_seconds <= self.slow_member_seconds


def create_timeouts(spec: JobSpec, job_start_time: float) -> RoundTimeouts:
    return RoundTimeouts(
        spec.straggler_timeout_seconds,
        max(spec.slow_member_timeout_seconds, spec.straggler_timeout_seconds),
        spec.connect_timeout_seconds,
        job_start_time + spec.connect_timeout_seconds,
        job_start_time + spec.load_timeout_seconds,
    )


class MemberState(enum.IntEnum):
    NEW = 0  # Has neither its rows nor a model.
    LOADING = 1  # Has a model, and reads its files.
    COMPUTING = 2  # Has not answered its newest model.
    IDLE = 3


class MemberTimes:
    def __init__(self, member_count: int) -> None:
        self.states = np.full(member_count, MemberState.NEW, np.int8)
        self.model_times = np.zeros(member_count)
        self.disconnect_times = np.full(member_count, -math.inf)
        self.delay_counts = np.zeros(member_count, np.int64)  # Of the answers that were timed.
        self.usual_delays = np.zeros(member_count)
        self._last_delays = np.zeros(member_count)

    def record_models(self, members: Mask | NDArray[np.int64], now: float) -> None:
        has_rows = self.states[members] >= MemberState.COMPUTING
        self.states[members] = np.where(has_rows, MemberState.COMPUTING, MemberState.LOADING)
        self.model_times[members] = now

    def record_rows_loaded(self, member_index: int, now: float) -> None:
        if self.states[member_index] == MemberState.NEW:
            self.states[member_index] = MemberState.IDLE
        elif self.states[member_index] == MemberState.LOADING:
            self.states[member_index], self.model_times[member_index] = MemberState.COMPUTING, now

    def record_answers(self, indexes: NDArray[np.int64], now: float) -> Seconds:
        """Return the delays of the members whose time for reading files is known."""
        timed = indexes[self.states[indexes] == MemberState.COMPUTING]
        self.usual_delays[timed] = self.predict_usual_delays(timed, now)
        self._last_delays[timed] = now - self.model_times[timed]
        self.delay_counts[timed] += 1
        self.states[indexes] = MemberState.IDLE
        return np.asarray(self._last_delays[timed])

    def predict_usual_delays(self, members: Mask | NDArray[np.int64], now: float) -> Seconds:
        """Return the `usual_delays` that computing members would have if they answered now."""
        delays, has_delay = now - self.model_times[members], self.delay_counts[members] > 0
        return np.where(has_delay, np.minimum(delays, self._last_delays[members]), delays / 2)


@dataclass
class RoundProgress:
    open_time: float
    is_waiting_round: bool
    proposal_seconds: float = 0.0  # For which members had the proposal before `open_time`.
    answer_time: float = -math.inf  # Of the newest answer.
    quorum_seconds: float = math.inf  # This and the next are counted from `open_time`.
    tail_seconds: float = math.inf
    # The longest pause between answers that the speed of the members or of the link explains.
    expected_gap_seconds: float = 0.0
    is_missing_from_attempt: Mask | None = None  # Set if the round repeats a closed attempt.
    handshake_time: float = -math.inf  # See `LinkObserver`.
    attempt_time: float = -math.inf  # When that attempt ended. New epochs do not change it.
    # Since when each member has been awaited, if an earlier epoch of the round had its quorum.
    earlier_wait_times: Seconds | float = math.inf


@dataclass(frozen=True)
class EpochWaits:
    """What the job's next epoch under the same leader continues from."""

    quorum_seconds: float  # Of the newest round that has had a quorum.
    round_key: tuple[int, int]  # The open round's base version, and the index of its repetition.
    wait_times: Seconds  # See `RoundProgress.earlier_wait_times`.
    spent_seconds: Seconds  # Of each member's credit.


def compute_straggler_deadline(timeouts: RoundTimeouts, progress: RoundProgress) -> float:
    quorum_time = progress.open_time + progress.quorum_seconds
    gap_seconds = max(progress.expected_gap_seconds, timeouts.straggler_seconds)
    return min(
        max(progress.answer_time, quorum_time) + gap_seconds,
        quorum_time
        + max(progress.proposal_seconds + progress.quorum_seconds, timeouts.straggler_seconds),
    )


def compute_waiting_deadlines(
    timeouts: RoundTimeouts, open_time: float, times: MemberTimes
) -> Seconds:
    """Return until when a waiting round waits for each connected member."""
    seconds, load_deadline = timeouts.slow_member_seconds, timeouts.load_deadline
    # A member may first have to finish an older model. Reconnecting gains no more than that.
    start_times = np.minimum(times.model_times, open_time + seconds)
    has_just_loaded = (times.delay_counts == 0) & (times.model_times <= load_deadline)
    deadlines = np.where(has_just_loaded, times.model_times, start_times) + seconds
    deadlines[(times.delay_counts > 1) & (times.usual_delays > seconds)] = -math.inf
    lacks_rows = times.states < MemberState.COMPUTING
    return np.where(lacks_rows, np.maximum(start_times + seconds, load_deadline), deadlines)


def compute_round_deadline(
    timeouts: RoundTimeouts,
    progress: RoundProgress,
    times: MemberTimes,
    is_awaited: Mask,
    is_straggler: Mask,
    is_connected: Mask,
    allowances: Seconds,
) -> float:
    """Return when a round that has its quorum stops waiting for the members in `is_awaited`."""
    deadline = progress.open_time
    if is_straggler.any():
        tail_seconds = TAIL_TIME_FACTOR * (progress.proposal_seconds + progress.tail_seconds)
        tail_deadline = progress.open_time - progress.proposal_seconds + tail_seconds
        allowance = float(allowances[is_straggler & is_connected].max(initial=0))
        deadline = min(compute_straggler_deadline(timeouts, progress) + allowance, tail_deadline)
        if not (is_straggler & is_connected).any():  # No upload is in progress.
            last_time = max(progress.answer_time, progress.open_time + progress.quorum_seconds)
            deadline = min(deadline, last_time + timeouts.slow_member_seconds)
    if not progress.is_waiting_round:
        return deadline
    deadlines = compute_waiting_deadlines(timeouts, progress.open_time, times)
    total_deadlines = progress.earlier_wait_times + 2 * timeouts.slow_member_seconds
    has_rows = times.states >= MemberState.COMPUTING
    deadlines = np.minimum(deadlines, np.where(has_rows, total_deadlines, math.inf))
    max_deadline = progress.open_time + 2 * timeouts.slow_member_seconds
    if (is_missing := progress.is_missing_from_attempt) is not None:
        # These may first finish the attempt's model, and no `Refusal` reports when they do.
        min_deadline = progress.attempt_time + 2 * timeouts.slow_member_seconds
        deadlines[is_missing] = deadlines[is_missing].clip(min=min_deadline)
    max_handshake_times = times.disconnect_times + TIMEOUTS.handshake_seconds
    handshake_times = np.minimum(progress.handshake_time, max_handshake_times)
    start_times = np.maximum(times.disconnect_times, handshake_times)
    reconnect_deadlines = (start_times + timeouts.connect_seconds).clip(max=max_deadline)
    reconnect_deadlines[deadlines == -math.inf] = -math.inf  # Too slow even if connected.
    reconnect_deadlines = np.maximum(reconnect_deadlines, timeouts.connect_deadline)
    deadlines = np.where(is_connected, deadlines, reconnect_deadlines)
    return float(deadlines[is_awaited].max(initial=deadline))


class RoundTimer:
    def __init__(
        self, spec: JobSpec, quorum: Quorum, link: LinkObserver, job_start_time: float, now: float
    ) -> None:
        member_count = len(quorum.is_member)
        self.is_deferred = np.zeros(member_count, np.bool_)  # Does not receive the round's model.
        self.omits_terms = np.zeros(member_count, np.bool_)  # In the newest announced round.
        self._timeouts, self._quorum = create_timeouts(spec, job_start_time), quorum
        self._link, self._times = link, MemberTimes(member_count)
        self.credits = WaitCredits(spec, quorum)
        self._has_connected = np.zeros(member_count, np.bool_)
        self._progress, self._proposal_time = RoundProgress(now, False), math.inf
        self.newest_quorum_seconds = 0.0  # Of the newest round that has had a quorum.
        self._delays: list[Seconds] = []  # Of each first answer in the open round with all terms.
        self._has_answered = np.zeros(member_count, np.bool_)
        self._prompt_seconds = self._timeouts.straggler_seconds  # What the last round allowed.

    def select_deferred_members(
        self, is_waiting_round: bool, is_connected: Mask, now: float
    ) -> None:
        """Set `is_deferred` for the next round, before its model is published."""
        times, progress, self._proposal_time = self._times, self._progress, now
        if (deadline := compute_straggler_deadline(self._timeouts, progress)) < math.inf:
            self._prompt_seconds = deadline - progress.open_time
        delays, is_computing = times.usual_delays.copy(), times.states == MemberState.COMPUTING
        delays[is_computing] = times.predict_usual_delays(is_computing, now)
        allowances = self._compute_allowances() + self.credits.compute_sustained_seconds()
        is_slow = delays > self._prompt_seconds + allowances
        is_outdated = ~is_computing & (now > times.model_times + REMEASUREMENT_FACTOR * delays)
        self.is_deferred = is_slow & ~is_outdated & is_connected & (not is_waiting_round)

    def get_round_seconds(self) -> tuple[float, float]:
        """Return `Proposal.round_seconds`. Members compute from the proposal on."""
        seconds = self._progress.proposal_seconds + self._prompt_seconds
        return seconds, self._timeouts.slow_member_seconds

    def open_round(self, is_waiting_round: bool, now: float) -> None:
        # A commit that an outage delayed must not lengthen the next round by as much.
        seconds = min(max(now - self._proposal_time, 0), self._timeouts.slow_member_seconds)
        self._progress, self._delays = RoundProgress(now, is_waiting_round, seconds), []
        self._has_answered[:] = False
        self.credits.open_round()
        self._send_models(~self.is_deferred, now)

    def record_closed_attempt(self, member_indexes: list[int], attempt_time: float) -> None:
        """The open round repeats an attempt that had the updates of `member_indexes`."""
        self._progress.attempt_time = attempt_time
        self._progress.is_missing_from_attempt = np.ones_like(self._has_answered)
        self._progress.is_missing_from_attempt[member_indexes] = False

    def list_wait_times(self, is_awaited: Mask) -> Seconds:
        """Return the `earlier_wait_times` of this round's next epoch."""
        progress, times = self._progress, self._times
        is_late = is_awaited & (times.states == MemberState.COMPUTING)
        start_times = np.maximum(times.model_times, progress.open_time)
        start_times[~is_late | (progress.quorum_seconds == math.inf)] = math.inf
        return np.where(is_awaited, np.minimum(start_times, progress.earlier_wait_times), math.inf)

    def restore_wait_times(self, wait_times: Seconds) -> None:
        self._progress.earlier_wait_times = wait_times

    def get_deferral_deadline(self) -> float:
        """Return when a round without a quorum must call `send_deferred_models`."""
        is_needed = self.is_deferred.any()
        return self._progress.open_time + self._prompt_seconds if is_needed else math.inf

    def send_deferred_models(self, now: float) -> None:
        self._send_models(self.is_deferred, now)
        self.is_deferred[:] = False

    def record_model_requests(self, member_indexes: Sequence[int], now: float) -> None:
        """The members have connected, or their updates were refused."""
        indexes = np.array(member_indexes, np.int64)
        self._has_connected[indexes] = True
        self._times.record_models(indexes[~self.is_deferred[indexes]], now)

    def record_disconnection(self, member_index: int, now: float) -> None:
        self._times.disconnect_times[member_index] = now

    def record_rows_loaded(self, member_index: int, now: float) -> None:
        """Time spent on reading files does not make a member slow."""
        self._times.record_rows_loaded(member_index, now)

    def record_answers(self, member_indexes: Sequence[int], now: float) -> None:
        indexes = np.array(member_indexes, np.int64)
        # Neither one member's repeated answers nor those without an upload may decide the median.
        is_sample = ~(self._has_answered[indexes] | self.omits_terms[indexes])
        self._has_answered[indexes] = True
        self._times.record_answers(indexes[~is_sample], now)
        self._delays.append(self._times.record_answers(indexes[is_sample], now))
        self._progress.answer_time = now

    def compute_close_time(self, is_awaited: Mask, is_connected: Mask, now: float) -> float:
        """Return when to stop waiting for the members in `is_awaited`, given a quorum by `now`."""
        times, progress = self._times, self._progress
        if progress.quorum_seconds == math.inf:
            self._record_quorum(now)
        progress.handshake_time = self._link.get_handshake_time()
        # A member that has never connected may still be moving to a new leader.
        is_straggler = is_awaited & (is_connected | ~self._has_connected)
        is_straggler &= times.model_times >= progress.open_time
        allowances = self._compute_allowances()
        is_straggler &= times.usual_delays <= self._prompt_seconds + allowances
        if (
            not progress.is_waiting_round
            and progress.tail_seconds == math.inf
            and self._quorum.compute_share(is_straggler) <= TAIL_SHARE
        ):
            progress.tail_seconds = now - progress.open_time
        deadline = compute_round_deadline(
            self._timeouts, progress, times, is_awaited, is_straggler, is_connected, allowances
        )
        is_expected = is_awaited & self._has_connected & ~self.is_deferred
        absence_times = np.where(is_connected, math.inf, times.model_times)
        return self.credits.extend_deadline(deadline, is_expected, absence_times, now)

    def _compute_allowances(self) -> Seconds:
        return self._timeouts.slow_member_seconds * self._quorum.compute_excess_shares()

    def _record_quorum(self, now: float) -> None:
        self._progress.quorum_seconds = now - self._progress.open_time
        if (delays := np.concatenate([[], *self._delays])).size:
            # An outage must not double itself. It leaves the link idle, and delays only one round.
            max_seconds = max(self.newest_quorum_seconds, self._timeouts.slow_member_seconds)
            max_seconds = math.inf if self._link.is_slow() else max_seconds
            self._progress.expected_gap_seconds = min(float(np.median(delays)), max_seconds)
        self.newest_quorum_seconds = self._progress.quorum_seconds

    def _send_models(self, is_recipient: Mask, now: float) -> None:
        is_free = np.isin(self._times.states, [MemberState.NEW, MemberState.IDLE])
        self._times.record_models(is_recipient & is_free, now)
