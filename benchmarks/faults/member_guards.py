"""Measures worker memory and round time while 50 enrolled members break the protocol's limits.

    python -m benchmarks.faults.member_guards DATA_DIR [--members 50] [--workers 2] [--seconds 30]

Each behavior of `misbehaving_client.py` gets a new cluster on this machine, and is measured after
an equal time without it. The honest members of DATA_DIR must be a quorum: use 300. The exit status
is 1 if a commit gap exceeds `--max-gap`, or a worker is replaced.
"""

import asyncio
import json
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import numpy as np
import typer
import uvloop

from benchmarks.faults.misbehaving_client import BEHAVIORS, MisbehavingClient
from benchmarks.local_deployment import (
    ENDLESS_ROUND_COUNT,
    LocalDeployment,
    measure_resident_mib,
    run_deployment,
)
from fedauc.deployment.config import load_member_config
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Job

SAMPLE_SECONDS = 0.05
WARMUP_VERSION_COUNT = 20


async def measure_interval(
    deployment: LocalDeployment, job: Job, worker_pids: list[int], seconds: float
) -> dict[str, float]:
    first_version, peak_mib = await deployment.get_version(), 0
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        # `measure_resident_mib` raises if a worker has been replaced.
        peak_mib = max(peak_mib, *(measure_resident_mib([pid]) for pid in worker_pids))
        await asyncio.sleep(SAMPLE_SECONDS)
    last_version = await deployment.get_version() + 1
    await deployment.wait_for_version(last_version)
    gaps = np.diff(await deployment.read_commit_times(job, first_version, last_version))
    return {
        "peak_worker_mib": peak_mib,
        "median_gap_seconds": round(float(np.median(gaps)), 3),
        "max_gap_seconds": round(gaps.max(), 3),
    }


def measure_guards(
    data_directory: Path,
    member_count: Annotated[int, typer.Option("--members")] = 50,
    worker_count: Annotated[int, typer.Option("--workers")] = 2,
    seconds: float = 30.0,
    max_gap: float = JobSpec().slow_member_timeout_seconds + 1,
    behavior_names: Annotated[list[str] | None, typer.Option("--behavior")] = None,
) -> None:
    names = [f"misbehaving_{index}" for index in range(member_count)]

    async def measure_behavior(directory: Path, behavior_name: str) -> float:
        spec = JobSpec(connect_timeout_seconds=0)
        async with run_deployment(directory, data_directory, spec, worker_count, names) as running:
            leader = await running.wait_until_healthy(0)
            job = await running.submit_job(ENDLESS_ROUND_COUNT)
            await running.wait_for_version(WARMUP_VERSION_COUNT)
            before = await measure_interval(running, job, leader.worker_pids, seconds)
            member_directory = running.cluster.deployment_directory / "members"
            client = MisbehavingClient(BEHAVIORS[behavior_name], leader.replica_id)
            configs = [load_member_config(member_directory / name) for name in names]
            task = asyncio.create_task(client.run(configs))
            during = await measure_interval(running, job, leader.worker_pids, seconds)
            task.cancel()
        traffic = {"sent_mib": client.sent_bytes >> 20, "closed": client.disconnection_count}
        result = {"behavior": behavior_name, "before": before, "during": during, **traffic}
        print(json.dumps(result), flush=True)
        return during["max_gap_seconds"]

    gaps = []
    for behavior_name in behavior_names or BEHAVIORS:
        with TemporaryDirectory() as directory:
            gaps.append(uvloop.run(measure_behavior(Path(directory), behavior_name)))
    raise typer.Exit(int(max(gaps) > max_gap))


if __name__ == "__main__":
    typer.run(measure_guards)
