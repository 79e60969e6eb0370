"""Worker hosts around the real `Relay`, wired as in `coordinator/workers/worker_host.py`.

Each end notices the loss of their connection at a time of its own. Until the host does, its workers
serve members from old state, even if the replica has already accepted the host's successor.
"""

import itertools
from collections.abc import Sequence
from functools import partial

from fedauc.protocol.member_messages import WorkerHost
from fedauc.rounds.messages.worker_messages import CoordinatorMessage, PartialSum, WorkerMessage
from fedauc.rounds.worker.relay import Relay
from testing.deterministic.cluster import Cluster
from testing.deterministic.coordinator_host import CoordinatorHost, WorkerProcess
from testing.deterministic.faults import Faults
from testing.deterministic.scheduler import Channel, Process

_MAX_DELAY_SECONDS = 0.005
_MAX_BATCH_SECONDS = 0.02
_REPLICA_TIMEOUT_SECONDS, _HOST_TIMEOUT_SECONDS = 1.25, 4.5


class HostSession(Process):
    """The relay and the workers of one connection to one replica process."""

    def __init__(
        self, cluster: Cluster, replica: CoordinatorHost, worker_index: int, description: WorkerHost
    ) -> None:
        super().__init__(cluster.scheduler)
        self.replica, self.is_registered = replica, True
        self._counts, self._worker_index = cluster.counts, worker_index
        self._relay = Relay(description.worker_count, self._send_to_workers)
        self.workers = [
            WorkerProcess(self, replica.engine, partial(self._handle_worker_message, index))
            for index in range(description.worker_count)
        ]
        self._is_flush_scheduled = False
        self.inbound = Channel(self, self._relay.handle_coordinator_message, _MAX_DELAY_SECONDS)
        self.outbound = Channel(replica.process, self._deliver_report, _MAX_DELAY_SECONDS)
        replica.host_channels[worker_index] = self.inbound
        replica.coordinator.add_worker_host(worker_index, description)
        replica.handle_change()

    def close_connection(self, replica_delay_seconds: float, host_delay_seconds: float) -> None:
        self.replica.process.call_later(replica_delay_seconds, self._unregister_host)
        self.call_later(host_delay_seconds, self.stop)

    def stop(self) -> None:
        self.is_running = False
        for worker in self.workers:
            worker.stop()

    def _unregister_host(self) -> None:
        if self.is_registered:
            self.is_registered = self.outbound.is_open = False
            del self.replica.host_channels[self._worker_index]
            self.replica.coordinator.remove_worker_host(self._worker_index)
            self.replica.handle_change()

    def _send_to_workers(self, worker_indexes: Sequence[int], message: CoordinatorMessage) -> None:
        for worker_index in worker_indexes:
            self.workers[worker_index].inbound.send(message)

    def _handle_worker_message(self, worker_index: int, message: WorkerMessage) -> None:
        self._relay.handle_worker_message(worker_index, message)
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.call_later(self.scheduler.random.random() * _MAX_BATCH_SECONDS, self._send_report)

    def _send_report(self) -> None:
        self._is_flush_scheduled = False
        self.outbound.send(self._relay.pop_messages())

    def _deliver_report(self, messages: list[WorkerMessage]) -> None:
        for message in messages:
            self._counts["worker host's partial sum"] += isinstance(message, PartialSum)
            self.replica.coordinator.handle_worker_message(self._worker_index, message)
        self.replica.handle_change()


class WorkerHosts:
    """The hosts of every replica. Half of the schedules have none."""

    def __init__(self, cluster: Cluster, replicas: dict[int, CoordinatorHost]) -> None:
        self._cluster, self._replicas, self._scheduler = cluster, replicas, cluster.scheduler
        self._random = random = cluster.scheduler.random
        self._worker_indexes = itertools.count(100)  # Above every local worker's.
        self._sessions: dict[WorkerHost, list[HostSession]] = {}  # Newest last.
        max_host_count = random.choice((0, 3))
        for replica_id in range(cluster.replica_count):
            for label in range(random.randint(0, max_host_count)):
                host = WorkerHost(f"{replica_id}.{label}", 0, "", 1, random.randint(1, 3))
                self._sessions[host] = []
                self._poll_replica(replica_id, host)
        self.faults: Faults = {
            "worker host kill": self._kill_host,
            "worker host pause": self._pause_host,
            "worker host partition": self._partition_host,
        }

    def find_worker(self, host: WorkerHost) -> WorkerProcess | None:
        sessions = [session for session in self._sessions[host] if session.is_running]
        return self._random.choice(self._random.choice(sessions).workers) if sessions else None

    def _poll_replica(self, replica_id: int, host: WorkerHost) -> None:
        draw_duration, sessions = self._scheduler.draw_duration, self._sessions[host]
        self._scheduler.call_later(draw_duration(0.1, 2.0), self._poll_replica, replica_id, host)
        if sessions and sessions[-1].is_registered and not sessions[-1].replica.process.is_running:
            sessions[-1].is_registered = False
            sessions[-1].close_connection(0, draw_duration(0.001, _HOST_TIMEOUT_SECONDS))
        replica = self._replicas.get(replica_id)
        is_reachable = replica and replica.process.is_running and not replica.process.is_paused
        if replica and is_reachable and not (sessions and sessions[-1].is_registered):
            sessions[:] = [session for session in sessions if session.is_running]
            sessions.append(HostSession(self._cluster, replica, next(self._worker_indexes), host))

    def _draw_session(self) -> HostSession | None:
        sessions = [item for item in itertools.chain(*self._sessions.values()) if item.is_running]
        if self._scheduler.draw_boolean(0.5):
            sessions = [session for session in sessions if session.replica.process.is_leader]
        return self._random.choice(sessions) if sessions else None

    def _kill_host(self) -> None:
        if session := self._draw_session():
            session.stop()
            session.close_connection(
                self._scheduler.draw_duration(0.001, _REPLICA_TIMEOUT_SECONDS), 0
            )

    def _pause_host(self) -> None:
        if session := self._draw_session():
            seconds = self._scheduler.draw_duration(0.05, 4.0)
            processes: list[Process] = [session, *session.workers]
            for process in self._random.sample(processes, self._random.randint(1, len(processes))):
                process.pause()
                self._scheduler.call_later(seconds, process.resume)
            if seconds > _REPLICA_TIMEOUT_SECONDS:
                session.close_connection(_REPLICA_TIMEOUT_SECONDS, seconds + 0.05)

    def _partition_host(self) -> None:
        """The host still reaches the members, but its replica in one direction at most."""
        if session := self._draw_session():
            channels = [session.inbound, session.outbound]
            for channel in self._random.sample(channels, self._random.randint(1, 2)):
                channel.is_open = False
            session.close_connection(_REPLICA_TIMEOUT_SECONDS, _HOST_TIMEOUT_SECONDS)
