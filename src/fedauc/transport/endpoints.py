"""Opens and accepts connections. There is no plaintext mode.

- Both sides present a certificate of the cluster's authority. The client checks the server's
  replica id, not its host name, so TCP proxies and replaced machines need no new trust.
- Both sides refuse a certificate that an earlier release revoked. `accept` applies the allowlist.
- Both sides require a common protocol. A refused member backs off exponentially.
- Both sides exchange their pins, and connect only within one generation, to a replica whose key
  it names. So whoever has the newer generation moves the other's pin, and is then dialed again.
- `accept` assigns a connection's callbacks before any message is delivered. The client's `accept`
  runs only after the server's has succeeded, so a refusal is an error of `connect`.
- Unauthenticated handshakes are bounded in number and duration, and connections per identity in
  number. At either bound the oldest is dropped, because it is the most likely to be dead.
- A member's connection rate is bounded, so reconnecting does not reset its message rate limit.
- A maintained connection that stalls is replaced only once a new one works. That distinguishes a
  connection that drops bytes from a server that is busy, which completes no handshake either.
  The same fault can drop the new handshake, so those dials have a `HandshakeWatchdog`, as has the
  first one. A dial after a closed connection has none, because all members then dial at once.
- A path that drops full-size packets passes handshakes, and stalls each new connection. So a member
  then delays its next dial, which lets the leader hand over, or the replica replace its host.
- A server's members have a shared limit for their unfinished messages, in `LongMessages`.
"""

import asyncio
import logging
import random
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial

from fedauc.errors import FedaucError
from fedauc.pki.allowlist import describe_revocation
from fedauc.pki.certificates import Credentials
from fedauc.pki.identity import MAX_MODELS_PER_MEMBER, OPERATOR_ROLES, parse_replica_id
from fedauc.replication.contract.generation import Generation
from fedauc.timeouts import TIMEOUTS
from fedauc.transport import pin_headers, protocol_headers
from fedauc.transport.connection import Connection, Limits
from fedauc.transport.dialer import TLS_SHUTDOWN_TIMEOUT_SECONDS, format_address, open_tls_stream
from fedauc.transport.handshake_watchdog import HandshakeWatchdog
from fedauc.transport.link import Link
from fedauc.transport.listener import Listener, bind_socket, wait_for_client_hello

__all__ = [
    "Accept",
    "Connection",
    "CredentialsRejectedError",
    "Limits",
    "RefusedError",
    "Server",
    "TransportError",
    "connect",
    "format_address",
    "maintain_connection",
    "serve",
]

MAX_PENDING_HANDSHAKES = 1024
# Each connection can hold an unfinished message. A member needs one, and one for `member --check`.
MAX_CONNECTIONS_PER_IDENTITY = {
    "member": 2,
    "worker": 2,
    **dict.fromkeys(["replica", *OPERATOR_ROLES], 64),
}
MEMBER_CONNECTIONS_PER_SECOND = 2.0
MEMBER_CONNECTION_BURST = 30
MIN_BACKOFF_SECONDS = 0.1
BACKOFF_FACTOR = 1.2  # A client returns within about a fifth of the outage's duration.
MAX_BACKOFF_SECONDS = 2.0
MAX_REFUSAL_BACKOFF_SECONDS = 60.0
# In ping intervals. A stall is early in a connection's first ones. After consecutive connections
# with one, a member waits for as many, and twice as long each time, up to the maximum.
EARLY_STALL_INTERVALS, MAX_STALL_BACKOFF_INTERVALS = 6, 40

_REFUSAL_PREFIX = "refused the connection: "
_MISMATCH_PREFIX = "the generations differ: "

Accept = Callable[[Connection], None]

logger = logging.getLogger(__name__)


class TransportError(FedaucError):
    """A connection could not be established."""


class HandshakeLostError(TransportError):
    """A handshake stayed silent, although the server answered on a newer connection."""


class CredentialsRejectedError(TransportError):
    """The client's certificate has expired, the server refused it, or the protocols differ."""


class RefusedError(FedaucError):
    """Raised by `accept` to refuse a peer, which receives the message."""


class Server:
    def __init__(
        self,
        listening_socket: socket.socket,
        credentials: Credentials,
        limits: Limits,
        accept: Accept,
        link: Link | None,
        generation_digest: str | None = None,
    ) -> None:
        """The server belongs to one generation, by default the one that is pinned now."""
        self._generation_digest = generation_digest or credentials.pin.digest
        self.port: int = listening_socket.getsockname()[1]
        self.on_refusal: Callable[[Connection, str], None] = lambda connection, reason: None
        self._credentials = credentials
        self._limits, self._link = limits, link
        self._accept = accept
        self._connections: defaultdict[tuple[str, str], list[Connection]] = defaultdict(list)
        self._member_tokens: dict[str, tuple[float, float]] = {}  # Token count, time of counting.
        self._loop = asyncio.get_running_loop()
        self._listener = Listener(
            listening_socket, self._complete_handshake, MAX_PENDING_HANDSHAKES
        )

    def close(self) -> None:
        """Stop listening and close every connection."""
        self._listener.close()
        for connections in self._connections.values():
            for connection in connections:
                connection.close("the server is shutting down")

    async def _complete_handshake(self, client_socket: socket.socket, address: object) -> None:
        connection = Connection(self._limits, self._admit_connection, self._link)
        connection.create_headers = partial(self._create_headers, connection)
        try:
            async with asyncio.timeout(TIMEOUTS.handshake_seconds):
                await self._wait_for_link(client_socket)
                await self._loop.connect_accepted_socket(
                    lambda: connection,
                    client_socket,
                    ssl=self._credentials.get_server_context(),
                    ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_SECONDS,
                )
                await connection.established
                if self._link and connection.is_open:
                    self._link.handshakes.record_progress()
        except ssl.SSLCertVerificationError as error:
            logger.info("refused the certificate of %s: %s", address, error.verify_message)
        except OSError as error:
            # Anyone can cause these errors, so they must not fill the log.
            is_remote = isinstance(error, ssl.SSLError | ConnectionError | TimeoutError)
            level = logging.DEBUG if is_remote else logging.WARNING
            logger.log(level, "TLS handshake with %s failed: %r", address, error)
        finally:
            if connection.established.cancelled() or not connection.established.done():
                connection.abort("the handshake did not complete")

    async def _wait_for_link(self, client_socket: socket.socket) -> None:
        """Close `client_socket` on a cancellation or an `OSError`."""
        with ExitStack() as cleanup:
            cleanup.enter_context(client_socket)
            # The server answers nothing else with a certificate, so nothing else loads the link.
            if await wait_for_client_hello(client_socket) and self._link:
                may_start = asyncio.Event()
                self._link.handshakes.add_handshake(may_start.set)
                cleanup.callback(self._link.handshakes.remove_handshake, may_start.set)
                await may_start.wait()
            cleanup.pop_all()

    def _create_headers(self, connection: Connection) -> Sequence[tuple[str, str]]:
        pin = self._credentials.pin
        has_record = pin_headers.read_digest(connection.peer_headers) != pin.digest
        return _encode_headers(pin.generation, has_record)

    def _admit_connection(self, connection: Connection) -> None:
        identity = connection.identity
        if identity.role == "member":
            self._limit_connection_rate(identity.name)
        try:
            _require_protocol(self._credentials, connection)
            _require_generation(self._credentials, self._generation_digest, connection)
            _refuse_revoked_peer(self._credentials, connection)
            self._accept(connection)
        except RefusedError as error:
            self.on_refusal(connection, str(error))
            connection.close(f"{_REFUSAL_PREFIX}{error}")
            return
        connection.confirm_acceptance()
        connections = self._connections[identity.role, identity.name]
        connections.append(connection)
        connection.closed.add_done_callback(lambda _: connections.remove(connection))
        limit, excess = MAX_CONNECTIONS_PER_IDENTITY[identity.role], []
        if identity.role == "member":  # It has one path per model, and `limit` applies to each.
            excess = connections[: -limit * MAX_MODELS_PER_MEMBER]
        peers = [c for c in connections if identity.role != "member" or c.path == connection.path]
        for oldest in peers[:-limit] or excess:
            oldest.close(f"{identity.role} {identity.name} has over {limit} connections")

    def _limit_connection_rate(self, name: str) -> None:
        now = time.monotonic()
        token_count, count_time = self._member_tokens.get(name, (MEMBER_CONNECTION_BURST, now))
        token_count += (now - count_time) * MEMBER_CONNECTIONS_PER_SECOND
        if token_count < 1:
            raise RefusedError(
                f"member {name} opens over {MEMBER_CONNECTIONS_PER_SECOND:g} connections per second"
            )
        self._member_tokens[name] = min(token_count, MEMBER_CONNECTION_BURST) - 1, now


async def serve(
    host: str,
    port: int,
    credentials: Credentials,
    limits: Limits,
    accept: Accept,
    reuse_port: bool = False,
    link: Link | None = None,
    generation_digest: str | None = None,
) -> Server:
    """Listen on `port`, or on a free port (`Server.port`) if it is 0."""
    credentials.get_server_context()  # Unusable credentials fail here, not at the first client.
    listening_socket = bind_socket(host, port, reuse_port)
    return Server(listening_socket, credentials, limits, accept, link, generation_digest)


async def connect(
    host: str,
    port: int,
    credentials: Credentials,
    limits: Limits,
    replica_id: int,
    accept: Accept,
    proxy: str | None = None,
    host_serial: int | None = None,
    link: Link | None = None,
    path: str = "/",
    may_probe: bool = False,
    sends_record: bool = False,
) -> Connection:
    """Connect to replica `replica_id`, through the HTTP proxy at the URL `proxy` if given.

    With `host_serial`, the server is instead that replica's worker host with that certificate.
    With `may_probe`, a `HandshakeWatchdog` can end the attempt early with `HandshakeLostError`.
    With `sends_record`, the handshake holds the pinned record, and not only its digest.
    """
    address = format_address(host, port)
    prefix = f"replica {replica_id} at {address}"
    if time.time() >= credentials.identity.expires_at:
        raise CredentialsRejectedError(
            f"the certificate in {credentials.directory} has expired; renew it"
        )
    generation, digest = credentials.pin.generation, credentials.pin.digest
    connection = Connection(
        limits,
        partial(_verify_server, credentials, digest, replica_id, host_serial, accept),
        link,
        f"wss://{address}{path}",
    )
    sends_record |= path == pin_headers.GENERATION_PATH
    connection.create_headers = partial(_encode_headers, generation, sends_record)
    connection.own_serial = credentials.identity.serial
    connection.closes_at_expiry = credentials.checks_peer_validity
    watchdog, watchdog_task = HandshakeWatchdog(host, port, proxy), None
    try:
        async with asyncio.timeout(TIMEOUTS.handshake_seconds) as timeout:
            if may_probe:
                watchdog_task = asyncio.create_task(watchdog.expire_when_lost(timeout))
            context = credentials.get_client_context()
            await open_tls_stream(connection, host, port, context, proxy, watchdog.record_request)
            failure = await connection.established
    except BaseException as error:
        connection.abort("the client abandoned the connection attempt")
        if isinstance(error, TimeoutError) and watchdog.is_lost:
            raise HandshakeLostError(f"{prefix}: the handshake's packets were lost") from error
        if isinstance(error, OSError):
            credentials.pin.observe_file()  # The replica may have moved.
            raise TransportError(f"{prefix} {_describe_failure(error)}") from error
        raise
    finally:
        if watchdog_task:
            watchdog_task.cancel()
    is_server_behind = (failure or "").startswith(_MISMATCH_PREFIX)
    if is_server_behind and credentials.pin.digest == digest and not sends_record:
        arguments = credentials, limits, replica_id, accept, proxy, host_serial, link, path
        return await connect(host, port, *arguments, sends_record=True)
    if failure is not None and failure.startswith(_REFUSAL_PREFIX):
        raise CredentialsRejectedError(f"{prefix} {failure}")
    if failure is not None:
        is_rejected = failure.startswith(protocol_headers.MISMATCH_PREFIX)
        raise (CredentialsRejectedError if is_rejected else TransportError)(f"{prefix}: {failure}")
    return connection


async def maintain_connection(
    host: str,
    port: int,
    credentials: Credentials,
    limits: Limits,
    replica_id: int,
    accept: Accept,
    proxy: str | None = None,
    on_error: Callable[[str], None] | None = None,
    host_serial: int | None = None,
    link: Link | None = None,
    path: str = "/",
) -> None:
    """Reconnect until cancelled, which closes the connection. `on_error` gets each failure."""
    current: Connection | None = None
    changed = asyncio.Event()
    early_deadline: float | None = None  # Of `current`, until its first stall or its end.

    def accept_replacement(connection: Connection) -> None:
        nonlocal current, early_deadline
        if current:
            current.close_as_replaced("the connection stalled, and a new one replaced it")
        current = connection
        early_deadline = time.monotonic() + EARLY_STALL_INTERVALS * TIMEOUTS.ping_interval_seconds
        connection.on_stall_change = changed.set
        connection.closed.add_done_callback(lambda _: changed.set())
        accept(connection)

    def is_connected() -> bool:
        return current is not None and current.is_open and not current.is_stalled

    def accept_if_required(connection: Connection) -> None:
        if is_connected():
            raise RefusedError("the previous connection has resumed")
        accept_replacement(connection)

    async def wait_for_state(is_expected_connected: bool) -> None:
        while is_connected() != is_expected_connected:
            changed.clear()
            await changed.wait()

    backoff_seconds, refusal_seconds, may_probe = MIN_BACKOFF_SECONDS, 0.0, True
    early_stall_count = 0  # Of consecutive connections.
    try:
        while True:
            identity = credentials.identity
            try:
                await connect(
                    host,
                    port,
                    credentials,
                    limits,
                    replica_id,
                    accept_if_required,
                    proxy,
                    host_serial,
                    link,
                    path,
                    may_probe and (current is None or current.is_stalled),
                )
                may_probe, refusal_seconds = True, 0.0
            except TransportError as error:
                # Any other failure shows that the path works, and may precede a handshake storm.
                may_probe &= isinstance(error.__cause__, TimeoutError)
                # A proxy may answer probes for a busy server.
                may_probe &= not isinstance(error, HandshakeLostError)
                if on_error is not None and not is_connected():
                    on_error(str(error))
                # Only a person ends a member's refusal. A server's can end with the next entry.
                if isinstance(error, CredentialsRejectedError) and identity.role == "member":
                    refusal_seconds = min(2 * refusal_seconds + 1, MAX_REFUSAL_BACKOFF_SECONDS)
                    seconds = refusal_seconds * random.uniform(0.5, 1)
                    await _wait_for_new_certificate(credentials, identity.serial, seconds)
            start_time = time.monotonic()
            await wait_for_state(False)
            if time.monotonic() - start_time > MAX_BACKOFF_SECONDS:
                backoff_seconds = MIN_BACKOFF_SECONDS
            if current and early_deadline and identity.role == "member":
                is_early = current.is_stalled and time.monotonic() < early_deadline
                early_stall_count, early_deadline = (early_stall_count + 1) * is_early, None
                with suppress(TimeoutError):
                    async with asyncio.timeout(_compute_stall_backoff(early_stall_count)):
                        await wait_for_state(True)
                        early_stall_count = 0  # It was only slow.
            await asyncio.sleep(backoff_seconds * random.uniform(0.5, 1))
            backoff_seconds = min(BACKOFF_FACTOR * backoff_seconds, MAX_BACKOFF_SECONDS)
    finally:
        if current:
            current.close("the client is shutting down")


def _compute_stall_backoff(early_stall_count: int) -> float:
    """Return seconds. A single stall may be that of one connection, so it costs none."""
    if early_stall_count < 2:
        return 0.0
    interval_count = EARLY_STALL_INTERVALS << early_stall_count - 2
    return min(interval_count, MAX_STALL_BACKOFF_INTERVALS) * TIMEOUTS.ping_interval_seconds


async def _wait_for_new_certificate(credentials: Credentials, serial: int, seconds: float) -> None:
    """Return after `seconds`, or earlier once `serial` is not the certificate in use."""
    while seconds > 0 and credentials.identity.serial == serial:
        await asyncio.sleep(min(seconds, MAX_BACKOFF_SECONDS))
        seconds -= MAX_BACKOFF_SECONDS


def _encode_headers(generation: Generation | None, has_record: bool) -> Sequence[tuple[str, str]]:
    return [*protocol_headers.encode_headers(), *pin_headers.encode_headers(generation, has_record)]


def _require_protocol(credentials: Credentials, connection: Connection) -> None:
    roles = credentials.identity.role, connection.identity.role
    if reason := protocol_headers.describe_mismatch(*roles, connection.peer_headers):
        raise RefusedError(reason)


def _refuse_revoked_peer(credentials: Credentials, connection: Connection) -> None:
    if credentials.is_peer_revoked(connection.identity):
        raise RefusedError(describe_revocation(connection.identity))


def _require_generation(credentials: Credentials, digest: str, connection: Connection) -> None:
    """Observe the peer's pin, then raise `TransportError` unless both are in `digest`."""
    pin = credentials.pin
    pin_headers.observe_record(pin, connection.peer_headers)
    if connection.path == pin_headers.GENERATION_PATH:
        return
    if len(digests := {digest, pin.digest, pin_headers.read_digest(connection.peer_headers)}) > 1:
        raise TransportError(_MISMATCH_PREFIX + " and ".join(sorted(digests)))
    if reason := pin.describe_refusal(connection.identity):
        raise TransportError(reason)


def _verify_server(
    credentials: Credentials,
    generation_digest: str,
    replica_id: int,
    host_serial: int | None,
    accept: Accept,
    connection: Connection,
) -> None:
    _require_protocol(credentials, connection)
    _require_generation(credentials, generation_digest, connection)
    role, name = connection.identity.role, connection.identity.name
    if host_serial is not None:
        is_expected = (role, connection.identity.serial) == ("worker", host_serial)
        if not is_expected or parse_replica_id(name) != replica_id:
            raise RefusedError(
                f"the server is {role} {name}, expected the worker host of replica {replica_id} "
                f"with certificate {host_serial}"
            )
    elif (role, name) != ("replica", str(replica_id)):
        raise RefusedError(f"the server is {role} {name}, expected replica {replica_id}")
    _refuse_revoked_peer(credentials, connection)
    connection.await_acceptance(partial(accept, connection))


def _describe_failure(error: Exception) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        if "expired" in error.verify_message:
            return "has an expired certificate"
        if "not yet valid" in error.verify_message:
            return "has a certificate that is not yet valid; check this machine's clock"
        return f"has a certificate from an unknown authority ({error.verify_message})"
    if isinstance(error, TimeoutError):
        return f"is unreachable: no handshake within {TIMEOUTS.handshake_seconds:g} s"
    return f"is unreachable: {str(error) or type(error).__name__}"
