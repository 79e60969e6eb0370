"""One replica's state machine: it applies the committed log, informs its workers, and leads.

The caller invokes `advance_state` after the log has changed, after each batch of worker messages,
and at `get_deadline`. A leader starts or restarts its rounds only after it has applied every entry
in its log, so a round never depends on an uncommitted record.
"""

import itertools
import logging
import math
from collections.abc import Callable
from typing import Literal

from fedauc.errors import FedaucError, describe_error
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Decline, WorkerHost
from fedauc.protocol.operator_messages import AnnounceJob, Job, JobStatus
from fedauc.replication.interface import EntryUnavailableError, ReplicatedLog
from fedauc.rounds.admission import Admission
from fedauc.rounds.archive import Archive
from fedauc.rounds.environment import Environment
from fedauc.rounds.epochs import Epochs
from fedauc.rounds.leader import JobLeader
from fedauc.rounds.promotion import prepare_review
from fedauc.rounds.quorum import describe_missed_deadline
from fedauc.rounds.records import (
    AllowlistRecord,
    DecodedRecord,
    JobAborted,
    JobStarted,
    Record,
    RoundRepeated,
    VersionCommitted,
    compute_digest,
    decode_record,
    encode_record,
)
from fedauc.rounds.report_collector import ReportCollector
from fedauc.rounds.role_messages import (
    HelperResult,
    RoleFailure,
    RoleMessage,
    RoleRequest,
    RoleResult,
)
from fedauc.rounds.roles import ReplicaRoles
from fedauc.rounds.state import ReplicatedState, is_change_record, is_membership_record
from fedauc.rounds.submission import create_announcement
from fedauc.rounds.worker_directory import WorkerDirectory
from fedauc.rounds.worker_messages import (
    Failure,
    MemberReport,
    NewKey,
    Presence,
    RequestRead,
    WorkerMessage,
)
from fedauc.training.interface import TrainingError

logger = logging.getLogger(__name__)

MAX_ENTRIES_PER_ADVANCE = 32  # Keeps a replica responsive while it catches up.
REPAIR_RETRY_SECONDS = 0.1
MIN_TIMER_SECONDS = 0.01  # The two clocks round differently.

AbortState = Literal["failed", "cancelled"]


class Coordinator:
    def __init__(
        self,
        environment: Environment,
        log: ReplicatedLog,
        checkpoint: ReplicatedState | None = None,
        on_version: Callable[[VersionCommitted, bytes], None] | None = None,
    ) -> None:
        """`checkpoint` is an earlier `state` whose last applied entry was a version."""
        self.state = ReplicatedState()
        self.archive = Archive(log, self.state)
        self.admission = Admission(
            self.state, environment.stored_allowlist, environment.legacy_serials
        )
        self._checkpoint = checkpoint
        self.serving_term = 0  # The term in which this replica answers as the leader, or 0.
        self._environment = environment
        self._log = log
        self._on_version = on_version
        self._round_ids = itertools.count(1)
        self._deadline = math.inf
        self._workers = WorkerDirectory(environment, self.state, self.archive)
        self._reports = ReportCollector(0)
        self._elected_term = 0
        self._startup_index = log.get_status().last_index
        # When the job's start or newest version was applied. None if it predates this process.
        self._advance_time: float | None = None
        self._barrier_index = 0  # Rounds wait until this index is applied.
        self._leader: JobLeader | None = None
        self._epochs = Epochs(environment, 0)
        self._is_epoch_unused = False  # Started for an announced job, and has had no `JobLeader`.
        self._roles = ReplicaRoles(environment)
        self._abort: JobAborted | None = None
        self._proposals: dict[int, tuple[Record, bytes]] = {}
        self._committed_version: VersionCommitted | None = None
        self._repetition: tuple[RoundRepeated, float] | None = None  # And when it was applied.
        self._reads: list[tuple[int, Callable[[], None]]] = []

    def get_deadline(self) -> float:
        return (
            min(self._deadline, self._leader.deadline, self._epochs.deadline)
            if self._leader
            else self._deadline
        )

    def count_subscribers(self) -> int:
        return self._workers.count_subscribers()

    def get_job_status(self, job: Job) -> JobStatus:
        if self._leader and job.state == "running":
            return self._leader.get_status(job)
        return JobStatus(job)

    def is_serving(self) -> bool:
        """Return whether `propose_record`, `request_read` and `abort_job` may be called."""
        status = self._log.get_status()
        return status.role == "leader" and status.term == self.serving_term

    def has_pending_change(self) -> bool:
        """Return whether a record that will set `state.change_index` is decided but not applied."""
        job = self.state.get_running_job()
        if job and self._abort and self._abort.job_id == job.job_id:
            return True
        return any(is_change_record(record) for record, _ in self._proposals.values())

    def propose_record(self, record: Record) -> int:
        """Return the record's log index. It is committed once applied in the same serving term."""
        if isinstance(record, VersionCommitted | JobAborted):
            self._release_reports(record)
        elif isinstance(record, RoundRepeated):
            self._propose_reports()
        entry = encode_record(record)
        index = self._log.propose_entry(entry)
        self._proposals[index] = record, entry
        if isinstance(record, AllowlistRecord):
            self.admission.add_proposal(index, record)
        if is_membership_record(record):
            # No round spans a change of the members, whose updates and quorum it would count.
            self._barrier_index = index
            if self._leader:
                self._stop_rounds()
        return index

    def request_read(self, callback: Callable[[], None]) -> None:
        """Call `callback` when `state` covers every earlier commit, unless leadership is lost."""

        def enqueue_read() -> None:
            self._reads.append((self._log.get_status().commit_index, callback))
            self._deadline = -math.inf

        self._log.confirm_leadership(enqueue_read)

    def announce_job(self, request: AnnounceJob) -> None:
        """Let the members read their files, and select the helper, during the submission."""
        if self.state.get_running_job() or not self.is_serving():
            return
        announcement = create_announcement(request, self.state)
        self._environment.broadcast_message(announcement)
        # Members may decline a single replica's key, and only a running job records that.
        if len(self._environment.replica_ids) > 1:
            self._start_epoch(announcement.job_id)

    def abort_job(self, job_id: int, state: AbortState, reason: str) -> None:
        job = self.state.get_running_job()
        if job and job.job_id == job_id and not (self._abort and self._abort.job_id == job_id):
            self._abort = JobAborted(
                job_id, state, reason, self.get_job_status(job).missing_members
            )
            self._stop_rounds()

    def handle_worker_restart(self, worker_index: int) -> None:
        self._end_epochs()
        self._workers.add_worker(worker_index)

    def add_worker_host(self, worker_index: int, host: WorkerHost) -> None:
        """`worker_index` has never been used by this replica process."""
        self._workers.add_host(worker_index, host)
        self._is_epoch_unused = False  # Only a `JobLeader` repeats the epoch's key for a new host.

    def remove_worker_host(self, worker_index: int) -> None:
        self._workers.remove_host(worker_index)
        self._end_epochs()

    def handle_worker_message(self, worker_index: int, message: WorkerMessage) -> None:
        if isinstance(message, HelperResult):
            self._roles.handle_worker_message(message)
            return
        if isinstance(message, Failure):
            self._roles.handle_worker_failure()
        if not self.is_serving():
            return
        match message:
            case Presence():
                self._set_presence(worker_index, message)
            case MemberReport(name, report):
                self._collect_report(name, report)
                if self._leader:
                    self._leader.participation.record_rows_loaded(name, report.job_id)
            case NewKey(identity):
                # Each member also dials the replica itself, so no worker host is trusted with this.
                if worker_index < self._environment.worker_count:
                    self.admission.present_certificate(identity)
            case RequestRead(read_id):
                self.request_read(self._workers.create_read_callback(worker_index, read_id))
            case Failure():
                self.abort_job(message.job_id, "failed", message.reason)
            case _ if self._leader:
                self._leader.handle_message(worker_index, message)

    def handle_peer_message(self, peer_id: int, message: RoleMessage) -> None:
        if isinstance(message, RoleRequest):
            self._roles.handle_request(peer_id, message)
        elif (
            (self._leader or self._is_epoch_unused)
            and self.is_serving()
            and message.epoch_id == self._epochs.epoch_id
        ):
            self._epochs.record_reply(peer_id, message)
            if isinstance(message, RoleFailure):
                self.abort_job(self._epochs.job_id, "failed", message.reason)
            elif self._leader and isinstance(message, RoleResult):
                self._leader.handle_role_result(message)

    def advance_state(self) -> None:
        self._deadline = math.inf
        status = self._log.get_status()
        term = status.term if status.role == "leader" else 0
        if term != self._elected_term:
            self._change_term(term)
        self._workers.send_roster(self.admission.get_allowlist())
        try:
            if self._checkpoint:
                if status.commit_index < max(
                    1, min(self._checkpoint.applied_index, status.last_index)
                ):
                    return
                self._restore_checkpoint(self._checkpoint, status.commit_index)
            self._apply_entries(status.commit_index)
            if self.state.applied_index < status.commit_index:
                self._deadline = -math.inf
            elif self.state.applied_index == status.commit_index:
                self.admission.has_applied_log |= status.commit_index > 0
                self._update_workers()
                if self._workers.send_chunks():
                    self._lead_job()
                else:
                    self._deadline = -math.inf
        except EntryUnavailableError as error:
            logger.warning("waiting for a repair: %s", error)
            self._deadline = self._environment.get_monotonic_time() + REPAIR_RETRY_SECONDS
            if self._leader:
                self._stop_rounds()

    def _restore_checkpoint(self, checkpoint: ReplicatedState, commit_index: int) -> None:
        # After `fedauc recover`, a checkpoint can describe entries that the log no longer holds.
        index = checkpoint.applied_index
        if (
            index <= commit_index
            and compute_digest(self._log.read_entry(index)) == checkpoint.digest
        ):
            for name in checkpoint.__struct_fields__:
                setattr(self.state, name, getattr(checkpoint, name))
            self._workers.invalidate_roster()
        self._checkpoint = None

    def _change_term(self, term: int) -> None:
        if self.serving_term:
            self._workers.end_term()
        self._elected_term, self.serving_term = term, 0
        self._abort, self._proposals, self._reads = None, {}, []
        self.admission.end_term()
        self._reports, self._epochs = ReportCollector(0), Epochs(self._environment, 0)
        self._stop_rounds()

    def _end_epochs(self) -> None:
        """Reopen the round, because the updates or keys that a worker held are gone."""
        self._roles.handle_worker_failure()
        if self.serving_term:
            self._stop_rounds()

    def _stop_rounds(self) -> None:
        self._close_leader()
        self._committed_version, self._is_epoch_unused = None, False
        self._barrier_index = self._log.get_status().last_index

    def _close_leader(self) -> None:
        if self._leader:
            self._epochs.quorum_seconds = self._leader.participation.get_quorum_seconds()
            self._leader.close()
        self._leader = None

    def _apply_entries(self, commit_index: int) -> None:
        state = self.state
        last_index = min(commit_index, state.applied_index + MAX_ENTRIES_PER_ADVANCE)
        for index in range(state.applied_index + 1, last_index + 1):
            record: DecodedRecord | None
            if index in self._proposals:
                record, entry = self._proposals.pop(index)
            else:
                entry = self._log.read_entry(index)
                record = decode_record(entry)
            state.apply_record(record, entry)
            self._observe_record(record)

    def _observe_record(self, record: DecodedRecord | None) -> None:
        self._workers.observe_record(record, bool(self.serving_term))
        if isinstance(record, JobStarted | VersionCommitted):
            is_new = self.state.applied_index > self._startup_index
            self._advance_time = self._environment.get_monotonic_time() if is_new else None
            self._repetition = None
        is_idle = self.state.get_running_job() is None
        if is_idle and isinstance(record, JobStarted | JobAborted | VersionCommitted):
            self._roles.end_job(record.job_id)
        if isinstance(record, RoundRepeated) and self._leader:
            self._stop_rounds()
            self._repetition = record, self._environment.get_monotonic_time()
        if isinstance(record, VersionCommitted):
            self.archive.cache_snapshot(self.state.applied_index, record.snapshot)
            self._committed_version = record
            self._epochs.record_commit()
            if record.snapshot.is_final:
                self._close_leader()

    def _update_workers(self) -> None:
        state = self.state
        self._workers.send_roster(self.admission.get_allowlist())
        self._workers.send_job()
        if state.applied_index >= self._barrier_index:
            if self.serving_term != self._elected_term:
                self._workers.start_term()
            self.serving_term = self._elected_term
        if self.serving_term:
            for record in self.admission.pop_records():
                self.propose_record(record)
                self._deadline = -math.inf  # The workers need the new allowlist.
            self._workers.publish_state(self.serving_term, self._leader)
        reads, self._reads = self._reads, []
        for commit_index, callback in reads:
            assert state.applied_index >= commit_index
            callback()

    def _lead_job(self) -> None:
        record, self._committed_version = self._committed_version, None
        job = self.state.get_running_job()
        if job and self.serving_term and self.state.applied_index >= self._barrier_index:
            if self._abort and self._abort.job_id == job.job_id:
                self.propose_record(self._abort)
                self._stop_rounds()
            else:
                self._run_rounds(job)
        elif self._is_epoch_unused:
            self._epochs.select_helper()  # A failure meanwhile is detected once the job runs.
        if record and self._on_version:
            self._on_version(record, self.state.digest)

    def _start_epoch(self, job_id: int) -> None:
        if self._epochs.job_id != job_id:
            self._epochs = Epochs(self._environment, job_id)
        index = self.state.repetition_index if self.state.get_running_job() else 0
        self._epochs.repeated_model = self._workers.create_model(index) if index else None
        self._epochs.start_epoch((self.serving_term, next(self._round_ids)))
        self._is_epoch_unused = True

    def _create_leader(self, job: Job) -> JobLeader:
        if not (self._is_epoch_unused and self._epochs.job_id == job.job_id):
            self._start_epoch(job.job_id)
        self._is_epoch_unused = False
        leader = JobLeader(
            self._environment,
            self.state,
            self.archive,
            self._epochs,
            self._round_ids,
            self.propose_record,
            self._workers.stage_updates,
            self._prepare_review,
        )
        times = self._workers.get_disconnect_time, self._epochs.quorum_seconds
        leader.participation.restore_times(*times)
        if self._repetition:
            leader.participation.record_repetition(*self._repetition)
        leader.participation.add_subscribers(self._workers.list_subscribers())
        return leader

    def _run_rounds(self, job: Job) -> None:
        try:
            self._leader = self._leader or self._create_leader(job)
            self._epochs.advance_state()
            if self._epochs.is_broken:
                self._stop_rounds()
                self._deadline = -math.inf
                return
            self._leader.advance_state()
            self._check_deadlines(job)
        except EntryUnavailableError:
            raise
        except Exception as error:
            # Every leader would meet the same error, so it ends the job and not the replica.
            if not isinstance(error, FedaucError):
                logger.exception("job %d failed", job.job_id)
            self.abort_job(job.job_id, "failed", describe_error(error))
            self._deadline = -math.inf

    def _check_deadlines(self, job: Job) -> None:
        now = self._environment.get_monotonic_time()
        if self._get_reports().deadline <= now:
            self._propose_reports()
        if self._advance_time is None:  # Only the wall clock spans this replica's restart.
            open_seconds = self._environment.get_wall_time() - job.advanced_at
        else:
            open_seconds = now - self._advance_time
        if open_seconds >= job.round_deadline_seconds:
            raise TrainingError(describe_missed_deadline(self.get_job_status(job)))
        round_deadline = now + max(job.round_deadline_seconds - open_seconds, MIN_TIMER_SECONDS)
        self._deadline = min(self._deadline, self._get_reports().deadline, round_deadline)

    def _get_reports(self) -> ReportCollector:
        if self._reports.job_id != len(self.state.jobs):
            self._reports = ReportCollector(len(self.state.jobs))
        return self._reports

    def _collect_report(self, name: str, message: DataReport | Decline) -> None:
        self._get_reports().add_message(name, message, self._environment.get_monotonic_time())

    def _release_reports(self, record: VersionCommitted | JobAborted) -> None:
        self._get_reports().release_messages(record, self.state.roster)
        self._propose_reports()

    def _prepare_review(self, record: VersionCommitted) -> Callable[[], VersionCommitted]:
        self._release_reports(record)
        proposals = [proposal for proposal, _ in self._proposals.values()]
        return prepare_review(record, self.state, self.archive, proposals)

    def _propose_reports(self) -> None:
        names = (name for name, _ in self._workers.list_subscribers())
        while record := self._get_reports().create_record(names):
            self.propose_record(record)

    def _set_presence(self, worker_index: int, message: Presence) -> None:
        if message.decline:
            self._collect_report(message.name, message.decline)
        self._workers.set_presence(worker_index, message)
        if self._leader and message.is_subscribed:
            self._leader.participation.add_subscribers([(message.name, message.decline)])
        elif self._leader and not self._workers.is_subscribed(message.name):
            self._leader.participation.remove_subscriber(message.name)
