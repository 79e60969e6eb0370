"""Counts how often clean jobs are refused promotion, and times submission and the job report.

    python -m benchmarks.quality.promotion DATA_DIR [--jobs 30]

Each job starts cold with its own seed and its own bootstrap sample of the held-out table, so both
the training noise and the sampling noise differ between jobs. The first job has no comparison.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import uvloop

from benchmarks.local_deployment import run_deployment
from fedauc.protocol.job import JobSpec


async def run_jobs(directory: Path, data_directory: Path, job_count: int) -> None:
    table, path = pq.read_table(data_directory / "holdout.parquet"), directory / "holdout.parquet"
    async with run_deployment(directory, data_directory, JobSpec(), 1) as deployment:
        client, refusal_count = deployment.client, 0
        for seed in range(job_count):
            indexes = np.random.default_rng(seed).integers(len(table), size=len(table))
            pq.write_table(table.take(indexes), path)
            start_time, start_cpu_time = time.monotonic(), time.process_time()
            job = await client.submit_job(JobSpec(holdout=str(path), seed=seed))
            result = {
                "submit_seconds": time.monotonic() - start_time,
                "submit_cpu_seconds": time.process_time() - start_cpu_time,
            }
            async for progress in client.watch_job(job.job_id):
                job = progress.status.job
            end_time = time.monotonic()
            await client.get_job_report(job.job_id)
            result["report_seconds"] = time.monotonic() - end_time
            if job.promotion is None:
                raise SystemExit(f"job {job.job_id} {job.state}: {job.reason}")
            result |= {"job_seconds": end_time - start_time, "auc": job.holdout_auc}
            if difference := job.promotion.auc_difference:
                result |= {"difference": difference.value, "difference_high": difference.high}
            refusal_count += not job.promotion.is_promoted
            print(json.dumps({key: round(value, 4) for key, value in result.items()}), flush=True)
    print(f"{refusal_count} of {job_count} jobs were not promoted")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=30)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_jobs(Path(directory), arguments.data_directory, arguments.jobs))


if __name__ == "__main__":
    main()
