"""A handshake is abandoned early only if a newer connection reaches the server's process."""

import asyncio
import socket
from contextlib import asynccontextmanager, suppress
from unittest.mock import AsyncMock, Mock

import pytest

from fedauc.timeouts import TIMEOUTS
from fedauc.transport import endpoints, handshake_watchdog
from fedauc.transport.dialer import FATAL_TLS_ALERT
from tests.support import wait_until_async
from tests.transport.support import HOST, LIMITS, close_after_test, run_in_loop


@pytest.fixture(autouse=True)
def set_timeouts(monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "handshake_seconds", 3600)
    monkeypatch.setattr(TIMEOUTS, "handshake_silence_seconds", 0.1)
    monkeypatch.setattr(TIMEOUTS, "probe_seconds", 0.5)


async def forward_bytes(reader, writer):
    with suppress(OSError):
        while (data := await reader.read(65536)) and not writer.is_closing():
            writer.write(data)
    writer.close()


class Gateway:
    """Stalls a connection, and holds `held_count` redials. It forwards, drops or answers probes."""

    def __init__(self, network, probe_action, held_count, is_http_proxy=False):
        self.network, self.probe_action, self.held_count = network, probe_action, held_count
        self.is_http_proxy, self.released = is_http_proxy, asyncio.Event()
        self.redial_count, self.probe_count = -1, 0
        self.tasks = []

    async def handle_client(self, reader, writer):
        close_after_test(writer)
        self.tasks.append(asyncio.current_task())
        with suppress(OSError, asyncio.IncompleteReadError):
            if self.is_http_proxy:
                await reader.readuntil(b"\r\n\r\n")
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            data = await reader.readexactly(len(FATAL_TLS_ALERT))
            if data == FATAL_TLS_ALERT:
                self.probe_count += 1
                if self.probe_action == "answer":
                    writer.close()
                if self.probe_action != "forward":
                    return
            else:
                self.redial_count += 1
                if 0 < self.redial_count <= self.held_count:
                    await self.released.wait()
            server = await self.network.open_socket()
            server.writer.write(data)
            await asyncio.gather(
                forward_bytes(reader, server.writer), forward_bytes(server.reader, writer)
            )

    @asynccontextmanager
    async def run_client(self):
        network = self.network
        await network.serve()
        server = close_after_test(await asyncio.start_server(self.handle_client, HOST, 0))
        port = server.sockets[0].getsockname()[1]
        proxy = f"http://{HOST}:{port}" if self.is_http_proxy else None
        task = asyncio.create_task(
            endpoints.maintain_connection(
                HOST, port, network.member, LIMITS, 0, network.dialed, proxy
            )
        )
        try:
            await wait_until_async(lambda: network.dialed.connections)
            network.served.connections[0]._transport.pause_reading()
            network.dialed.connections.clear()
            yield
        finally:
            task.cancel()
            self.released.set()
            network.served.connections[0].abort("the test has ended")
            await asyncio.gather(*self.tasks)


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
async def test_first_dial_sends_no_probe(network):
    gateway = Gateway(network, "forward", 1)
    gateway.redial_count = 0  # So the gateway holds the first dial.
    asyncio.get_running_loop().call_later(1, gateway.released.set)
    async with gateway.run_client():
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
