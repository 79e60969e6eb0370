"""One replica's state machine: it applies the committed log, and routes each event to its model.

The caller invokes `advance_state` after the log has changed, after each batch of worker messages,
and at `get_deadline`. A leader serves only after it has applied every entry of earlier terms,
and every revocation that `Admission` requires.
"""

import itertools
import logging
import math
from collections.abc import Callable, Iterator
from typing import cast

from msgspec import UNSET, UnsetType

from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.audit import Author
from fedauc.protocol.member_messages import WorkerHost
from fedauc.protocol.operator_messages import AnnounceJob, Job, JobStatus, SeenVersions
from fedauc.replication.contract.interface import (
    MAX_ENTRY_BYTES,
    EntryUnavailableError,
    ReplicatedLog,
)
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import HelperResult, RoleMessage, RoleRequest
from fedauc.rounds.messages.worker_messages import (
    Failure,
    NewKey,
    Presence,
    RequestRead,
    WorkerMessage,
)
from fedauc.rounds.policy.admission import Admission
from fedauc.rounds.policy.witnesses import Witnesses, describe_loss
from fedauc.rounds.replica.log_waits import LogWaits
from fedauc.rounds.replica.model_runtime import AbortState, ModelRuntime
from fedauc.rounds.replica.worker_directory import WorkerDirectory
from fedauc.rounds.roles.replica_roles import ReplicaRoles
from fedauc.rounds.state.record_reader import TableErasedError
from fedauc.rounds.state.records import (
    AllowlistRecord,
    DecodedRecord,
    JobAborted,
    JobDescription,
    MembersEnrolled,
    Record,
    RecordError,
    VersionCommitted,
    VersionsLost,
    compute_digest,
    decode_record,
    encode_record,
    select_erased_data,
)
from fedauc.rounds.state.replicated_state import (
    ClusterState,
    is_change_record,
    is_membership_record,
)

logger = logging.getLogger(__name__)

MAX_ENTRIES_PER_ADVANCE = 32  # Keeps a replica responsive while it catches up.
REPAIR_RETRY_SECONDS = 0.1


class Coordinator:
    def __init__(
        self,
        environment: Environment,
        log: ReplicatedLog,
        checkpoint: ClusterState | None = None,
        on_version: Callable[[VersionCommitted, bytes], None] | None = None,
    ) -> None:
        """`checkpoint` is an earlier `state` whose last applied entry was a version."""
        self.state = ClusterState()
        self.admission = Admission(
            self.state, environment.stored_allowlist, environment.required_revocations
        )
        self.serving_term = 0  # The term in which this replica answers as the leader, or 0.
        self.round_ids: Iterator[int] = itertools.count(1)
        self.log_waits = LogWaits()
        self._checkpoint = checkpoint
        self._environment = environment
        self._log = log
        self._on_version = on_version
        self._deadline = math.inf
        self._due_time = math.inf  # Of the next call of `advance_state`, as of the last one.
        self._workers = WorkerDirectory(environment, self.state)
        self._models: dict[str, ModelRuntime] = {}  # One for each of `state.models`.
        self._roles = ReplicaRoles(environment)
        self._witnesses = Witnesses(self.state, environment.history_id)
        self._elected_term = 0
        self._startup_index = log.get_status().last_index
        self._barrier_index = 0  # The term is served once this index is applied.
        self._proposals: dict[int, tuple[Record, bytes]] = {}
        self._reads: list[tuple[int, Callable[[], None]]] = []
        self._add_runtimes()

    def get_model(self, name: str = DEFAULT_MODEL) -> ModelRuntime:
        """Raises `NotFoundError`."""
        return self._models[self.state.get_model(name).name]

    def get_deadline(self) -> float:
        return min(self._deadline, *(model.get_deadline() for model in self._models.values()))

    def count_subscribers(self) -> int:
        return self._workers.count_subscribers()

    def get_job_status(self, job: Job) -> JobStatus:
        return self._models[job.model_name].get_job_status(job)

    def is_serving(self) -> bool:
        """Return whether `propose_record`, `request_read` and `abort_job` may be called."""
        status = self._log.get_status()
        return status.role == "leader" and status.term == self.serving_term

    def describe_loss(self) -> str:
        return describe_loss(self.state, self._environment.history_id)

    def check_seen_versions(self, seen: SeenVersions, witness: str) -> None:
        """Stop the cluster unless the log has them. `witness` must be trusted."""
        for name, version in seen.versions.items():
            newest = self.state.models[name].version if name in self.state.models else 0
            if seen.history_id == self._environment.history_id and version > newest:
                self._stop_cluster(VersionsLost(seen.history_id, name, newest + 1, witness))
                return

    def _stop_cluster(self, record: VersionsLost) -> None:
        """A leader serves again only if it loses `record` with its term."""
        self.propose_record(record)
        self._change_term(self._elected_term)

    def list_proposals(self) -> list[Record]:
        return [record for record, _ in self._proposals.values()]

    def has_pending_change(self) -> bool:
        """Return whether a record that will set `state.change_index` is decided but not applied."""
        if any(model.has_pending_abort() for model in self._models.values()):
            return True
        return any(map(is_change_record, self.list_proposals()))

    def propose_record(self, record: Record) -> int:
        """Return the record's log index. It is committed once applied in the same serving term.

        Raises `RecordError`, and appends nothing, unless the record fits an entry and decodes.
        """
        entry = encode_record(record)
        if len(entry) > MAX_ENTRY_BYTES:
            hint = "; use fewer features, listed values or parameters"
            raise RecordError(
                f"a {type(record).__name__} record of {len(entry)} bytes exceeds the limit of a "
                f"log entry, {MAX_ENTRY_BYTES}" + hint * isinstance(record, JobDescription)
            )
        record = cast(Record, decode_record(entry))  # The leader applies what its followers do.
        index = self._log.propose_entry(entry)
        self._proposals[index] = record, entry
        self.log_waits.start_wait(index, self._environment.get_monotonic_time())
        if isinstance(record, AllowlistRecord):
            self.admission.add_proposal(index, record)
        if is_membership_record(record):
            # No round spans a change of the members, whose updates and quorum it would count.
            for model in self._models.values():
                model.interrupt_rounds()
        return index

    def request_read(self, callback: Callable[[], None]) -> None:
        """Call `callback` when `state` covers every earlier commit, unless leadership is lost."""

        def enqueue_read() -> None:
            waits.end_wait(enqueue_read, get_time())
            self._reads.append((self._log.get_status().commit_index, callback))
            self._deadline = -math.inf

        waits, get_time = self.log_waits, self._environment.get_monotonic_time
        waits.start_wait(enqueue_read, get_time())
        self._log.confirm_leadership(enqueue_read)

    def announce_job(self, request: AnnounceJob) -> None:
        model = self.get_model(request.spec.model_name)
        if self.is_serving() and not model.state.is_busy():
            model.announce_job(request, self.state.next_job_id)

    def abort_job(
        self, job_id: int, state: AbortState, reason: str, author: Author | UnsetType = UNSET
    ) -> None:
        """No change may be pending if the job is queued, because that could start or end it."""
        job = self.state.get_job(job_id)
        if job.state == "queued":
            self.propose_record(JobAborted(job_id, state, reason, author=author))
        else:
            self._models[job.model_name].abort_job(job_id, state, reason, author)

    def handle_worker_restart(self, worker_index: int) -> None:
        self._end_epochs()
        self._workers.add_worker(worker_index)

    def add_worker_host(self, worker_index: int, host: WorkerHost) -> None:
        """`worker_index` has never been used by this replica process."""
        self._workers.add_host(worker_index, host)
        for model in self._models.values():
            model.handle_new_worker_host()

    def remove_worker_host(self, worker_index: int) -> None:
        self._workers.remove_host(worker_index)
        self._end_epochs()

    def handle_worker_message(self, worker_index: int, message: WorkerMessage) -> None:
        if isinstance(message, HelperResult):
            self._roles.handle_worker_message(message)
            return
        if isinstance(message, Failure):
            self._roles.stop_helper(message.model_name)
        if not self.is_serving():
            return
        if isinstance(message, Presence):
            self._workers.set_presence(worker_index, message)
            claim = message.model_name, message.name, message.seen_version
            if record := self._witnesses.add_claim(*claim):
                self._stop_cluster(record)
                return
        if isinstance(message, NewKey):
            # Each member also dials the replica itself, so no worker host is trusted with this.
            if worker_index < self._environment.worker_count:
                self.admission.present_certificate(message.identity)
        elif isinstance(message, RequestRead):
            self.request_read(self._workers.create_read_callback(worker_index, message.read_id))
        elif model := self._models.get(message.model_name):
            model.handle_worker_message(worker_index, message)

    def handle_peer_message(self, peer_id: int, message: RoleMessage) -> None:
        if isinstance(message, RoleRequest):
            self._roles.handle_request(peer_id, message)
        elif self.is_serving() and (model := self._models.get(message.model_name)):
            model.handle_role_reply(peer_id, message)

    def advance_state(self) -> None:
        # A leader keeps its term if all replicas pause, so only its late timer shows that outage.
        if (now := self._environment.get_monotonic_time()) > self._due_time:
            self.log_waits.add_ended_wait(self._due_time, now)
        self._deadline = self._due_time = math.inf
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
                for model in self._models.values():
                    self._advance_model(model)
        except EntryUnavailableError as error:
            self._wait_for_repair(error, *self._models.values())
        if self.state.erasure.record_index:  # The log's status then describes the applied erasure.
            last_index, later_indexes = self.state.get_erasable_indexes()
            self._log.erase_entries(last_index, select_erased_data, later_indexes)
        self._due_time = max(self.get_deadline(), now)

    def _wait_for_repair(self, error: EntryUnavailableError, *models: ModelRuntime) -> None:
        logger.warning("waiting for a repair: %s", error)
        retry_time = self._environment.get_monotonic_time() + REPAIR_RETRY_SECONDS
        self._deadline = min(self._deadline, retry_time)
        for model in models:
            model.interrupt_rounds()

    def _restore_checkpoint(self, checkpoint: ClusterState, commit_index: int) -> None:
        # After `fedauc recover`, a checkpoint can describe entries that the log no longer holds.
        index, model = checkpoint.applied_index, checkpoint.find_version_model()
        if (
            model
            and index <= commit_index
            and compute_digest(self._log.read_entry(index)) == model.digest
        ):
            for name in checkpoint.__struct_fields__:
                setattr(self.state, name, getattr(checkpoint, name))
            self._models = {}
            self._add_runtimes()
        self._checkpoint = None

    def _add_runtimes(self) -> None:
        self._workers.invalidate_roster()
        for name, state in self.state.models.items():
            if name not in self._models:
                environment = self._environment.select_model(name)
                self._models[name] = ModelRuntime(
                    environment, self._log, state, self._workers, self
                )

    def _change_term(self, term: int) -> None:
        if self.serving_term:
            self._workers.end_term()
        self._elected_term, self.serving_term = term, 0
        self._proposals, self._reads, self.log_waits = {}, [], LogWaits()
        self._barrier_index = self._log.get_status().last_index
        self.admission.end_term()
        self._witnesses = Witnesses(self.state, self._environment.history_id)
        for model in self._models.values():
            model.end_term()

    def _end_epochs(self) -> None:
        """Reopen the rounds, because the updates or keys that a worker held are gone."""
        self._roles.stop_helper()
        for model in self._models.values() if self.serving_term else ():
            model.stop_rounds()

    def _apply_entries(self, commit_index: int) -> None:
        state = self.state
        last_index = min(commit_index, state.applied_index + MAX_ENTRIES_PER_ADVANCE)
        for index in range(state.applied_index + 1, last_index + 1):
            record: DecodedRecord | None
            if index in self._proposals:
                record, entry = self._proposals.pop(index)
                self.log_waits.end_wait(index, self._environment.get_monotonic_time())
            else:
                entry = self._log.read_entry(index)
                record = decode_record(entry)
            state.apply_record(record, entry)
            self._observe_record(record, index)

    def _observe_record(self, record: DecodedRecord | None, index: int) -> None:
        if record is None:
            for model in self._models.values():
                model.feed.record_election()
        elif isinstance(record, MembersEnrolled):
            self._add_runtimes()
        elif state := self.state.find_record_model(record):
            self._models[state.name].observe_record(record, index, index > self._startup_index)
            if state.jobs and state.jobs[-1].has_ended and state.jobs[-1].last_index == index:
                self._roles.end_job(state.name, state.jobs[-1].job_id)

    def _update_workers(self) -> None:
        self._workers.send_roster(self.admission.get_allowlist())
        if self._elected_term and self.state.applied_index >= self._barrier_index:
            for record in self.admission.list_missing_records():
                self._barrier_index = self.propose_record(record)
        if (
            self.serving_term != self._elected_term
            and self.state.applied_index >= self._barrier_index
            and not self.describe_loss()
        ):
            self.serving_term = self._elected_term
            for model in self._models.values():
                model.start_term()
        if self.serving_term:
            for record in self.admission.pop_records():
                self.propose_record(record)
                self._deadline = -math.inf  # The workers need the new allowlist.
            self._workers.send_term(self.serving_term)
        for model in self._models.values():
            model.update_workers()
        reads, self._reads = self._reads, []
        for commit_index, callback in reads:
            assert self.state.applied_index >= commit_index
            callback()

    def _send_chunks(self, model: ModelRuntime) -> bool:
        try:
            return model.feed.send_chunks()
        except TableErasedError as error:
            if self.serving_term:  # A follower's job has ended in an entry that it still lacks.
                model.abort_job(model.state.jobs[-1].job_id, "failed", str(error))
            return True

    def _advance_model(self, model: ModelRuntime) -> None:
        try:
            if not self._send_chunks(model):
                self._deadline = -math.inf
                return
            record, model.committed_version = model.committed_version, None
            model.lead_job(self.state.applied_index)
            if record and self._on_version:
                self._on_version(record, model.state.digest)
        except EntryUnavailableError as error:
            self._wait_for_repair(error, model)
