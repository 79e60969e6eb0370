"""Measure how a job grows with the table's width: 100 members, 400,000 rows and 12 rounds.

python -m benchmarks.speed.table_width [COLUMN_COUNT...]
"""

import argparse
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.speed.time_to_target import measure_run, open_run, print_runs
from fedauc.client.model_file import load_model
from fedauc.simulation.report import read_report
from fedauc.simulation.run_directory import MODEL_FILE, REPORT_FILE

MEMBER_COUNT, MEMBER_ROW_COUNT, HOLDOUT_ROW_COUNT = 100, 4000, 60_000
FIELDS = "first_commit_seconds", "median_commit_gap_ms", "job_seconds", "kilobytes_per_member_round"


def write_table(path: Path, row_count: int, column_count: int, seed: int) -> None:
    generator = np.random.default_rng(seed)
    values = generator.standard_normal((column_count, row_count), np.float32)
    labels = values[:5].sum(axis=0) + generator.logistic(size=row_count) > 4
    columns = {f"x{index}": column for index, column in enumerate(values)}
    pq.write_table(pa.table(columns | {"label": labels}), path, use_dictionary=False)


def measure_width(directory: Path, column_count: int) -> dict[str, float | None]:
    (directory / "members").mkdir()
    write_table(directory / "holdout.parquet", HOLDOUT_ROW_COUNT, column_count, MEMBER_COUNT)
    for index in range(MEMBER_COUNT):
        write_table(directory / f"members/m{index}.parquet", MEMBER_ROW_COUNT, column_count, index)
    with open_run(directory, ["--rounds", 12]) as run_directory:
        run = measure_run(read_report(run_directory / REPORT_FILE), reference_auc=0.5)
        parameter_count = len(load_model(run_directory / MODEL_FILE).get_weights())
    sizes = {"column_count": column_count, "parameter_count": parameter_count}
    return sizes | {name: run[name] for name in FIELDS}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("column_counts", type=int, nargs="*", default=[30, 500])
    runs = []
    for column_count in parser.parse_args().column_counts:
        with TemporaryDirectory() as data_directory:
            runs.append(measure_width(Path(data_directory), column_count))
    print_runs(runs)
