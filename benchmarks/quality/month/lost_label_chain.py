"""Runs daily jobs while the largest bank loses one more day of labels each day.

    python -m benchmarks.quality.month.lost_label_chain [--seed 0] [--flat] [--cold] [--correct]

The jobs are those of days 36 to 46, and the labels of day 37 and later are lost. Each prints one
line of JSON, with the next day's AUC of its last version and of the model that was promoted before.
--correct keeps the labels, for comparison.
"""

import argparse
import json
import tempfile
from pathlib import Path

import uvloop

from benchmarks.local_deployment import run_deployment
from benchmarks.quality.month.generate import DaySettings, write_day
from benchmarks.quality.month.lost_labels import UNLABELLED_DAYS
from benchmarks.quality.month.metrics import measure_scores
from benchmarks.quality.month.population import BANKS
from benchmarks.quality.promotion_faults import run_job
from fedauc.api import JobSpec, predict_table


async def run_days(directory: Path, arguments: argparse.Namespace) -> None:
    data_directory, days = directory / "data", [UNLABELLED_DAYS[0] - 1, *UNLABELLED_DAYS]
    test_path = data_directory / "test.parquet"

    def write_files(day: int) -> None:
        unlabelled_days = range(0) if arguments.correct else UNLABELLED_DAYS
        options = arguments.seed, arguments.flat, False, unlabelled_days
        write_day(DaySettings(data_directory, day, *options), 1)

    write_files(days[0])
    spec = JobSpec(
        holdout=str(data_directory / "holdout.parquet"),
        id_column="transaction_id",
        warm_start_version=None if arguments.cold else "latest",
    )
    async with run_deployment(directory, data_directory, JobSpec(), 1) as deployment:
        client = deployment.client

        async def measure_auc(version: int) -> float:
            scores = predict_table(await client.get_model(version), test_path)
            return measure_scores(test_path, scores)["auc"]

        for day in days:
            write_files(day)
            promoted_version = await client.get_promoted_version()
            job, report = await run_job(client, spec), await client.get_job_report()
            (member,) = (item for item in report.members if item.name == BANKS[0].name)
            result = {
                "day": day,
                "auc": await measure_auc(job.last_version),
                "earlier_auc": promoted_version and await measure_auc(promoted_version),
                "outcome": job.promotion and job.promotion.outcome,
                "reason": job.promotion and job.promotion.reason,
                "findings": [f.text for f in member.data_findings if f.kind == "label_rate"],
            }
            print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="Of the data.")
    parser.add_argument("--flat", action="store_true", help="Write one file per member.")
    parser.add_argument("--cold", action="store_true", help="Start every job cold.")
    parser.add_argument("--correct", action="store_true")
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_days(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
