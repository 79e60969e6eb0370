"""See journal/bugs/transport/silent-handshake-delays-reconnection.md."""

import asyncio

import pytest

from fedauc.timeouts import TIMEOUTS
from fedauc.transport.endpoints import maintain_connection
from tests.support import wait_until_async
from tests.transport.gateway import Gateway
from tests.transport.support import HOST, LIMITS, Network, close_after_test, run_in_loop


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first dial has no watchdog")
@run_in_loop
async def test_lost_first_handshake_is_repeated_without_a_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "handshake_seconds", 4)
    monkeypatch.setattr(TIMEOUTS, "handshake_silence_seconds", 0.1)
    monkeypatch.setattr(TIMEOUTS, "probe_seconds", 0.5)
    network = Network(tmp_path)
    gateway, errors = Gateway(network, "forward", held_count=1), []
    gateway.redial_count = 0  # So the gateway holds the first dial, and forwards all others.
    await network.serve()
    server = close_after_test(await asyncio.start_server(gateway.handle_client, HOST, 0))
    port = server.sockets[0].getsockname()[1]
    task = asyncio.create_task(
        maintain_connection(
            HOST, port, network.member, LIMITS, 0, network.dialed, on_error=errors.append
        )
    )
    try:
        await wait_until_async(lambda: network.dialed.connections)
    finally:
        task.cancel()
        gateway.released.set()
        await asyncio.gather(*gateway.tasks)
    assert [error for error in errors if "no handshake within" in error] == []
