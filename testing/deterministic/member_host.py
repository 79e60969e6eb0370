"""A member around the real `MemberSession` and `RouteSelector`.

While `misbehaviour_probability` is positive, it also repeats updates, sends a second payload under
one ID, damages its masks, goes offline on a receipt, and disconnects while two are due.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.member.routes import RouteSelector
from fedauc.member.session import SessionError
from fedauc.pki.identity import DEFAULT_MODEL, Identity
from fedauc.protocol.member_messages import (
    Assignment,
    HelperUpload,
    MemberMessage,
    ReplicaMessage,
    Reply,
    RoundModel,
    Unsubscribe,
    Update,
    WorkerHost,
)
from fedauc.protocol.promoted_model import PromotedModel
from fedauc.rounds.worker.member_link import MemberLink
from fedauc.simulation.members.conflicting_update import (
    create_conflicting_update,
    find_gradient_offset,
)
from fedauc.simulation.recording import RecordedSession, Recorder
from fedauc.training.contract import payload
from testing.deterministic.coordinator_host import WorkerProcess
from testing.deterministic.model_store import VirtualModelStore
from testing.deterministic.privacy_checker import PrivacyChecker
from testing.deterministic.scheduler import Channel, Process, Scheduler, ViolationError
from testing.tampering import add_to_first_value


class Connection:
    """After `close`, each end keeps receiving until it notices, at a time of its own."""

    def __init__(
        self, member: "MemberHost", replica_id: int, host: WorkerHost | None, worker: WorkerProcess
    ) -> None:
        self.replica_id, self.host = replica_id, host
        self._member_process, self._worker = member.process, worker
        self._handle_disconnect = partial(member.remove_connection, self)
        self._is_closed = False
        delay_seconds = member.max_delay_seconds
        self.inbound = Channel(
            member.process, partial(member.routes.handle_message, replica_id, self), delay_seconds
        )
        self._link = MemberLink(
            Identity("member", member.name, member.serial, 0),
            self.inbound.send,
            self.close,
            member.model_name,
        )
        self.outbound = Channel(
            worker, partial(worker.handle_member_message, self._link), delay_seconds
        )
        worker.add_link(self._link)

    def close(self, reason: str) -> None:
        if not self._is_closed:
            self._is_closed = True
            draw_duration = self._worker.scheduler.draw_duration
            self._worker.call_later(draw_duration(0.001, 0.3), self._close_worker_end)
            self._member_process.call_later(draw_duration(0.001, 0.3), self._close_member_end)

    def _close_worker_end(self) -> None:
        self.outbound.is_open = False
        self._worker.remove_link(self._link)

    def _close_member_end(self) -> None:
        self.inbound.is_open = False
        self._handle_disconnect()


class MemberHost:
    def __init__(
        self,
        scheduler: Scheduler,
        name: str,
        serial: int,
        recorder: Recorder,
        replica_count: int,
        find_worker: Callable[[int, WorkerHost | None], WorkerProcess | None],
        compute_update: Callable[[Assignment, RoundModel], payload.LocalUpdate],
        privacy_checker: PrivacyChecker,
        counts: Counter[str],
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        self.name, self.model_name = name, model_name
        self.serial = serial
        self.max_delay_seconds = scheduler.draw_duration(0.005, 0.08)
        self.misbehaviour_probability = scheduler.random.choice((0.0, 0.03, 0.2))
        self.may_damage_masks = False  # Only where the others are a quorum.
        self.altered_job_ids: set[int] = set()  # The jobs in which it has sent a false payload.
        self.task_delay_seconds = 0.0  # Added to the next computation.
        self.connections: list[Connection] = []
        self.model_store = VirtualModelStore(scheduler, name, recorder)
        self._scheduler = scheduler
        self._recorder = recorder
        self.replica_count = replica_count
        self.find_worker = find_worker
        self._compute_update = compute_update
        self._privacy_checker = privacy_checker
        self._counts = counts
        self._encoded_length = 0
        self._max_compute_seconds = scheduler.draw_duration(0.01, 0.4)
        self._start_process()

    def crash(self) -> None:
        if not self.process.is_running:
            return
        self.process.is_running = False
        for connection in self.connections:
            connection.close("the member has stopped")
        self.connections = []
        self._scheduler.call_later(self._scheduler.draw_duration(0.01, 2.0), self._start_process)

    def handle_message(self, replica_id: int, message: ReplicaMessage) -> None:
        try:
            self.session.handle_message(replica_id, message)
        except SessionError as error:
            raise ViolationError(f"{self.name} refuses a replica's message: {error}") from error
        if isinstance(message, PromotedModel):
            self.session.promoted_digest = self.model_store.handle_promotion(message)
        if isinstance(message, Reply) and message.receipt:
            self._counts[f"receipt: {message.receipt.status}"] += 1
            if self._draw_fault():
                self._counts["member offline after a receipt"] += 1
                self.crash()
        self._start_task()

    def remove_connection(self, connection: Connection) -> None:
        self.connections.remove(connection)
        self.routes.remove_connection(connection.replica_id, connection)
        self._connect_later(connection.replica_id, connection.host)

    def _start_process(self) -> None:
        self.process = Process(self._scheduler)
        self.session = RecordedSession(
            self.name,
            self._send_message,
            self._recorder,
            verify_key=lambda key, signature: signature[0],
            draw_secret=self._scheduler.random.randbytes,
        )
        self.routes = RouteSelector[Connection](
            self.handle_message,
            self.session.handle_disconnect,
            self._dial_host,
            lambda connection: connection.outbound.send(Unsubscribe()),
        )
        self._worker_hosts: dict[int, WorkerHost | None] = {}
        self.session.promoted_digest = self.model_store.start_follower(self.process)
        self._is_computing = False
        for replica_id in range(self.replica_count):
            self._connect_later(replica_id, None)

    def _dial_host(self, replica_id: int, host: WorkerHost | None) -> None:
        self._worker_hosts[replica_id] = host
        for connection in self.connections:
            if connection.host and connection.replica_id == replica_id:
                connection.close("the member has another worker host")
        if host:
            self._connect_later(replica_id, host)

    def _connect_later(self, replica_id: int, host: WorkerHost | None) -> None:
        self.process.call_later(
            self._scheduler.draw_duration(0.02, 0.6), self._connect_replica, replica_id, host
        )

    def _connect_replica(self, replica_id: int, host: WorkerHost | None) -> None:
        is_open = any(
            (item.replica_id, item.host) == (replica_id, host) for item in self.connections
        )
        if is_open or host not in (None, self._worker_hosts.get(replica_id)):
            return
        if worker := self.find_worker(replica_id, host):
            self.connections.append(Connection(self, replica_id, host, worker))
            self.routes.add_connection(replica_id, self.connections[-1], is_direct=host is None)
        else:
            self._connect_later(replica_id, host)

    def _send_message(self, replica_id: int, message: MemberMessage) -> None:
        self._privacy_checker.check_member_message(replica_id, message)
        draw_boolean, connection = self._scheduler.draw_boolean, self.routes.selected[replica_id]
        self._counts["upload to the helper"] += isinstance(message, HelperUpload)
        if isinstance(message, Update) and self.misbehaviour_probability:
            send_extra = partial(self._send_extra, replica_id, self.session.get_mask_key())
            if self.may_damage_masks and draw_boolean(0.2):
                send_extra("wrong mask", _damage_mask(message, self._encoded_length))
            elif draw_boolean(self.misbehaviour_probability):
                seconds = self._scheduler.draw_duration(0.001, 0.3)
                if draw_boolean(0.6):
                    update = create_conflicting_update(message)
                    self.process.call_later(seconds, send_extra, "second payload", update)
                else:
                    self.process.call_later(seconds, send_extra, "repeated update", message)
        connection.outbound.send(message)
        if isinstance(message, Update) and len(self.session._updates) > 1 and self._draw_fault():
            seconds = self._scheduler.draw_duration(0.1, 1.0)
            connection.inbound.stall_delivery(seconds + 1)
            self.process.call_later(seconds, connection.close, "reset before two receipts")

    def _draw_fault(self) -> bool:
        return self._scheduler.draw_boolean(self.misbehaviour_probability / 2)

    def _send_extra(self, replica_id: int, mask_key: bytes, name: str, update: Update) -> None:
        model = self.session.get_epoch_model()
        if self.session.leader_id == replica_id and model and model.version == update.base_version:
            self._counts[name] += 1
            if name != "repeated update":
                self.altered_job_ids.add(update.job_id)
            self._recorder.record_sent(self.name, replica_id, update, mask_key)
            self.routes.selected[replica_id].outbound.send(update)

    def _start_task(self) -> None:
        if not self._is_computing and (model := self.session.get_task()):
            self._is_computing = True
            seconds = self._scheduler.random.random() * self._max_compute_seconds
            seconds, self.task_delay_seconds = seconds + self.task_delay_seconds, 0.0
            self.process.call_later(seconds, self._finish_task, self.session.assignment, model)

    def _finish_task(self, assignment: Assignment, model: RoundModel) -> None:
        self._is_computing = False
        if assignment is not self.session.assignment:
            self._start_task()
            return
        update = self._compute_update(assignment, model)
        self._encoded_length = update.gradients.shape[1]
        if not model.digest:
            is_replaced = not model.has_same_content(self.session.get_epoch_model())
            self._counts[f"update on {'a replaced' if is_replaced else 'a'} proposal"] += 1
        self.session.submit_update(model, update)
        self._start_task()  # The round may have been repeated since the computation.


def _damage_mask(update: Update, encoded_length: int) -> Update:
    """Change a masked value or the key."""
    if update.base_version % 2 and len(update.payload) > find_gradient_offset(update.payload):
        return add_to_first_value(update, encoded_length, 2**30)
    data = bytearray(update.payload)
    data[HEADER_DTYPE.itemsize - 2] ^= 1
    return replace(update, payload=bytes(data))
