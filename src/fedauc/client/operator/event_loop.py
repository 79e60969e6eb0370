"""The event loop of an operator's commands."""

import ipaddress
import socket
from functools import partial
from typing import Any

import uvloop

from fedauc.process import run_in_daemon_thread


class DaemonResolverLoop(uvloop.Loop):
    """Resolves host names in daemon threads, which a timeout can abandon.

    `close` and the exit of the process would wait for a blocked lookup in libuv's thread pool.
    """

    async def getaddrinfo(self, host: Any, port: Any, **options: int) -> Any:
        if _is_ip_address(host):
            return await super().getaddrinfo(host, port, **options)
        return await run_in_daemon_thread(partial(socket.getaddrinfo, host, port, **options))


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
