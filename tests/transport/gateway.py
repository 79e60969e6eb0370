"""A loopback proxy that delays handshakes."""

import asyncio
from contextlib import asynccontextmanager, suppress

from fedauc.transport import endpoints
from fedauc.transport.dialer import FATAL_TLS_ALERT
from tests.support import wait_until_async
from tests.transport.support import HOST, LIMITS, close_after_test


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
