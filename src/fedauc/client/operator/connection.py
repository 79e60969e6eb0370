"""Sends an operator's requests to whichever replica leads, and repeats them across failover.

A request goes only to a replica that says that it leads, so a large one crosses the link once.
The others get status probes, which concurrent requests share.
"""

import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

import msgspec

from fedauc.deployment.config import OperatorConfig
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import (
    REVOKED_OPERATOR_MESSAGE,
    UNKNOWN_CALL_MESSAGE,
    RequestError,
    StaleRequestError,
    UnavailableError,
)
from fedauc.protocol.stored_model import StoredModel
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import Connection, CredentialsRejectedError, TransportError, connect
from fedauc.wire import decode_strictly

Result = TypeVar("Result")
RETRY_SECONDS = 0.05
PROBES_PER_TIMEOUT = 6
MAX_QUERY_EXTENSION_SECONDS = 60.0  # Bounds the wait for a replica that sends no complete response.


_decode_response = msgspec.msgpack.Decoder(api.Response).decode


_ERROR_TYPES = {"error": RequestError, "stale": StaleRequestError, "unavailable": UnavailableError}


def is_outcome_unknown(error: FedaucError) -> bool:
    """Return whether a request that was sent may have taken effect despite `error`.

    A refusal of the client itself says nothing about an earlier copy of the request.
    """
    if isinstance(error, RequestError):
        return str(error).startswith(REVOKED_OPERATOR_MESSAGE)
    return isinstance(error, UnavailableError | TransportError)


class ClusterConnection:
    def __init__(self, config: OperatorConfig, timeout_seconds: float) -> None:
        self.config = config
        self._timeout_seconds = timeout_seconds
        self._leader_id: int | None = None
        self._leader_connection: Connection | None = None  # Its replica said that it leads.
        self._call_ids = itertools.count(1)
        self._connections: dict[int, Connection] = {}
        self._pin = config.credentials.pin
        self._generation_digest = self._pin.digest  # Of the connections and probes.
        self._addresses = config.get_addresses()
        self._connect_locks = defaultdict[int, asyncio.Lock](asyncio.Lock)
        self._probe_locks = defaultdict[int, asyncio.Lock](asyncio.Lock)
        self._probes: dict[int, tuple[float, api.ReplicaStatus]] = {}  # With the time of arrival.
        self._calls: dict[int, tuple[Connection, asyncio.Future[api.Response]]] = {}

    def close(self) -> None:
        """A TLS shutdown would outlive the caller's event loop, which would leak the sockets."""
        for connection in list(self._connections.values()):
            connection.abort("the client is done")

    async def call_leader(self, request: api.OperatorRequest, result_type: type[Result]) -> Result:
        """Renew the `read_index` of a `ConditionalRequest` until it is not stale."""
        if not isinstance(request, api.ConditionalRequest):
            return await self._send_to_leader(request, result_type)
        return await self.call_conditionally(lambda: request, result_type)

    async def call_conditionally(
        self, create_request: Callable[[], api.OperatorRequest], result_type: type[Result]
    ) -> Result:
        """Call `create_request` after each read of the index, so its inputs are at least as new."""
        is_sent, previous_request, stale_call_id = False, None, 0
        try:
            while True:
                read_index = await self._send_to_leader(api.GetAppliedIndex(), int)
                request = create_request()
                assert isinstance(request, api.ConditionalRequest)
                is_repeated = bool(stale_call_id) and request == previous_request
                previous_request, is_sent = request, True
                request = msgspec.structs.replace(
                    api.RepeatCall(stale_call_id) if is_repeated else request, read_index=read_index
                )
                try:
                    return await self._send_to_leader(request, result_type)
                except StaleRequestError as error:
                    stale_call_id = 0 if str(error) == UNKNOWN_CALL_MESSAGE else error.call_id
        except FedaucError as error:
            if is_sent and is_outcome_unknown(error):
                error.args = (
                    f"{error}; the request's outcome is unknown: it may have taken effect, or can "
                    "until the next promotion, or start or end of a job",
                )
            raise

    async def _run_per_generation(self, run: Callable[[], Awaitable[Result]]) -> Result:
        """Repeat `run` with the new replicas whenever a handshake brings a newer generation."""

        def run_in_generation() -> Awaitable[Result]:
            if self._generation_digest != self._pin.digest:
                self.close()
                self._generation_digest, self._leader_id, self._probes = self._pin.digest, None, {}
            self._addresses |= self.config.get_addresses()
            return run()

        return await self._pin.run_per_generation(run_in_generation)

    async def _send_to_leader(
        self, request: api.OperatorRequest, result_type: type[Result]
    ) -> Result:
        return await self._run_per_generation(
            lambda: self._find_and_call_leader(request, result_type)
        )

    async def _find_and_call_leader(
        self, request: api.OperatorRequest, result_type: type[Result]
    ) -> Result:
        """Return the leader's answer. A paused leader adds `TIMEOUTS.hedge_seconds` at most.

        The timeout restarts while the leader's connection is congested by a transfer in progress,
        and while the leader holds the request and sends entries to its followers.
        """
        reasons = dict.fromkeys(self.config.get_generation().replica_ids, "no response")
        timeout_reasons = dict(reasons)  # While a request is unanswered.
        rejecting_replicas: set[int] = set()
        leader_id, leader_failed = self._leader_id, asyncio.Event()
        progress_time = time.monotonic()

        async def watch_replication(replica_id: int) -> None:
            nonlocal progress_time
            previous_bytes = None
            with suppress(FedaucError):  # The request fails too.
                while True:
                    await asyncio.sleep(self._timeout_seconds / PROBES_PER_TIMEOUT)
                    status = await self._probe_replica(replica_id)
                    if previous_bytes is not None and status.replicated_bytes > previous_bytes:
                        progress_time = time.monotonic()
                    previous_bytes = status.replicated_bytes
                    reasons[replica_id] = status.log.detail or timeout_reasons[replica_id]

        async def call_and_watch(replica_id: int) -> Result:
            watcher = asyncio.create_task(watch_replication(replica_id))
            try:
                return await self.call_replica(replica_id, request, result_type)
            except UnavailableError as error:
                timeout_reasons[replica_id] = f"no response (previous attempt: {error})"
                raise
            finally:
                watcher.cancel()

        async def call_until_answered(replica_id: int) -> Result:
            if leader_id not in (None, replica_id):
                await asyncio.wait([hedge], timeout=TIMEOUTS.hedge_seconds)
            start_time = time.monotonic()
            is_leader = replica_id == leader_id and self._is_verified(replica_id)
            while True:
                try:
                    if not is_leader:
                        await self._require_leadership(replica_id)
                    is_leader, reasons[replica_id] = False, timeout_reasons[replica_id]
                    result = await call_and_watch(replica_id)
                except (UnavailableError, TransportError) as error:
                    reasons[replica_id] = str(error)
                    leader_failed.set()
                    if isinstance(error, CredentialsRejectedError):
                        rejecting_replicas.add(replica_id)
                        if 2 * len(rejecting_replicas) > len(reasons):
                            raise
                    await asyncio.sleep(RETRY_SECONDS + (time.monotonic() - start_time) / 20)
                else:
                    self._leader_id = replica_id
                    return result

        hedge = asyncio.create_task(leader_failed.wait())
        attempts = [asyncio.create_task(call_until_answered(replica_id)) for replica_id in reasons]
        try:
            while (timeout := self._get_deadline(progress_time) - time.monotonic()) > 0:
                done, _ = await asyncio.wait(
                    attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
                )
                if done:
                    return min(done, key=lambda task: task.exception() is not None).result()
            details = "; ".join(f"replica {id_}: {reason}" for id_, reason in reasons.items())
            message = f"no leader answered within {self._timeout_seconds:g} s ({details})"
            raise UnavailableError(message)
        finally:
            tasks: list[asyncio.Task[Any]] = [hedge, *attempts]
            for task in tasks:
                task.cancel()

    async def call_replica(
        self, replica_id: int, request: api.OperatorRequest, result_type: type[Result]
    ) -> Result:
        connection = await self._get_connection(replica_id)
        call_id, future = next(self._call_ids), asyncio.get_running_loop().create_future()
        self._calls[call_id] = connection, future
        try:
            connection.send(msgspec.msgpack.encode(api.Call(call_id, request)))
            response: api.Response = await future
        finally:
            del self._calls[call_id]
        if response.outcome == "ok":
            if result_type is StoredModel:  # A part of a model would give wrong scores.
                return decode_strictly(response.body, result_type)
            return msgspec.msgpack.decode(response.body, type=result_type)
        error = _ERROR_TYPES[response.outcome](msgspec.msgpack.decode(response.body, type=str))
        if isinstance(error, StaleRequestError):
            error.call_id = call_id
        raise error

    async def fetch_identity(self, replica_id: int) -> Identity:
        return (await self._get_connection(replica_id)).identity

    async def fetch_status(self, replica_id: int) -> api.ReplicaStatus:
        return await self.call_replica(replica_id, api.GetStatus(), api.ReplicaStatus)

    async def fetch_statuses(self) -> list[api.ReplicaStatus | str]:
        """The next request reuses a slow transfer, whose repetition could exceed its timeout."""

        async def fetch_and_record(replica_id: int) -> api.ReplicaStatus:
            status = await self.fetch_status(replica_id)
            if time.monotonic() > start_time + TIMEOUTS.status_seconds:
                slow_statuses[replica_id] = status
            return status

        slow_statuses: dict[int, api.ReplicaStatus] = {}
        start_time = time.monotonic()
        statuses = await self.query_replicas(fetch_and_record, TIMEOUTS.status_seconds)
        self._probes |= {id_: (time.monotonic(), status) for id_, status in slow_statuses.items()}
        return statuses

    async def query_replicas(
        self, fetch_result: Callable[[int], Awaitable[Result]], silence_seconds: float
    ) -> list[Result | str]:
        """Return `fetch_result` of each replica ID, or why it failed.

        The timeout restarts when any pending replica sends bytes, because all may share one link.
        """
        return await self._run_per_generation(
            lambda: self._query_generation(fetch_result, silence_seconds)
        )

    async def _query_generation(
        self, fetch_result: Callable[[int], Awaitable[Result]], silence_seconds: float
    ) -> list[Result | str]:
        async def query_replica(replica_id: int) -> None:
            try:
                results[replica_id] = await fetch_result(replica_id)
            except FedaucError as error:
                results[replica_id] = str(error)

        replica_ids = self.config.get_generation().replica_ids
        timeout_message = f"no response within {silence_seconds:g} s"
        results: dict[int, Result | str] = dict.fromkeys(replica_ids, timeout_message)
        tasks = {asyncio.create_task(query_replica(id_)): id_ for id_ in replica_ids}
        progress_time = time.monotonic()
        max_progress_time = progress_time + MAX_QUERY_EXTENSION_SECONDS
        try:
            while tasks and (timeout := progress_time + silence_seconds - time.monotonic()) > 0:
                done, _ = await asyncio.wait(tasks, timeout=timeout, return_when="FIRST_COMPLETED")
                for connection in filter(None, map(self._connections.get, tasks.values())):
                    receive_time = min(connection.receive_time, max_progress_time)
                    progress_time = max(progress_time, receive_time)
                for task in done:
                    del tasks[task]
                    task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        return list(results.values())

    def _get_deadline(self, start_time: float) -> float:
        if self._leader_id in self._connections:
            start_time = max(start_time, self._connections[self._leader_id].congestion_time)
        return start_time + self._timeout_seconds

    async def _probe_replica(self, replica_id: int) -> api.ReplicaStatus:
        oldest_time = time.monotonic() - RETRY_SECONDS
        async with self._probe_locks[replica_id]:
            if replica_id not in self._probes or self._probes[replica_id][0] < oldest_time:
                status = await self.fetch_status(replica_id)
                self._probes[replica_id] = time.monotonic(), status
        return self._probes[replica_id][1]

    async def _require_leadership(self, replica_id: int) -> None:
        """Raise `UnavailableError` unless the replica serves as the leader."""
        status = await self._probe_replica(replica_id)
        if not status.is_serving:
            raise UnavailableError(status.log.detail or f"its role is {status.log.role}")
        if not self._is_verified(replica_id):
            await self._compare_pins()
        self._leader_id, self._leader_connection = replica_id, self._connections.get(replica_id)

    async def _compare_pins(self) -> None:
        """Wait for a majority's handshakes, which show whether the leader was removed."""

        async def is_connected(replica_id: int) -> bool:
            with suppress(FedaucError):
                return (await self._get_connection(replica_id)).is_open
            return False

        replica_ids, connected_count = self.config.get_generation().replica_ids, 0
        tasks = [asyncio.create_task(is_connected(replica_id)) for replica_id in replica_ids]
        try:
            with suppress(TimeoutError):
                for task in asyncio.as_completed(tasks, timeout=TIMEOUTS.status_seconds):
                    connected_count += await task
                    if 2 * connected_count > len(replica_ids):
                        return
        finally:
            for pending_task in tasks:
                pending_task.cancel()

    def _is_verified(self, replica_id: int) -> bool:
        connection = self._leader_connection
        return bool(
            connection and connection.is_open and connection.identity.name == str(replica_id)
        )

    async def _get_connection(self, replica_id: int) -> Connection:
        def accept_connection(connection: Connection) -> None:
            connection.on_message = self._handle_response
            connection.on_close = lambda reason: self._fail_calls(connection, reason)
            connection.silence_timeout_seconds = TIMEOUTS.short_silence_seconds
            self._connections[replica_id] = connection

        async with self._connect_locks[replica_id]:
            connection = self._connections.get(replica_id)
            if connection is None or not connection.is_open:
                config, address = self.config, self._addresses[replica_id]
                connection = await connect(
                    address.host,
                    address.control_port,
                    config.credentials,
                    CONTROL_LIMITS,
                    replica_id,
                    accept_connection,
                    config.proxy,
                )
        if not connection.is_open:
            raise UnavailableError("the connection was closed")
        return connection

    def _handle_response(self, data: bytes) -> None:
        response = _decode_response(data)
        if (call := self._calls.get(response.call_id)) and not call[1].done():
            call[1].set_result(response)

    def _fail_calls(self, closed_connection: Connection, reason: str) -> None:
        for connection, future in self._calls.values():
            if connection is closed_connection and not future.done():
                future.set_exception(UnavailableError(reason))
