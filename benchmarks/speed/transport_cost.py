"""Measures the server's CPU time per connection and per member round, on loopback.

A round sends every member `DOWNLOAD_BYTES` and waits for `UPLOAD_BYTES` from each. The members run
in a second process.
"""

import argparse
import asyncio
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import uvloop

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.pki.certificates import Credentials
from fedauc.transport.endpoints import Connection, Limits, connect, serve

HOST = "127.0.0.1"
DOWNLOAD_BYTES, UPLOAD_BYTES = 35_000, 27_000
LIMITS = Limits(1 << 20, 1 << 20, max_messages_per_second=2000)


def run_members(directory: Path, port: int) -> None:
    upload = bytes(UPLOAD_BYTES)

    def accept_connection(connection: Connection) -> None:
        connection.on_message = lambda data: connection.send(upload)

    async def serve_rounds() -> None:
        connections = await asyncio.gather(
            *(
                connect(HOST, port, Credentials(path), LIMITS, 0, accept_connection)
                for path in directory.iterdir()
            )
        )
        await asyncio.gather(*(connection.closed for connection in connections))

    uvloop.run(serve_rounds())


async def measure_server(directory: Path, member_count: int, round_count: int) -> None:
    connections: list[Connection] = []
    pending_count, is_complete = member_count, asyncio.Event()

    def count_arrival(data: bytes = b"") -> None:
        nonlocal pending_count
        pending_count -= 1
        if not pending_count:
            pending_count = member_count
            is_complete.set()

    def accept_connection(connection: Connection) -> None:
        connection.on_message = count_arrival
        connections.append(connection)
        count_arrival()

    server = await serve(HOST, 0, Credentials(directory / "replicas/0"), LIMITS, accept_connection)
    members = multiprocessing.get_context("spawn").Process(
        target=run_members, args=(directory / "members", server.port)
    )
    members.start()
    start_time = time.process_time()
    await is_complete.wait()
    print(f"connection: {1e3 * (time.process_time() - start_time) / member_count:.2f} ms")

    download, start_time = bytes(DOWNLOAD_BYTES), time.process_time()
    for _ in range(round_count):
        is_complete.clear()
        for connection in connections:
            connection.send(download)
        await is_complete.wait()
    seconds = (time.process_time() - start_time) / (member_count * round_count)
    print(f"member round: {1e6 * seconds:.0f} us")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB")
    server.close()
    await asyncio.to_thread(members.join)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=50)
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        create_deployment(directory, [ReplicaAddress(HOST, 1, 2, 3)])
        start_time = time.monotonic()
        enroll_members(directory, [(str(index), None) for index in range(arguments.members)])
        print(f"enrollment of all members: {time.monotonic() - start_time:.2f} s")
        uvloop.run(measure_server(directory, arguments.members, arguments.rounds))


if __name__ == "__main__":
    main()
