"""Sends each worker the committed state of one model that it lacks, and tracks the subscribers."""

import math
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from fedauc.protocol.member_messages import Decline, RoundModel, Schema
from fedauc.protocol.operator_messages import Job
from fedauc.protocol.promoted_model import PromotedModel, compute_model_digest, encode_stored_model
from fedauc.protocol.stored_model import create_member_spec
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.leader.job_leader import JobLeader
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.worker_messages import (
    AddChunks,
    LoadJob,
    Publish,
    SetPromotedModel,
    StageUpdates,
)
from fedauc.rounds.replica.worker_directory import WorkerDirectory, WorkerModel
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import MAX_READ_BYTES, RecordReader
from fedauc.rounds.state.records import (
    DecodedRecord,
    EvaluationCommitted,
    JobAborted,
    JobStarted,
    MembersReported,
    UpdateRecord,
    VersionCommitted,
)

# An election restarts a round's wait for the job's participants until this many new leaders have
# waited in that round, and for the other members until one has. So the wait ends.
MAX_AWAITED_ELECTION_COUNT = 4


class ModelFeed:
    def __init__(
        self,
        environment: Environment,
        state: ModelState,
        reader: RecordReader,
        directory: WorkerDirectory,
    ) -> None:
        # In the log, since the newest version or start of a job.
        self._election_count, self._has_uncounted_election = 0, False
        self.declines: dict[str, Decline | None] = {}  # From each member's newest `Presence`.
        self._environment, self._state, self._reader = environment, state, reader
        self._directory = directory
        # The updates accepted since the last `Publish`, or None if no `Publish` is due.
        self._unpublished: list[UpdateRecord] | None = None
        self._published_version = 0  # Every worker that has a publication has at least this one.
        self._staged: list[UpdateRecord] | None = None  # Set while every worker holds them.
        self._promoted: PromotedModel | None = None
        self._election_time = -math.inf
        self.unawaited_members: set[str] = set()  # This term's election does not delay their round.

    @property
    def _workers(self) -> dict[int, WorkerModel]:
        return self._directory.select_model(self._state.name)

    def list_subscribers(self) -> Iterator[tuple[str, Decline | None]]:
        for worker in self._workers.values():
            for name in worker.subscribers:
                yield name, self.declines[name]

    def is_subscribed(self, name: str) -> bool:
        return any(name in worker.subscribers for worker in self._workers.values())

    def get_disconnect_time(self, name: str) -> float:
        times = self._directory.disconnect_times[self._state.name]
        return times.get(name, -math.inf if name in self.unawaited_members else self._election_time)

    def record_election(self) -> None:
        self._has_uncounted_election = True

    def start_term(self) -> None:
        self._election_time, self._unpublished = self._environment.get_monotonic_time(), None
        self.unawaited_members = {item.name for item in self._state.roster if self._election_count}
        if self._election_count < MAX_AWAITED_ELECTION_COUNT:
            self.unawaited_members -= set(self._list_participants())

    def observe_record(self, record: DecodedRecord, is_serving: bool) -> None:
        """An election counts at its term's first `MembersReported`, which a wait causes."""
        if isinstance(record, JobStarted | VersionCommitted):
            self._election_count, self._has_uncounted_election = 0, False
            self.unawaited_members = set()
        elif isinstance(record, MembersReported) and self._has_uncounted_election:
            self._election_count, self._has_uncounted_election = self._election_count + 1, False
        if is_serving and isinstance(
            record, JobStarted | JobAborted | VersionCommitted | EvaluationCommitted
        ):
            self._unpublished = self._unpublished or []
            if isinstance(record, VersionCommitted):
                self._unpublished += record.updates

    def send_job(self) -> None:
        """Send the newest started job to the workers that lack it, also on a follower."""
        if self._state.is_newest_job_loadable():
            job = self._state.jobs[-1]
            if workers := {
                i: item for i, item in self._workers.items() if item.job_id != job.job_id
            }:
                self._send_job(job, workers)

    def send_chunks(self) -> bool:
        """Send about `MAX_READ_BYTES` of the running job's table. Return whether all is sent."""
        byte_count = 0
        for index, worker in self._workers.items():
            while worker.unsent_batches and self._state.get_running_job():
                if byte_count >= MAX_READ_BYTES:
                    return False
                chunks = list(map(self._reader.read_chunk, worker.unsent_batches[0]))
                self._environment.send([index], AddChunks(chunks))
                byte_count += sum(map(len, chunks))
                del worker.unsent_batches[0]
        return True

    def stage_updates(self, updates: list[UpdateRecord]) -> None:
        """Take a round's largest message off the path from its commit to the members."""
        self._staged = updates
        self._environment.broadcast_message(StageUpdates(updates))

    def publish_state(self, leader: JobLeader | None) -> None:
        """Send what only the leader's workers hold, to those that lack it."""
        environment, workers = self._environment, self._workers
        if indexes := [index for index, worker in workers.items() if not worker.has_publication]:
            self._send_promotion()  # It precedes the first model of a subscription.
            accepted = [*self._state.previously_accepted.values(), *self._state.accepted.values()]
            self._staged = None
            publication = self._create_publication(accepted, leader, has_parent=False)
            for message in (publication, *(leader.list_epoch_messages() if leader else [])):
                environment.send(indexes, message)
            for index in indexes:
                workers[index].has_publication = True
        if self._unpublished is not None:
            updates = None if self._unpublished == self._staged else self._unpublished
            has_parent = self._state.version <= self._published_version + 1
            environment.broadcast_message(self._create_publication(updates, leader, has_parent))
            self._unpublished = self._staged = None
            self._published_version = self._state.version
        self._send_promotion()

    def create_model(self, snapshot_index: int, has_parent: bool = False) -> RoundModel | None:
        """`has_parent` means that the receivers hold the previous version's increments."""
        state = self._state
        if not state.is_newest_job_loadable():
            return None
        job, snapshot = state.jobs[-1], None
        if state.get_running_job():
            snapshot = self._reader.read_snapshot(snapshot_index)
        increments = snapshot.increments[-1:] if snapshot else ()
        if snapshot and not has_parent:
            increments = self._reader.read_increments(state.version, snapshot)
        return RoundModel(
            job.job_id,
            state.version,
            state.digest,
            state.parent_digest,
            snapshot.broadcast if snapshot else None,
            snapshot.gradient_norms if snapshot else (1.0, 1.0),
            increment_count=snapshot.increment_count if snapshot else 0,
            increments=increments,
            job_order=len(state.jobs),
        )

    def _list_participants(self) -> list[str]:
        """Return the members with an update in the running job, or all before its first version."""
        state, job = self._state, self._state.get_running_job()
        updates = [item for item in state.accepted.values() if job and item.job_id == job.job_id]
        members = [state.roster[update.member_index] for update in updates] or state.roster
        return [member.name for member in members]

    def _send_promotion(self) -> None:
        promoted, workers = self._load_promotion(), self._workers
        if indexes := [i for i, worker in workers.items() if worker.promoted is not promoted]:
            assert promoted is not None
            self._environment.send(indexes, SetPromotedModel(promoted))
            for index in indexes:
                workers[index].promoted = promoted

    def _load_promotion(self) -> PromotedModel | None:
        log_index = self._state.promotion_index
        if log_index != (self._promoted.log_index if self._promoted else 0):
            self._promoted = PromotedModel(log_index, b"", b"")
        if self._promoted and not self._promoted.data:
            # An old version that waits for a repair must not stop the running job.
            with suppress(EntryUnavailableError):
                model = self._reader.read_model(self._state.promoted_version)
                spec = create_member_spec(model.feature_spec)
                data = encode_stored_model(msgspec.structs.replace(model, feature_spec=spec))
                self._promoted = PromotedModel(log_index, compute_model_digest(data), data)
        return self._promoted

    def _read_training_schema(self) -> Schema:
        job = next(job for job in reversed(self._state.jobs) if not job.evaluated_version)
        record = self._reader.read_description(job)
        spec = msgspec.structs.replace(record.feature_spec, split=None)
        delays = tuple(record.settings.get("label_delay_days", ()))
        return Schema(job.job_id, record.settings["label"], spec, label_delay_days=delays)

    def _send_job(self, job: Job, workers: dict[int, WorkerModel]) -> None:
        environment, record = self._environment, self._reader.read_job(job)
        message = LoadJob(
            job.job_id,
            job.attempt_id,
            job.name,
            record.spec.label,
            msgspec.structs.replace(record.feature_spec, split=None),  # Members receive it.
            msgspec.structs.replace(record.plan, probe_rows=b""),  # A host gets no held-out row.
            record.members,
            self._read_training_schema() if job.evaluated_version else None,
        )
        environment.send(list(workers), message)
        log_indexes = [record.chunk_indexes[digest] for digest in record.chunk_digests]
        count = environment.count_chunk_batches(len(log_indexes))
        for index, worker in workers.items():
            shard, worker.job_id = log_indexes[index :: environment.worker_count], job.job_id
            worker.unsent_batches = (
                [] if worker.is_host else [shard[i::count] for i in range(count)]
            )

    def _create_publication(
        self,
        accepted: list[UpdateRecord] | None,
        leader: JobLeader | None,
        has_parent: bool,
    ) -> Publish:
        state = self._state
        return Publish(
            self.create_model(state.job_state.snapshot_index, has_parent),
            accepted,
            leader.participation.list_deferred_members() if leader else set(),
            state.list_newly_ended_jobs(),
            tuple(state.evaluated.values()) if not has_parent or state.jobs[-1].evaluation else (),
        )
