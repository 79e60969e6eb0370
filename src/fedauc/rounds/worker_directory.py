"""A replica's workers: the committed state that each one holds, and the members that it serves.

A worker host counts as one worker. It holds no held-out rows, and names no host to its members.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from fedauc.pki.allowlist import Allowlist
from fedauc.protocol.member_messages import Decline, RoundModel, WorkerHost
from fedauc.protocol.operator_messages import Job
from fedauc.protocol.promoted_model import PromotedModel, compute_model_digest, encode_stored_model
from fedauc.protocol.stored_model import create_member_spec
from fedauc.replication.interface import EntryUnavailableError
from fedauc.rounds.archive import MAX_READ_BYTES, Archive
from fedauc.rounds.environment import Environment
from fedauc.rounds.leader import JobLeader
from fedauc.rounds.records import (
    DecodedRecord,
    JobAborted,
    JobStarted,
    MembersEnrolled,
    UpdateRecord,
    VersionCommitted,
)
from fedauc.rounds.state import ReplicatedState
from fedauc.rounds.worker_messages import (
    AddChunks,
    ConfirmRead,
    LoadJob,
    Presence,
    Publish,
    SetPromotedModel,
    SetRoster,
    SetTerm,
    SetWorkerHosts,
    StageUpdates,
)

# This many elections per round restart the wait for a job's participants, and one for the others.
MAX_AWAITED_ELECTION_COUNT = 4


@dataclass
class _Worker:
    host: WorkerHost | None = None  # None for a local worker.
    has_roster: bool = False
    job_id: int = 0
    unsent_batches: list[list[int]] = field(default_factory=list)  # The chunks' log indexes.
    term: int = 0
    promoted: PromotedModel | None = None
    subscribers: dict[str, None] = field(default_factory=dict)  # An ordered set of names.


class WorkerDirectory:
    def __init__(self, environment: Environment, state: ReplicatedState, archive: Archive) -> None:
        self._environment, self._state, self._archive = environment, state, archive
        self._workers = {index: _Worker() for index in range(environment.worker_count)}
        # The updates accepted since the last `Publish`, or None if no `Publish` is due.
        self._unpublished: list[UpdateRecord] | None = None
        self._staged: list[UpdateRecord] | None = None  # Set while every worker holds them.
        self._promoted: PromotedModel | None = None
        self._declines: dict[str, Decline | None] = {}  # From each member's newest `Presence`.
        self._disconnect_times: dict[str, float] = {}  # By member name, in this term.
        self._default_disconnect_time = -math.inf
        self._election_count = 0  # In the log, since the newest version or start of a job.
        self._allowlist = Allowlist()  # That of the workers with `has_roster`.

    def add_worker(self, worker_index: int) -> None:
        """Register a process without state. It replaces any earlier one of that index."""
        self._record_disconnections(self._workers[worker_index].subscribers)
        self._workers[worker_index] = _Worker()
        self._announce_hosts()

    def add_host(self, worker_index: int, host: WorkerHost) -> None:
        self._workers[worker_index] = _Worker(host)
        self._environment.host_sizes[worker_index] = host.worker_count
        self._announce_hosts()

    def remove_host(self, worker_index: int) -> None:
        self._record_disconnections(self._workers[worker_index].subscribers)
        del self._workers[worker_index], self._environment.host_sizes[worker_index]
        self._announce_hosts()

    def count_subscribers(self) -> int:
        return len(set[str]().union(*(worker.subscribers for worker in self._workers.values())))

    def list_subscribers(self) -> Iterator[tuple[str, Decline | None]]:
        for worker in self._workers.values():
            for name in worker.subscribers:
                yield name, self._declines[name]

    def is_subscribed(self, name: str) -> bool:
        return any(name in worker.subscribers for worker in self._workers.values())

    def set_presence(self, worker_index: int, message: Presence) -> None:
        subscribers = self._workers[worker_index].subscribers
        if message.is_subscribed:
            subscribers[message.name], self._declines[message.name] = None, message.decline
        else:
            subscribers.pop(message.name, None)
            self._record_disconnections([message.name])

    def get_disconnect_time(self, name: str) -> float:
        return self._disconnect_times.get(name, self._default_disconnect_time)

    def start_term(self) -> None:
        """Only a round's first elections restart the wait for members, so that the wait ends."""
        self._disconnect_times, now = {}, self._environment.get_monotonic_time()
        self._default_disconnect_time = now if self._election_count <= 1 else -math.inf
        if self._election_count <= MAX_AWAITED_ELECTION_COUNT:
            self._record_disconnections(self._list_participants())

    def create_read_callback(self, worker_index: int, read_id: int) -> Callable[[], None]:
        worker = self._workers[worker_index]

        def confirm_read() -> None:
            # A replacement worker counts its reads from 1 again, and would take this for its own.
            if self._workers.get(worker_index) is worker:
                self._environment.send([worker_index], ConfirmRead(read_id))

        return confirm_read

    def end_term(self) -> None:
        self._environment.broadcast_message(SetTerm(0))
        self._unpublished = None
        for worker in self._workers.values():
            worker.term, worker.subscribers = 0, {}

    def observe_record(self, record: DecodedRecord | None, is_serving: bool) -> None:
        self._election_count += record is None
        if isinstance(record, JobStarted | VersionCommitted):
            self._election_count = 0
        if isinstance(record, MembersEnrolled):
            self.invalidate_roster()
        elif is_serving and isinstance(record, JobStarted | JobAborted | VersionCommitted):
            self._unpublished = self._unpublished or []
            if isinstance(record, VersionCommitted):
                self._unpublished += record.updates

    def send_roster(self, allowlist: Allowlist) -> None:
        if allowlist is not self._allowlist:
            self._allowlist = allowlist
            self.invalidate_roster()
        state, workers = self._state, self._workers
        if indexes := [index for index, worker in workers.items() if not worker.has_roster]:
            names = [member.name for member in state.roster]
            revoked_names = state.select_revoked_members(self._allowlist)
            self._environment.send(indexes, SetRoster(names, revoked_names, self._allowlist))
            for index in indexes:
                workers[index].has_roster = True

    def send_job(self) -> None:
        """Send the newest job to the workers that lack it, also on a follower."""
        state, workers = self._state, self._workers
        indexes = [index for index, worker in workers.items() if worker.job_id < len(state.jobs)]
        if indexes and state.is_newest_job_loadable():
            self._send_job(state.jobs[-1], indexes)

    def send_chunks(self) -> bool:
        """Send about `MAX_READ_BYTES` of the running job's table. Return whether all is sent."""
        byte_count = 0
        for index, worker in self._workers.items():
            while worker.unsent_batches and self._state.get_running_job():
                if byte_count >= MAX_READ_BYTES:
                    return False
                chunks = list(map(self._archive.read_chunk, worker.unsent_batches[0]))
                self._environment.send([index], AddChunks(chunks))
                byte_count += sum(map(len, chunks))
                del worker.unsent_batches[0]
        return True

    def stage_updates(self, updates: list[UpdateRecord]) -> None:
        """Take a round's largest message off the path from its commit to the members."""
        self._staged = updates
        self._environment.broadcast_message(StageUpdates(updates))

    def publish_state(self, term: int, leader: JobLeader | None) -> None:
        """Send what only the workers of the leader of `term` hold, to those that lack it."""
        state, environment, workers = self._state, self._environment, self._workers
        if indexes := [index for index, worker in workers.items() if worker.term != term]:
            accepted, self._staged = list(state.accepted.values()), None
            publication = self._create_publication(accepted, leader)
            epoch_messages = leader.list_epoch_messages() if leader else []
            for message in (SetTerm(term), publication, *epoch_messages):
                environment.send(indexes, message)
            for index in indexes:
                workers[index].term, workers[index].promoted = term, None
        if self._unpublished is not None:
            updates = None if self._unpublished == self._staged else self._unpublished
            environment.broadcast_message(self._create_publication(updates, leader))
            self._unpublished = self._staged = None
        promoted = self._load_promotion()
        if indexes := [i for i, worker in workers.items() if worker.promoted is not promoted]:
            assert promoted is not None
            environment.send(indexes, SetPromotedModel(promoted))
            for index in indexes:
                workers[index].promoted = promoted

    def invalidate_roster(self) -> None:
        for worker in self._workers.values():
            worker.has_roster = False

    def _list_participants(self) -> list[str]:
        """Return the members with an update in the running job, or all before its first version."""
        state, job = self._state, self._state.get_running_job()
        updates = [item for item in state.accepted.values() if job and item.job_id == job.job_id]
        members = [state.roster[update.member_index] for update in updates] or state.roster
        return [member.name for member in members]

    def _record_disconnections(self, names: Iterable[str]) -> None:
        self._disconnect_times |= dict.fromkeys(names, self._environment.get_monotonic_time())

    def _load_promotion(self) -> PromotedModel | None:
        log_index = self._state.promotion_index
        if log_index != (self._promoted.log_index if self._promoted else 0):
            self._promoted = PromotedModel(log_index, b"", b"")
        if self._promoted and not self._promoted.data:
            # An old version that waits for a repair must not stop the running job.
            with suppress(EntryUnavailableError):
                model = self._archive.read_model(self._state.promoted_version)
                spec = create_member_spec(model.feature_spec)
                data = encode_stored_model(msgspec.structs.replace(model, feature_spec=spec))
                self._promoted = PromotedModel(log_index, compute_model_digest(data), data)
        return self._promoted

    def _announce_hosts(self) -> None:
        hosts = [worker.host for worker in self._workers.values() if worker.host]
        self._environment.send_to_local_workers(SetWorkerHosts(hosts))

    def _send_job(self, job: Job, worker_indexes: list[int]) -> None:
        environment, record = self._environment, self._archive.read_job(job)
        message = LoadJob(
            job.job_id,
            job.attempt_id,
            job.name,
            record.spec.label,
            msgspec.structs.replace(record.feature_spec, split=None),  # Members receive it.
            record.plan,
            record.members,
        )
        environment.send(worker_indexes, message)
        log_indexes = [record.chunk_indexes[digest] for digest in record.chunk_digests]
        count = environment.count_chunk_batches(len(log_indexes))
        for index in worker_indexes:
            worker, shard = self._workers[index], log_indexes[index :: environment.worker_count]
            worker.job_id = job.job_id
            worker.unsent_batches = [] if worker.host else [shard[i::count] for i in range(count)]

    def _create_publication(
        self, accepted: list[UpdateRecord] | None, leader: JobLeader | None
    ) -> Publish:
        deferred_members = leader.participation.list_deferred_members() if leader else set()
        return Publish(self.create_model(self._state.snapshot_index), accepted, deferred_members)

    def create_model(self, snapshot_index: int) -> RoundModel | None:
        state = self._state
        if not state.is_newest_job_loadable():
            return None
        job, snapshot = state.jobs[-1], None
        if state.get_running_job():
            snapshot = self._archive.read_snapshot(snapshot_index)
        return RoundModel(
            job.job_id,
            state.version,
            state.digest,
            state.parent_digest,
            snapshot.broadcast if snapshot else None,
            snapshot.gradient_norms if snapshot else (1.0, 1.0),
            increment_count=snapshot.increment_count if snapshot else 0,
            increments=self._archive.read_increments(state.version, snapshot) if snapshot else (),
        )
