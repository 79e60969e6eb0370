import asyncio
import socket
import time
from contextlib import closing

import pytest

from fedauc.simulation.network.network_process import NetworkProcess
from fedauc.simulation.network.peer_network import HOST, PeerNetwork
from tests.transport.support import run_in_loop


@run_in_loop
async def test_proxy_delays_bytes_and_withholds_them_during_a_partition():
    async def echo_lines(reader, writer):
        async for line in reader:
            writer.write(line)
        writer.close()

    server = await asyncio.start_server(echo_lines, HOST, 0)
    ports = [server.sockets[0].getsockname()[1]] * 3
    with closing(server), closing(PeerNetwork(ports, round_trip_seconds=0.04)) as network:
        reader, writer = await asyncio.open_connection(HOST, await network.open_proxy(0, 1))
        network.isolate([2])
        start_time = time.monotonic()
        writer.write(b"first\n")
        assert await reader.readline() == b"first\n"
        assert time.monotonic() - start_time > 0.035
        for replica_id in (0, 1):
            network.isolate([replica_id])
            writer.write(b"withheld\n")
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(reader.readline(), 0.2)
            network.end_partition([replica_id])
            assert await reader.readline() == b"withheld\n"
        writer.close()


def test_links_carry_bytes_while_the_simulator_runs_no_event_loop():
    with (
        socket.create_server((HOST, 0)) as server,
        closing(NetworkProcess([server.getsockname()[1]] * 2, 0, 10)) as network,
        socket.create_connection((HOST, network.open_proxy(0, 1)), 0.2) as client,
        server.accept()[0] as accepted,
    ):
        network.isolate([1])
        accepted.sendall(b"x")
        with pytest.raises(TimeoutError):
            client.recv(1)
        network.end_partition([1])
        client.settimeout(60)
        assert client.recv(1) == b"x"
