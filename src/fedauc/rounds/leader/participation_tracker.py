"""Which of a job's members are connected, have declined or have reported, and whom to wait for."""

import math
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import Integers
from fedauc.protocol.member_messages import Decline, RoundModel
from fedauc.protocol.operator_messages import Job, JobStatus
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.worker_messages import Propose, SendDeferredModels
from fedauc.rounds.policy.quorum import MAX_NAMED_MEMBERS, Quorum, join_names
from fedauc.rounds.policy.timing import EpochWaits, RoundTimer
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.records import JobStarted, RoundRepeated
from fedauc.screening.interface import Finding
from fedauc.training.contract.interface import TrainingError

OVERDUE_SECONDS = 1.0  # The status explains a round that has counted no update for longer.


class ParticipationTracker:
    """Arrays are indexed by member index."""

    def __init__(self, environment: Environment, state: ModelState, job: JobStarted) -> None:
        self._environment, self._state, self._job = environment, state, job
        self._get_time = environment.get_monotonic_time
        self.quorum = Quorum(job.spec, job.plan.row_ceilings, job.members, state.usual_row_counts)
        now = self._get_time()
        job_start_time = now - max(0, environment.get_wall_time() - job.submitted_at)
        self._timer = RoundTimer(
            job.spec, self.quorum, environment.link_observer, job_start_time, now
        )
        self._is_connected = np.zeros(len(job.plan.row_ceilings), np.bool_)
        self._is_excluded = np.zeros_like(self._is_connected)
        self._has_reported = np.zeros_like(self._is_connected)
        self._progress_time = now  # Of the open round's start or its newest report.
        self._declines: dict[int, str] = {}
        self._round_key = 0, 0
        self.awaits_connection = False  # The round has its quorum, but stays open for that.
        self.refusals: dict[int, str] = {}  # Why an update of the open round was malformed.
        self.update_members()
        updates = [update for update in state.accepted.values() if update.job_id == job.job_id]
        self.record_reports(
            np.array([update.member_index for update in updates], np.int64),
            np.array([update.row_counts for update in updates], np.int64).reshape(-1, 2),
        )
        for update in updates:
            self._timer.record_rows_loaded(update.member_index, now)
        # A previous leader may have deferred some models.
        environment.broadcast_message(SendDeferredModels())

    def restore_times(
        self, get_disconnect_time: Callable[[str], float], waits: EpochWaits | None
    ) -> None:
        """Continue the waits of the job's earlier epochs, once the round is open."""
        if waits:
            self._timer.newest_quorum_seconds = waits.quorum_seconds
            self._timer.credits.spent_seconds = waits.spent_seconds
        if waits and waits.round_key == self._round_key:
            self._timer.restore_wait_times(waits.wait_times)
        for name, member_index in self._job.members.items():
            self._timer.record_disconnection(member_index, get_disconnect_time(name))

    def get_waits(self) -> EpochWaits:
        timer = self._timer
        waits = timer.list_wait_times(~self._has_reported), timer.credits.spent_seconds
        return EpochWaits(timer.newest_quorum_seconds, self._round_key, *waits)

    def update_members(self) -> None:
        active_members, members = self._state.list_active_members(), self._job.members
        self.quorum.set_members([members[name] for name in members if name in active_members])

    def add_subscribers(self, subscribers: Iterable[tuple[str, Decline | None]]) -> None:
        """Each pair is a member's name and its newest decline. A member may be added again."""
        new_indexes = []
        for name, decline in subscribers:
            if (member_index := self._job.members.get(name)) is None:
                continue
            if not self._is_connected[member_index]:
                self._is_connected[member_index] = True
                new_indexes.append(member_index)
            if decline and decline.job_id == self._job.job_id:
                self._declines[member_index] = decline.reason
            else:
                self._declines.pop(member_index, None)
        self._timer.record_model_requests(new_indexes, self._get_time())

    def remove_subscriber(self, name: str) -> None:
        if name in self._job.members:
            self._is_connected[self._job.members[name]] = False
            self._timer.record_disconnection(self._job.members[name], self._get_time())

    def record_rows_loaded(self, name: str, job_id: int) -> None:
        if job_id == self._job.job_id and name in self._job.members:
            self._timer.record_rows_loaded(self._job.members[name], self._get_time())

    def record_due_terms(self, is_due: NDArray[np.bool_] | bool) -> None:
        """`is_due` is that of the open round's `SumRequest`."""
        shape = len(self._is_connected), 2
        self._timer.omits_terms[:] = ~np.broadcast_to(is_due, shape).all(axis=1)

    def record_answers(self, member_indexes: list[int]) -> None:
        """The members have sent updates, whether or not these will count."""
        self._timer.record_answers(member_indexes, self._get_time())

    def record_model_request(self, member_index: int) -> None:
        self._timer.record_model_requests([member_index], self._get_time())

    def record_reports(self, member_indexes: Integers, row_counts: Integers) -> None:
        """The members' updates count for the open round's quorum. `row_counts` is [count, 2]."""
        if not self._has_reported[member_indexes].all():
            self._progress_time = self._get_time()
        self._has_reported[member_indexes] = True
        self.quorum.declare_row_counts(member_indexes, row_counts)

    def open_round(self, is_waiting_round: bool, previous_findings: list[Finding]) -> None:
        self._is_excluded[:] = self._has_reported[:] = False
        self.refusals = {}
        self._round_key = self._state.version, self._state.job_state.repetition_index
        for finding in previous_findings:
            self._is_excluded[finding.member_index] |= finding.action == "excluded"
        self._progress_time = self._get_time()
        self._timer.open_round(is_waiting_round, self._progress_time)

    def record_repetition(self, record: RoundRepeated, attempt_time: float) -> None:
        member_indexes = [update.member_index for update in record.attempt.updates]
        self._timer.record_closed_attempt(member_indexes, attempt_time)

    def advance_round(self) -> float | None:
        """Return when to call this next at the latest, or None if the round may close.

        Raises `TrainingError` if the round can never have a quorum.
        """
        now = self._get_time()
        close_time = self._compute_close_time(now)
        self.awaits_connection = now < close_time < math.inf and bool(
            (self.quorum.is_member & ~self._is_connected).any()
        )
        if close_time < math.inf:
            return close_time if close_time > now else None
        if self._timer.get_deferral_deadline() <= now:  # The quorum may need the slow members.
            self._timer.send_deferred_models(now)
            self._environment.broadcast_message(SendDeferredModels())
        return self._timer.get_deferral_deadline()

    def select_deferred_members(self, is_waiting_round: bool) -> None:
        self._timer.select_deferred_members(is_waiting_round, self._is_connected, self._get_time())

    def list_deferred_members(self) -> set[int]:
        """Return the slow members that must not receive the newest model."""
        return set(np.flatnonzero(self._timer.is_deferred).tolist())

    def create_proposal(self, iterate: RoundModel) -> Propose:
        return Propose(iterate, self.list_deferred_members(), self._timer.get_round_seconds())

    def list_refusals(self) -> list[Finding]:
        return [
            Finding(member_index, "excluded", f"malformed update: {reason}")
            for member_index, reason in self.refusals.items()
            if not self._has_reported[member_index]
        ]

    def list_declines(self) -> dict[str, str]:
        """Return the reason of each member that has declined the job, by its name."""
        return {self._state.roster[index].name: reason for index, reason in self._declines.items()}

    def get_status(self, job: Job, is_collecting: bool) -> JobStatus:
        roster, declines = self._state.roster, self.list_declines()
        missing_indexes = np.flatnonzero(self.quorum.is_member & ~self._has_reported)
        is_overdue = is_collecting and self._get_time() - self._progress_time >= OVERDUE_SECONDS
        if not (is_overdue and missing_indexes.size):
            return JobStatus(job, declined_members=declines)
        missing_members = [roster[index].name for index in missing_indexes]
        return JobStatus(job, self._describe_wait(), missing_members, declines)

    def _describe_wait(self) -> str:
        quorum = self.quorum
        if (shortfall := quorum.find_shortfall(self._has_reported)) is None:
            return "waiting for slow members"
        is_expected = quorum.is_member & self._is_connected & ~self._has_reported
        is_expected[[*self._declines, *self.refusals]] = False
        possible_count = np.count_nonzero(is_expected | self._has_reported)
        if is_expected.any() and possible_count >= quorum.required_count:
            return f"waiting for connected members: updates from {shortfall}"
        return f"no quorum: updates from {shortfall}{self._describe_refusals()}"

    def _describe_refusals(self) -> str:
        if not (findings := self.list_refusals()):
            return ""
        names = [self._state.roster[finding.member_index].name for finding in findings]
        return f"; refused: {join_names(names)} ({names[0]} sent a {findings[0].reason})"

    def _compute_close_time(self, now: float) -> float:
        quorum = self.quorum
        answer_count = (
            np.count_nonzero(self._has_reported) + len(self._declines) + len(self.refusals)
        )
        if answer_count < quorum.required_count <= quorum.member_count:
            return math.inf
        is_awaited = quorum.is_member & ~self._has_reported
        is_awaited[[*self._declines, *self.refusals]] = False
        if quorum.find_shortfall(self._has_reported):
            if not is_awaited.any():
                raise TrainingError(self._explain_failure())
            return math.inf
        is_awaited &= ~self._is_excluded
        return self._timer.compute_close_time(is_awaited, self._is_connected, now)

    def _explain_failure(self) -> str:
        shortfall = self.quorum.find_shortfall(self._has_reported)
        message = f"every member has answered, but there are updates from {shortfall}"
        message += self._describe_refusals()
        if self._declines:
            names = [self._state.roster[index].name for index in sorted(self._declines)]
            message += (
                f". {len(names)} declined the job, among them "
                f"{', '.join(names[:MAX_NAMED_MEMBERS])}; "
                f"{names[0]} reports: {self._declines[min(self._declines)]}"
            )
        return message
