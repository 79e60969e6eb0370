"""A worker process: it serves its share of the member connections through a `WorkerStateMachine`.

All workers of a replica listen on the member port, and the kernel spreads connections over them.
A worker keeps nothing that it could not get again, and exits when its replica does.
"""

import asyncio
import logging
import os
import socket
import time

import msgspec

from fedauc.algorithms.allowed_modules import restrict_modules
from fedauc.algorithms.parallel import start_threads
from fedauc.coordinator.monitoring.contact_messages import Contact, DeliverRenewals
from fedauc.coordinator.monitoring.health import RECENT_INTERVALS, MemberBits, pack_bits
from fedauc.coordinator.workers.channel import Channel
from fedauc.coordinator.workers.child_failures import report_exception
from fedauc.coordinator.workers.shared_encoding import encode_replica_message
from fedauc.coordinator.workers.worker_tasks import WorkerTasks
from fedauc.deployment.config import ReplicaConfig, ServerConfig
from fedauc.errors import describe_error
from fedauc.process import run_service
from fedauc.protocol.member_messages import (
    MAX_UPDATE_BYTES,
    ContactMessage,
    RenewedCertificate,
    ReplicaMessage,
    RequestRenewal,
    decode_member_message,
    encode_message,
    parse_model_path,
)
from fedauc.protocol.model_delta import compress_increments
from fedauc.protocol.promoted_model import ServedModel
from fedauc.replication.contract.generation import INITIAL_DIGEST, Generation
from fedauc.rounds.messages.role_messages import StartRound
from fedauc.rounds.messages.worker_messages import (
    CoordinatorMessage,
    OpenRound,
    SetRoster,
    WorkerMessage,
)
from fedauc.rounds.worker.member_link import MemberLink, ProtocolError
from fedauc.rounds.worker.model_worker import ModelWorker
from fedauc.rounds.worker.state_machine import WorkerStateMachine
from fedauc.timeouts import TIMEOUTS
from fedauc.training.engine import TrainingEngine
from fedauc.transport.endpoints import Connection, Limits, RefusedError, serve
from fedauc.transport.link import Link, open_link
from fedauc.transport.protocol_headers import read_release

logger = logging.getLogger(__name__)

FLUSH_DELAY_SECONDS = 0.012
RING_VALUE_BYTES = 4
REVOKED_SERVER_REASON = "the certificate of this server is revoked"
# The state machine limits messages per model. This rate bounds pings and repeated subscriptions.
MEMBER_LIMITS = Limits(
    max_message_bytes=MAX_UPDATE_BYTES,
    max_buffered_bytes=MAX_UPDATE_BYTES,
    max_messages_per_second=2000,
)

_decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage | DeliverRenewals).decode


class WorkerHeartbeat(msgspec.Struct, tag=True, frozen=True, array_like=True):
    """Sent to the replica in every interval, from the time that the worker listens."""

    member_count: int  # Of the members with a connection that is not stalled.
    member_bits: bytes  # Encoded `MemberBits`.
    other_generations: list[Generation] = []  # The newer or conflicting pins of members.
    contacts: list[Contact] = []  # Since the previous heartbeat.


class Worker:
    def __init__(self, config: ServerConfig, generation: Generation | None, link: Link) -> None:
        self._config, self._generation, self._link = config, generation, link
        self._channel = Channel(self._handle_frames, on_close=lambda: os._exit(0))
        self._tasks = WorkerTasks(
            self._send_message, lambda name: self._state_machine.get_model(name)
        )
        self._state_machine = WorkerStateMachine(
            TrainingEngine(), self._send_message, start_task=self._tasks.start_task
        )
        self._loop = asyncio.get_running_loop()
        self._connections: dict[Connection, str] = {}  # With each member's name.
        self._contacts: dict[int, Contact] = {}  # By certificate serial.
        self._member_indexes: dict[str, int] = {}
        self._flush_timer: asyncio.TimerHandle | None = None

    async def run(self, channel_socket: socket.socket) -> None:
        config, generation = self._config, self._generation
        if generation:
            config.credentials.pin.observe_generation(generation)
        await self._channel.open_socket(channel_socket)
        server = await serve(
            config.listen_host,
            config.member_port,
            config.credentials,
            MEMBER_LIMITS,
            self._accept_connection,
            reuse_port=True,
            link=self._link,
            generation_digest=generation.digest if generation else INITIAL_DIGEST,
        )
        server.on_refusal = self._report_contact
        while True:
            if not self._tasks.has_long_task():  # The replica then sees a task that never ends.
                self._send_message(self._create_heartbeat())
                self._contacts.clear()
            await asyncio.sleep(TIMEOUTS.health_interval_seconds)

    def _send_message(self, message: WorkerMessage | WorkerHeartbeat) -> None:
        self._channel.send(encode_message(message))

    def _create_heartbeat(self) -> WorkerHeartbeat:
        start_time = time.monotonic() - RECENT_INTERVALS * TIMEOUTS.health_interval_seconds
        connections, indexes = self._connections.items(), self._member_indexes
        names = {name for item, name in connections if not item.is_stalled}
        recent_names = {name for item, name in connections if item.receive_time > start_time}
        unlisted = {name: name in recent_names for name in names.difference(indexes)}
        heard_bits, recent_bits = (
            pack_bits(map(indexes.__getitem__, group & indexes.keys()))
            for group in (names, recent_names)
        )
        pin = self._config.credentials.pin
        generations = filter(None, [pin.generation, *pin.conflicts.values()])
        return WorkerHeartbeat(
            len(names),
            MemberBits(heard_bits, recent_bits, unlisted).encode_bits(),
            [generation for generation in generations if generation != self._generation],
            list(self._contacts.values()),
        )

    def _report_contact(
        self, connection: Connection, refusal: str = "", message: ContactMessage | None = None
    ) -> None:
        if (identity := connection.identity).role == "member":
            release = read_release(connection.peer_headers)
            pending = self._contacts.get(identity.serial) or Contact(identity)
            request = message if isinstance(message, RequestRenewal) else None
            contact = self._contacts[identity.serial] = Contact(
                *(identity, 0.0 if refusal else time.time(), release, refusal),
                request.request if request else pending.renewal_request,
                served_models=pending.served_models,
            )
            if isinstance(message, ServedModel):
                contact.served_models[parse_model_path(connection.path)] = message

    def _accept_connection(self, connection: Connection) -> None:
        identity = connection.identity
        if identity.role != "member":
            raise RefusedError(
                f"this port serves members; the certificate's role is {identity.role}"
            )
        if self._config.credentials.is_revoked():
            raise RefusedError(REVOKED_SERVER_REASON)

        def send_message(message: ReplicaMessage) -> None:
            for data in encode_replica_message(compress_increments(message, link.held_model)):
                connection.send(data, self._state_machine.is_large_member(link))

        link = MemberLink(
            identity, send_message, connection.close, parse_model_path(connection.path)
        )
        try:
            self._state_machine.add_link(link)
        except ProtocolError as error:
            raise RefusedError(str(error)) from error

        def handle_message(data: bytes) -> None:
            if isinstance(message := decode_member_message(data), ContactMessage):
                self._report_contact(connection, message=message)
                return
            self._state_machine.handle_member_message(link, message)
            self._schedule_flush()

        def handle_close(reason: str) -> None:
            del self._connections[connection]
            self._state_machine.remove_link(link)

        self._connections[connection] = identity.name
        self._report_contact(connection)
        connection.on_message, connection.on_close = handle_message, handle_close

    def _handle_frames(self, frames: list[memoryview]) -> None:
        for frame in frames:
            message = _decode_coordinator_message(frame)
            if isinstance(message, DeliverRenewals):
                self._deliver_renewals(message.certificates)
                continue
            try:
                self._state_machine.handle_coordinator_message(message)
            except Exception as error:
                _report_failure(self._state_machine.get_model(message.model_name), error)
            if isinstance(message, SetRoster):
                self._set_roster(message)
            elif isinstance(message, OpenRound | StartRound):
                value_count = 2 * message.vectors.get_matrix().shape[1]  # Of both classes.
                self._link.long_messages.expect_length(RING_VALUE_BYTES * value_count)
        self._schedule_flush()

    def _deliver_renewals(self, certificates: dict[str, bytes]) -> None:
        for connection, name in self._connections.items():
            if certificate := certificates.get(name):
                connection.send(encode_message(RenewedCertificate(certificate)))

    def _set_roster(self, message: SetRoster) -> None:
        self._member_indexes = {name: index for index, name in enumerate(message.names)}

    def _schedule_flush(self) -> None:
        if self._state_machine.is_flush_due():
            self._flush_updates()
        elif self._flush_timer is None:
            self._flush_timer = self._loop.call_later(FLUSH_DELAY_SECONDS, self._flush_updates)

    def _flush_updates(self) -> None:
        if self._flush_timer:
            self._flush_timer.cancel()
            self._flush_timer = None
        for model in self._state_machine.models.values():
            try:
                model.flush_updates()
            except Exception as error:
                _report_failure(model, error)


def _report_failure(model: ModelWorker, error: Exception) -> None:
    """Fail the job, because a restarted worker would meet the same error."""
    logger.exception("job %d failed", model.job_id)
    model.fail_job(describe_error(error))


def run_worker(
    config: ServerConfig,
    generation: Generation | None,
    channel_socket: socket.socket,
    link_descriptor: int,
) -> None:
    async def main() -> None:
        start_threads(config.get_worker_count())
        try:
            link = open_link(link_descriptor, config.get_worker_count(), serves_members=True)
            await Worker(config, generation, link).run(channel_socket)
        except Exception as error:
            report_exception(error)  # Closing the event loop closes the channel, which exits.
            raise

    with restrict_modules(config.allowed_modules if isinstance(config, ReplicaConfig) else []):
        run_service(main())
