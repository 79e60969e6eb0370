"""Runs daily jobs of the `cards` preset on a local deployment, by docs/operators/runbook.md.

    fedauc synth week --preset cards --days 8 --members 20 --rows 4000000 --fraud-rate 0.002
    python -m benchmarks.quality.week.run week RUN_DIR [--bad-uploads]

The last day is repeated as a cold start. Each job prints one line of JSON, with its model's results
on the next day's rows. RUN_DIR/logs/commands.log has the output of every command.
"""

import argparse
import json
import math
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.quality.week.deployment import CEILING_FACTOR, Deployment, read_code_block
from benchmarks.quality.week.next_day import NextDay
from fedauc.data.partitions.loading import count_member_rows, list_member_files
from fedauc.data.synthetic.traffic import NEW_COLUMN, NEW_COLUMN_DAY

# By day: the column that one bank multiplies and the factor, or None for yesterday's file.
BAD_UPLOADS = {3: ("amount", 100), 5: ("label", 0), 7: None}


class Week:
    def __init__(self, deployment: Deployment, objective: str | None) -> None:
        self.deployment = deployment
        self._job_path = deployment.directory / "job.toml"
        objective_line = f'objective = "{objective}"\n' if objective else ""
        self._job_path.write_text(read_code_block("Once", "toml") + objective_line)
        self._grown_members: set[str] = set()
        self._unconsenting_members: set[str] = set()

    def prepare_day(self, day: int, directory: Path, has_bad_upload: bool) -> str | None:
        """Return the name of the bank with the bad upload."""
        deployment, files = self.deployment, list_member_files(directory)
        row_counts = {name: count_member_rows(path, "label") for name, path in files.items()}
        banks = [name for name in files if name in deployment.members]
        bad_bank = max(banks, key=lambda name: min(row_counts[name])) if has_bad_upload else None
        replace_link(deployment.directory / "holdout.parquet", directory / "holdout.parquet")
        for name, path in files.items():
            if name != bad_bank:
                replace_link(deployment.get_data_path(name), path)
            elif change := BAD_UPLOADS[day]:
                write_scaled_copy(path, deployment.get_data_path(name), *change)

        for name in deployment.members.keys() - files.keys():
            deployment.members.pop(name).kill()
            deployment.run_section("A bank leaves", BANK=name)
        if day == NEW_COLUMN_DAY:
            with self._job_path.open("a") as file:
                file.write(read_code_block("A new column", "toml"))
            self._unconsenting_members = set(deployment.members)
        for name, path in files.items():
            if name in self._unconsenting_members and NEW_COLUMN in pq.read_schema(path).names:
                self._unconsenting_members.remove(name)
                self.run_member_section("A new column", name)
            if name in self._grown_members or name not in deployment.members:
                fraud, legitimate = (math.ceil(CEILING_FACTOR * n) for n in row_counts[name])
                variables = {"BANK": name, "FRAUD": fraud, "LEGITIMATE": legitimate}
                deployment.run_section("A bank joins or grows", **variables)
            if name not in deployment.members:
                deployment.start_member(name)
        deployment.wait_for_members()
        return bad_bank

    def run_member_section(self, heading: str, name: str, **variables: object) -> None:
        self.deployment.run_section(
            heading,
            MEMBER_DIRECTORY=self.deployment.get_member_directory(name),
            DATA=self.deployment.get_data_path(name),
            **variables,
        )

    def run_job(self, request_name: str, next_day: NextDay) -> dict:
        self.deployment.run_section("Every day", DAY=request_name)
        report = json.loads(self.deployment.run_script("fedauc job report --json"))
        job, members = report["job"], report["members"]
        findings: dict[str, list[str]] = {}
        for member in members:
            for finding in member["data_findings"]:
                findings.setdefault(finding["kind"], []).append(member["name"])
        self._grown_members = set(findings.get("ceiling", []))
        is_promoted = report["promoted_version"] == job["last_version"]
        if not is_promoted:  # The job's own model is judged.
            export = read_code_block("Every day", "sh").splitlines()[-1]
            self.deployment.run_script(f"{export} --version {job['last_version']}")
        return {
            "job": request_name,
            "version": job["last_version"],
            "rounds": job["last_version"] - job["start_version"],
            "is_promoted": is_promoted,
            **measure_onnx_model(self.deployment.directory / "model.onnx", next_day),
            "absent": {m["name"]: m["status"] for m in members if m["status"] != "participated"},
            "findings": findings,
        }

    def run_cold_start(self, next_day: NextDay) -> dict:
        text = self._job_path.read_text()
        self._job_path.write_text(text.replace("warm_start_version", "# warm_start_version"))
        return self.run_job("cold", next_day)


def replace_link(path: Path, target: Path) -> None:
    path.unlink(missing_ok=True)
    path.symlink_to(target)


def write_scaled_copy(source: Path, path: Path, column: str, factor: int) -> None:
    table = pq.read_table(source)
    scaled = pc.multiply(table[column], factor)
    path.unlink()
    pq.write_table(table.set_column(table.column_names.index(column), column, scaled), path)


def measure_onnx_model(path: Path, next_day: NextDay) -> dict[str, float]:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session, parts = onnxruntime.InferenceSession(path, options), []
    for batch in next_day.table.to_batches(4096):
        inputs = {
            item.name: batch[item.name].cast(pa.float32())
            if item.type == "tensor(float)"
            else batch[item.name].cast(pa.string()).fill_null("")
            for item in session.get_inputs()
        }
        arrays = {name: values.to_numpy(zero_copy_only=False) for name, values in inputs.items()}
        parts.append(session.run(["score", "alert", "probability"], arrays))
    scores, alerts, probabilities = map(np.concatenate, zip(*parts, strict=True))
    labels = next_day.labels
    rate = float(session.get_modelmeta().custom_metadata_map["fraud_rate"])
    mean = rate * probabilities[labels].mean() + (1 - rate) * probabilities[~labels].mean()
    return next_day.measure_scores(scores) | {
        "false_positive_percent": round(100 * float(alerts[~labels].mean()), 3),
        "mean_probability_percent": round(100 * float(mean), 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("week_directory", type=Path)
    parser.add_argument("run_directory", type=Path, help="Must not exist.")
    parser.add_argument("--bad-uploads", action="store_true")
    parser.add_argument("--objective")
    arguments = parser.parse_args()
    directories = sorted(arguments.week_directory.absolute().glob("day_*"))
    with ExitStack() as stack:
        week = Week(Deployment(arguments.run_directory.absolute(), stack), arguments.objective)
        for day, directory in enumerate(directories, start=1):
            has_bad_upload = arguments.bad_uploads and day in BAD_UPLOADS
            bad_bank = week.prepare_day(day, directory, has_bad_upload)
            next_day = NextDay(directory)
            warm = week.run_job(directory.name, next_day)
            print(json.dumps(warm | {"bad_upload": bad_bank}), flush=True)
        cold = week.run_cold_start(next_day)
        print(json.dumps(cold), flush=True)
        versions = {"OLD_VERSION": warm["version"], "NEW_VERSION": cold["version"]}
        week.deployment.run_section("Roll back", **versions)
        pq.write_table(next_day.table, later_path := week.deployment.directory / "later.parquet")
        name = next(iter(week.deployment.members))
        week.run_member_section("At a bank", name, LATER_DATA=later_path)


if __name__ == "__main__":
    main()
