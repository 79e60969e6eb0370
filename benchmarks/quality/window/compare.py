"""Compare fedauc with pooled LightGBM and with the largest member's own, on an untouched table.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.window.compare DATA_DIR... [--cases NAME...]

DATA_DIR is a preset of `fedauc synth` with a test.parquet, or is from generate_fraud_counts.py.
`simulate` runs three replicas and `in-process` none; both have all defaults. LightGBM runs once.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.quality.window.lightgbm_reference import train_largest_member, train_pooled
from benchmarks.quality.window.version_losses import SEEDS, format_metrics, run_jobs
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.data.synthetic.writing import TEST_TABLE_NAME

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


def measure_case(case: str, directory: Path, seeds: list[int], process_count: int) -> list[Metrics]:
    if case == "in-process":
        return [job.metrics for job in run_jobs(directory, seeds, process_count, False)]
    table = pq.read_table(directory / TEST_TABLE_NAME)
    if case == "simulate":
        runs = [simulate_job(directory, seed, process_count) for seed in seeds]
    else:
        runs = [TREE_CASES[case](directory, process_count)(table)]
    is_fraud = table["label"].to_numpy() == 1
    return [compute_metrics(scores[is_fraud], scores[~is_fraud]) for scores in np.float32(runs)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directories", type=Path, nargs="+")
    cases = ["simulate", *TREE_CASES]
    parser.add_argument("--cases", choices=[*cases, "in-process"], nargs="+", default=cases)
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    print("| Data | Case | AUC: median (worst) | Recall at 0.1% |\n" + "|---" * 4 + "|")
    for directory in arguments.data_directories:
        for case in arguments.cases:
            runs = measure_case(case, directory, arguments.seeds, arguments.processes)
            print(f"| {directory.name} | {case} | {format_metrics(runs)} |", flush=True)


if __name__ == "__main__":
    main()
