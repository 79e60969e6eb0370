"""One model's state machine on a replica: it starts the queued jobs, and leads the running one.

Runtimes share only the log and the workers, so no job waits for a job of another model. A runtime
starts or restarts its rounds only after every entry that was in the log when they stopped has been
applied, so a round never depends on an uncommitted record.

An error in a job's work ends that job with its reason, and never the replica: the next leader
would meet the same error.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Literal, Protocol

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from fedauc.protocol.audit import Author
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Decline
from fedauc.protocol.operator_messages import AnnounceJob, Job, JobStatus
from fedauc.replication.contract.interface import EntryUnavailableError, ReplicatedLog
from fedauc.rounds.leader.driver import MAX_FAILURE_LENGTH, describe_job_failure
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.evaluation_driver import EvaluationDriver, Refinement
from fedauc.rounds.leader.job_driver import JobDriver
from fedauc.rounds.leader.job_leader import JobLeader
from fedauc.rounds.leader.participation_tracker import ParticipationTracker
from fedauc.rounds.leader.report_collector import ReportCollector
from fedauc.rounds.leader.submission import QueuedStart, create_announcement
from fedauc.rounds.leader.sum_round import EpochContext
from fedauc.rounds.leader.training_driver import TrainingDriver
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import RoleFailure, RoleReply, RoleResult
from fedauc.rounds.messages.worker_messages import Failure, MemberReport, Presence, RoundMessage
from fedauc.rounds.policy.helper_speed import HelperSpeeds
from fedauc.rounds.policy.promotion import prepare_review
from fedauc.rounds.policy.quorum import describe_missed_deadline
from fedauc.rounds.replica.log_waits import LogWaits
from fedauc.rounds.replica.model_feed import ModelFeed
from fedauc.rounds.replica.worker_directory import WorkerDirectory
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import (
    DecodedRecord,
    EvaluationCommitted,
    JobAborted,
    JobQueued,
    Record,
    RoundRepeated,
    VersionCommitted,
)
from fedauc.training.contract.interface import TrainingError

MIN_TIMER_SECONDS = 0.01  # The two clocks round differently.
# While a daily job is queued, a trial ends after so long without a version: if it has no quorum,
# and in any case.
TRIAL_YIELD_SECONDS, MAX_TRIAL_ROUND_SECONDS = 10.0, 120.0
MAX_QUEUED_SECONDS = 1800.0  # A trial that makes progress delays that job by at most this.
TRIAL_CHECK_SECONDS = 1.0
# An outage is no fault of a job, so it has this long for a version after one, or an election.
RESUMPTION_SECONDS = 600.0

AbortState = Literal["failed", "cancelled"]


class Proposer(Protocol):
    """The part of `Coordinator` that a runtime uses."""

    serving_term: int
    log_waits: LogWaits
    round_ids: Iterator[int]  # Shared, so that no two models have the same round or epoch ID.

    def propose_record(self, record: Record) -> int: ...

    def list_proposals(self) -> list[Record]: ...

    def has_pending_change(self) -> bool: ...


class ModelRuntime:
    def __init__(
        self,
        environment: Environment,
        log: ReplicatedLog,
        state: ModelState,
        workers: WorkerDirectory,
        proposer: Proposer,
    ) -> None:
        """`environment` is from `Environment.select_model`."""
        self.state, self.record_reader = state, RecordReader(log, state)
        self.feed = ModelFeed(environment, state, self.record_reader, workers)
        self.committed_version: VersionCommitted | None = None  # Until the caller takes it.
        self._environment, self._log = environment, log
        self._workers, self._proposer = workers, proposer
        self._deadline = math.inf
        self._reports = ReportCollector(0)
        # When the job's start or newest version was applied. None if it predates this process.
        self._advance_time: float | None = None
        self._queue_times: dict[int, float] = {}  # The same for each queued job, by its ID.
        self._term_start_time = -math.inf
        self._is_wait_unrecorded = False  # Whether this term has not yet waited for a connection.
        self._barrier_index = 0  # Rounds wait until this index is applied.
        self._leader: JobLeader | None = None
        self._start: QueuedStart | None = None
        self._epochs = Epochs(environment, 0, HelperSpeeds())
        self._is_epoch_unused = False  # Started for an announced job, and has had no leader.
        self._abort: JobAborted | None = None
        self._repetition: tuple[RoundRepeated, float] | None = None  # And when it was applied.
        self._refinement: Refinement | None = None  # Of the evaluation that `_epochs` serves.

    def get_deadline(self) -> float:
        if self._leader is None:
            return self._deadline
        return min(self._deadline, self._leader.deadline, self._epochs.deadline)

    def get_job_status(self, job: Job) -> JobStatus:
        if self._leader and job.state == "running":
            return self._leader.get_status(job)
        if job.state == "queued":
            blocker = self.state.get_running_job() or self.state.get_next_job() or job
            if blocker.job_id != job.job_id:
                return JobStatus(job, f"queued behind job {blocker.job_id} of the same model")
        return JobStatus(job)

    def has_pending_abort(self) -> bool:
        job = self.state.get_running_job()
        return bool(job and self._abort and self._abort.job_id == job.job_id)

    def announce_job(self, request: AnnounceJob, job_id: int) -> None:
        """Let the members read their files, and select the helper, during the submission."""
        self._environment.broadcast_message(create_announcement(request, job_id, self.state))
        # Members may decline a single replica's key, and only a running job records that.
        if len(self._environment.replica_ids) > 1:
            self._start_epoch(job_id)

    def abort_job(
        self, job_id: int, state: AbortState, reason: str, author: Author | UnsetType = UNSET
    ) -> None:
        """Has no effect unless the job is running."""
        job = self.state.get_running_job()
        if job and job.job_id == job_id and not self.has_pending_abort():
            missing_members = self.get_job_status(job).missing_members
            reason = reason[:MAX_FAILURE_LENGTH]
            refusals = self._leader.participation.list_refusals() if self._leader else []
            self._abort = JobAborted(
                job_id, state, reason, missing_members, refusals, author=author
            )
            self.stop_rounds()

    def handle_new_worker_host(self) -> None:
        self._is_epoch_unused = False  # Only a `JobLeader` repeats the key for a new host.

    def handle_worker_message(
        self, worker_index: int, message: Presence | MemberReport | Failure | RoundMessage
    ) -> None:
        match message:
            case Presence():
                self._set_presence(message)
            case MemberReport(name, report):
                self._collect_report(name, report)
                if self._leader:
                    self._leader.participation.record_rows_loaded(name, report.job_id)
            case Failure():
                self.abort_job(message.job_id, "failed", message.reason)
            case _ if self._leader:
                with self._fail_job_on_error(self._epochs.job_id):
                    self._leader.handle_message(worker_index, message)

    def handle_role_reply(self, peer_id: int, message: RoleReply) -> None:
        if (self._leader or self._is_epoch_unused) and message.epoch_id == self._epochs.epoch_id:
            self._epochs.record_reply(peer_id, message)
            if isinstance(message, RoleFailure):
                self.abort_job(self._epochs.job_id, "failed", message.reason)
            elif self._leader and isinstance(message, RoleResult):
                with self._fail_job_on_error(self._epochs.job_id):
                    self._leader.handle_role_result(message)

    def start_term(self) -> None:
        self._term_start_time = self._environment.get_monotonic_time()
        self._is_wait_unrecorded = True
        self.feed.start_term()

    def end_term(self) -> None:
        self._abort, self._refinement, self._deadline = None, None, math.inf
        self._reports = ReportCollector(0)
        self._epochs = Epochs(self._environment, 0, HelperSpeeds())
        self.stop_rounds()

    def stop_rounds(self) -> None:
        self._close_leader()
        self.committed_version, self._is_epoch_unused, self._start = None, False, None
        self._barrier_index = self._log.get_status().last_index

    def interrupt_rounds(self) -> None:
        """Stop the rounds if they run, but keep the epoch of an announced job."""
        self._deadline, self._start = math.inf, None
        if self._leader:
            self.stop_rounds()
        self._barrier_index = self._log.get_status().last_index

    def observe_record(self, record: DecodedRecord, log_index: int, is_new: bool) -> None:
        """`record` is this model's, and has been applied. It `is_new` since the process's start."""
        unawaited_members = self.feed.unawaited_members
        self.feed.observe_record(record, bool(self._proposer.serving_term))
        if self._leader and unawaited_members and not self.feed.unawaited_members:
            self._leader.participation.restore_times(self.feed.get_disconnect_time, None)
        if self.state.job_state.snapshot_index == log_index:
            self._advance_time = self._environment.get_monotonic_time() if is_new else None
            self._repetition = None
        if isinstance(record, JobQueued) and is_new:
            times = self._queue_times | {record.job_id: self._environment.get_monotonic_time()}
            self._queue_times = {key: times[key] for key in times.keys() & self.state.queue.keys()}
        if isinstance(record, RoundRepeated) and self._leader:
            self.stop_rounds()
            self._repetition = record, self._environment.get_monotonic_time()
        if isinstance(record, EvaluationCommitted):
            self._close_leader()
        if isinstance(record, VersionCommitted):
            self.record_reader.cache_snapshot(log_index, record.snapshot)
            self.committed_version = record
            self._epochs.record_commit(record.snapshot.is_final)
            if record.snapshot.is_final:
                self._close_leader()

    def update_workers(self) -> None:
        self.feed.send_job()
        if self._proposer.serving_term:
            self.feed.publish_state(self._leader)

    def lead_job(self, applied_index: int) -> None:
        """Do what is due. The workers must have the state as of `applied_index`."""
        self._deadline = math.inf
        job, next_job = self.state.get_running_job(), self.state.get_next_job()
        is_ready = self._proposer.serving_term and applied_index >= self._barrier_index
        if is_ready and self._abort and self.has_pending_abort():
            self._propose_record(self._abort)
            self.stop_rounds()
        elif is_ready and job:
            with self._fail_job_on_error(job.job_id):
                self._run_rounds(job)
        elif is_ready and next_job:
            with self._fail_job_on_error(next_job.job_id):
                self._start_queued_job(next_job)
        elif self._is_epoch_unused:
            self._epochs.select_helper()  # A failure meanwhile is detected once the job runs.

    @contextmanager
    def _fail_job_on_error(self, job_id: int) -> Iterator[None]:
        try:
            yield
        except EntryUnavailableError:
            raise
        except Exception as error:
            reason, self._deadline = describe_job_failure(job_id, error), -math.inf
            if self._start and self._start.job_id == job_id:
                self._start.record = JobAborted(job_id, "failed", reason)
            else:
                self.abort_job(job_id, "failed", reason)

    def _close_leader(self) -> None:
        if self._leader:
            self._epochs.waits = self._leader.participation.get_waits()
            self._leader.close()
        self._leader = None

    def _start_queued_job(self, job: Job) -> None:
        if self._start is None or self._start.job_id != job.job_id:
            self._start = QueuedStart(self._environment, self.state, self.record_reader, job)
        self._deadline = self._start.advance_state()
        # A pending record may cancel the job, or queue one that goes first.
        if self._start.record and not self._proposer.has_pending_change():
            self._proposer.propose_record(self._start.record)
            self.stop_rounds()

    def _start_epoch(self, job_id: int) -> None:
        if self._epochs.job_id != job_id:
            self._epochs = Epochs(self._environment, job_id, self._epochs.speeds)
            self._refinement = None
        index = self.state.job_state.repetition_index if self.state.get_running_job() else 0
        self._epochs.repeated_model = self.feed.create_model(index) if index else None
        if self._refinement:
            model = self.feed.create_model(self.state.job_state.snapshot_index)
            broadcast = self._refinement.encode_broadcast()
            self._epochs.repeated_model = model and replace(model, broadcast=broadcast)
        self._epochs.start_epoch((self._proposer.serving_term, next(self._proposer.round_ids)))
        self._is_epoch_unused = True

    def _create_leader(self, job: Job) -> JobLeader:
        if not (self._is_epoch_unused and self._epochs.job_id == job.job_id):
            self._start_epoch(job.job_id)
        self._is_epoch_unused = False
        record = self.record_reader.read_job(job)
        context = EpochContext(
            self._environment,
            self.state,
            self.record_reader,
            record,
            {index: name for name, index in record.members.items()},
            self._epochs,
            ParticipationTracker(self._environment, self.state, record),
            self._proposer.round_ids,
            self._propose_record,
            self.feed.stage_updates,
        )
        if job.evaluated_version:
            get_report = self._get_reports().get_report
            driver: JobDriver = EvaluationDriver(
                context, self._refinement, self._refine_bins, get_report
            )
        else:
            driver = TrainingDriver(context, self._prepare_review)
        leader = JobLeader(context, driver)
        leader.participation.restore_times(self.feed.get_disconnect_time, self._epochs.waits)
        if self._repetition:
            leader.participation.record_repetition(*self._repetition)
        leader.participation.add_subscribers(self.feed.list_subscribers())
        return leader

    def _refine_bins(self, refinement: Refinement) -> None:
        self._refinement, self._epochs.is_broken = refinement, True

    def _run_rounds(self, job: Job) -> None:
        self._leader = self._leader or self._create_leader(job)
        self._epochs.advance_state()
        if self._epochs.is_broken:
            self.stop_rounds()
            self._deadline = -math.inf
            return
        self._leader.advance_state()
        if self._is_wait_unrecorded and self._leader.participation.awaits_connection:
            self._is_wait_unrecorded = False
            self._propose_reports()  # See `ModelFeed.observe_record`.
        self._check_deadlines(job)
        if self.has_pending_abort() or self._epochs.is_broken:
            self._deadline = -math.inf

    def _check_deadlines(self, job: Job) -> None:
        now = self._environment.get_monotonic_time()
        if self._get_reports().deadline <= now:
            self._propose_reports()
        open_seconds = self._measure_age(self._advance_time, job.advanced_at)
        limit_seconds = job.round_deadline_seconds
        outage_time = self._proposer.log_waits.get_outage_time(now, limit_seconds)
        served_seconds = now - max(self._term_start_time, outage_time)
        remaining_seconds = max(
            limit_seconds - open_seconds, min(limit_seconds, RESUMPTION_SECONDS) - served_seconds
        )
        self._deadline = self._get_reports().deadline
        if self._has_proposed_result(job):
            return  # Only its commit is late, as in an outage of the archive.
        if remaining_seconds <= 0:
            raise TrainingError(describe_missed_deadline(self.get_job_status(job)))
        self._deadline = min(self._deadline, now + max(remaining_seconds, MIN_TIMER_SECONDS))
        if job.is_trial and (next_job := self.state.get_next_job()) and not next_job.is_trial:
            self._deadline = min(self._deadline, now + TRIAL_CHECK_SECONDS)
            queue_time = self._queue_times.get(next_job.job_id)
            queued_seconds = self._measure_age(queue_time, next_job.submitted_at)
            if queued_seconds >= MAX_QUEUED_SECONDS:
                self._yield_trial(job, next_job, f"delayed that job for {queued_seconds:.0f} s")
            elif min(open_seconds, served_seconds) >= TRIAL_YIELD_SECONDS:
                cause = f"no version for {open_seconds:.0f} s"
                if self.get_job_status(job).waiting_reason.startswith("no quorum"):
                    self._yield_trial(job, next_job, f"{cause}, and no quorum")
                elif open_seconds >= MAX_TRIAL_ROUND_SECONDS:
                    self._yield_trial(job, next_job, cause)

    def _measure_age(self, monotonic_time: float | None, wall_time: float) -> float:
        if monotonic_time is None:  # Only the wall clock spans this replica's restart.
            return self._environment.get_wall_time() - wall_time
        return self._environment.get_monotonic_time() - monotonic_time

    def _has_proposed_result(self, job: Job) -> bool:
        return any(
            isinstance(record, VersionCommitted | EvaluationCommitted)
            and record.job_id == job.job_id
            for record in self._proposer.list_proposals()
        )

    def _yield_trial(self, trial: Job, next_job: Job, cause: str) -> None:
        reason = f"the trial yielded to job {next_job.job_id}, because it had {cause}"
        environment = self._environment
        name, serial = str(environment.replica_id), environment.get_certificate_serial()
        author = Author("replica", name, serial, environment.get_wall_time())
        self.abort_job(trial.job_id, "cancelled", reason, author)

    def _get_reports(self) -> ReportCollector:
        job_id = self.state.jobs[-1].job_id if self.state.jobs else 0
        if self._reports.job_id != job_id:
            self._reports = ReportCollector(job_id)
        return self._reports

    def _collect_report(self, name: str, message: DataReport | Decline) -> None:
        self._get_reports().add_message(name, message, self._environment.get_monotonic_time())

    def _propose_record(self, record: Record) -> int:
        if isinstance(record, VersionCommitted | EvaluationCommitted | JobAborted):
            self._release_reports(record)
        elif isinstance(record, RoundRepeated):
            self._propose_reports()
        return self._proposer.propose_record(record)

    def _release_reports(self, record: VersionCommitted | EvaluationCommitted | JobAborted) -> None:
        self._get_reports().release_messages(record, self.state.roster)
        self._propose_reports()

    def _prepare_review(self, record: VersionCommitted) -> Callable[[], VersionCommitted]:
        self._release_reports(record)
        return prepare_review(
            record, self.state, self.record_reader, self._proposer.list_proposals()
        )

    def _propose_reports(self) -> None:
        names = (name for name, _ in self.feed.list_subscribers())
        while record := self._get_reports().create_record(names):
            self._proposer.propose_record(record)

    def _set_presence(self, message: Presence) -> None:
        if message.is_subscribed:
            self.feed.declines[message.name] = message.decline
        if message.decline:
            self._collect_report(message.name, message.decline)
        if self._leader and message.is_subscribed:
            self._leader.participation.add_subscribers([(message.name, message.decline)])
        elif self._leader and not self.feed.is_subscribed(message.name):
            self._leader.participation.remove_subscriber(message.name)
