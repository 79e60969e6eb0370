"""Compare fedauc with pooled LightGBM and with the largest member's own, on an untouched table.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.window.compare DATA_DIR... [--cases NAME...]

DATA_DIR is a preset of `fedauc synth`, or is from generate_fraud_counts.py. Without a test.parquet,
the report rows are the test rows. `simulate` runs three replicas and `in-process` none; both have
all defaults, and `in-process` also reports its network alone. LightGBM runs once.
With --largest-member-rows, a fifth of that member's days leave the training, and are the test rows.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.quality.window.lightgbm_reference import (
    assign_folds,
    find_largest_member,
    train_largest_member,
    train_pooled,
)
from benchmarks.quality.window.version_losses import SEEDS, format_metrics, run_jobs
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions import loading
from fedauc.data.synthetic.writing import TEST_TABLE_NAME
from fedauc.training.holdout.parts import compute_report_mask

TREE_CASES = {"pooled-lightgbm": train_pooled, "largest-member-lightgbm": train_largest_member}


def simulate_job(data_directory: Path, seed: int, process_count: int) -> np.ndarray:
    """Return the test table's scores."""
    with tempfile.TemporaryDirectory() as directory:
        output, scores = Path(directory, "run"), Path(directory, "scores.parquet")
        options = "--output", output, "--seed", seed, "--member-processes", process_count
        inputs = output / "model.safetensors", data_directory / TEST_TABLE_NAME
        for arguments in (
            ("simulate", data_directory, *options),
            ("predict", *inputs, "--output", scores),
        ):
            command = [sys.executable, "-m", "fedauc", *map(str, arguments)]
            subprocess.run(command, stdout=sys.stderr, check=True)
        return pq.read_table(scores)["score"].to_numpy()


def link_consortium(source: Path, output_directory: Path, tests_largest_member: bool) -> None:
    """Give `output_directory` the tables of `source`, and a test table in any case."""
    members, holdout = (
        list(loading.list_member_files(source).values()),
        loading.find_holdout(source),
    )
    (output_directory / "members").mkdir()
    test_path = output_directory / TEST_TABLE_NAME
    if tests_largest_member:
        members.remove(path := find_largest_member(source))
        table = pq.read_table(path)
        is_test = assign_folds(table) == 0
        pq.write_table(table.filter(~is_test), output_directory / "members" / path.name)
        pq.write_table(table.filter(is_test), test_path)
    elif (source / TEST_TABLE_NAME).exists():
        test_path.symlink_to((source / TEST_TABLE_NAME).resolve())
    else:
        rows = loading.read_holdout(holdout, "label", FeatureSettings())
        is_report = compute_report_mask(rows, None, False)
        pq.write_table(pq.read_table(holdout).filter(is_report), test_path)
    (output_directory / holdout.name).symlink_to(holdout.resolve())
    for path in members:
        (output_directory / "members" / path.name).symlink_to(path.resolve())


def measure_case(
    case: str, directory: Path, seeds: list[int], process_count: int
) -> dict[str, list[Metrics]]:
    if case == "in-process":
        jobs = run_jobs(directory, seeds, process_count, False)
        networks = [job.network_metrics for job in jobs]
        return {case: [job.metrics for job in jobs], "its network alone": networks}
    table = pq.read_table(directory / TEST_TABLE_NAME)
    if case == "simulate":
        runs = [simulate_job(directory, seed, process_count) for seed in seeds]
    else:
        runs = [TREE_CASES[case](directory, process_count)(table)]
    is_fraud = table["label"].to_numpy() == 1
    return {case: [compute_metrics(run[is_fraud], run[~is_fraud]) for run in np.float32(runs)]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directories", type=Path, nargs="+")
    cases = ["simulate", *TREE_CASES]
    parser.add_argument("--cases", choices=[*cases, "in-process"], nargs="+", default=cases)
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--largest-member-rows", action="store_true")
    arguments = parser.parse_args()
    print("| Data | Case | AUC: median (worst) | Recall at 0.1% |\n" + "|---" * 4 + "|")
    for source in arguments.data_directories:
        with tempfile.TemporaryDirectory() as directory:
            link_consortium(source, Path(directory), arguments.largest_member_rows)
            for case in arguments.cases:
                results = measure_case(case, Path(directory), arguments.seeds, arguments.processes)
                for name, runs in results.items():
                    print(f"| {source.name} | {name} | {format_metrics(runs)} |", flush=True)


if __name__ == "__main__":
    main()
