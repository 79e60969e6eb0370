"""Measures the CPU time per connection and per member round, on loopback.

A round sends every member a model and waits for an update from each. The server has the flow
control of a worker, and the members run in a second process.
"""

import argparse
import asyncio
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from fedauc.coordinator.workers.worker import MEMBER_LIMITS
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.pki.certificates import Credentials
from fedauc.transport.endpoints import Connection, connect, serve
from fedauc.transport.link import create_link_memory, open_link

HOST = "127.0.0.1"
WARMUP_ROUND_COUNT = 5


def run_members(directory: Path, port: int, update_bytes: int) -> None:
    update = bytes(update_bytes)

    def accept_connection(connection: Connection) -> None:
        connection.on_message = lambda data: connection.send(update)

    async def serve_rounds() -> None:
        connections = [
            await connect(HOST, port, Credentials(path), MEMBER_LIMITS, 0, accept_connection)
            for path in directory.iterdir()
        ]
        await asyncio.gather(*(connection.closed for connection in connections))

    uvloop.run(serve_rounds())


async def measure_server(directory: Path, arguments: argparse.Namespace) -> None:
    connections: list[Connection] = []
    pending_count, is_complete = arguments.members, asyncio.Event()

    def count_arrival(data: bytes = b"") -> None:
        nonlocal pending_count
        pending_count -= 1
        if not pending_count:
            pending_count = arguments.members
            is_complete.set()

    def accept_connection(connection: Connection) -> None:
        connection.on_message = count_arrival
        connections.append(connection)
        count_arrival()

    async def run_rounds(round_count: int) -> None:
        for _ in range(round_count):
            is_complete.clear()
            for connection in connections:
                connection.send(model)
            await is_complete.wait()

    credentials, model = Credentials(directory / "replicas/0"), bytes(arguments.model_bytes)
    link = None if arguments.no_flow_control else open_link(create_link_memory(), 1, True)
    server = await serve(HOST, 0, credentials, MEMBER_LIMITS, accept_connection, link=link)
    members = multiprocessing.get_context("spawn").Process(
        target=run_members, args=(directory / "members", server.port, arguments.update_bytes)
    )
    members.start()
    start_time = time.process_time()
    await is_complete.wait()
    seconds = (time.process_time() - start_time) / arguments.members
    print(f"server per connection: {1e3 * seconds:.2f} ms")

    await run_rounds(WARMUP_ROUND_COUNT)
    processes = {"server": psutil.Process(), "member": psutil.Process(members.pid)}
    start_seconds = {name: sum(item.cpu_times()[:2]) for name, item in processes.items()}
    await run_rounds(arguments.rounds)
    for name, process in processes.items():
        seconds = sum(process.cpu_times()[:2]) - start_seconds[name]
        print(f"{name} per round: {1e6 * seconds / arguments.members / arguments.rounds:.0f} us")
    print(f"server's peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB")
    server.close()
    await asyncio.to_thread(members.join)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=250)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--model-bytes", type=int, default=19_000)
    parser.add_argument("--update-bytes", type=int, default=106_000)
    parser.add_argument("--no-flow-control", action="store_true")
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        create_deployment(directory, [ReplicaAddress(HOST, 1, 2, 3)])
        enroll_members(directory, [(str(index), None) for index in range(arguments.members)])
        uvloop.run(measure_server(directory, arguments))


if __name__ == "__main__":
    main()
