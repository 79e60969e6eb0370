"""Checks that memory and restart time do not depend on the length of the history.

    python -m benchmarks.speed.long_history SCRATCH_DIR [--versions 20000] [--rounds-per-job 160]

Three replica processes train the default model with only 4 members and small batches, so that
20,000 versions take minutes and about 8 GB per replica. After a tenth of the versions and after
all of them, one follower is restarted and then wiped while a job runs. The other two replicas run
throughout, and their memory is compared. At the end all replicas restart and every version is read.
The exit status is 1 if a check fails.
"""

import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import numpy as np
import typer
import uvloop

from benchmarks.local_deployment import (
    ENDLESS_ROUND_COUNT,
    SMALL_JOB,
    LocalDeployment,
    measure_resident_mib,
    run_deployment,
    write_small_consortium,
)
from fedauc.client.model_file import load_model
from fedauc.simulation.cluster.replica_disk import ReplicaDisk

WORKER_COUNT = 2
STAGE_COUNT = 10
MAX_MEMORY_GROWTH = 1.1  # From the first stage to the last, for each kind of process.
MAX_RESTART_SECONDS = 5.0
MAX_COMMIT_GAP_SECONDS = 1.0


class HistoryBenchmark:
    def __init__(self, deployment: LocalDeployment, directory: Path, follower_id: int) -> None:
        self.failures: list[str] = []
        self._deployment = deployment
        self._cluster = deployment.cluster
        self._directory = directory
        self._follower_id = follower_id
        self._weights: dict[int, bytes] = {}  # Of each job's last version, read when it was new.

    async def run(self, version_count: int, rounds_per_job: int) -> None:
        version, samples = 0, []
        for stage in range(1, STAGE_COUNT + 1):
            while version < stage * version_count // STAGE_COUNT:
                job = await self._deployment.submit_job(rounds_per_job)
                version = job.start_version + rounds_per_job
                async for _ in self._deployment.client.watch_job(job.job_id):
                    pass
                self._weights[version] = (await self._deployment.client.get_model(version)).weights
            samples.append(await self._measure_memory())
            print_record(version=version, resident_mib=samples[-1])
            if stage in (1, STAGE_COUNT):
                version = await self._measure_recovery(is_last=stage == STAGE_COUNT)
        for name, initial_mib in samples[0].items():
            self._check_limit(f"{name} MiB", samples[-1][name], MAX_MEMORY_GROWTH * initial_mib)
        await self._read_versions(version)

    def _check_limit(self, name: str, value: float, limit: float) -> None:
        if value > limit:
            self.failures.append(f"{name}: {value:g} exceeds {limit:g}")

    async def _measure_memory(self) -> dict[str, int]:
        sizes = {}
        replica_ids = set(self._cluster.replica_ids) - {self._follower_id}
        for replica_id, status in (await self._cluster.get_statuses(replica_ids)).items():
            main_pid = self._cluster.groups[replica_id].process.pid
            sizes[f"{status.log.role} main"] = measure_resident_mib([main_pid])
            sizes[f"{status.log.role} workers"] = measure_resident_mib(status.worker_pids)
        return sizes

    async def _measure_recovery(self, is_last: bool) -> int:
        """Return the newest version."""
        deployment, follower_id = self._deployment, self._follower_id
        job = await deployment.submit_job(ENDLESS_ROUND_COUNT)
        await deployment.wait_for_version(job.start_version + 100)
        await deployment.kill_replica(follower_id)
        restart_seconds = await deployment.measure_restart(
            [follower_id], await deployment.get_version()
        )

        await deployment.kill_replica(follower_id)
        directory = self._cluster.get_replica_directory(follower_id)
        log_bytes = sum(path.stat().st_size for path in (directory / "log").iterdir())
        await asyncio.to_thread(ReplicaDisk(directory, self._directory / "backup").wipe)
        first_version = await deployment.get_version()
        catch_up_seconds = await deployment.measure_restart([follower_id], first_version)
        last_version = await deployment.get_version()
        gaps = np.diff(await deployment.read_commit_times(job, first_version, last_version + 1))
        print_record(
            version=first_version,
            log_mib=log_bytes >> 20,
            follower_restart_seconds=restart_seconds,
            catch_up_seconds=catch_up_seconds,
            commits_during_catch_up=last_version - first_version,
            commit_gap_median_max=np.percentile(gaps, [50, 100]).round(3).tolist(),
            wiped_main_mib=measure_resident_mib([self._cluster.groups[follower_id].process.pid]),
        )
        self._check_limit("follower restart seconds", restart_seconds, MAX_RESTART_SECONDS)
        self._check_limit("commit gap during catch-up", gaps.max(), MAX_COMMIT_GAP_SECONDS)
        if is_last:
            version = await deployment.get_version()
            for replica_id in self._cluster.replica_ids:
                await deployment.kill_replica(replica_id)
            # Up to two later versions can have been logged before the kill.
            seconds = await deployment.measure_restart(self._cluster.replica_ids, version + 10)
            print_record(version=version, cluster_restart_seconds=seconds)
            self._check_limit("cluster restart seconds", seconds, MAX_RESTART_SECONDS)
        return (await deployment.client.cancel_job(job.job_id)).last_version

    async def _read_versions(self, version_count: int) -> None:
        start_time = time.monotonic()
        for version in np.random.default_rng(0).permutation(version_count) + 1:
            model = await self._deployment.client.get_model(int(version))
            expected_weights = self._weights.get(model.version, model.weights)
            if (model.version, model.weights) != (version, expected_weights):
                self.failures.append(f"version {version} differs from the committed one")
        read_seconds = (time.monotonic() - start_time) / version_count

        oldest_version, path = min(self._weights), self._directory / "model.safetensors"
        options = [f"--operator={self._cluster.operator_directory}", f"--output={path}"]
        export_seconds = run_command("export", f"--version={oldest_version}", *options)
        if load_model(path).weights != self._weights[oldest_version]:
            self.failures.append(f"the export of version {oldest_version} has other weights")
        await self._deployment.kill_replica(self._follower_id)
        directory = self._cluster.get_replica_directory(self._follower_id)
        print_record(
            read_version_count=version_count,
            milliseconds_per_read=round(1000 * read_seconds, 2),
            export_seconds=export_seconds,
            verify_wiped_replica_seconds=run_command("verify", str(directory)),
        )


def run_command(*arguments: str) -> float:
    """Return the duration of a `fedauc` command, which must succeed."""
    start_time = time.monotonic()
    subprocess.run([sys.executable, "-m", "fedauc", *arguments], check=True)
    return round(time.monotonic() - start_time, 2)


def print_record(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def check_long_history(
    scratch_directory: Path,
    version_count: Annotated[int, typer.Option("--versions")] = 20_000,
    rounds_per_job: int = 160,
) -> None:
    async def run_benchmark(directory: Path) -> list[str]:
        data_directory = write_small_consortium(directory)
        async with run_deployment(directory, data_directory, SMALL_JOB, WORKER_COUNT) as deployment:
            leader = await deployment.wait_until_healthy(0)
            benchmark = HistoryBenchmark(deployment, directory, (leader.replica_id + 1) % 3)
            await benchmark.run(version_count, rounds_per_job)
            return benchmark.failures

    scratch_directory.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=scratch_directory) as directory:
        failures = uvloop.run(run_benchmark(Path(directory)))
    print_record(failures=failures)
    raise typer.Exit(bool(failures))


if __name__ == "__main__":
    typer.run(check_long_history)
