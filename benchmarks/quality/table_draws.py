"""Separates the bias of recorded figures from the sampling error of one held-out table.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.table_draws [--seeds S...] [--overlap]
        [--preset bank_pilot] [--filter both|fraud|none]

Each seed draws all tables of the preset anew, and runs one job in process. It prints the recorded
minus the test figure, for the last version without trees and for the last version. The last lines
have the mean over the seeds, which estimates the bias, and the deviation of one table.

--filter selects the classes of report rows that members leave out. Runs with one seed have the same
tables, so their difference is the bias of the rows that members have trained on.
"""

import argparse
import dataclasses
import tempfile
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.partitions.loading import list_member_files, load_member_rows
from fedauc.data.synthetic.window.writing import (
    WINDOW_PRESETS,
    create_default_settings,
    write_window,
)
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds


def add_held_out_rows(directory: Path) -> None:
    paths = list(list_member_files(directory).values())
    holdout = pq.read_table(directory / "holdout.parquet")
    for index, path in enumerate(paths):
        copies = holdout.take(np.arange(index, len(holdout), len(paths)))
        pq.write_table(pa.concat_tables([pq.read_table(path), copies]), path)


def measure_optimism(directory: Path, seed: int, filtered_classes: str) -> list[float]:
    settings = TrainingSettings(seed=seed, boosting_rounds=None)
    without_filter = patch("fedauc.data.holdout.parts.create_report_filter", return_value=None)
    with without_filter if filtered_classes == "none" else nullcontext():
        consortium = load_consortium(
            directory,
            settings,
            id_column="transaction_id",
            filters_legitimate_rows=filtered_classes == "both",
        )
    assert consortium.spec is not None
    spec, report = (
        replace(consortium.spec, report_filter=None),
        consortium.split_holdout(settings)[0],
    )
    test = load_member_rows(directory / "test.parquet", spec, "label", (1 << 22, 1 << 22), 0)
    tables = [report.features[report.labels], report.features[~report.labels]], test[:2]
    for result in run_rounds(consortium, settings, evaluation_interval=1 << 30):
        if not result.get_model()[1]:
            network_result = result
    network, differences = create_spec_model(settings.model, spec), []
    for version in network_result, result:
        recorded, expected = (
            compute_metrics(*(version.compute_scores(network, rows) for rows in classes))
            for classes in tables
        )
        differences.append(recorded.auc - expected.auc)
        differences.append(recorded.recall_at_0_1_percent - expected.recall_at_0_1_percent)
    return differences


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(101, 125))
    parser.add_argument("--overlap", action="store_true", help="Members hold the held-out rows.")
    parser.add_argument("--preset", choices=WINDOW_PRESETS, default="bank_pilot")
    parser.add_argument("--filter", choices=["both", "fraud", "none"], default="both")
    arguments, results = parser.parse_args(), []
    print("seed; network: AUC, recall; last version: AUC, recall")
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as name:
            settings = dataclasses.replace(create_default_settings(arguments.preset), seed=seed)
            write_window(directory := Path(name, "data"), settings)
            if arguments.overlap:
                add_held_out_rows(directory)
            results.append(measure_optimism(directory, seed, arguments.filter))
        print(seed, *(f"{value:+.4f}" for value in results[-1]), flush=True)
    for name, values in ("mean", np.mean(results, 0)), ("deviation", np.std(results, 0, ddof=1)):
        print(name, *(f"{value:+.4f}" for value in values))


if __name__ == "__main__":
    main()
