"""A TCP proxy on loopback that can limit the rate, drop bytes silently, or refuse connections."""

import asyncio
from contextlib import suppress
from typing import Literal

HOST = "127.0.0.1"
Direction = Literal["upstream", "downstream"]
BOTH_DIRECTIONS: tuple[Direction, ...] = ("upstream", "downstream")


class FaultyLink:
    def __init__(self, server_port: int, bytes_per_second: float | None = None) -> None:
        self.upstream_bytes = self.connection_count = 0
        self._server_port = server_port
        self._bytes_per_second = bytes_per_second
        self._is_refusing = False
        self._new_dropped_directions: tuple[Direction, ...] = ()
        self._dropped_directions: dict[asyncio.Task[None], set[Direction]] = {}

    async def open(self) -> int:
        """Return the port to which clients connect."""
        self._server = await asyncio.start_server(self._accept_connection, HOST, 0, backlog=4096)
        return self._server.sockets[0].getsockname()[1]

    def close(self) -> None:
        self._server.close()
        self.refuse_connections()

    def drop_bytes(self, *directions: Direction) -> None:
        """Break the open connections for ever, as a firewall does that has lost its state."""
        for dropped in self._dropped_directions.values():
            dropped.update(directions)

    def drop_connections(self, directions: tuple[Direction, ...] = BOTH_DIRECTIONS) -> None:
        self._new_dropped_directions = directions
        self.drop_bytes(*directions)

    def refuse_connections(self) -> None:
        self._is_refusing = True
        for task in self._dropped_directions:
            task.cancel()

    def repair_connections(self) -> None:
        self._is_refusing, self._new_dropped_directions = False, ()
        for task, dropped in self._dropped_directions.items():
            if dropped:
                task.cancel()

    def _accept_connection(self, reader, writer) -> None:
        if self._is_refusing:
            writer.transport.abort()
            return
        self.connection_count += 1
        dropped = set(self._new_dropped_directions)
        task = asyncio.create_task(self._relay_connection(reader, writer, dropped))
        self._dropped_directions[task] = dropped
        task.add_done_callback(self._dropped_directions.pop)
        task.add_done_callback(lambda _: writer.close())

    async def _relay_connection(self, reader, writer, dropped: set[Direction]) -> None:
        with suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(HOST, self._server_port)
            try:
                await asyncio.gather(
                    self._relay_bytes(reader, server_writer, "upstream", dropped),
                    self._relay_bytes(server_reader, writer, "downstream", dropped),
                )
            finally:
                server_writer.close()

    async def _relay_bytes(self, reader, writer, direction: Direction, dropped) -> None:
        rate = self._bytes_per_second
        with suppress(OSError):
            while data := await reader.read(int(rate / 20) if rate else 1 << 20):
                if direction == "upstream":
                    self.upstream_bytes += len(data)
                if rate:
                    await asyncio.sleep(len(data) / rate)
                if direction not in dropped and not writer.is_closing():
                    writer.write(data)
                    await writer.drain()
        if direction not in dropped:
            writer.close()
