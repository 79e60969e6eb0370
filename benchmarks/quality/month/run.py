"""Runs one job per day of the month data on a local deployment, by docs/operators/runbook.md.

    python -m benchmarks.quality.month.run RUN_DIR [--days 30] [--incidents] [--flat] [--seed 0]

Each day prints one line of JSON: the members that did not take part, the findings that are new, and
the promoted model's results on the next day. The last line sums them up.
RUN_DIR/logs/commands.log has the output of every command.
"""

import argparse
import json
import math
from contextlib import ExitStack
from pathlib import Path
from statistics import fmean

import pyarrow.parquet as pq

from benchmarks.quality.month.generate import FIRST_DAY, LAST_DAY, DaySettings, write_day
from benchmarks.quality.month.metrics import measure_scores
from benchmarks.quality.week.deployment import CEILING_FACTOR, Deployment, read_code_block
from fedauc.data.partitions.loading import count_member_rows, list_member_files


def create_deployment(run_directory: Path, stack: ExitStack) -> Deployment:
    deployment = Deployment(run_directory.absolute(), stack)
    (deployment.directory / "job.toml").write_text(read_code_block("Once", "toml"))
    (deployment.directory / "holdout.parquet").symlink_to("data/holdout.parquet")
    return deployment


def enroll_members(deployment: Deployment, grown_members: set[str]) -> None:
    for name, source in list_member_files(deployment.directory / "data").items():
        if name in grown_members or name not in deployment.members:
            row_counts = count_member_rows(source, "label")
            fraud, legitimate = (math.ceil(CEILING_FACTOR * count) for count in row_counts)
            deployment.run_section(
                "A bank joins or grows", BANK=name, FRAUD=fraud, LEGITIMATE=legitimate
            )
        if name not in deployment.members:
            deployment.start_member(name, source)
    deployment.wait_for_members()


def measure_version(deployment: Deployment, version: int) -> dict:
    deployment.run_script(
        f"fedauc export --version {version} --output model.safetensors\n"
        "fedauc predict model.safetensors data/test.parquet --output scores.parquet"
    )
    scores = pq.read_table(deployment.directory / "scores.parquet")["score"].to_numpy()
    return measure_scores(deployment.directory / "data" / "test.parquet", scores)


def run_day(deployment: Deployment, day: int) -> dict:
    deployment.run_section("Every day", DAY=day)
    report = json.loads(deployment.run_script("fedauc job report --json"))
    job, members = report["job"], report["members"]
    findings: dict[str, dict[str, list[str]]] = {"faults": {}, "findings": {}}
    for member in members:
        for finding in member["data_findings"]:
            if not finding.get("is_steady"):
                group = findings["faults" if finding["is_fault"] else "findings"]
                name = f"{finding['kind']}:{finding['column']}".rstrip(":")
                group.setdefault(member["name"], []).append(name)
    return {
        "day": day,
        "rounds": job["last_version"] - job["start_version"],
        "is_promoted": report["promoted_version"] == job["last_version"],
        "is_unchanged": job["promotion"].get("is_unchanged", False),
        "reason": job["promotion"]["reason"],
        **measure_version(deployment, report["promoted_version"]),
        "absent": {m["name"]: m["status"] for m in members if m["status"] != "participated"},
        **findings,
    }


def summarize_days(days: list[dict]) -> dict:
    def compute_means(results: list[dict]) -> dict[str, float]:
        return {key: round(fmean(item[key] for item in results), 4) for key in ("auc", "recall")}

    banks = sorted(set.intersection(*(set(day["banks"]) for day in days)))
    return {
        "unchanged_days": [day["day"] for day in days if day["is_unchanged"]],
        "refused_days": [
            day["day"] for day in days if not (day["is_promoted"] or day["is_unchanged"])
        ],
        "days_with_absent_members": [day["day"] for day in days if day["absent"]],
        "days_with_faults": [day["day"] for day in days if day["faults"]],
        **compute_means(days),
        "banks": {bank: compute_means([day["banks"][bank] for day in days]) for bank in banks},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="Must not exist.")
    parser.add_argument("--first-day", type=int, default=FIRST_DAY)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--seed", type=int, default=0, help="Of the data.")
    parser.add_argument("--flat", action="store_true")
    parser.add_argument("--incidents", action="store_true")
    arguments = parser.parse_args()
    days = range(arguments.first_day, arguments.first_day + arguments.days)
    if not days or days[0] < FIRST_DAY or days[-1] > LAST_DAY:
        parser.error(f"the days must be within {FIRST_DAY} to {LAST_DAY}")
    with ExitStack() as stack:
        deployment = create_deployment(arguments.run_directory, stack)
        results, grown_members = [], set()
        for day in days:
            options = arguments.seed, arguments.flat, arguments.incidents
            write_day(DaySettings(deployment.directory / "data", day, *options))
            enroll_members(deployment, grown_members)
            results.append(run_day(deployment, day))
            findings = results[-1]["findings"]
            grown_members = {name for name in findings if "ceiling" in findings[name]}
            print(json.dumps(results[-1]), flush=True)
        print(json.dumps(summarize_days(results)))


if __name__ == "__main__":
    main()
