"""A replica's connections to its worker hosts.

- Each connection is a new worker with a new index, so no message of an earlier one can be taken
  for its own. A host keeps no state between connections.
- Losing a host can cost a round. So a host that fails repeatedly is refused for exponentially
  longer times, and its members use the other hosts meanwhile.
- A timeout may have been caused by load, so each one doubles that host's next.
"""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from fedauc import __version__
from fedauc.coordinator.workers.host_messages import decode_host_hello, decode_host_report
from fedauc.coordinator.workers.message_batcher import MessageBatcher
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.identity import Identity, parse_replica_id
from fedauc.protocol.member_messages import WorkerHost, encode_message
from fedauc.protocol.operator_messages import WorkerHostStatus
from fedauc.rounds.messages.worker_messages import CoordinatorMessage, WorkerMessage
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Connection, RefusedError, format_address

logger = logging.getLogger(__name__)

# Intervals are counted, not timed, so that a paused replica does not blame its hosts.
MIN_TIMEOUT_INTERVALS, MAX_TIMEOUT_INTERVALS = 5, 80
MAX_REFUSAL_SECONDS = 120.0
STABLE_SECONDS = 300.0  # A connection that lasts this long clears its host's failures.


@dataclass
class _HostRecord:
    """The current and earlier connections of one host name."""

    identity: Identity  # Of the newest connection.
    connection: Connection | None = None
    description: WorkerHost | None = None
    worker_index: int | None = None  # Set from the host's `HostHello` until it disconnects.
    member_count: int = 0
    failure: str = "its workers are starting"
    change_time: float = 0.0  # When the connection opened or closed.
    failure_count: int = 0
    receive_time: float = 0.0  # The connection's, at the last check.
    silent_intervals: int = 0
    timeout_intervals: int = MIN_TIMEOUT_INTERVALS


class HostPool:
    def __init__(
        self,
        replica_id: int,
        first_worker_index: int,
        coordinator: Coordinator,
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` follows each call to `coordinator`."""
        self._replica_id, self._coordinator, self._on_change = replica_id, coordinator, on_change
        self._worker_indexes = itertools.count(first_worker_index)
        self._records: dict[str, _HostRecord] = {}
        self._connections: dict[int, Connection] = {}  # By worker index.
        self._batcher = MessageBatcher(self._deliver_messages)

    def accept_connection(self, connection: Connection) -> None:
        """The peer has a worker host's certificate that is not revoked."""
        name = connection.identity.name
        if parse_replica_id(name) != self._replica_id:
            raise RefusedError(
                f"worker host {name!r} does not belong to replica {self._replica_id}"
            )
        record = self._records.setdefault(name, _HostRecord(connection.identity))
        if record.connection:
            raise RefusedError(f"worker host {name!r} is already connected")
        refusal_seconds = min(2 ** (record.failure_count - 1) - 1, MAX_REFUSAL_SECONDS)
        if time.monotonic() < record.change_time + refusal_seconds:
            raise RefusedError(
                f"worker host {name!r} has disconnected {record.failure_count} times, "
                f"and is accepted again after {refusal_seconds:g} s"
            )
        record.connection, record.identity = connection, connection.identity
        record.change_time, record.silent_intervals = time.monotonic(), 0
        connection.on_message = partial(self._handle_hello, record, connection)
        connection.on_close = partial(self._handle_close, name)

    def send(self, worker_indexes: Sequence[int], message: CoordinatorMessage) -> None:
        if indexes := self._connections.keys() & worker_indexes:
            data = encode_message(message)
            for index in indexes:
                self._connections[index].send(data)

    def list_statuses(self, allowlist: Allowlist) -> list[WorkerHostStatus]:
        """Describe each host that has sent this process a `HostHello`, unless it is revoked."""
        return [
            WorkerHostStatus(
                name,
                format_address(host.host, host.member_port),
                host.worker_count,
                record.member_count,
                record.failure,
            )
            for name, record in sorted(self._records.items())
            if (host := record.description) and not allowlist.describe_refusal(record.identity)
        ]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.health_interval_seconds)
            for record in self._records.values():
                if record.connection and record.worker_index is not None:
                    self._check_silence(record, record.connection)

    def _check_silence(self, record: _HostRecord, connection: Connection) -> None:
        if record.receive_time != connection.receive_time:  # A report may wait for credit.
            record.receive_time, record.silent_intervals = connection.receive_time, 0
        record.silent_intervals += 1
        if record.silent_intervals > record.timeout_intervals:
            seconds = record.timeout_intervals * TIMEOUTS.health_interval_seconds
            connection.abort(f"it was silent for {seconds:g} s")
            record.timeout_intervals = min(2 * record.timeout_intervals, MAX_TIMEOUT_INTERVALS)
        elif record.silent_intervals > MIN_TIMEOUT_INTERVALS:
            record.change_time = time.monotonic()  # The longer timeout is still needed.
        elif time.monotonic() > record.change_time + STABLE_SECONDS:
            record.failure_count, record.timeout_intervals = 0, MIN_TIMEOUT_INTERVALS

    def _handle_hello(self, record: _HostRecord, connection: Connection, data: bytes) -> None:
        hello, name = decode_host_hello(data), connection.identity.name
        record.description = WorkerHost(
            name, record.identity.serial, hello.host, hello.member_port, hello.worker_count
        )
        if hello.software_version != __version__:
            raise RefusedError(
                f"the replica runs fedauc {__version__} and the worker host runs "
                f"{hello.software_version}; install the same release"
            )
        record.worker_index = worker_index = next(self._worker_indexes)
        record.failure = ""
        self._connections[worker_index] = connection
        connection.on_message = partial(self._handle_report, record, worker_index)
        logger.info("worker host %s has joined with %d workers", name, hello.worker_count)
        self._coordinator.add_worker_host(worker_index, record.description)
        self._on_change()

    def _handle_report(self, record: _HostRecord, worker_index: int, data: bytes) -> None:
        report = decode_host_report(data)
        record.member_count = report.member_count
        self._batcher.add_messages(worker_index, report.messages)

    def _deliver_messages(self, worker_index: int, messages: list[WorkerMessage]) -> None:
        for message in messages:
            self._coordinator.handle_worker_message(worker_index, message)
        self._on_change()

    def _handle_close(self, name: str, reason: str) -> None:
        logger.warning("worker host %s has left: %s", name, reason)
        record = self._records[name]
        worker_index, record.worker_index, record.connection = record.worker_index, None, None
        record.failure, record.member_count, record.change_time = reason, 0, time.monotonic()
        record.failure_count += 1
        if worker_index is not None:
            del self._connections[worker_index]
            self._batcher.discard_messages(worker_index)
            self._coordinator.remove_worker_host(worker_index)
            self._on_change()
