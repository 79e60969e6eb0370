"""A Flower client process: one thread and one gRPC stream per member, over one TCP connection."""

import gc
import os
import socket
import threading
import time
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from flwr.client import Client, start_client
from flwr.common import Code, FitIns, FitRes, GetPropertiesIns, GetPropertiesRes, Parameters, Status

from benchmarks.peers.flower.interface import MemberTask
from benchmarks.peers.flower.workload import LABEL
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.partitions.loading import load_member_rows

SUCCESS = Status(Code.OK, "")
NO_ROWS = MemberRows(np.empty((0, 0), np.float32), np.empty((0, 0), np.float32), (0, 0))


class ClientPlan(NamedTuple):
    member_index: int
    path: Path
    task: MemberTask | None  # None for a member that is never selected.
    delay_seconds: float  # Added to each update: the round trip plus the member's lateness.


class MemberClient(Client):
    def __init__(self, plan: ClientPlan, spec: FeatureSpec, loader: Executor) -> None:
        self._plan, self._spec, self._loader = plan, spec, loader

    def get_properties(self, ins: GetPropertiesIns) -> GetPropertiesRes:
        member_index, path, task, _ = self._plan
        if task and ins.config.get("load"):
            rows = NO_ROWS
            if task.row_limits:
                rows = self._loader.submit(
                    load_member_rows, path, self._spec, LABEL, task.row_limits, member_index
                ).result()
            self._trainer = task.create_trainer(rows)
        return GetPropertiesRes(SUCCESS, {"member_index": member_index})

    def fit(self, ins: FitIns) -> FitRes:
        (broadcast,) = ins.parameters.tensors
        payload = self._trainer.compute_update(broadcast, int(ins.config["base_version"]))
        if self._plan.delay_seconds:
            time.sleep(self._plan.delay_seconds)
        return FitRes(SUCCESS, Parameters([payload], "bytes"), 1, {})


def run_clients(
    host: str, port: int, cores: set[int], spec: FeatureSpec, plans: list[ClientPlan]
) -> None:
    os.sched_setaffinity(0, cores)
    gc.freeze()
    gc.set_threshold(100_000)
    _wait_for_listener(host, port)
    loader = ThreadPoolExecutor(2)  # Each thread that reads a file keeps its own allocator cache.
    threads = [
        threading.Thread(
            target=start_client,
            kwargs={"server_address": f"{host}:{port}", "client": MemberClient(plan, spec, loader)},
        )
        for plan in plans
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def _wait_for_listener(host: str, port: int) -> None:
    """The parent process bounds this wait with its timeout."""
    while True:
        with suppress(ConnectionRefusedError), socket.create_connection((host, port)):
            return
        time.sleep(0.1)
