"""Shows where the time goes between `job submit` and a job's first version.

    python -m benchmarks.speed.job_start DATA_DIR [--jobs 3] [--workers 4]

The first job starts cold, and the others warm. Each gets the held-out rows in another order, so it
uploads them again, as a daily job does. Times are seconds from the submission's start.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
import uvloop

from benchmarks.local_deployment import run_deployment
from fedauc.client.async_cluster import AsyncCluster
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobSpec

ROUND_COUNT = 3


class TimedCluster(AsyncCluster):
    async def measure_job(self, spec: JobSpec) -> dict[str, float]:
        self._start_time, self._times = time.monotonic(), {"upload_megabytes": 0.0}
        start_cpu_time, times = time.process_time(), self._times
        job = await self.submit_job(spec)
        times["started"] = time.monotonic() - self._start_time
        times["client_cpu"] = time.process_time() - start_cpu_time
        async for progress in self.watch_job(job.job_id):
            if progress.versions and "first_commit" not in times:
                times["first_commit"] = time.monotonic() - self._start_time
                times |= {f"round_{k}": v for k, v in progress.versions[0].phase_seconds.items()}
        return times

    async def _call_leader(self, request: api.OperatorRequest, result_type: Any) -> Any:
        if isinstance(request, api.AnnounceJob):
            self._times["announced"] = time.monotonic() - self._start_time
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
    spec = JobSpec(holdout=str(path), rounds=ROUND_COUNT, warm_start_version="latest")
    async with run_deployment(directory, data_directory, spec, arguments.workers) as deployment:
        client = TimedCluster(deployment.cluster.operator_directory)
        await deployment.wait_until_healthy(0)
        for seed in range(arguments.jobs):
            order = np.random.default_rng(seed).permutation(len(table))
            pq.write_table(table.take(order), path, row_group_size=1 << 16)
            times = await client.measure_job(spec)
            print(
                json.dumps({key: round(value, 2) for key, value in times.items() if value > 0.05}),
                flush=True,
            )
        client.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_jobs(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
