"""Opens and accepts connections. There is no plaintext mode.

- Both sides present a certificate of the cluster's authority. The client checks the server's
  replica id, not its host name, so TCP proxies and replaced machines need no new trust.
- `accept` assigns a connection's callbacks before any message is delivered. The client's `accept`
  runs only after the server's has succeeded, so a refusal is an error of `connect`.
- Unauthenticated handshakes are bounded in number and duration, and connections per identity in
  number. At either bound the oldest is dropped, because it is the most likely to be dead.
- A member's connection rate is bounded, so reconnecting does not reset its message rate limit.
"""

import asyncio
import logging
import random
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

import aiofastnet
import picows
from picows.picows import WSProtocol  # type: ignore[attr-defined]
from python_socks import ProxyError

from fedauc.errors import FedaucError
from fedauc.pki.certificates import Credentials
from fedauc.transport.connection import FRAME_BYTES, Connection, Limits
from fedauc.transport.listener import Listener, bind_socket, install_handshake_error_filter

__all__ = [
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

HANDSHAKE_TIMEOUT_SECONDS = 20.0
MAX_PENDING_HANDSHAKES = 1024
# Each connection can hold an unfinished message. A member needs one, and one for `member --check`.
MAX_CONNECTIONS_PER_IDENTITY = {"member": 2, "replica": 64, "operator": 64}
MEMBER_CONNECTIONS_PER_SECOND = 2.0
MEMBER_CONNECTION_BURST = 30
MIN_BACKOFF_SECONDS = 0.1
BACKOFF_FACTOR = 1.2  # A client returns within about a fifth of the outage's duration.
MAX_BACKOFF_SECONDS = 2.0

_REFUSAL_PREFIX = "refused the connection: "
_READ_BUFFER_BYTES = 16 * 1024
_TLS_BUFFER_BYTES = 4 * (16 * 1024 + 64)  # Four TLS records: one system call per typical message.
_TLS_OPTIONS: dict[str, Any] = {
    "ssl_shutdown_timeout": 5.0,
    "ssl_incoming_bio_size": _TLS_BUFFER_BYTES,
    "ssl_outgoing_bio_size": _TLS_BUFFER_BYTES,
}

Accept = Callable[[Connection], None]

logger = logging.getLogger(__name__)
# picows logs every connection and every malformed frame. Owners get the reason from `on_close`.
_picows_logger = logging.getLogger("picows.fedauc")
_picows_logger.setLevel(logging.CRITICAL)


class TransportError(FedaucError):
    """A connection could not be established."""


class CredentialsRejectedError(TransportError):
    """The client's certificate has expired, or the server's `accept` refused it."""


class RefusedError(FedaucError):
    """Raised by `accept` to refuse a peer, which receives the message."""


class Server:
    def __init__(
        self,
        listening_socket: socket.socket,
        credentials: Credentials,
        limits: Limits,
        accept: Accept,
    ) -> None:
        self.port: int = listening_socket.getsockname()[1]
        self._credentials = credentials
        self._limits = limits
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
        # `picows.ws_create_server` cannot bound the handshakes or change the TLS context.
        protocol = WSProtocol(
            host_port=None,
            ws_path=None,
            is_client_side=False,
            ws_listener_factory=lambda request: Connection(self._limits, self._admit_connection),
            logger=_picows_logger,
            disconnect_on_exception=True,
            websocket_handshake_timeout=None,
            enable_auto_ping=False,
            auto_ping_idle_timeout=0,
            auto_ping_reply_timeout=0,
            auto_ping_strategy=picows.WSAutoPingStrategy.PING_WHEN_IDLE,
            enable_auto_pong=False,
            max_frame_size=FRAME_BYTES,
            extra_headers=None,
            read_buffer_init_size=_READ_BUFFER_BYTES,
        )
        context = self._credentials.get_server_context()
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                transport, _ = await aiofastnet.connect_accepted_socket(
                    self._loop, lambda: protocol, client_socket, ssl=context, **_TLS_OPTIONS
                )
                try:
                    await protocol.wait_until_handshake_complete()
                except asyncio.CancelledError:
                    transport.abort()
                    raise
        except OSError as error:
            is_refusal = isinstance(error, ssl.SSLCertVerificationError)
            level = logging.INFO if is_refusal else logging.DEBUG
            logger.log(level, "TLS handshake with %s failed: %r", address, error)

    def _admit_connection(self, connection: Connection) -> None:
        identity = connection.identity
        if identity.role == "member":
            self._limit_connection_rate(identity.name)
        try:
            self._accept(connection)
        except RefusedError as error:
            connection.close(f"{_REFUSAL_PREFIX}{error}")
            return
        connection.confirm_acceptance()
        connections = self._connections[identity.role, identity.name]
        connections.append(connection)
        connection.closed.add_done_callback(lambda _: connections.remove(connection))
        limit = MAX_CONNECTIONS_PER_IDENTITY[identity.role]
        for oldest in connections[:-limit]:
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
) -> Server:
    """Listen on `port`, or on a free port (`Server.port`) if it is 0."""
    credentials.get_server_context()  # Unusable credentials fail here, not at the first client.
    return Server(bind_socket(host, port, reuse_port), credentials, limits, accept)


async def connect(
    host: str,
    port: int,
    credentials: Credentials,
    limits: Limits,
    replica_id: int,
    accept: Accept,
    proxy: str | None = None,
) -> Connection:
    """Connect to replica `replica_id`, through the HTTP proxy at the URL `proxy` if given."""
    address = format_address(host, port)
    prefix = f"replica {replica_id} at {address}"
    if time.time() >= credentials.identity.expires_at:
        raise CredentialsRejectedError(
            f"the certificate in {credentials.directory} has expired; renew it"
        )
    install_handshake_error_filter()
    outcome: asyncio.Future[str | None] = asyncio.get_running_loop().create_future()
    connection = Connection(limits, partial(_verify_server, replica_id, accept, outcome))
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            _, listener = await picows.ws_connect(
                lambda: connection,
                f"wss://{address}/",
                ssl_context=credentials.get_client_context(),
                websocket_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS + 1,
                logger_name=_picows_logger,
                enable_auto_pong=False,
                max_frame_size=FRAME_BYTES,
                max_redirects=0,
                proxy=proxy,
                socket_factory=lambda url: _open_socket(url.host, url.port),
                read_buffer_init_size=_READ_BUFFER_BYTES,
                **_TLS_OPTIONS,
            )
            if listener is None:
                raise TransportError(f"{prefix} closed the connection during the handshake")
            failure = await outcome
    except BaseException as error:
        outcome.cancel()
        if connection.is_open:
            connection.abort("the client abandoned the connection attempt")
        if isinstance(error, OSError | ProxyError | picows.WSError):
            raise TransportError(f"{prefix} {_describe_failure(error)}") from error
        raise
    if failure is not None and failure.startswith(_REFUSAL_PREFIX):
        raise CredentialsRejectedError(f"{prefix} {failure}")
    if failure is not None:
        raise TransportError(f"{prefix}: {failure}")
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
) -> None:
    """Reconnect until cancelled, which closes the connection. `on_error` gets each failure."""
    backoff_seconds = MIN_BACKOFF_SECONDS
    while True:
        try:
            connection = await connect(host, port, credentials, limits, replica_id, accept, proxy)
        except TransportError as error:
            if on_error is not None:
                on_error(str(error))
        else:
            start_time = time.monotonic()
            try:
                await asyncio.shield(connection.closed)
            finally:
                connection.close("the client is shutting down")
            if time.monotonic() - start_time > MAX_BACKOFF_SECONDS:
                backoff_seconds = MIN_BACKOFF_SECONDS
        await asyncio.sleep(backoff_seconds * random.uniform(0.5, 1))
        backoff_seconds = min(BACKOFF_FACTOR * backoff_seconds, MAX_BACKOFF_SECONDS)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


async def _open_socket(host: str, port: int) -> socket.socket:
    """Return a connected socket, which only its TLS transport will close.

    aiofastnet 1.2 closes a socket of its own under a transport that still polls it, if it is
    cancelled as the handshake completes. libuv aborts the process when that descriptor is reused.
    """
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
    try:
        connected_socket: socket.socket = transport.get_extra_info("socket").dup()
        return connected_socket
    finally:
        transport.abort()


def _verify_server(
    replica_id: int, accept: Accept, outcome: asyncio.Future[str | None], connection: Connection
) -> None:
    """Resolve `outcome` with None once both sides have accepted, or with the reason why not."""

    def resolve_outcome(failure: str | None) -> None:
        if not outcome.done():
            outcome.set_result(failure)

    def handle_acceptance() -> None:
        accept(connection)
        resolve_outcome(None)

    connection.closed.add_done_callback(lambda closed: resolve_outcome(closed.result()))
    role, name = connection.identity.role, connection.identity.name
    if (role, name) != ("replica", str(replica_id)):
        raise RefusedError(f"the server is {role} {name}, expected replica {replica_id}")
    if outcome.cancelled():
        raise RefusedError("the client abandoned the connection attempt")
    connection.await_acceptance(handle_acceptance)


def _describe_failure(error: Exception) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        if "expired" in error.verify_message:
            return "has an expired certificate"
        if "not yet valid" in error.verify_message:
            return "has a certificate that is not yet valid; check this machine's clock"
        return f"has a certificate from an unknown authority ({error.verify_message})"
    if isinstance(error, TimeoutError):
        return f"is unreachable: no handshake within {HANDSHAKE_TIMEOUT_SECONDS:g} s"
    return f"is unreachable: {str(error) or type(error).__name__}"
