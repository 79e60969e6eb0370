"""Times a bank's commands on a small and a large table of `card_window`, with 11 private columns.

    python -m benchmarks.speed.adaptation WORK_DIRECTORY [--rows 10000 1000000]

The first run trains the shared model on 900,000 rows, and keeps it and the bank's table in
WORK_DIRECTORY. A command's time includes the start of its process.
"""

import argparse
from pathlib import Path

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq

from benchmarks.quality.window.adaptation import train_shared_model
from benchmarks.speed.commands import Benchmark
from fedauc.api import save_model
from fedauc.data.synthetic.window.writing import write_window
from fedauc.data.synthetic.writing import SyntheticSettings

SETTINGS = SyntheticSettings(
    preset="card_window", member_count=30, row_count=900_000, fraud_rate=1 / 6, seed=6611
)
MONEY = "--amount-column amount --false-positive-rate 0.01"
COMMANDS = {
    "adapt": "shared.safetensors rows.parquet --output own.safetensors "
    "--amount-column amount --fraud-rate 0.001",
    "adapt --csv header_row=1": "shared.safetensors rows.csv --output other.safetensors",
    "adapt --thresholds-only": "shared.safetensors rows.parquet --output other.safetensors",
    "model card": "own.safetensors --table rows.parquet --output card.html",
    "predict": f"own.safetensors rows.parquet --output scores.parquet {MONEY}",
    "predict --explain 3": "own.safetensors rows.parquet --output scores.parquet",
    "evaluate": "own.safetensors rows.parquet --amount-column amount",
    "compare": "shared.safetensors own.safetensors rows.parquet",
    "export": f"own.safetensors --output own.onnx {MONEY}",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--rows", type=int, nargs="*", default=[10_000, 1_000_000])
    arguments = parser.parse_args()
    directory = arguments.work_directory
    if not (path := directory / "shared.safetensors").exists():
        directory.mkdir(parents=True, exist_ok=True)
        write_window(directory / "data", SETTINGS, test_row_counts=(100_000, 900_000))
        save_model(train_shared_model(directory / "data", SETTINGS.preset, SETTINGS.seed), path)
    benchmark, table = Benchmark(directory, 1, 1), pq.read_table(directory / "data/test.parquet")
    for row_count in arguments.rows:
        rows = table.take(np.linspace(0, len(table) - 1, row_count, dtype=np.intp))
        pq.write_table(rows, directory / "rows.parquet")
        pyarrow.csv.write_csv(rows, directory / "rows.csv")
        for name, options in COMMANDS.items():
            benchmark.time_command(name, options, f", {row_count:,} rows")


if __name__ == "__main__":
    main()
