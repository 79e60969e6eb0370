"""Measures the promoted model while a new pattern's main holder is absent, on a local deployment.

    python -m benchmarks.quality.month.absent_holder RUN_DIR [--holder-days 7] [--revoke]

Every bank takes part on the first day. Then bank-03 stops for good, and daily jobs run until one is
promoted. With `--holder-days`, it keeps only its newest partitions, so that it holds most of the
pattern but a small share of all fraud rows. With `--revoke`, it is revoked after one day's absence.

Each day prints one line of JSON, with the pattern's recall on that day's test table for the first
day's model, the promoted model and the job's last version.
"""

import argparse
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from benchmarks.quality.month.generate import LAST_DAY, WINDOW_DAYS, DaySettings, write_day
from benchmarks.quality.month.run import create_deployment, enroll_members, measure_version

HOLDER = "bank-03"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("run_directory", type=Path, help="Must not exist.")
    parser.add_argument("--first-day", type=int, default=38)
    parser.add_argument("--holder-days", type=int, default=WINDOW_DAYS)
    parser.add_argument("--revoke", action="store_true")
    parser.add_argument("--seed", type=int, default=0, help="Of the data.")
    arguments, first_version = parser.parse_args(), None
    with ExitStack() as stack:
        deployment = create_deployment(arguments.run_directory, stack)
        data_directory = deployment.directory / "data"
        for day in range(arguments.first_day, LAST_DAY + 1):
            write_day(DaySettings(data_directory, day, arguments.seed, has_incidents=False))
            if day == arguments.first_day:
                partitions = sorted((data_directory / "members" / HOLDER).iterdir())
                for partition in partitions[: -arguments.holder_days]:
                    shutil.rmtree(partition)
                enroll_members(deployment, set())
            elif day == arguments.first_day + 1:
                deployment.members.pop(HOLDER).kill()
                deployment.wait_for_members()
            elif day == arguments.first_day + 2 and arguments.revoke:
                deployment.run_section("A bank leaves", BANK=HOLDER)
            deployment.run_section("Every day", DAY=day)
            report = json.loads(deployment.run_script("fedauc job report --json"))
            job = report["job"]
            first_version = first_version or job["last_version"]
            versions = {
                "first": first_version,
                "promoted": report["promoted_version"],
                "job": job["last_version"],
            }
            recalls = {
                version: measure_version(deployment, version)["new_pattern_recall"]
                for version in set(versions.values())
            }
            line = {"day": day} | {name: recalls[version] for name, version in versions.items()}
            print(json.dumps(line | {"reason": job["promotion"]["reason"]}), flush=True)
            if versions["promoted"] != first_version:
                return


if __name__ == "__main__":
    main()
