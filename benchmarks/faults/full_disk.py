"""Checks that a full disk stops one replica with a clear message while the others go on.

    sudo mount -t tmpfs -o size=1g tmpfs SMALL_DIR
    python -m benchmarks.faults.full_disk SMALL_DIR

SMALL_DIR must be a file system of its own, because the check fills it. It holds the directory of
one replica, which is first a follower and then the leader. The check fails with an exception.
"""

import asyncio
import errno
import json
import os
import shutil
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import typer
import uvloop

from benchmarks.local_deployment import (
    ENDLESS_ROUND_COUNT,
    SMALL_JOB,
    TIMEOUT_SECONDS,
    LocalDeployment,
    run_deployment,
    write_small_consortium,
)
from fedauc.protocol.operator_messages import Job

VERSION_COUNT = 100  # Committed without the replica.
BLOCK_BYTES = 1 << 20


def write_until_full(path: Path) -> None:
    with path.open("wb", buffering=0) as file, suppress(OSError):
        while True:
            file.write(bytes(BLOCK_BYTES))


async def wait_for_error(deployment: LocalDeployment, replica_id: int) -> str:
    group = deployment.cluster.groups[replica_id]
    status = await asyncio.to_thread(group.process.wait, TIMEOUT_SECONDS)
    message = group.log_path.read_text().splitlines()[-1]
    assert status == 1, (status, message)
    log_directory = deployment.cluster.get_replica_directory(replica_id) / "log"
    assert message.startswith(f"error: {log_directory}: "), message
    assert os.strerror(errno.ENOSPC) in message, message
    await deployment.kill_replica(replica_id)
    return message


async def fill_disk(deployment: LocalDeployment, job: Job, replica_id: int, path: Path) -> None:
    first_version = await deployment.get_version()
    is_leader = (await deployment.wait_until_healthy(first_version)).replica_id == replica_id
    await asyncio.to_thread(write_until_full, path)
    message = await wait_for_error(deployment, replica_id)
    last_version = await deployment.get_version() + VERSION_COUNT
    await deployment.wait_for_version(last_version)
    gaps = np.diff(await deployment.read_commit_times(job, first_version, last_version))
    deployment.cluster.start_replica(replica_id)
    restart_message = await wait_for_error(deployment, replica_id)
    path.unlink()
    result = {
        "was_leader": is_leader,
        "message": message,
        "message_after_restart": restart_message,
        "max_commit_gap_seconds": round(gaps.max(), 2),
        "recovery_seconds": await deployment.measure_restart([replica_id], last_version),
    }
    print(json.dumps(result), flush=True)


async def run_check(directory: Path, small_directory: Path) -> None:
    data_directory = write_small_consortium(directory)
    async with run_deployment(directory, data_directory, SMALL_JOB, 1) as deployment:
        await deployment.kill_replica(0)
        replica_directory = deployment.cluster.get_replica_directory(0)
        replica_directory.symlink_to(shutil.move(replica_directory, small_directory))
        await deployment.measure_restart([0], 0)
        job = await deployment.submit_job(ENDLESS_ROUND_COUNT)
        await deployment.wait_for_version(1)
        await fill_disk(deployment, job, 0, small_directory / "filler")
        await deployment.client.cancel_job(job.job_id)
        while (leader_id := (await deployment.wait_until_healthy(0)).replica_id) != 0:
            await deployment.kill_replica(leader_id)
            await deployment.measure_restart([leader_id], 0)
        job = await deployment.submit_job(ENDLESS_ROUND_COUNT)
        await deployment.wait_for_version(job.start_version + 1)
        await fill_disk(deployment, job, 0, small_directory / "filler")


def check_full_disk(small_directory: Path) -> None:
    if not small_directory.is_mount() or any(small_directory.iterdir()):
        raise typer.BadParameter(f"{small_directory} must be an empty mount point")
    with TemporaryDirectory() as directory, TemporaryDirectory(dir=small_directory) as small:
        uvloop.run(run_check(Path(directory), Path(small)))


if __name__ == "__main__":
    typer.run(check_full_disk)
