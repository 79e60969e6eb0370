"""Submits jobs whose held-out table has a mistake, and counts the harmful models that are promoted.

    python -m benchmarks.quality.promotion_faults [--preset mixed] [--seed 0] [--repeats 2]

A first job on a correct table is promoted. Each later job gets new held-out rows with one seeded
corruption, and starts warm or cold in turn. Every model is measured on a third, correct table.
With --first-job, nothing is promoted beforehand, so only the members can contradict the table.
With --only and --repeats, it measures how often one corruption is refused.
"""

import argparse
import tempfile
from collections import Counter
from pathlib import Path

import pyarrow.parquet as pq
import uvloop

from benchmarks.local_deployment import run_deployment
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.errors import FedaucError
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Job
from testing.table_corruptions import ALL_CORRUPTIONS, CORRUPTIONS, corrupt_table, measure_quality

FALSE_POSITIVE_RATE = 0.001
UNOPPOSED_FIRST_TRIAL = "the job has promote = false; no version was promoted before"


async def run_job(client: AsyncCluster, spec: JobSpec) -> Job:
    async for progress in client.watch_job((await client.submit_job(spec)).job_id):
        job = progress.status.job
    if job.promotion is None:
        raise FedaucError(job.reason)
    return job


async def run_cases(directory: Path, arguments: argparse.Namespace) -> None:
    settings = SyntheticSettings(
        preset=arguments.preset,
        seed=arguments.seed,
        member_count=12,
        row_count=400_000,
        fraud_rate=0.01,
        holdout_row_counts=(8000, 200_000),
    )
    write_consortium(directory / "data", settings)
    rows = pq.read_table(directory / "data/holdout.parquet")
    size, path, test_path = (
        arguments.table_rows,
        directory / "holdout.parquet",
        directory / "test.parquet",
    )
    pq.write_table(rows[:size], path)
    pq.write_table(rows[len(rows) // 2 :], test_path)
    counts: Counter[str] = Counter()
    async with run_deployment(directory, directory / "data", JobSpec(), 1) as deployment:
        client, is_first = deployment.client, arguments.first_job
        first = await run_job(client, JobSpec(holdout=str(path), promote=not is_first))
        model = await client.get_model(first.last_version)
        expected = measure_quality(model, test_path, FALSE_POSITIVE_RATE)
        print(f"correct table: {expected}")
        for index, corruption in enumerate(
            sorted((arguments.only or CORRUPTIONS) * arguments.repeats)
        ):
            table, names = corrupt_table(
                rows[size : 2 * size], corruption, 1000 * arguments.seed + index
            )
            pq.write_table(table, path)
            parent = None if is_first or index % 2 else first.last_version
            spec = JobSpec(
                holdout=str(path),
                warm_start_version=parent,
                has_immutable_rows=True,
                promote=not is_first,
            )
            try:
                job = await run_job(client, spec)
                assert job.promotion is not None
                model, reason = await client.get_model(job.last_version), job.promotion.reason
                quality = measure_quality(model, test_path, FALSE_POSITIVE_RATE)
                outcome: str = (
                    "promoted" if reason == UNOPPOSED_FIRST_TRIAL else job.promotion.outcome
                )
                outcome += ", harmful" if quality.is_harmful(expected) else ", harmless"
                reason = "AUC {:.4f}, rate {:.4f}, recall {:.3f}: ".format(*quality) + reason
            except FedaucError as error:
                outcome, reason = "failed", str(error)
            counts[outcome] += 1
            print(
                corruption,
                names,
                "warm" if parent else "cold",
                outcome,
                reason,
                sep=" | ",
                flush=True,
            )
            if not is_first:
                await client.promote_version(first.last_version, force=True)
    print(dict(sorted(counts.items())))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="mixed")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--first-job", action="store_true")
    parser.add_argument("--only", action="append", choices=ALL_CORRUPTIONS)
    parser.add_argument("--table-rows", type=int, default=52_000, help="At most the default.")
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_cases(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
