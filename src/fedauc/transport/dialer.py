"""Opens a TLS stream to a host, directly or through an HTTP proxy's CONNECT tunnel."""

import asyncio
import base64
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import cast
from urllib.parse import SplitResult, unquote, urlsplit

import aiohappyeyeballs

NEXT_ADDRESS_DELAY_SECONDS = 0.25
TLS_SHUTDOWN_TIMEOUT_SECONDS = 5.0
MAX_PROXY_RESPONSE_BYTES = 64 * 1024
FATAL_TLS_ALERT = bytes.fromhex("15 0303 0002 02 28")


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


async def open_tls_stream(
    protocol: asyncio.Protocol,
    host: str,
    port: int,
    context: ssl.SSLContext,
    proxy: str | None,
    on_request: Callable[[socket.socket], None],
) -> None:
    """Connect `protocol`. Raises `OSError`.

    `on_request` gets the TCP socket before the request to the proxy, and before that to the server.
    """
    stream = await _open_socket(host, port, proxy)
    on_request(stream)
    if proxy is None:
        await _complete_handshake(protocol, stream, host, context)
        return
    tunnel, _ = await _open_tunnel(stream, host, port, proxy)
    try:
        on_request(stream)
        transport = await asyncio.get_running_loop().start_tls(
            tunnel,
            protocol,
            context,
            server_hostname=host,
            ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_SECONDS,
        )
    except BaseException:
        tunnel.abort()
        raise
    protocol.connection_made(cast(asyncio.Transport, transport))


async def probe_server(host: str, port: int, proxy: str | None) -> None:
    """Return once the server's process has closed a new connection. Raises `OSError`.

    This costs neither side a signature or a certificate's bytes.
    """
    stream = await _open_socket(host, port, proxy)
    if proxy is None:
        loop = asyncio.get_running_loop()
        transport, protocol = await loop.create_connection(_ClosureWaiter, sock=stream)
    else:
        transport, protocol = await _open_tunnel(stream, host, port, proxy)
    try:
        transport.write(FATAL_TLS_ALERT)
        await protocol.closed.wait()
    finally:
        transport.abort()


async def _open_tunnel(
    stream: socket.socket, host: str, port: int, proxy: str
) -> tuple[asyncio.Transport, "_ClosureWaiter"]:
    url = urlsplit(proxy)
    is_secure = url.scheme == "https"
    tunnel, response = await asyncio.get_running_loop().create_connection(
        _ProxyResponse,
        sock=stream,
        ssl=is_secure or None,
        server_hostname=url.hostname if is_secure else None,
    )
    try:
        tunnel.write(_encode_tunnel_request(format_address(host, port), url))
        status_line = await response.status_line
        if not status_line.partition(" ")[2].startswith("2"):
            raise ConnectionError(f"the proxy answered {status_line[:100]!r}")
    except BaseException:
        tunnel.abort()
        raise
    return tunnel, response


async def _complete_handshake(
    protocol: asyncio.Protocol, stream: socket.socket, host: str, context: ssl.SSLContext
) -> None:
    handshake = asyncio.create_task(
        asyncio.get_running_loop().create_connection(
            lambda: protocol,
            sock=stream,
            ssl=context,
            server_hostname=host,
            ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_SECONDS,
        )
    )
    try:
        await asyncio.wait([handshake])
    except asyncio.CancelledError:
        # uvloop logs an unretrieved exception if a handshake is cancelled while the peer resets it.
        with suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)
        await asyncio.gather(handshake, return_exceptions=True)
        raise
    handshake.result()


async def _open_socket(host: str, port: int, proxy: str | None) -> socket.socket:
    """Try the addresses of `host` concurrently, so that one that drops packets hides no other."""
    if proxy is not None:
        url = urlsplit(proxy)
        assert url.hostname and url.port
        host, port = url.hostname, url.port
    addresses = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(
        addresses, happy_eyeballs_delay=NEXT_ADDRESS_DELAY_SECONDS
    )


def _encode_tunnel_request(address: str, proxy_url: SplitResult) -> bytes:
    lines = [f"CONNECT {address} HTTP/1.1", f"Host: {address}"]
    if proxy_url.username is not None:
        account = f"{unquote(proxy_url.username)}:{unquote(proxy_url.password or '')}"
        lines.append(f"Proxy-Authorization: Basic {base64.b64encode(account.encode()).decode()}")
    return "\r\n".join([*lines, "", ""]).encode()


class _ClosureWaiter(asyncio.Protocol):
    def __init__(self) -> None:
        self.closed = asyncio.Event()

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()


class _ProxyResponse(_ClosureWaiter):
    """Resolves `status_line` at the end of the headers, or to "" if they never end."""

    def __init__(self) -> None:
        super().__init__()
        self.status_line: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._data = b""

    def data_received(self, data: bytes) -> None:
        self._data += data
        if b"\r\n\r\n" in self._data:
            self._resolve_status(self._data.partition(b"\r\n")[0].decode("latin-1"))
        elif len(self._data) > MAX_PROXY_RESPONSE_BYTES:
            self._resolve_status("")

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._resolve_status("")

    def _resolve_status(self, status_line: str) -> None:
        if not self.status_line.done():
            self.status_line.set_result(status_line)
