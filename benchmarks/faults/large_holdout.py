"""Checks that a job at the limits of the held-out table finishes without an election.

    python -m benchmarks.faults.large_holdout [--rows 16700000] [--columns 2]
    python -m benchmarks.faults.large_holdout --rows 524000 --columns 2048

A first job on a small table is promoted. All rows of the second job's table are report rows. The
defaults fill nearly all 4,096 chunks, and the second command has 2³⁰ cells of 2,048 inputs. Exits
with 1 if the term rose during the second job, or its models were not compared.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import uvloop
from msgspec.structs import replace

from benchmarks.local_deployment import run_deployment
from benchmarks.quality.promotion_faults import run_job
from fedauc.protocol.job import JobSpec


def write_table(path: Path, row_count: int, column_count: int, seed: int) -> None:
    generator = np.random.default_rng(seed)
    labels = generator.random(row_count) < max(0.001, 500 / row_count)
    columns = {
        f"x{index}": generator.standard_normal(row_count, np.float32) + labels * (index < 2)
        for index in range(column_count)
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns | {"label": labels}), path, use_dictionary=False)


async def run_jobs(directory: Path, arguments: argparse.Namespace) -> bool:
    data, large_path = directory / "data", directory / "large.parquet"
    for seed, name in enumerate(["holdout", "reference", "members/a", "members/b", "members/c"], 1):
        write_table(data / f"{name}.parquet", 4000, arguments.columns, seed)
    write_table(large_path, arguments.rows, arguments.columns, 0)
    spec = JobSpec(rounds=3, reference=str(data / "reference.parquet"))
    async with run_deployment(directory, data, spec, arguments.workers) as deployment:
        client = deployment.client
        first = await run_job(client, deployment.spec)
        await client.promote_version(first.last_version, force=True)
        first_term = (await deployment.wait_until_healthy(first.last_version)).log.term
        start_time = time.monotonic()
        job = await run_job(client, replace(deployment.spec, holdout=str(large_path)))
        job_seconds = time.monotonic() - start_time
        term = (await deployment.wait_until_healthy(job.last_version)).log.term
    assert job.promotion is not None
    result = {
        "election_count": term - first_term,
        "job_seconds": round(job_seconds, 1),
        "promotion": job.promotion.reason,
    }
    print(json.dumps(result))
    return term == first_term and job.promotion.auc_difference is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=16_700_000)
    parser.add_argument("--columns", type=int, default=2)
    parser.add_argument("--workers", type=int, default=1)
    with tempfile.TemporaryDirectory() as directory:
        raise SystemExit(0 if uvloop.run(run_jobs(Path(directory), parser.parse_args())) else 1)


if __name__ == "__main__":
    main()
