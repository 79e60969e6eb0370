"""The event loop of an operator's commands."""

import asyncio
import ipaddress
import socket
import threading
from concurrent.futures import Future
from typing import Any

import uvloop


class DaemonResolverLoop(uvloop.Loop):
    """Resolves host names in daemon threads, which a timeout can abandon.

    `close` and the exit of the process would wait for a blocked lookup in libuv's thread pool.
    """

    async def getaddrinfo(self, host: Any, port: Any, **options: int) -> Any:
        if _is_ip_address(host):
            return await super().getaddrinfo(host, port, **options)
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()

        def resolve_name() -> None:
            try:
                future.set_result(socket.getaddrinfo(host, port, **options))
            except Exception as error:
                future.set_exception(error)

        threading.Thread(target=resolve_name, daemon=True).start()
        return await asyncio.wrap_future(future)


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
