"""Run a hyperparameter grid without Flower or a network, one process per core.

    python -m benchmarks.peers.flower.tune fedadam DATA_DIR '{"local_steps": [2, 8]}'

Each further argument is another grid. Besides the algorithm's settings, a grid may list
`clients_per_round` and `slow_interval`, as in `measure`. Each trial prints a JSON line.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.peers.flower.interface import Algorithm
from benchmarks.peers.flower.selection import ClientSelector
from benchmarks.peers.flower.workload import ALGORITHMS, LABEL, Workload
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.partitions.loading import load_member_rows

CHECKPOINT_COUNT = 10
ROW_LIMIT_TRIAL = {"rounds": 10_000}  # Long enough to reach each algorithm's largest sample.

# Set before the workers fork, so that they share the memory.
workload: Workload
members: list[MemberRows]


def create_trial(setup: str, trial: dict[str, Any]) -> tuple[Algorithm, ClientSelector]:
    overrides = dict(trial)
    selector = workload.create_selector(
        overrides.pop("clients_per_round", None), overrides.pop("slow_interval", 1)
    )
    return ALGORITHMS[setup](workload.create_federation(selector), overrides), selector


def run_trial(arguments: tuple[str, dict[str, Any]]) -> dict[str, Any]:
    start = time.monotonic()
    algorithm, selector = create_trial(*arguments)
    trainers = {}
    for index in np.flatnonzero(selector.rates).tolist():
        task, rows = algorithm.create_member_task(index), members[index]
        positive_limit, negative_limit = task.row_limits or (0, 0)
        trainers[index] = task.create_trainer(
            MemberRows(
                rows.positive[:positive_limit], rows.negative[:negative_limit], rows.row_counts
            )
        )
    aucs = {}
    for round_index in itertools.count():
        indexes = selector.select_members(round_index)
        payloads = [trainers[i].compute_update(algorithm.broadcast, round_index) for i in indexes]
        algorithm.apply_updates(indexes, payloads)
        interval = max(algorithm.round_count // CHECKPOINT_COUNT, 1)
        if algorithm.is_final or (round_index + 1) % interval == 0:
            aucs[round_index + 1] = round(
                workload.compute_auc(algorithm.model, algorithm.weights), 5
            )
        if algorithm.is_final:
            break
    return {
        "trial": arguments[1],
        "final_auc": aucs[max(aucs)],
        "auc_by_round": aucs,
        "seconds": round(time.monotonic() - start),
    }


def main() -> None:
    global workload, members
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("setup", choices=["fedadam", "one-step"])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("grids", type=json.loads, nargs="+")
    parser.add_argument("--scenario", type=Path, help="names the slow members")
    arguments = parser.parse_args()

    threadpool_limits(1)
    core_count = len(os.sched_getaffinity(0))
    workload = Workload(arguments.data_directory, arguments.scenario, seed=0)
    algorithm, _ = create_trial(arguments.setup, ROW_LIMIT_TRIAL)
    paths = list(workload.member_files.values())
    limits = [algorithm.create_member_task(index).row_limits for index in range(len(paths))]

    def load_member(index: int) -> MemberRows:
        return load_member_rows(paths[index], workload.spec, LABEL, limits[index] or (0, 0), index)

    with ThreadPoolExecutor(core_count) as executor:
        members = list(executor.map(load_member, range(len(paths))))
    trials = [
        (arguments.setup, dict(zip(grid, values, strict=True)))
        for grid in arguments.grids
        for values in itertools.product(*grid.values())
    ]
    with multiprocessing.get_context("fork").Pool(core_count) as pool:
        for result in pool.imap_unordered(run_trial, trials):
            print(json.dumps({"data": arguments.data_directory.name, **result}), flush=True)


if __name__ == "__main__":
    main()
