"""The `Coordinator` and its workers in one simulated replica, wired as in `coordinator/`."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any

from fedauc.protocol.member_messages import MemberMessage
from fedauc.rounds.messages.environment import Environment, LinkObserver
from fedauc.rounds.messages.role_messages import RoleMessage
from fedauc.rounds.messages.worker_messages import CoordinatorMessage, Propose, WorkerMessage
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import VersionCommitted
from fedauc.rounds.state.replicated_state import decode_state, encode_state
from fedauc.rounds.worker.member_link import MemberLink, ProtocolError
from fedauc.rounds.worker.state_machine import WorkerStateMachine
from fedauc.training.contract.interface import Engine, TrainingError
from testing.deterministic.cluster import ELECTION_TIMEOUT_SECONDS, ReplicaProcess
from testing.deterministic.scheduler import Channel, Process

_LOCAL_DELAY_SECONDS = 0.002
_MAX_TASK_SECONDS = 0.02


class WorkerProcess(Process):
    def __init__(
        self, replica: Process, engine: Engine, handle_message: Callable[[WorkerMessage], None]
    ) -> None:
        super().__init__(replica.scheduler)
        self.outbound = Channel(replica, handle_message, _LOCAL_DELAY_SECONDS)
        self.inbound = Channel(self, self._handle_coordinator_message, _LOCAL_DELAY_SECONDS)
        self._state_machine = WorkerStateMachine(
            engine, self.outbound.send, self.scheduler.random.randbytes
        )
        self._links: dict[MemberLink, None] = {}
        self._is_flush_scheduled = False

    def add_link(self, link: MemberLink) -> None:
        self._links[link] = None
        self._state_machine.add_link(link)

    def remove_link(self, link: MemberLink) -> None:
        self._links.pop(link, None)
        self._state_machine.remove_link(link)

    def handle_member_message(self, link: MemberLink, message: MemberMessage) -> None:
        try:
            self._state_machine.handle_member_message(link, message)
        except ProtocolError as error:
            link.close(str(error))
        self._schedule_flush()

    def stop(self) -> None:
        self.is_running = False
        for link in list(self._links):
            link.close("the worker has stopped")

    def _handle_coordinator_message(self, message: CoordinatorMessage) -> None:
        self._state_machine.handle_coordinator_message(message)
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.call_later(
                self.scheduler.random.random() * _LOCAL_DELAY_SECONDS, self._flush_updates
            )

    def _flush_updates(self) -> None:
        self._is_flush_scheduled = False
        self._state_machine.flush_updates()


class CoordinatorHost:
    def __init__(
        self,
        process: ReplicaProcess,
        engine: Engine,
        worker_count: int,
        checkpoints: list[bytes],
        send_to_peer: Callable[[int, RoleMessage], None],
        link_observer: LinkObserver | None = None,
    ) -> None:
        """`checkpoints` are this replica's earlier ones. It starts from any of them, or none."""
        self.process, self.generation = process, process.log.generation
        self.engine = engine
        self.host_channels: dict[int, Channel] = {}  # To the worker hosts, by worker index.
        self.on_proposal: Callable[[], None] | None = None  # Called once, after the next `Propose`.
        self._checkpoints = checkpoints
        self._timer_deadline = math.inf
        self._is_advance_scheduled = False
        scheduler = process.scheduler
        checkpoint = None
        if checkpoints and scheduler.draw_boolean(0.7):
            encoded = scheduler.random.choice(checkpoints)
            checkpoint = decode_state(encoded)
        self._tasks = Channel(process, self._run_task, _MAX_TASK_SECONDS)
        environment = Environment(
            replica_id=process.replica_id,
            replica_ids=self.generation.replica_ids,
            engine=engine,
            worker_count=worker_count,
            send=self._send_to_workers,
            send_to_peer=send_to_peer,
            peer_timeout_seconds=ELECTION_TIMEOUT_SECONDS,
            is_peer_responsive=process.log.is_peer_responsive,
            create_task_queue=lambda: self._start_task,
            draw_secret=scheduler.random.randbytes,
            sign_key=lambda key: bytes([process.replica_id]),
            get_monotonic_time=process.get_time,
            get_wall_time=lambda: scheduler.now,
            link_observer=link_observer or LinkObserver(),
            history_id=self.generation.history_id,
        )
        self.coordinator = Coordinator(environment, process.log, checkpoint, self._save_checkpoint)
        self.workers = [self._create_worker(index) for index in range(worker_count)]

    def handle_change(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.process.call_later(
                self.process.scheduler.random.random() * 0.001, self._advance_coordinator
            )

    def handle_peer_message(self, peer_id: int, message: RoleMessage) -> None:
        self.coordinator.handle_peer_message(peer_id, message)
        self.handle_change()

    def stop(self) -> None:
        # A worker notices the death of its replica only after a moment.
        for worker in self.workers:
            self.process.scheduler.call_later(0.005, worker.stop)

    def kill_worker(self, worker_index: int, downtime_seconds: float) -> None:
        if self.workers[worker_index].is_running:
            self.workers[worker_index].stop()
            self.process.call_later(downtime_seconds, self._restart_worker, worker_index)

    def _restart_worker(self, worker_index: int) -> None:
        self.workers[worker_index].outbound.is_open = False
        self.workers[worker_index] = self._create_worker(worker_index)
        self.coordinator.handle_worker_restart(worker_index)
        self.handle_change()

    def _create_worker(self, worker_index: int) -> WorkerProcess:
        def handle_message(message: WorkerMessage) -> None:
            self.coordinator.handle_worker_message(worker_index, message)
            self.handle_change()

        return WorkerProcess(self.process, self.engine, handle_message)

    def _start_task(self, function: Callable[[], Any]) -> Future[Any]:
        future: Future[Any] = Future()
        self._tasks.send((function, future))
        return future

    def _run_task(self, task: tuple[Callable[[], Any], Future[Any]]) -> None:
        function, future = task
        try:
            future.set_result(function())
        except TrainingError as error:  # It fails the job, which the workload then reports.
            future.set_exception(error)
        self.handle_change()

    def _send_to_workers(self, worker_indexes: Sequence[int], message: CoordinatorMessage) -> None:
        for worker_index in worker_indexes:
            channel = self.host_channels.get(worker_index) or self.workers[worker_index].inbound
            channel.send(message)
        if isinstance(message, Propose) and self.on_proposal:
            self.process.call_later(0, self.on_proposal)
            self.on_proposal = None

    def _save_checkpoint(self, record: VersionCommitted, digest: bytes) -> None:
        state = self.coordinator.state
        if state.find_version_model() and record.version % 4 == 0:
            self._checkpoints.append(encode_state(state))

    def _advance_coordinator(self) -> None:
        self._is_advance_scheduled = False
        self.coordinator.advance_state()
        deadline = self.coordinator.get_deadline()
        if deadline < math.inf and deadline != self._timer_deadline:
            delay_seconds = max(0.0, deadline - self.process.get_time()) + 1e-6
            self.process.call_later(delay_seconds, self._handle_timer, deadline)
        self._timer_deadline = deadline

    def _handle_timer(self, deadline: float) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf
            self.handle_change()
