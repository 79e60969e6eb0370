"""Runs a `PeerNetwork` in a process of its own.

Every heartbeat passes through the network's event loop, so a stall of that loop is an outage of all
links. In the simulator's process, each of its system calls would wait for the GIL of other threads.
"""

import asyncio
import inspect
import pickle
import subprocess
import sys
from collections.abc import Iterable
from contextlib import closing
from typing import Any

from fedauc.errors import FedaucError
from fedauc.process import run_service
from fedauc.simulation.network.peer_network import HOST, Machine, PeerNetwork


class NetworkProcess:
    """Forwards each call to a `PeerNetwork`, whose process exits when this one does."""

    def __init__(
        self, control_ports: list[int], round_trip_seconds: float, megabits_per_second: float
    ) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        self.is_limited: bool = self._call_process(
            control_ports, round_trip_seconds, megabits_per_second
        )

    def open_proxy(self, source_id: int, destination_id: int) -> int:
        return int(self._call_process(PeerNetwork.open_proxy, source_id, destination_id))

    def open_link_proxy(
        self,
        source: Machine,
        destination: Machine,
        port: int,
        listen_port: int = 0,
        host: str = HOST,
    ) -> int:
        arguments = source, destination, port, listen_port, host
        return int(self._call_process(PeerNetwork.open_link_proxy, *arguments))

    def set_link_rate(self, machine: Machine, megabits_per_second: float) -> None:
        self._call_process(PeerNetwork.set_link_rate, machine, megabits_per_second)

    def isolate(self, replica_ids: Iterable[int]) -> None:
        self._call_process(PeerNetwork.isolate, list(replica_ids))

    def end_partition(self, replica_ids: Iterable[int]) -> None:
        self._call_process(PeerNetwork.end_partition, list(replica_ids))

    def close(self) -> None:
        with self._process:
            self._process.kill()

    def _call_process(self, *request: object) -> Any:
        assert self._process.stdin and self._process.stdout
        try:
            pickle.dump(request, self._process.stdin)
            return pickle.load(self._process.stdout)
        except (EOFError, BrokenPipeError) as error:
            raise FedaucError(
                f"the simulated network exited with status {self._process.wait()}"
            ) from error


def _send_result(result: object) -> None:
    pickle.dump(result, sys.stdout.buffer)
    sys.stdout.flush()


async def _serve_calls() -> None:
    with closing(PeerNetwork(*pickle.load(sys.stdin.buffer))) as network:
        _send_result(network.is_limited)
        while await asyncio.to_thread(sys.stdin.buffer.peek):  # type: ignore[union-attr]
            method, *arguments = pickle.load(sys.stdin.buffer)
            result = method(network, *arguments)
            _send_result(await result if inspect.isawaitable(result) else result)


if __name__ == "__main__":
    run_service(_serve_calls())
