"""A handshake is abandoned early only if a newer connection reaches the server's process."""

import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from fedauc.timeouts import TIMEOUTS
from fedauc.transport import handshake_watchdog
from tests.support import wait_until_async
from tests.transport.gateway import Gateway
from tests.transport.support import HOST, run_in_loop


@pytest.fixture(autouse=True)
def set_timeouts(monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "handshake_seconds", 3600)
    monkeypatch.setattr(TIMEOUTS, "handshake_silence_seconds", 0.1)
    monkeypatch.setattr(TIMEOUTS, "probe_seconds", 0.5)


@pytest.mark.parametrize("is_http_proxy", [False, True])
@run_in_loop
async def test_lost_handshake_is_dialed_again_before_its_timeout(network, is_http_proxy):
    gateway = Gateway(network, "forward", 1, is_http_proxy)
    async with gateway.run_client():
        await wait_until_async(lambda: network.dialed.connections)
        assert gateway.redial_count > 1


@run_in_loop
async def test_busy_server_receives_only_one_handshake(network):
    gateway = Gateway(network, "drop", 1)
    async with gateway.run_client():
        await wait_until_async(lambda: gateway.probe_count >= 3)
        gateway.released.set()
        await wait_until_async(lambda: network.dialed.connections)
        assert gateway.redial_count == 1


@run_in_loop
async def test_proxy_that_answers_probes_does_not_prevent_a_slow_handshake(network):
    gateway = Gateway(network, "answer", 100)
    async with gateway.run_client():
        await wait_until_async(lambda: gateway.redial_count >= 2)
        await asyncio.sleep(3 * TIMEOUTS.probe_seconds)
        gateway.released.set()
        await wait_until_async(lambda: network.dialed.connections)
        assert gateway.redial_count == 2


@run_in_loop
async def test_lost_first_handshake_is_dialed_again_before_its_timeout(network):
    gateway = Gateway(network, "forward", 1)
    gateway.redial_count = 0  # So the gateway holds the first dial.
    async with gateway.run_client():
        assert gateway.redial_count == 2


@run_in_loop
async def test_dial_after_a_closed_connection_sends_no_probe(network):
    gateway = Gateway(network, "forward", 1)
    async with gateway.run_client():
        network.served.connections[0].abort("the server restarts")
        await wait_until_async(lambda: gateway.redial_count == 1)
        await asyncio.sleep(1)
        gateway.released.set()
        await wait_until_async(lambda: network.dialed.connections)
        assert gateway.probe_count == 0


def test_handshake_that_is_lost_after_its_first_byte_ends_within_10_seconds(monkeypatch):
    monkeypatch.undo()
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
