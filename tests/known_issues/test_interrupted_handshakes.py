import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from fedauc.transport import handshake_watchdog
from tests.transport.support import HOST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow link has the same symptom")
def test_handshake_that_is_lost_after_its_first_byte_ends_within_10_seconds(monkeypatch):
    monkeypatch.setattr(handshake_watchdog, "probe_server", AsyncMock())
    watchdog = handshake_watchdog.HandshakeWatchdog(HOST, 1, None)

    async def run_watchdog():
        clock = asyncio.get_running_loop().time = Mock(return_value=0)
        task = asyncio.create_task(watchdog.expire_when_lost(Mock(expired=lambda: False)))
        for step_index in range(1000):
            clock.return_value = step_index / 100
            await asyncio.sleep(0)
        task.cancel()

    with (
        socket.create_server((HOST, 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as server,
        asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner,
    ):
        watchdog.record_request(client)
        server.sendall(b"\x16")
        client.recv(1)
        runner.run(run_watchdog())
    assert watchdog.is_lost
