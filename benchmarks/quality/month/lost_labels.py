"""Measures the model after the largest bank has lost ten days of labels, on a local deployment.

    python -m benchmarks.quality.month.lost_labels [--seed 0] [--flat] [--cold]

A first job on day 36 is promoted. On day 46, three jobs follow it: on correct files, on files
without the labels of days 37 to 46, and on those files after `fedauc allow --finding label_rate`.
Each prints one line of JSON, with its last version's results on the next day.
"""

import argparse
import json
import tempfile
from pathlib import Path

import uvloop

from benchmarks.local_deployment import run_deployment
from benchmarks.quality.month.generate import DaySettings, write_day
from benchmarks.quality.month.metrics import measure_scores
from benchmarks.quality.month.population import BANKS
from benchmarks.quality.promotion_faults import run_job
from fedauc.api import JobSpec, extend_consent, predict_table

UNLABELLED_DAYS = range(37, 47)


async def run_cases(directory: Path, arguments: argparse.Namespace) -> None:
    data_directory, bank = directory / "data", BANKS[0].name

    def write_files(day: int, unlabelled_days: range) -> None:
        options = arguments.seed, arguments.flat, False, unlabelled_days
        write_day(DaySettings(data_directory, day, *options))

    write_files(UNLABELLED_DAYS[0] - 1, range(0))
    async with run_deployment(directory, data_directory, JobSpec(), 1) as deployment:
        client, test_path = deployment.client, data_directory / "test.parquet"
        options = {"holdout": str(data_directory / "holdout.parquet"), "has_immutable_rows": True}
        first = await run_job(client, JobSpec(**options))
        spec = JobSpec(**options, warm_start_version=None if arguments.cold else "latest")
        for case in "correct", "lost", "lost and allowed":
            write_files(UNLABELLED_DAYS[-1], range(0) if case == "correct" else UNLABELLED_DAYS)
            if case == "lost and allowed":
                member_directory = deployment.cluster.deployment_directory / "members" / bank
                extend_consent(member_directory, findings=["label_rate"])
            job = await run_job(client, spec)
            scores = predict_table(await client.get_model(job.last_version), test_path)
            quality, report = measure_scores(test_path, scores), await client.get_job_report()
            (member,) = (item for item in report.members if item.name == bank)
            result = {
                "case": case,
                "auc": quality["auc"],
                "recall": quality["recall"],
                "outcome": job.promotion and job.promotion.outcome,
                "findings": [item.text for item in member.data_findings if not item.is_steady],
            }
            print(json.dumps(result), flush=True)
            await client.promote_version(first.last_version, force=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="Of the data.")
    parser.add_argument("--flat", action="store_true", help="Write one file per member.")
    parser.add_argument("--cold", action="store_true", help="Start every job cold.")
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_cases(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
