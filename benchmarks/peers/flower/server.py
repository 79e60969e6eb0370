"""The Flower server process: legacy gRPC streams without TLS, persistence or evaluation.

The clock starts when every client is connected and identified, before any reads its file. A model
counts from the moment that it is aggregated; the parent process evaluates it, off this core.
"""

import gc
import os
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import Queue
from typing import Any, NamedTuple

from flwr.common import FitIns, FitRes, GetPropertiesIns, Parameters, Scalar
from flwr.server import ClientManager, Server, SimpleClientManager
from flwr.server.client_proxy import ClientProxy
from flwr.server.strategy import FedAvg
from flwr.server.superlink.fleet.grpc_bidi.grpc_server import start_grpc_server

from benchmarks.peers.flower.interface import Federation
from benchmarks.peers.flower.selection import ClientSelector
from benchmarks.peers.flower.workload import ALGORITHMS


class ServerPlan(NamedTuple):
    address: str
    core: int
    worker_count: int
    load_concurrency: int
    setup: str
    overrides: dict[str, Any]
    federation: Federation
    selector: ClientSelector
    dispatch_order: list[int]  # Member indexes, the slowest to answer first.


class RoundRecord(NamedTuple):
    seconds: float  # Since the job started.
    load_seconds: float
    server_cpu_seconds: float
    participant_count: int
    weights: bytes
    is_final: bool


class AlgorithmStrategy(FedAvg):
    def __init__(self, plan: ServerPlan, records: "Queue[RoundRecord]") -> None:
        super().__init__(fraction_evaluate=0.0)
        self.algorithm = ALGORITHMS[plan.setup](plan.federation, plan.overrides)
        self._plan, self._records = plan, records

    def initialize_parameters(self, client_manager: ClientManager) -> Parameters:
        """Identify the clients, start the clock, and have them read their files, largest first."""
        row_counts = self._plan.federation.row_counts.sum(axis=1)
        client_manager.wait_for(len(row_counts), timeout=86_400)  # The parent times out first.
        self._member_indexes = {
            cid: int(_request_properties(client, {})["member_index"])
            for cid, client in client_manager.all().items()
        }
        self._clients = {self._member_indexes[cid]: c for cid, c in client_manager.all().items()}
        gc.freeze()
        gc.set_threshold(100_000)

        self._start_time = time.perf_counter()
        indexes = [i for i in (-row_counts).argsort().tolist() if self._plan.selector.rates[i]]
        with ThreadPoolExecutor(self._plan.load_concurrency) as executor:
            clients = [self._clients[index] for index in indexes]
            list(executor.map(lambda client: _request_properties(client, {"load": True}), clients))
        self._load_seconds = time.perf_counter() - self._start_time
        return Parameters([self.algorithm.broadcast], "bytes")

    def configure_fit(
        self, server_round: int, parameters: Parameters, client_manager: ClientManager
    ) -> list[tuple[ClientProxy, FitIns]]:
        selected = set(self._plan.selector.select_members(server_round - 1))
        instruction = FitIns(parameters, {"base_version": server_round - 1})
        return [(self._clients[i], instruction) for i in self._plan.dispatch_order if i in selected]

    def aggregate_fit(
        self,
        server_round: int,
        results: list[tuple[ClientProxy, FitRes]],
        failures: list[tuple[ClientProxy, FitRes] | BaseException],
    ) -> tuple[Parameters, dict[str, Scalar]]:
        if failures:
            raise RuntimeError(f"{len(failures)} clients failed in round {server_round}")
        payloads = {
            self._member_indexes[client.cid]: result.parameters.tensors[0]
            for client, result in results
        }
        indexes = sorted(payloads)
        self.algorithm.apply_updates(indexes, [payloads[index] for index in indexes])
        self._records.put(
            RoundRecord(
                time.perf_counter() - self._start_time,
                self._load_seconds,
                time.process_time(),
                len(indexes),
                self.algorithm.weights,
                self.algorithm.is_final,
            )
        )
        return Parameters([self.algorithm.broadcast], "bytes"), {}


def run_server(plan: ServerPlan, records: "Queue[RoundRecord]") -> None:
    """Run the job, then idle until the parent has measured the memory and kills this process."""
    # Thousands of threads contend for the GIL much less on one core than on many.
    os.sched_setaffinity(0, {plan.core})
    client_manager = SimpleClientManager()
    strategy = AlgorithmStrategy(plan, records)
    server = Server(client_manager=client_manager, strategy=strategy)
    server.set_max_workers(plan.worker_count)
    # `start_server` makes the same two calls, but limits the server to 1,000 clients.
    grpc_server = start_grpc_server(
        client_manager, plan.address, max_concurrent_workers=len(plan.dispatch_order)
    )
    server.fit(strategy.algorithm.round_count, timeout=None)
    grpc_server.wait_for_termination()


def _request_properties(client: ClientProxy, config: dict[str, Scalar]) -> dict[str, Scalar]:
    return client.get_properties(GetPropertiesIns(config), timeout=None, group_id=None).properties
