"""Damage, delete, block and slow the disks of real replica processes while a job runs.

    python -m benchmarks.faults.storage_faults [--cases zeroed-sectors slow-fsync] [--trials 3]

zeroed-sectors  All replicas stop, and each loses the sector with another version's header.
deleted-log     One follower is killed, and the other's log files are deleted while it runs.
blocked-fsync   The leader's fsync blocks, and two of four followers restart one after the other.
slow-fsync      One follower of two takes 2 s per fsync, and the leader is killed.

Each trial prints the seconds from the end of the fault to the next version. The exit status is 1 if
that exceeds `--limit`, if a version commits from one disk, or if a log is not intact afterwards.
"""

import argparse
import asyncio
import os
import random
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.local_deployment import (
    ENDLESS_ROUND_COUNT,
    SMALL_JOB,
    LocalDeployment,
    run_deployment,
    write_small_consortium,
)
from fedauc.coordinator.storage.verification import verify_log
from fedauc.replication.contract.records import RECORD_PREFIX_BYTES, get_segment_name
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.rounds.state.records import VersionCommitted, decode_record
from fedauc.simulation.cluster.local_cluster import POLL_SECONDS

VERSION_COUNT = 60
SECTOR_BYTES = 512
TIMEOUT_SECONDS = 60.0
# Python imports this in every process. A replica's `sync-seconds` file delays each sync of its log.
SITE_CUSTOMIZATION = """
import functools, os, pathlib, time

def delay_sync(sync, descriptor):
    directory = os.readlink(f"/proc/self/fd/{descriptor}").rpartition("/log")[0]
    path, start_time = pathlib.Path(directory, "sync-seconds"), time.monotonic()
    while path.exists() and time.monotonic() - start_time < float(path.read_text() or 0):
        time.sleep(0.02)
    sync(descriptor)

os.fsync, os.fdatasync = (functools.partial(delay_sync, sync) for sync in (os.fsync, os.fdatasync))
"""


def get_log_directory(deployment: LocalDeployment, replica_id: int) -> Path:
    return deployment.cluster.get_replica_directory(replica_id) / "log"


def set_sync_seconds(deployment: LocalDeployment, replica_id: int, seconds: float) -> None:
    get_log_directory(deployment, replica_id).with_name("sync-seconds").write_text(str(seconds))


async def get_newest_version(deployment: LocalDeployment) -> int:
    cluster = deployment.cluster
    running_ids = [key for key, group in cluster.groups.items() if not group.is_killed]
    statuses = await cluster.get_statuses(running_ids)
    return max((status.version for status in statuses.values()), default=0)


async def zero_sectors(
    deployment: LocalDeployment, leader_id: int, follower_ids: list[int]
) -> None:
    for replica_id in deployment.cluster.replica_ids:
        await deployment.kill_replica(replica_id)
    for replica_id, version in enumerate((5, 10, 15)):
        directory, offset = get_log_directory(deployment, replica_id), 0
        for _, _, entry in open_log_read_only(directory):
            record = decode_record(entry)
            if isinstance(record, VersionCommitted) and record.version == version:
                break
            offset += RECORD_PREFIX_BYTES + len(entry)
        with (directory / get_segment_name(1)).open("r+b") as file:
            file.seek(offset)
            file.write(bytes(SECTOR_BYTES))
        deployment.cluster.start_replica(replica_id)


async def delete_log(deployment: LocalDeployment, leader_id: int, follower_ids: list[int]) -> None:
    await deployment.kill_replica(follower_ids[0])
    for path in list(get_log_directory(deployment, follower_ids[1]).iterdir()):
        path.unlink(missing_ok=True)
    max_version = await get_newest_version(deployment) + 1  # It may have been acknowledged.
    await asyncio.sleep(3)
    if (version := await get_newest_version(deployment)) > max_version:
        raise SystemExit(f"versions {max_version + 1} to {version} committed from one disk")
    deployment.cluster.start_replica(follower_ids[0])


async def block_fsync(deployment: LocalDeployment, leader_id: int, follower_ids: list[int]) -> None:
    set_sync_seconds(deployment, leader_id, float("inf"))
    for replica_id in follower_ids[:2]:
        await asyncio.sleep(0.5)
        await deployment.kill_replica(replica_id)
        deployment.cluster.start_replica(replica_id)


async def slow_fsync(deployment: LocalDeployment, leader_id: int, follower_ids: list[int]) -> None:
    set_sync_seconds(deployment, follower_ids[0], 2.0)
    await asyncio.sleep(random.uniform(6, 8))
    await deployment.kill_replica(leader_id)


CASES = {
    "zeroed-sectors": (3, zero_sectors),
    "deleted-log": (3, delete_log),
    "blocked-fsync": (5, block_fsync),
    "slow-fsync": (3, slow_fsync),
}


async def run_trial(directory: Path, data_directory: Path, name: str) -> float:
    replica_count, inject_fault = CASES[name]
    async with run_deployment(
        directory, data_directory, SMALL_JOB, 1, replica_count=replica_count
    ) as deployment:
        cluster = deployment.cluster
        job = await deployment.submit_job(ENDLESS_ROUND_COUNT)
        leader = await deployment.wait_until_healthy(VERSION_COUNT)
        first_times = await deployment.read_commit_times(job, 1, VERSION_COUNT)
        follower_ids = [key for key in cluster.replica_ids if key != leader.replica_id]
        await inject_fault(deployment, leader.replica_id, follower_ids)
        fault_time = time.time()

        # A version that was computed before the fault may commit first, and does not count.
        observation_times: dict[int, float] = {}
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while len(observation_times) < 5:
                if (version := await get_newest_version(deployment)) >= VERSION_COUNT:
                    observation_times.setdefault(version, time.time())
                await asyncio.sleep(POLL_SECONDS)
        for replica_id in cluster.replica_ids:
            set_sync_seconds(deployment, replica_id, 0.0)
            if cluster.groups[replica_id].is_killed:
                cluster.start_replica(replica_id)
        await deployment.client.cancel_job(job.job_id)
        term = (await deployment.wait_until_healthy(version)).log.term
        creation_times = await deployment.read_commit_times(job, 1, version)
        if creation_times[:VERSION_COUNT] != first_times:
            raise SystemExit(f"{name}: committed versions were replaced")
        async with asyncio.timeout(TIMEOUT_SECONDS):
            for replica_id in cluster.replica_ids:
                log_directory = get_log_directory(deployment, replica_id)
                while (result := verify_log(log_directory)).problems or result.version < version:
                    await asyncio.sleep(0.5)
    seconds = min(
        observation_time - fault_time
        for version, observation_time in observation_times.items()
        if creation_times[version - 1] > fault_time
    )
    print(
        f"{name}: next version after {seconds:.1f} s, {term - leader.log.term} new terms, "
        f"{version} versions intact on {replica_count} replicas",
        flush=True,
    )
    return seconds


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--limit", type=float, default=10.0)
    options = parser.parse_args()
    durations = []
    with TemporaryDirectory() as root:
        Path(root, "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
        os.environ["PYTHONPATH"] = os.pathsep.join([root, os.environ.get("PYTHONPATH", "")])
        data_directory = write_small_consortium(Path(root))
        for name in options.cases * options.trials:
            with TemporaryDirectory() as directory:
                durations.append(asyncio.run(run_trial(Path(directory), data_directory, name)))
    return int(max(durations) > options.limit)


if __name__ == "__main__":
    raise SystemExit(main())
