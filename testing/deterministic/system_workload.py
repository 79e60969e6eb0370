"""The whole system on top of the log: coordinators, workers, members and an operator.

The independent history checker judges what the clients saw. In addition no job may fail, all
replicas must reach the same state, and after the faults a new job must run to its end.
"""

from collections import defaultdict
from contextlib import suppress
from functools import partial

from fedauc.protocol.member_messages import WorkerHost
from fedauc.protocol.operator_messages import AnnounceJob, Job
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.state.records import (
    ChunkStored,
    MembersEnrolled,
    VersionCommitted,
    decode_record,
)
from fedauc.simulation.checker.events import Event, PayloadLocation
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.recording import Recorder
from testing.deterministic.boosting import check_boosted_versions
from testing.deterministic.cluster import Cluster, ReplicaProcess
from testing.deterministic.consortium import Consortium
from testing.deterministic.coordinator_host import CoordinatorHost, WorkerProcess
from testing.deterministic.faults import Faults
from testing.deterministic.member_host import Connection, MemberHost
from testing.deterministic.promotions import PromotionWorkload
from testing.deterministic.role_network import RoleNetwork
from testing.deterministic.scheduler import ViolationError
from testing.deterministic.tracing_engine import check_aggregate
from testing.deterministic.worker_host import WorkerHosts
from testing.job_records import create_start_record

_OPERATOR_POLL_SECONDS = 0.1


class SystemWorkload:
    def __init__(
        self, cluster: Cluster, uses_real_engine: bool, has_boosting: bool = False
    ) -> None:
        self._cluster = cluster
        self._scheduler = scheduler = cluster.scheduler
        self._random = random = scheduler.random
        self._consortium = Consortium(random, uses_real_engine, has_boosting)
        self._worker_count = random.randint(1, 3)
        self._hosts: dict[int, CoordinatorHost] = {}  # By machine.
        self._network = RoleNetwork(cluster, self._hosts)
        self._worker_hosts = WorkerHosts(cluster, self._hosts)
        self._checkpoints = defaultdict[int, list[bytes]](list)
        self._events: list[Event] = []
        self._payloads: list[bytes] = []
        self._recorder = Recorder(
            self._events.append,
            lambda: scheduler.now,
            self._store_payload if uses_real_engine else None,
        )
        self._members = [
            MemberHost(
                scheduler,
                enrollment.name,
                enrollment.serial,
                self._recorder,
                cluster.replica_count,
                self._find_worker,
                self._consortium.compute_update,
                self._network.checker,
                cluster.counts,
            )
            for enrollment in self._consortium.enrollments
        ]
        self._members[-1].may_damage_masks = self._consortium.is_last_member_optional
        self._promotions = PromotionWorkload(scheduler, self._recorder, self._members)
        self._last_job_id: int | None = None  # The operator submits no job after this one.
        self.faults: Faults = {
            "worker kill": self._kill_worker,
            "worker pause": self._pause_worker,
            "member crash": lambda: random.choice(self._members).crash(),
            "member crash behind a paused leader": self._crash_member_behind_paused_leader,
            "leader pause after a proposal": self._pause_leader_after_proposal,
            "connection reset or stall": self._disturb_connections,
            "promotion behind a paused leader": self._promote_behind_paused_leader,
            "model file fault": self._promotions.damage_model_file,
            "job cancellation attempt": self._cancel_job,
            **self._worker_hosts.faults,
        }
        cluster.create_application = self._create_host
        scheduler.call_later(0, self._poll_replicas)

    def list_members(self) -> list[MemberHost]:
        return self._members

    def stop_faults(self) -> None:
        self._promotions.is_active = False
        for member in self._members:
            member.misbehaviour_probability = 0.0

    def is_progress(self, entry: bytes) -> bool:
        return isinstance(decode_record(entry), VersionCommitted)

    def finish_work(self) -> None:
        job_count = max(host.coordinator.state.next_job_id - 1 for host in self._hosts.values())
        entries = [decode_record(entry.data) for entry in self._cluster.checker.committed]
        job_count = max([job_count, *(getattr(record, "job_id", 0) for record in entries)])
        self._last_job_id = job_count + 1
        self._scheduler.run_until(self._have_members_seen_the_end, "the last job")

    def check_results(self) -> None:
        entries = [entry.data for entry in self._cluster.checker.committed]
        states = [host.coordinator.state for host in self._hosts.values()]
        self._scheduler.run_until(
            lambda: all(state.applied_index >= len(entries) for state in states), "applying the log"
        )
        self._promotions.inspect_model_files(states[0].get_model(), states[0].applied_index)
        models = [state.get_model() for state in states]
        entries = [entry.data for entry in self._cluster.checker.committed]
        uses_real_engine = self._consortium.uses_real_engine
        read_payload = self._read_payload if uses_real_engine else None
        if violations := check_history(self._events, entries, read_payload):
            raise ViolationError("; ".join(sorted(violations)))
        for record in map(decode_record, entries):
            if isinstance(record, VersionCommitted):
                has_two_replicas = record.masking.helper == record.masking.screener
                self._cluster.counts["version without a screener"] += has_two_replicas
                hostile_member_index = len(self._members) - 1
                if any(refusal.member_index != hostile_member_index for refusal in record.refusals):
                    raise ViolationError(f"version {record.version} refuses an honest update")
                if not uses_real_engine:
                    check_aggregate(record)
        if self._consortium.has_boosting:
            reader = next(iter(self._hosts.values())).coordinator.get_model().record_reader
            check_boosted_versions(entries, reader, self._consortium, self._cluster.counts)
        if any(
            (state.digest, state.jobs) != (models[0].digest, models[0].jobs) for state in models
        ):
            raise ViolationError("the replicas' states differ")
        for job in models[0].jobs:
            if job.state == "failed" and not self._is_expected_failure(job):
                raise ViolationError(f"job {job.job_id} failed: {job.reason}")
            self._cluster.counts[f"job {job.state}"] += 1
        self._cluster.counts["manual promotion"] += len(models[0].manual_promotions)
        self._cluster.counts["version"] += models[0].version

    def _is_expected_failure(self, job: Job) -> bool:
        return False

    def _have_members_seen_the_end(self) -> bool:
        assert self._last_job_id is not None
        return all(
            (model := member.session.model) is not None
            and model.job_id >= self._last_job_id
            and model.broadcast is None
            for member in self._members
        )

    def _create_host(self, process: ReplicaProcess) -> CoordinatorHost:
        engine, checkpoints = (
            self._consortium.create_engine(),
            self._checkpoints[process.machine_index],
        )
        host = CoordinatorHost(
            process,
            engine,
            self._worker_count,
            checkpoints,
            partial(self._network.send, process.machine_index),
        )
        self._hosts[process.machine_index] = host
        return host

    def _find_worker(self, replica_id: int, worker_host: WorkerHost | None) -> WorkerProcess | None:
        if worker_host:
            return self._worker_hosts.find_worker(worker_host)
        host = self._hosts.get(replica_id)
        if host is None or not host.process.is_running:
            return None
        worker = self._random.choice(host.workers)
        return worker if worker.is_running else None

    def _store_payload(self, payload: bytes) -> PayloadLocation:
        self._payloads.append(payload)
        return "memory", len(self._payloads) - 1, len(payload)

    def _read_payload(self, location: PayloadLocation) -> bytes:
        return self._payloads[location[1]]

    def _poll_replicas(self) -> None:
        self._scheduler.call_later(_OPERATOR_POLL_SECONDS, self._poll_replicas)
        for host in self._hosts.values():
            if host.process.is_leader:
                host.process.execute_action(self._request_read, host)

    def _request_read(self, host: CoordinatorHost) -> None:
        if host.coordinator.is_serving():
            host.coordinator.request_read(
                partial(host.process.call_later, 0, self._run_operator_step, host)
            )

    def _run_operator_step(self, host: CoordinatorHost) -> None:
        """Take the operator's next step. A slow commit makes it repeat a step, as a retry would."""
        coordinator, consortium = host.coordinator, self._consortium
        state, reader = coordinator.get_model().state, coordinator.get_model().record_reader
        if not coordinator.is_serving():
            return
        try:
            if state.version:
                summary = reader.summarize_version(*reader.read_version(state.version))
                self._recorder.record_version(summary)
        except EntryUnavailableError:
            return
        self._promotions.run_operator_step(coordinator)
        job_id = coordinator.state.next_job_id
        if not state.roster:
            coordinator.propose_record(MembersEnrolled(consortium.enrollments))
            for chunk in consortium.chunks:
                coordinator.propose_record(ChunkStored(chunk))
        elif not state.chunk_indexes:
            coordinator.propose_record(ChunkStored(consortium.chunks[0]))
        elif not state.get_running_job() and job_id <= (self._last_job_id or job_id):
            request = consortium.create_request(job_id, state.promoted_version)
            if self._scheduler.draw_boolean(0.5):  # Faults may fall between this and the start.
                coordinator.announce_job(AnnounceJob("", request.spec, request.feature_spec))
                return
            engine, now = consortium.create_engine(), self._scheduler.now
            with suppress(EntryUnavailableError):  # The operator's API answers it with a retry.
                coordinator.propose_record(create_start_record(request, coordinator, engine, now))

    def _draw_host(self) -> CoordinatorHost | None:
        leader = self._cluster.find_leader()
        return self._hosts[leader.machine_index] if leader else None

    def _draw_role_host(self) -> CoordinatorHost | None:
        """Return the leader, or any replica, which may be the helper."""
        if self._scheduler.draw_boolean(0.5) and self._hosts:
            return self._random.choice(list(self._hosts.values()))
        return self._draw_host()

    def _kill_worker(self) -> None:
        if host := self._draw_role_host():
            worker_index = self._random.randrange(self._worker_count)
            host.kill_worker(worker_index, self._scheduler.draw_duration(0.005, 0.5))

    def _pause_worker(self) -> None:
        if host := self._draw_role_host():
            worker = self._random.choice(host.workers)
            worker.pause()
            self._scheduler.call_later(self._scheduler.draw_duration(0.01, 1.5), worker.resume)

    def _crash_member_behind_paused_leader(self) -> None:
        """The paused leader's workers keep serving an old version to the restarted member."""
        if host := self._draw_host():
            host.process.pause()
            self._scheduler.call_later(4.0, host.process.resume)
            for member in self._random.sample(self._members, 2):
                self._scheduler.call_later(self._random.uniform(0.8, 3.5), member.crash)

    def _pause_leader_after_proposal(self) -> None:
        """Members compute on an iterate that never commits, and one finishes in the next epoch."""

        def pause_leader(host: CoordinatorHost) -> None:
            if self._promotions.is_active:
                host.process.pause()
                self._scheduler.call_later(2.0, host.process.resume)
                self._random.choice(self._members).task_delay_seconds = self._random.uniform(0.5, 2)

        if host := self._draw_host():
            host.on_proposal = partial(pause_leader, host)

    def _promote_behind_paused_leader(self) -> None:
        if host := self._draw_host():
            host.process.pause()
            self._scheduler.call_later(5.0, host.process.resume)
            self._promotions.return_members_to_replica(host.process.replica_id)

    def _disturb_connections(self) -> None:
        connections: list[Connection] = [
            connection for member in self._members for connection in member.connections
        ]
        for connection in connections:
            if self._scheduler.draw_boolean(0.15):
                connection.close("reset")
            elif self._scheduler.draw_boolean(0.2):
                channel = self._random.choice((connection.inbound, connection.outbound))
                channel.stall_delivery(self._scheduler.draw_duration(0.05, 2.0))

    def _cancel_job(self) -> None:
        def cancel_running_job(host: CoordinatorHost) -> None:
            job = host.coordinator.get_model().state.get_running_job()
            if job and host.coordinator.is_serving():
                host.coordinator.abort_job(job.job_id, "cancelled", "cancelled by an operator")
                host.handle_change()

        if host := self._draw_host():
            host.process.execute_action(cancel_running_job, host)
