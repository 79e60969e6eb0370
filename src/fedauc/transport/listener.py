"""Accepts TCP connections while bounding the resources that unauthenticated peers can hold.

Each accepted socket gets a task, and the tasks are bounded in number. At the bound, the oldest task
is cancelled if it is at least `TIMEOUTS.eviction_age_seconds` old. Otherwise new sockets wait in
the kernel's backlog, so that a reconnection storm of real peers loses no handshake.
"""

import asyncio
import logging
import socket
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress

from fedauc.errors import FedaucError
from fedauc.timeouts import TIMEOUTS

MAX_ACCEPTS_PER_ITERATION = 16  # So that a storm does not stall the open connections.
PAUSE_SECONDS = 0.05
HANDSHAKE_RECORD_TYPE, RECORD_HEADER_BYTES = 0x16, 5  # The header ends with a 16-bit length.

logger = logging.getLogger(__name__)


class ListenError(FedaucError):
    """The address cannot be bound."""


def bind_socket(host: str, port: int, reuse_port: bool = False) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server(
            (host, port),
            family=family,
            backlog=4096,
            reuse_port=reuse_port,
            dualstack_ipv6=host == "::" and socket.has_dualstack_ipv6(),
        )
    except OSError as error:
        raise ListenError(f"cannot listen on {host}:{port}: {error.strerror}") from error


async def wait_for_client_hello(client_socket: socket.socket) -> bool:
    """Wait for the first TLS record, and leave it unread. Return whether it is a handshake's."""
    header = await _peek_bytes(client_socket, 1)
    if header[0] != HANDSHAKE_RECORD_TYPE:
        return False
    header = await _peek_bytes(client_socket, RECORD_HEADER_BYTES)
    await _peek_bytes(client_socket, RECORD_HEADER_BYTES + int.from_bytes(header[-2:]))
    return True


async def _peek_bytes(client_socket: socket.socket, byte_count: int) -> bytes:
    flags = socket.MSG_PEEK | socket.MSG_DONTWAIT
    with suppress(BlockingIOError):
        if len(data := client_socket.recv(byte_count, flags)) == byte_count:
            return data
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)
    loop.add_reader(client_socket.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(client_socket.fileno())
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    if len(data := client_socket.recv(byte_count, flags)) < byte_count:
        raise ConnectionResetError(f"the peer sent {len(data)} of {byte_count} bytes, and closed")
    return data


class Listener:
    def __init__(
        self,
        listening_socket: socket.socket,
        handle_socket: Callable[[socket.socket, object], Coroutine[None, None, None]],
        max_task_count: int,
    ) -> None:
        """`handle_socket` receives each socket and its peer's address."""
        self._socket = listening_socket
        self._handle_socket = handle_socket
        self._max_task_count = max_task_count
        self._start_times: dict[asyncio.Task[None], float] = {}  # Oldest first.
        self._loop = asyncio.get_running_loop()
        listening_socket.setblocking(False)
        self._resume_accepting()

    def __len__(self) -> int:
        return len(self._start_times)

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
        for task in self._start_times:
            task.cancel()

    def _resume_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_sockets)

    def _pause_accepting(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._loop.call_later(PAUSE_SECONDS, self._resume_accepting)

    def _accept_sockets(self) -> None:
        for _ in range(MAX_ACCEPTS_PER_ITERATION):
            if len(self._start_times) >= self._max_task_count:
                oldest, start_time = next(iter(self._start_times.items()))
                if time.monotonic() - start_time < TIMEOUTS.eviction_age_seconds:
                    self._pause_accepting()
                else:
                    oldest.cancel()
                return
            try:
                client_socket, address = self._socket.accept()
            except BlockingIOError:
                return
            except OSError as error:
                logger.warning("cannot accept on %s: %s", self._socket.getsockname(), error)
                self._pause_accepting()
                return
            task = self._loop.create_task(self._handle_socket(client_socket, address))
            self._start_times[task] = time.monotonic()
            task.add_done_callback(self._start_times.pop)
