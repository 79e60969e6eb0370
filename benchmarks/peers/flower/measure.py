"""Measure one Flower job on loopback, and print one JSON line.

    python -m venv /tmp/flower-venv && . /tmp/flower-venv/bin/activate
    pip install --editable . --requirement benchmarks/peers/flower/requirements.txt
    python -m benchmarks.peers.flower.measure {empty,fedadam,one-step} DATA_DIR

Flower needs its own environment, because it conflicts with the pins in requirements-dev.txt.
Time-to-target runs from the job's start, with every client connected but no file read, to the first
round from which the held-out AUC stays at the pooled reference minus 0.002. Round times exclude the
first round. The options and their measurements are in journal/decisions/flower-comparison.md.
"""

import argparse
import json
import os
import socket
import time
from functools import partial
from importlib.metadata import version
from pathlib import Path
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.peers.flower import processes

os.environ.update(processes.CHILD_ENVIRONMENT)  # Flower reads these when it is imported.

from benchmarks.peers.flower.clients import ClientPlan, run_clients
from benchmarks.peers.flower.server import RoundRecord, ServerPlan, run_server
from benchmarks.peers.flower.workload import ALGORITHMS, Workload
from benchmarks.target import HONEST_MARGIN, find_target_index, read_reference_auc

HOST = "127.0.0.1"
WORKER_COUNT = 32
DELAYED_WORKER_COUNT = 128
MEMORY_INTERVAL_SECONDS = 10.0  # Reading a process's memory map briefly stalls it.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("setup", choices=ALGORITHMS)
    add("data_directory", type=Path)
    add("--settings", type=json.loads, default={}, help="overrides as JSON: '{\"rounds\": 300}'")
    add("--target-auc", type=float, help="default: from the reference named as the directory")
    add("--clients-per-round", type=int, help="sample by class shares; default: every client")
    add("--scenario", type=Path, help="a scenario file, of which only the delays apply")
    add("--seed", type=int, default=0, help="of the initial weights and the scenario")
    add("--slow-interval", type=int, default=1, help="select slow clients every N rounds; 0: never")
    add("--client-process-count", type=int)
    add("--server-worker-count", type=int)
    add("--timeout-seconds", type=float, default=300, help="for start-up, and for each round")
    return parser.parse_args()


def run_job(
    arguments: argparse.Namespace, workload: Workload
) -> tuple[list[RoundRecord], list[float], int]:
    """Return each round's record and held-out AUC, and the peak memory in bytes."""
    member_count, delays = len(workload.row_counts), workload.delays
    selector = workload.create_selector(arguments.clients_per_round, arguments.slow_interval)
    overrides = {"seed": arguments.seed, **arguments.settings}
    federation = workload.create_federation(selector)
    algorithm = ALGORITHMS[arguments.setup](federation, overrides)
    shares = (workload.row_counts / workload.row_counts.sum(axis=0)).sum(axis=1)

    *other_cores, server_core = sorted(os.sched_getaffinity(0))
    client_cores = set(other_cores or [server_core])
    process_count = min(arguments.client_process_count or len(client_cores), member_count)
    with socket.create_server((HOST, 0)) as listener:
        port = listener.getsockname()[1]
    # A worker thread waits for one client; a slow client holds it for the whole round.
    default_worker_count = (
        DELAYED_WORKER_COUNT + len(workload.slow_indexes) if delays.any() else WORKER_COUNT
    )
    server_plan = ServerPlan(
        address=f"{HOST}:{port}",
        core=server_core,
        worker_count=arguments.server_worker_count or default_worker_count,
        load_concurrency=2 * len(client_cores),
        setup=arguments.setup,
        overrides=overrides,
        federation=federation,
        selector=selector,
        dispatch_order=np.lexsort((-shares, -delays)).tolist(),
    )
    client_plans = [
        ClientPlan(
            index,
            path,
            algorithm.create_member_task(index) if selector.rates[index] else None,
            float(delays[index]),
        )
        for index, path in enumerate(workload.member_files.values())
    ]
    client_plans.sort(key=lambda plan: -workload.row_counts[plan.member_index].sum())
    queue = processes.CONTEXT.Queue()
    targets = [partial(run_server, server_plan, queue)] + [
        partial(
            run_clients, HOST, port, client_cores, workload.spec, client_plans[i::process_count]
        )
        for i in range(process_count)
    ]

    records: list[RoundRecord] = []
    aucs: list[float] = []
    peak_bytes, next_sample_time = 0, 0.0
    with processes.start_processes(targets) as children:
        os.sched_setaffinity(0, client_cores)
        while not (records and records[-1].is_final):
            records.append(processes.receive_item(queue, children, arguments.timeout_seconds))
            aucs.append(workload.compute_auc(algorithm.model, records[-1].weights))
            if records[-1].is_final or time.monotonic() > next_sample_time:
                peak_bytes = max(peak_bytes, processes.measure_memory_bytes(children))
                next_sample_time = time.monotonic() + MEMORY_INTERVAL_SECONDS
    return records, aucs, peak_bytes


def summarize_rounds(
    records: list[RoundRecord], aucs: list[float], target_auc: float | None
) -> dict[str, Any]:
    if len(records) < 2:
        raise SystemExit(f"round times need at least 2 rounds, but the job had {len(records)}")
    round_seconds = np.diff([record.seconds for record in records])
    cpu_seconds = np.diff([record.server_cpu_seconds for record in records])
    index = None if target_auc is None else find_target_index(aucs, target_auc)
    return {
        "round_count": len(records),
        "median_round_seconds": round(np.median(round_seconds), 4),
        "p99_round_seconds": round(np.percentile(round_seconds, 99), 4),
        "median_server_cpu_seconds": round(np.median(cpu_seconds), 4),
        "mean_participant_count": round(np.mean([r.participant_count for r in records]), 1),
        "load_seconds": round(records[0].load_seconds, 2),
        "job_seconds": round(records[-1].seconds, 2),
        "target_auc": target_auc,
        "time_to_target_seconds": (
            "not reached" if index is None else round(records[index].seconds, 2)
        ),
        "rounds_to_target": None if index is None else index + 1,
        "best_auc": round(max(aucs), 5),
        "final_auc": round(aucs[-1], 5),
    }


def main() -> None:
    arguments = parse_arguments()
    threadpool_limits(1)
    target_auc = arguments.target_auc
    if target_auc is None and arguments.setup != "empty":
        reference_auc = read_reference_auc(arguments.data_directory, "--target-auc")
        target_auc = round(reference_auc - HONEST_MARGIN, 5)
    workload = Workload(arguments.data_directory, arguments.scenario, arguments.seed)
    core_count = len(os.sched_getaffinity(0))
    records, aucs, peak_bytes = run_job(arguments, workload)
    result = {
        "flwr": version("flwr"),
        **vars(arguments),
        "core_count": core_count,
        "member_count": len(workload.row_counts),
        **summarize_rounds(records, aucs, target_auc),
        "peak_memory_mib": peak_bytes >> 20,
    }
    print(json.dumps(result, default=str))


if __name__ == "__main__":
    main()
