"""Checks that the leader's memory is flat over many jobs, and then over many masking epochs.

    python -m benchmarks.speed.leader_memory DATA_DIR SCRATCH_DIR [--count 100]

A job has two rounds. An epoch ends when its helper is killed. The exit status is 1 if, in either
series, the median of the last quarter exceeds that of the second quarter by a tenth.
"""

from collections.abc import AsyncIterator
from itertools import cycle, islice
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import typer
import uvloop

from benchmarks.local_deployment import (
    ENDLESS_ROUND_COUNT,
    SMALL_JOB,
    LocalDeployment,
    measure_resident_mib,
    run_deployment,
)

WORKER_COUNT = 2
MAX_GROWTH = 1.1


async def run_jobs(deployment: LocalDeployment, leader_id: int, count: int) -> AsyncIterator[None]:
    for _ in range(count):
        job = await deployment.submit_job(2)
        await deployment.wait_for_version(job.start_version + 2)
        yield


async def run_epochs(
    deployment: LocalDeployment, leader_id: int, count: int
) -> AsyncIterator[None]:
    await deployment.submit_job(ENDLESS_ROUND_COUNT)
    # The surviving follower becomes the helper, so it is the next to be killed.
    for replica_id in islice(cycle(set(deployment.cluster.replica_ids) - {leader_id}), count):
        await deployment.kill_replica(replica_id)
        await deployment.measure_restart([replica_id], await deployment.get_version() + 2)
        yield


async def run_benchmark(data_directory: Path, directory: Path, count: int) -> bool:
    is_flat = True
    async with run_deployment(directory, data_directory, SMALL_JOB, WORKER_COUNT) as deployment:
        leader = await deployment.wait_until_healthy(0)
        main_pid = deployment.cluster.groups[leader.replica_id].process.pid
        for name, run_series in (("jobs", run_jobs), ("epochs", run_epochs)):
            samples = [
                (measure_resident_mib([main_pid]), measure_resident_mib(leader.worker_pids))
                async for _ in run_series(deployment, leader.replica_id, count)
            ]
            main, workers = np.transpose([np.median(x, 0) for x in np.array_split(samples, 4)])
            print(f"{count} {name}, MiB by quarter: main {main}, workers {workers}", flush=True)
            is_flat &= all(sizes[-1] <= MAX_GROWTH * sizes[1] for sizes in (main, workers))
            if (await deployment.wait_until_healthy(0)).log.term != leader.log.term:
                raise RuntimeError(f"replica {leader.replica_id} did not lead all {name}")
    return is_flat


def check_leader_memory(data_directory: Path, scratch_directory: Path, count: int = 100) -> None:
    scratch_directory.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=scratch_directory) as directory:
        raise typer.Exit(not uvloop.run(run_benchmark(data_directory, Path(directory), count)))


if __name__ == "__main__":
    typer.run(check_leader_memory)
