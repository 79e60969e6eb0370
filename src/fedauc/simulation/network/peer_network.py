"""TCP proxies that give each machine a link of limited capacity, and delay or cut off replicas.

A partition is silent, as on a real network: nothing is reset, and bytes that were sent meanwhile
arrive after it heals. It affects only the traffic between replicas. Operators use no proxy.
"""

import asyncio
import math
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from fedauc.simulation.network.bottleneck import Bottleneck, Stream

HOST = "127.0.0.1"
PROXIED_HOST = "127.0.0.2"  # For a server whose port on `HOST` belongs to its proxy.
READ_SIZE_BYTES = 1 << 20
MAX_UNDELIVERED_BYTES = 16 << 20  # Per direction of a connection.

Machine = int | str | None  # A replica's id, a worker host's name, or None for an unlimited link.


@dataclass(frozen=True)
class _Route:
    source: Machine
    destination: Machine
    port: int
    delay_seconds: float = 0.0
    is_reachable: Sequence[asyncio.Event] = ()
    host: str = HOST


class PeerNetwork:
    def __init__(
        self,
        control_ports: list[int],
        round_trip_seconds: float,
        megabits_per_second: float = math.inf,
    ) -> None:
        self.is_limited = megabits_per_second < math.inf
        self._control_ports = control_ports
        self._delay_seconds = round_trip_seconds / 2
        create_bottleneck = partial(Bottleneck, megabits_per_second * 1e6 / 8)
        self._uplinks: dict[Machine, Bottleneck] = defaultdict(create_bottleneck)
        self._downlinks: dict[Machine, Bottleneck] = defaultdict(create_bottleneck)
        self._is_reachable = [asyncio.Event() for _ in control_ports]
        self._servers: list[asyncio.Server] = []
        self._tasks: set[asyncio.Task[None]] = set()
        self.end_partition(range(len(control_ports)))

    async def open_proxy(self, source_id: int, destination_id: int) -> int:
        """Return the port through which replica `source_id` reaches `destination_id`."""
        ends = self._is_reachable[source_id], self._is_reachable[destination_id]
        port = self._control_ports[destination_id]
        route = _Route(source_id, destination_id, port, self._delay_seconds, ends)
        return await self._listen(route, 0)

    async def open_link_proxy(
        self,
        source: Machine,
        destination: Machine,
        port: int,
        listen_port: int = 0,
        host: str = HOST,
    ) -> int:
        """Return a port that leads to `port` through the links of two machines."""
        return await self._listen(_Route(source, destination, port, host=host), listen_port)

    def set_link_rate(self, machine: Machine, megabits_per_second: float) -> None:
        for links in self._uplinks, self._downlinks:
            links[machine].bytes_per_second = megabits_per_second * 1e6 / 8

    def isolate(self, replica_ids: Iterable[int]) -> None:
        for replica_id in replica_ids:
            self._is_reachable[replica_id].clear()

    def end_partition(self, replica_ids: Iterable[int]) -> None:
        for replica_id in replica_ids:
            self._is_reachable[replica_id].set()

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for task in self._tasks:
            task.cancel()

    async def _listen(self, route: _Route, port: int) -> int:
        def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            task = asyncio.create_task(self._relay_connection(route, reader, writer))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

        server = await asyncio.start_server(
            accept_connection, HOST, port, limit=READ_SIZE_BYTES, backlog=4096
        )
        self._servers.append(server)
        return int(server.sockets[0].getsockname()[1])

    async def _relay_connection(
        self, route: _Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            peer_reader, peer_writer = await asyncio.open_connection(
                route.host, route.port, limit=READ_SIZE_BYTES
            )
        except OSError:
            writer.close()
            return
        forward = self._create_stream(route.source, route.destination)
        backward = self._create_stream(route.destination, route.source)
        await asyncio.gather(
            _relay_bytes(reader, peer_writer, route, forward),
            _relay_bytes(peer_reader, writer, route, backward),
        )

    def _create_stream(self, source: Machine, destination: Machine) -> Stream:
        ends = [(self._uplinks, source), (self._downlinks, destination)] * self.is_limited
        bottlenecks = [links[machine] for links, machine in ends if machine is not None]
        return Stream(bottlenecks, time.monotonic, asyncio.get_running_loop().call_later)


async def _relay_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, route: _Route, stream: Stream
) -> None:
    loop, has_capacity = asyncio.get_running_loop(), asyncio.Event()
    delayed_parts: deque[bytes] = deque()
    undelivered_bytes = 0

    def delay_range(data: bytes, start: int, end: int) -> None:
        delayed_parts.append(data[start:end])
        if route.delay_seconds:
            loop.call_later(route.delay_seconds, write_oldest_part)
        else:
            write_oldest_part()

    def write_oldest_part() -> None:
        nonlocal undelivered_bytes
        data = delayed_parts.popleft()
        undelivered_bytes -= len(data)
        has_capacity.set()
        if not data:
            writer.close()
        elif not writer.is_closing():
            writer.write(data)

    try:
        while True:
            while undelivered_bytes > MAX_UNDELIVERED_BYTES:
                has_capacity.clear()
                await has_capacity.wait()
            data = b""
            with suppress(OSError):
                await writer.drain()
                data = await reader.read(READ_SIZE_BYTES)
            while closed_ends := [end for end in route.is_reachable if not end.is_set()]:
                await closed_ends[0].wait()
            undelivered_bytes += len(data)
            stream.write_bytes(len(data), partial(delay_range, data))
            if not data:
                return
    except asyncio.CancelledError:
        writer.close()
        raise
