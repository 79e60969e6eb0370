"""Accepts TCP connections while bounding the resources that unauthenticated peers can hold.

Each accepted socket gets a task, and the tasks are bounded in number. At the bound, the oldest task
is cancelled if it is at least `EVICTION_AGE_SECONDS` old. Otherwise new sockets wait in the
kernel's backlog, so that a reconnection storm of real peers loses no handshake.
"""

import asyncio
import logging
import socket
import time
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from fedauc.errors import FedaucError

EVICTION_AGE_SECONDS = 3.0
MAX_ACCEPTS_PER_ITERATION = 16  # So that a storm does not stall the open connections.
PAUSE_SECONDS = 0.05

logger = logging.getLogger(__name__)


class ListenError(FedaucError):
    """The address cannot be bound."""


def bind_socket(host: str, port: int, reuse_port: bool = False) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server(
            (host, port), family=family, backlog=4096, reuse_port=reuse_port
        )
    except OSError as error:
        raise ListenError(f"cannot listen on {host}:{port}: {error.strerror}") from error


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
        install_handshake_error_filter()
        listening_socket.setblocking(False)
        self._resume_accepting()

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
                if time.monotonic() - start_time < EVICTION_AGE_SECONDS:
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


def install_handshake_error_filter() -> None:
    """Keep a peer's disconnection during a handshake out of the loop's exception handler.

    aiofastnet 1.2 reports it there as a program error, in addition to raising it to the caller.
    """
    loop = asyncio.get_running_loop()
    handler = loop.get_exception_handler()
    if getattr(handler, "func", None) is not _filter_handshake_error:
        loop.set_exception_handler(partial(_filter_handshake_error, handler))


def _filter_handshake_error(
    handler: Callable[..., object] | None, loop: asyncio.AbstractEventLoop, context: dict[str, Any]
) -> None:
    if context.get("exception") is ConnectionResetError:
        return
    if handler is None:
        loop.default_exception_handler(context)
    else:
        handler(loop, context)
