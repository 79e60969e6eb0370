"""The longest gap between commits during each change of the replicas, and an archive's cost.

    python -m benchmarks.faults.replica_changes DATA_DIRECTORY

One job runs throughout. The S3 step needs SeaweedFS's `weed` on PATH.
"""

import asyncio
import json
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import typer
import uvloop

from benchmarks.local_deployment import ENDLESS_ROUND_COUNT, LocalDeployment, run_deployment
from fedauc.deployment.archive_store import ArchiveStore
from fedauc.deployment.config import load_replica_config, save_config
from fedauc.protocol.job import JobSpec
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing import s3_server

SETTLED_ROUND_COUNT = 12  # After each change.
OBJECT_BYTE_COUNTS, OBJECT_COUNT = (1 << 10, 1 << 20), 50


class Benchmark:
    def __init__(self, deployment: LocalDeployment, worker_count: int, stack: ExitStack) -> None:
        self.deployment, self.worker_count, self.stack = deployment, worker_count, stack
        self.directory = deployment.cluster.deployment_directory
        self.commit_times: list[float] = []  # When the client saw each version of the current step.
        self.digests: list[str] = []

    async def watch_commits(self, job_id: int) -> None:
        async for progress in self.deployment.client.watch_job(job_id):
            self.commit_times += [time.monotonic()] * len(progress.versions)
            self.digests += [summary.digest for summary in progress.versions]

    async def run_command(self, command: str, *arguments: object) -> None:
        words = [sys.executable, "-m", "fedauc", command, self.directory, *map(str, arguments)]
        await asyncio.to_thread(subprocess.run, words, check=True, stdout=subprocess.DEVNULL)

    async def start_replica(self, replica_id: int, has_new_address: bool) -> subprocess.Popen:
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        ports = ":".join(str(reserve_port(self.stack)) for _ in range(3))
        options = ["--address", f"127.0.0.1:{ports}"] if has_new_address else []
        await self.run_command(
            "enroll", replica_id, "--role=replica", "--output", directory, *options
        )
        config = load_replica_config(directory)
        config.worker_count = self.worker_count
        save_config(config)
        log_file = self.stack.enter_context(directory.with_suffix(".log").open("w"))
        command = [sys.executable, "-m", "fedauc", "coordinator", directory]
        process = self.stack.enter_context(subprocess.Popen(command, stderr=log_file))
        self.stack.callback(process.kill)
        return process

    async def measure_change(self, name: str, *command: object) -> None:
        if command:
            await self.run_command(*command)
        last_version = await self.deployment.get_version() + SETTLED_ROUND_COUNT
        await self.deployment.wait_for_version(last_version)
        intervals = np.diff(self.commit_times)
        del self.commit_times[:-1]
        result = {
            "change": name,
            "longest_gap_seconds": round(intervals.max(), 2),
            "later_round_seconds": round(np.median(intervals[2 - SETTLED_ROUND_COUNT :]), 3),
        }
        print(json.dumps(result), flush=True)

    async def run_changes(self, archive_urls: dict[str, str]) -> None:
        await self.measure_change("none")
        processes = [await self.start_replica(replica_id, True) for replica_id in (3, 4)]
        await self.measure_change("grow to 5", "reconfigure")
        await self.start_replica(0, True)
        await self.measure_change("move", "reconfigure")
        processes[1].kill()
        processes[1].wait()
        shutil.rmtree(processes[1].args[-1])
        await self.start_replica(4, False)
        await self.measure_change("replace a disk", "reconfigure")
        for replica_id, count in (1, 4), (2, 3):
            await self.measure_change(f"shrink to {count}", "revoke", replica_id, "--role=replica")
        for name, url in archive_urls.items():
            await self.measure_change(f"archive in {name}", "reconfigure", "--archive", url)
        await self.measure_change("no archive", "reconfigure", "--archive", "none", "--yes")


def measure_store(name: str, url: str) -> None:
    store, indexes = ArchiveStore(url), iter(range(1, sys.maxsize))
    store.initialize("benchmark")
    for byte_count in OBJECT_BYTE_COUNTS:
        content, times = np.random.default_rng(0).bytes(byte_count), [time.monotonic()]
        for _ in range(OBJECT_COUNT):
            assert store.create_object(next(indexes), content)
            times.append(time.monotonic())
        median_ms, max_ms = np.quantile(1000 * np.diff(times), [0.5, 1]).round(1)
        result = {"store": name, "bytes": byte_count, "median_ms": median_ms, "max_ms": max_ms}
        print(json.dumps(result), flush=True)


async def run_benchmark(
    directory: Path, data_directory: Path, worker_count: int, archive_urls: dict[str, str]
) -> None:
    async with run_deployment(directory, data_directory, JobSpec(), worker_count) as deployment:
        with ExitStack() as stack:
            benchmark = Benchmark(deployment, worker_count, stack)
            job = await deployment.submit_job(ENDLESS_ROUND_COUNT)
            async with asyncio.TaskGroup() as tasks:
                watcher = tasks.create_task(benchmark.watch_commits(job.job_id))
                await benchmark.run_changes(archive_urls)
                watcher.cancel()
            pages = deployment.client.watch_job(job.job_id, wait=False)
            digests = [summary.digest async for page in pages for summary in page.versions]
            assert digests[: len(benchmark.digests)] == benchmark.digests


def main(data_directory: Path, worker_count: int = 2) -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        urls = {"directory": f"{directory}/{{prefix}}"}
        if s3_server.PROGRAM:
            (directory / "s3").mkdir()
            urls["S3"] = stack.enter_context(s3_server.run_s3_server(directory / "s3"))
        for name, url in urls.items():
            measure_store(name, url.format(prefix="objects"))
        urls = {name: url.format(prefix="archive") for name, url in urls.items()}
        uvloop.run(run_benchmark(directory, data_directory, worker_count, urls))


if __name__ == "__main__":
    typer.run(main)
