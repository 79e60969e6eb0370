"""The event loop of an operator's commands."""

import asyncio
import ipaddress
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

import uvloop

Result = TypeVar("Result")


class DaemonResolverLoop(uvloop.Loop):
    """Resolves host names in daemon threads, which a timeout can abandon.

    `close` and the exit of the process would wait for a blocked lookup in libuv's thread pool.
    """

    async def getaddrinfo(self, host: Any, port: Any, **options: int) -> Any:
        if _is_ip_address(host):
            return await super().getaddrinfo(host, port, **options)
        return await run_in_daemon_thread(partial(socket.getaddrinfo, host, port, **options))


async def run_in_daemon_thread(function: Callable[[], Result]) -> Result:
    """Unlike `asyncio.to_thread`, a call that never returns does not block the process's exit."""
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return await asyncio.wrap_future(future)


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
