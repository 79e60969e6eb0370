"""Time `synth`, member loading and `predict`, and print a table of the times.

    python -m benchmarks.speed.data_speed SCRATCH_DIRECTORY [--rows 100000 10000000]

Each step runs in a new process, so the times include start-up. Loading and prediction read one
file with all the rows. The files are in the page cache.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

ROW_LIMITS = (100_000, 1_000_000)
PREPARE = """
import pyarrow.csv, pyarrow.dataset, pyarrow.parquet
from fedauc.client.model_file import TrainedModel, save_model
from fedauc.data.partitions.loading import read_holdout
from fedauc.data.features.spec import FeatureSettings
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
table = pyarrow.dataset.dataset("data/members").to_table().combine_chunks()
pyarrow.parquet.write_table(table, "rows.parquet")
pyarrow.csv.write_csv(table, "rows.csv")
spec = read_holdout("data/holdout.parquet", "label", FeatureSettings()).spec
weights = create_spec_model(ModelSettings(), spec).initialize_weights(0).tobytes()
model = TrainedModel(version=1, job_name="speed", feature_spec=spec, label="label",
                     model_settings=ModelSettings(), weights=weights)
save_model(model, "model")
"""
LOAD = """
import sys
from fedauc.client.model_file import load_model
from fedauc.data.partitions.loading import load_member_rows
row_limits = (int(sys.argv[2]),) * 2
load_member_rows(sys.argv[1], load_model("model").feature_spec, "label", row_limits, 0)
"""
FIT = """
from fedauc.data.partitions.loading import read_holdout
from fedauc.data.features.spec import FeatureSettings
read_holdout("data/holdout.parquet", "label", FeatureSettings())
"""


def time_step(arguments: list[str], directory: str, repeat_count: int) -> str:
    """Return the table cell: the median and worst time, the median CPU time and the peak memory."""
    runs = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        command = [sys.executable, *arguments]
        process = subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL)
        _, status, usage = os.wait4(process.pid, 0)
        if status:
            sys.exit(f"{command} failed")
        runs.append((time.perf_counter() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss))
    seconds, cpu_seconds, peak_kib = zip(*runs, strict=True)
    return (
        f"{median(seconds):.1f} s ({max(seconds):.1f}), {median(cpu_seconds):.1f} CPU-s, "
        f"{max(peak_kib) / 1024:,.0f} MiB"
    )


def list_steps() -> dict[str, list[str]]:
    steps = {"Fit and encode the held-out table (always 210,000 rows)": ["-c", FIT]}
    for format_name, name in (("Parquet", "rows.parquet"), ("CSV", "rows.csv")):
        predict = ["-m", "fedauc", "predict", "model", name, "--output", "scores.parquet"]
        steps[f"`predict`, {format_name}"] = predict
        for row_limit in ROW_LIMITS:
            step_name = f"Load one member, {format_name}, keeping {row_limit:,} rows per class"
            steps[step_name] = ["-c", LOAD, name, str(row_limit)]
    return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--rows", type=int, nargs="+", default=[100_000, 10_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    arguments.scratch_directory.mkdir(parents=True, exist_ok=True)
    cells_by_step: defaultdict[str, list[str]] = defaultdict(list)
    for row_count in arguments.rows:
        with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
            synth = ["-m", "fedauc", "synth", "data", "--rows", str(row_count)]
            cells_by_step["`synth`, 300 members"].append(
                time_step(synth, directory, arguments.repeats)
            )
            subprocess.run([sys.executable, "-c", PREPARE], cwd=directory, check=True)
            for name, step in list_steps().items():
                cells_by_step[name].append(time_step(step, directory, arguments.repeats))
    print("| Step |", " | ".join(f"{row_count:,} rows" for row_count in arguments.rows), "|")
    print("|---" * (1 + len(arguments.rows)) + "|")
    for name, cells in cells_by_step.items():
        print("|", " | ".join([name, *cells]), "|")


if __name__ == "__main__":
    main()
