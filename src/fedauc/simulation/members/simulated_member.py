"""The production member, with a scenario's delays, attacks and faults around it.

- The history records messages as they are put on the network, after any attack or fault.
- A member fault begins right after the member has sent its first update on the fault's version or
  a later one, so the member has an update in flight.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec

from fedauc.deployment.config import MemberConfig
from fedauc.errors import FedaucError
from fedauc.member.data_loader import CheckedRows
from fedauc.member.member import Member
from fedauc.protocol.compressed_spec import decompress_spec
from fedauc.protocol.member_messages import (
    Assignment,
    MemberMessage,
    Update,
    encode_message,
)
from fedauc.simulation.attacks.coalition import Coalition
from fedauc.simulation.members.conflicting_update import create_conflicting_update
from fedauc.simulation.members.deferred_recording import DeferredRecorder
from fedauc.simulation.members.member_link import DelayedLink
from fedauc.simulation.members.update_queue import Stage, UpdateQueue
from fedauc.simulation.members.version_gate import VersionGate
from fedauc.simulation.recording import RecordedFollower, RecordedSession, Recorder
from fedauc.simulation.scenario import Fault, MemberBehavior
from fedauc.training.contract.interface import LocalTrainer
from fedauc.transport.endpoints import Connection


class MemberFaultStart(msgspec.Struct, frozen=True):
    fault_index: int
    member: str
    version: int
    time: float


class HostSummary(msgspec.Struct):
    """What the members of one process measured. Times are on the monotonic clock."""

    sent_bytes: int = 0
    received_bytes: int = 0
    version_times: dict[int, float] = {}  # When a member first received each version.
    fault_starts: list[MemberFaultStart] = []


@dataclass(frozen=True)
class HostContext:
    """What the members of one process share."""

    executor: Executor
    recorder: DeferredRecorder
    coalition: Coalition
    gate: VersionGate | None
    summary: HostSummary
    update_queue: UpdateQueue = field(default_factory=UpdateQueue)


class MemberSupervisor:
    """Runs one member, and outlives its crashes."""

    def __init__(
        self, config: MemberConfig, behavior: MemberBehavior, context: HostContext, is_gated: bool
    ) -> None:
        self.config, self.behavior, self.context = config, behavior, context
        self.gate = context.gate if is_gated else None
        self.fault_deadlines: dict[str, float] = {}  # By action, for `retry` and `equivocate`.
        self._pending_faults = deque(behavior.faults)
        self._outage: asyncio.Future[Fault] = asyncio.get_running_loop().create_future()
        self.member = SimulatedMember(self)

    async def run(self) -> None:
        while True:
            task = asyncio.create_task(self.member.run())
            futures: list[asyncio.Future[Any]] = [task, self._outage]
            try:
                await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            except asyncio.CancelledError:
                self.member.is_terminated = True
                raise
            finally:
                task.cancel()
            with suppress(asyncio.CancelledError):
                await task
            fault = self._outage.result()
            await asyncio.sleep(fault.duration_seconds + self.behavior.round_trip_seconds)
            self._outage = asyncio.get_running_loop().create_future()
            if self.member.is_terminated:
                self.member = SimulatedMember(self)

    def start_due_faults(self, base_version: int) -> None:
        faults = self._pending_faults
        while faults and faults[0][1].at_version <= base_version and not self._outage.done():
            index, fault = faults.popleft()
            now = time.monotonic()
            start = MemberFaultStart(index, self.member.name, base_version, now)
            self.context.summary.fault_starts.append(start)
            if fault.action in ("kill", "partition"):
                self.member.is_terminated = fault.action == "kill"
                self._outage.set_result(fault)
            else:
                self.fault_deadlines[fault.action] = now + fault.duration_seconds


class _ReceiveRecordingSession(RecordedSession):
    """Leaves the recording of sent messages to `send`, which may change them."""

    def __init__(
        self, config: MemberConfig, send: Callable[[int, MemberMessage], None], recorder: Recorder
    ) -> None:
        name, verify_key = config.credentials.identity.name, config.credentials.verify_key
        super().__init__(name, send, recorder, verify_key, config.allow_single_replica)
        self._send = send


class SimulatedMember(Member):
    syncs_records = False  # Hundreds of them share one event loop and one disk.

    def __init__(self, supervisor: MemberSupervisor) -> None:
        self._context = context = supervisor.context
        super().__init__(supervisor.config, context.executor)
        self.session: RecordedSession = _ReceiveRecordingSession(
            self.config, self._send_and_record, context.recorder
        )
        self.session.is_sending = self.replicas.is_sending
        self.session.discard_uploads = self.replicas.discard_uploads
        self.promotion_follower = RecordedFollower(
            self.name, self.model_files.promoted, context.recorder
        )
        self.is_terminated = False
        self._supervisor = supervisor
        self._behavior = behavior = supervisor.behavior
        self._uplink = DelayedLink(behavior.round_trip_seconds / 2, behavior.seconds_per_byte)
        self._downlink = DelayedLink(behavior.round_trip_seconds / 2, behavior.seconds_per_byte)
        self._loop = asyncio.get_running_loop()
        self._is_answer_scheduled = False
        self._previous_update: Update | None = None

    def create_trainer(self, assignment: Assignment, checked: CheckedRows) -> LocalTrainer:
        if self._behavior.hostile_group is None:
            return super().create_trainer(assignment, checked)
        return self._context.coalition.create_trainer(
            self.name,
            assignment.plan,
            decompress_spec(assignment.compressed_spec),
            assignment.label,
            checked.encode_all_rows(),
            self.config.min_class_rows,
        )

    def observe_connection(self, connection: Connection) -> None:
        handle_data, summary = connection.on_message, self._context.summary

        def deliver_data(data: bytes) -> None:
            if self.is_terminated or not connection.is_open:
                return
            summary.received_bytes += len(data)
            arrival_time = time.monotonic()
            try:
                handle_data(data)
            except (FedaucError, msgspec.DecodeError) as error:
                connection.close(str(error))
            if model := self.session.model:
                summary.version_times.setdefault(model.version, arrival_time)

        connection.on_message = lambda data: self._downlink.send_message(deliver_data, data)

    def write_record(self, add_event: Callable[..., None], *arguments: object) -> None:
        self._context.recorder.enqueue_call(add_event, *arguments)

    def handle_disconnect(self, replica_id: int) -> None:
        if not self.is_terminated:
            super().handle_disconnect(replica_id)

    def answer_model(self) -> None:
        if self._is_answer_scheduled or self.session.get_task() is None:
            return
        self._is_answer_scheduled = True
        if self._behavior.delay_seconds:
            self._loop.call_later(self._behavior.delay_seconds, self._enqueue_answer)
        else:
            self._enqueue_answer()

    def send_message(self, replica_id: int, message: MemberMessage) -> None:
        connection = self.connections.get(replica_id)
        if connection is None:
            return
        messages = self._apply_faults(message) if self._behavior.faults else [message]
        if self._behavior.hostile_group:
            messages = self._context.coalition.change_messages(self.name, messages)
        for outgoing in messages:
            self._context.recorder.record_sent(
                self.name, replica_id, outgoing, self.session.get_mask_key()
            )
            data = encode_message(outgoing)
            self._context.summary.sent_bytes += len(data)
            self._uplink.send_message(connection.send, data)

    def _enqueue_answer(self) -> None:
        self._context.update_queue.add_stage(self._compute_when_gate_opens)

    def _compute_when_gate_opens(self) -> Stage | None:
        self._is_answer_scheduled = False
        model, gate = self.session.get_task(), self._supervisor.gate
        if model is None or self.is_terminated:
            return None
        if gate and not gate.is_open(model.version):
            self._is_answer_scheduled = True
            gate.call_when_open(model.version, self._enqueue_answer)
            return None
        if (submit_update := self.compute_update()) is None:
            return None

        def submit_and_continue() -> None:
            submit_update()
            self.answer_model()  # The round may have been repeated since the computation.

        return submit_and_continue

    def _apply_faults(self, message: MemberMessage) -> list[MemberMessage]:
        now, deadlines = time.monotonic(), self._supervisor.fault_deadlines
        if isinstance(message, Update):
            self._supervisor.start_due_faults(message.base_version)
            previous, self._previous_update = self._previous_update, message
            messages: list[MemberMessage] = [message]
            if now <= deadlines.get("retry", 0):
                messages.append(message)
                if previous and previous.helper_key == message.helper_key:
                    messages.insert(0, previous)
            if now <= deadlines.get("equivocate", 0):
                messages.append(create_conflicting_update(message))
            return messages
        return [message]
