"""Shows where the time goes between `job submit` and a job's first version.

    python -m benchmarks.speed.job_start DATA_DIR [--scenario FILE] [--jobs cold staged warm]
        [--id-column transaction_id]

Each job has the default settings, and is cancelled after its first version, which is then promoted.
A job of the kind `full` runs to its end, so that the next one compares with a model that has rules.
Each gets the held-out rows in another order, so it uploads them again, as a daily job does. Times
are seconds from the submission's start.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
import uvloop
from msgspec.structs import replace

from benchmarks.local_deployment import run_deployment
from benchmarks.speed.time_to_target import STAGE_AHEAD_SECONDS
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.data.partitions.loading import list_member_files
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobSpec
from fedauc.simulation.processes.sizing import compute_worker_count

DEFAULT_JOB_KINDS = ["cold", "staged", "warm"]  # A staged job starts cold, as a full one does.


class TimedCluster(AsyncCluster):
    async def measure_job(self, spec: JobSpec, is_full: bool) -> dict[str, float]:
        self._start_time, self._times = time.monotonic(), {"upload_megabytes": 0.0}
        start_cpu_time, times = time.process_time(), self._times
        job = await self.submit_job(spec)
        times["started"] = time.monotonic() - self._start_time
        times["client_cpu"] = time.process_time() - start_cpu_time
        async for progress in self.watch_job(job.job_id):
            if progress.versions and "first_commit" not in times:
                times["first_commit"] = time.monotonic() - self._start_time
                times |= {f"round_{k}": v for k, v in progress.versions[0].phase_seconds.items()}
                times["participant_count"] = progress.versions[0].participant_count
                if not is_full:
                    break
        job = progress.status.job if is_full else await self.cancel_job(job.job_id)
        await self.promote_version(job.last_version, force=True)
        return times

    async def _call_leader(self, request: api.OperatorRequest, result_type: Any) -> Any:
        if isinstance(request, api.AnnounceJob):
            self._times["announced"] = time.monotonic() - self._start_time
        if isinstance(request, api.PrepareJob):
            self._times["reference_sent"] = time.monotonic() - self._start_time
        if isinstance(request, api.SubmitJob | api.SubmitStagedJob):
            self._times["submitted"] = time.monotonic() - self._start_time
        if not isinstance(request, api.PutChunk):
            return await super()._call_leader(request, result_type)
        self._times.setdefault("upload_start", time.monotonic() - self._start_time)
        await super()._call_leader(request, result_type)
        self._times["upload_end"] = time.monotonic() - self._start_time
        self._times["upload_megabytes"] += len(request.data) / 1e6
        return None


async def run_jobs(directory: Path, arguments: argparse.Namespace) -> None:
    data_directory, path = arguments.data_directory, directory / "holdout.parquet"
    table = pq.read_table(data_directory / "holdout.parquet")
    worker_count = compute_worker_count(len(list_member_files(data_directory)))
    async with run_deployment(
        directory, data_directory, JobSpec(), worker_count, scenario_path=arguments.scenario
    ) as deployment:
        client = TimedCluster(deployment.cluster.operator_directory)
        await deployment.wait_until_healthy(0)
        for seed, kind in enumerate(arguments.jobs):
            order = np.random.default_rng(seed).permutation(len(table))
            pq.write_table(table.take(order), path, row_group_size=1 << 16)
            spec = JobSpec(
                holdout=str(path), has_immutable_rows=True, id_column=arguments.id_column
            )
            if kind == "warm":
                spec = replace(spec, warm_start_version="latest")
            start_time = time.monotonic()
            if kind == "staged":
                await deployment.client.stage_job(spec)
                print(f"job stage: {time.monotonic() - start_time:.2f}")
                await asyncio.sleep(STAGE_AHEAD_SECONDS)
            times = await client.measure_job(spec, kind == "full")
            times = {key: round(value, 2) for key, value in times.items() if value > 0.05}
            print(kind, json.dumps(times), flush=True)
        client.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--scenario", type=Path)
    parser.add_argument(
        "--jobs", nargs="+", choices=[*DEFAULT_JOB_KINDS, "full"], default=DEFAULT_JOB_KINDS
    )
    parser.add_argument("--id-column")
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_jobs(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
