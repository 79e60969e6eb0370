"""The process of a worker host: it joins its workers to one replica through a `Relay`.

The workers exist only while one connection to the replica does. So a host without its replica
answers nobody, and no share, secret or read ID outlives the connection on which it arrived. If a
worker fails, the host closes the connection and starts afresh.
"""

import asyncio
import logging
from collections.abc import Sequence

import msgspec

from fedauc import __version__
from fedauc.coordinator.workers.fork_server import ForkServer
from fedauc.coordinator.workers.host_messages import HostHello, HostReport
from fedauc.coordinator.workers.worker_pool import START_FAILURE, WorkerPool
from fedauc.deployment.config import WorkerHostConfig
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.protocol.member_messages import encode_message
from fedauc.rounds.messages.worker_messages import CoordinatorMessage, WorkerMessage
from fedauc.rounds.worker.relay import Relay
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Connection, maintain_connection
from fedauc.transport.link import open_link
from fedauc.transport.pin_headers import GENERATION_PATH

logger = logging.getLogger(__name__)

START_POLL_SECONDS = 0.02

_decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode


async def serve_replica(config: WorkerHostConfig, fork_server: ForkServer) -> None:
    """Serve until cancelled."""
    config.credentials.get_server_context()  # Unusable credentials are an error, not a retry.
    await config.credentials.pin.run_per_generation(lambda: _serve_generation(config, fork_server))


async def _serve_generation(config: WorkerHostConfig, fork_server: ForkServer) -> None:
    addresses, logged_error = config.get_addresses(), ""

    def log_error(reason: str) -> None:
        nonlocal logged_error
        if reason != logged_error:
            logged_error = reason
            logger.warning("no connection to replica %d: %s", config.replica_id, reason)

    def accept_connection(connection: Connection) -> None:
        nonlocal logged_error
        logged_error = ""
        task = tasks.create_task(_HostSession(config, fork_server, connection).run())
        connection.closed.add_done_callback(lambda _: task.cancel())
        connection.on_close = log_error

    if config.replica_id not in addresses:
        log_error("the generation has no such replica")
    link = open_link(fork_server.link_descriptor, config.get_worker_count())
    async with asyncio.TaskGroup() as tasks:
        # The other connections are idle. Their handshakes tell if the host's replica has moved.
        for replica_id, address in addresses.items():
            is_own = replica_id == config.replica_id
            dialer = maintain_connection(
                address.host,
                address.control_port,
                config.credentials,
                CONTROL_LIMITS,
                replica_id,
                accept_connection if is_own else lambda connection: None,
                on_error=log_error if is_own else None,
                link=link,
                path="/" if is_own else GENERATION_PATH,
            )
            tasks.create_task(dialer)


class _HostSession:
    """The workers and the relay of one connection."""

    def __init__(
        self, config: WorkerHostConfig, fork_server: ForkServer, connection: Connection
    ) -> None:
        self._config, self._connection = config, connection
        self._worker_count = config.get_worker_count()
        self._workers = WorkerPool(
            fork_server,
            config.credentials.pin,
            self._worker_count,
            self._handle_worker_messages,
            self._handle_worker_start,
        )
        self._relay = Relay(self._worker_count, self._workers.send)
        self._is_serving = False
        connection.silence_timeout_seconds = TIMEOUTS.short_silence_seconds
        connection.on_message = self._handle_replica_message

    async def run(self) -> None:
        """Serve until cancelled, which kills the workers."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._workers.run())
            await self._report_health()

    async def _report_health(self) -> None:
        config, workers = self._config, self._workers
        while workers.get_member_bits() is None:
            if START_FAILURE in (reason := workers.describe_unavailability()):
                self._connection.close(reason)
                return
            await asyncio.sleep(START_POLL_SECONDS)
        self._is_serving = True
        hello = HostHello(__version__, config.host, config.member_port, self._worker_count)
        self._connection.send(encode_message(hello))
        logger.info("serving replica %d with %d workers", config.replica_id, self._worker_count)
        receive_time, silent_seconds = 0.0, 0.0
        while not (reason := workers.describe_unavailability()):
            if config.credentials.identity.serial != self._connection.own_serial:
                # Members expect the serial that the replica has seen.
                reason = "its certificate was renewed"
                break
            # The connection's own check has the resolution of a ping interval.
            if receive_time != self._connection.receive_time:
                receive_time, silent_seconds = self._connection.receive_time, 0.0
            silent_seconds += TIMEOUTS.health_interval_seconds
            if silent_seconds >= TIMEOUTS.short_silence_seconds:
                reason = f"its replica was silent for {silent_seconds:g} s"
                break
            self._send_report([])
            await asyncio.sleep(TIMEOUTS.health_interval_seconds)
        self._connection.close(reason)

    def _handle_replica_message(self, data: bytes) -> None:
        self._relay.handle_coordinator_message(_decode_coordinator_message(data))

    def _handle_worker_start(self, worker_index: int) -> None:
        if self._is_serving:
            cause = self._workers.get_failure_cause(worker_index)
            self._connection.close(f"its worker {worker_index} has ended: {cause}")

    def _handle_worker_messages(self, worker_index: int, messages: Sequence[WorkerMessage]) -> None:
        for message in messages:
            self._relay.handle_worker_message(worker_index, message)
        asyncio.get_running_loop().call_soon(self._flush_messages)

    def _flush_messages(self) -> None:
        if messages := self._relay.pop_messages():
            self._send_report(messages)

    def _send_report(self, messages: list[WorkerMessage]) -> None:
        self._connection.send(encode_message(HostReport(self._workers.count_members(), messages)))
