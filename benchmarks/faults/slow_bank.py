"""Run default jobs on member processes while the largest bank is slow, or while banks restart.

    python -m benchmarks.faults.slow_bank DATA_DIR [CASE...] [--seeds S...]

A CASE is `control`, `slow:FACTOR`, `restart:PERIOD` or `pause:SECONDS`. The last two affect every
fifth bank, from the largest. Each job prints one line of JSON, with figures of test.parquet. The
exit status is 1 if a case's median recall is over 0.005 below that of `control`.
"""

import argparse
import asyncio
import json
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Any

import pyarrow.parquet as pq

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import predict_table
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.data.partitions.loading import find_holdout, list_member_files
from fedauc.protocol.job import JobSpec
from fedauc.simulation.cluster.local_cluster import LocalCluster
from fedauc.simulation.cluster.local_members import enroll_consortium
from fedauc.simulation.processes.process_groups import ProcessGroup, supervise_groups
from fedauc.simulation.scenario import load_scenario

MAX_RECALL_LOSS, RUNNING_SECONDS, SETTLING_SECONDS = 0.005, 0.01, 12


class Banks:
    def __init__(self, names: list[str], start_bank: Callable[[str], ProcessGroup]) -> None:
        """`names` descend by size."""
        self._names, self._start_bank = names, start_bank
        self._groups = {name: start_bank(name) for name in names}

    async def disturb(self, case: str) -> None:
        kind, _, number = case.partition(":")
        while kind != "control":
            if kind == "restart":
                await asyncio.sleep(float(number))
                for name in self._names[::5]:
                    self._groups[name].kill()
                    self._groups[name].wait_for_exit()
                    self._groups[name] = self._start_bank(name)
            elif kind == "slow":
                await asyncio.sleep(RUNNING_SECONDS)
                await self._pause(self._names[:1], RUNNING_SECONDS * (float(number) - 1))
            else:
                await asyncio.sleep(2 * float(number))
                await self._pause(self._names[::5], float(number))

    async def _pause(self, names: list[str], seconds: float) -> None:
        try:
            for name in names:
                self._groups[name].send_signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
        finally:
            for name in names:
                self._groups[name].send_signal(signal.SIGCONT)


async def run_job(client: AsyncCluster, spec: JobSpec, banks: Banks, case: str) -> dict[str, Any]:
    await asyncio.sleep(SETTLING_SECONDS)  # The banks store their caches.
    disturbance, start_time = asyncio.create_task(banks.disturb(case)), time.monotonic()
    job = await client.submit_job(spec)
    versions = [item async for step in client.watch_job(job.job_id) for item in step.versions]
    disturbance.cancel()
    member_count = len((await client.get_job_report(job.job_id)).members)
    return {
        "seconds": round(time.monotonic() - start_time),
        "rounds": len(versions),
        "complete_rounds": sum(item.participant_count == member_count for item in versions),
        "version": versions[-1].version,
    }


async def measure_recalls(arguments: argparse.Namespace, directory: Path) -> dict[str, list[float]]:
    files, recalls = list_member_files(arguments.data_directory), defaultdict(list)
    table = pq.read_table(arguments.data_directory / "test.parquet")
    labels, holdout = table["label"].to_numpy() == 1, str(find_holdout(arguments.data_directory))
    with ExitStack() as stack:
        start_group = stack.enter_context(supervise_groups())
        cluster = LocalCluster(directory, 3, start_group, stack)
        await cluster.start(load_scenario(None), 1, [])
        enroll_consortium(cluster.deployment_directory, files, JobSpec())

        def start_bank(name: str) -> ProcessGroup:
            path = cluster.deployment_directory / "members" / name
            command = "fedauc", "member", path, "--data", files[name].absolute()
            return start_group(command, directory / f"{name}.log")

        banks = Banks(sorted(files, key=lambda name: -files[name].stat().st_size), start_bank)
        client = stack.enter_context(closing(AsyncCluster(cluster.operator_directory)))
        await run_job(client, JobSpec(holdout=holdout, rounds=3, promote=False), banks, "control")
        for seed in arguments.seeds:
            for case in arguments.cases:
                spec = JobSpec(holdout=holdout, seed=seed, promote=False)
                result = await run_job(client, spec, banks, case)
                model = await client.get_model(result.pop("version"))
                scores = await asyncio.to_thread(predict_table, model, table)
                metrics = compute_metrics(scores[labels], scores[~labels])
                recalls[case].append(recall := round(metrics.recall_at_0_1_percent, 4))
                result |= {"auc": round(metrics.auc, 4), "recall": recall}
                print(json.dumps({"case": case, "seed": seed} | result), flush=True)
    return recalls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("cases", nargs="*", default=["control", "slow:30", "restart:20", "pause:8"])
    parser.add_argument("--seeds", type=int, nargs="+", default=range(301, 304))
    with TemporaryDirectory() as name:
        recalls = asyncio.run(measure_recalls(parser.parse_args(), Path(name)))
    min_recall = median(recalls.get("control", [0])) - MAX_RECALL_LOSS
    sys.exit(any(median(values) < min_recall for values in recalls.values()))


if __name__ == "__main__":
    main()
