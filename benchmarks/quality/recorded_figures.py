"""Compares the figures that jobs record with those of an untouched test table.

    python -m benchmarks.quality.recorded_figures DATA_DIR RUN_DIR [--seeds S...] [--days N]
        [--overlap] [--control TABLE] [--job-line 'id_column = "transaction_id"']

DATA_DIR has members/*.parquet, holdout.parquet and test.parquet, with an `event_time` column. Each
job prints one line of JSON, and the last line has the mean optimism. The exit status is 1 if that
exceeds 0.005 AUC or 0.05 recall at 0.1% false positives.

The report rows are a sample, so they may be easier than the test table for every model. With
--control, a first job trains on TABLE, an independent draw of the held-out table. Its model is as
good as the others, and has seen no held-out row, so it measures that part of the optimism.
"""

import argparse
import json
import shutil
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.quality.week.deployment import Deployment
from fedauc.algorithms.metrics import Metrics
from fedauc.api import Cluster, TrainedModel, evaluate_model
from fedauc.data.partitions.loading import count_member_rows, list_member_files
from fedauc.protocol.operator_messages import Job
from fedauc.simulation.ceilings import compute_row_ceilings

MAX_OPTIMISM = {"auc": 0.005, "recall_at_0_1_percent": 0.05}
WINDOW_DAY_COUNT = 30
RECOMPUTATION_DEVIATION = 1e-4


def start_members(deployment: Deployment, data_directory: Path, has_overlap: bool) -> None:
    """With `has_overlap`, every held-out row is also in one member's file."""
    paths = list_member_files(data_directory)
    holdout = pq.read_table(data_directory / "holdout.parquet")
    for index, (name, path) in enumerate(paths.items()):
        if has_overlap:
            copies = holdout.take(np.arange(index, len(holdout), len(paths)))
            table, path = pq.read_table(path), deployment.get_data_path(name)
            pq.write_table(pa.concat_tables([table, copies]), path)
        fraud, legitimate = compute_row_ceilings(count_member_rows(path, "label"))
        deployment.run_section(
            "A bank joins or grows", BANK=name, FRAUD=fraud, LEGITIMATE=legitimate
        )
        deployment.start_member(name, path)
    deployment.wait_for_members()


def select_window(table: pa.Table, day: int) -> pa.Table:
    days = table["event_time"].to_numpy().astype("M8[D]").astype(int)
    return table.filter(np.isin(days - days.min(), range(day, day + WINDOW_DAY_COUNT)))


def recompute_features(table: pa.Table, day: int) -> pa.Table:
    """Change every fractional number slightly, as a feature store's backfill does."""
    generator = np.random.default_rng(day)
    for index, (name, values) in enumerate(zip(table.column_names, table.columns, strict=True)):
        if pa.types.is_floating(values.type) and not pc.round(values).equals(values):
            factors = generator.lognormal(0, RECOMPUTATION_DEVIATION, len(table))
            table = table.set_column(index, name, pc.multiply(values, factors))
    return table


def list_jobs(arguments: argparse.Namespace) -> Iterator[tuple[str, pa.Table, pa.Table]]:
    """Yield each job's own line of the job file, its held-out table and its test table."""
    holdout, test = (
        pq.read_table(arguments.data_directory / f"{name}.parquet") for name in ("holdout", "test")
    )
    for day in range(arguments.days):
        window = recompute_features(select_window(holdout, day), day)
        yield 'warm_start_version = "latest"', window, select_window(test, day)
    for seed in () if arguments.days else arguments.seeds:
        yield f"seed = {seed}\npromote = false", holdout, test


def run_job(cluster: Cluster, directory: Path, lines: list[str]) -> tuple[Job, TrainedModel]:
    (directory / "job.toml").write_text("\n".join(['holdout = "holdout.parquet"', *lines]))
    job = cluster.wait_for_job(cluster.submit_job(directory / "job.toml").job_id)
    return job, cluster.get_model(job.last_version)


def pair_figures(recorded: Metrics, model: TrainedModel, test: pa.Table) -> dict[str, list[float]]:
    pair = recorded, evaluate_model(model, test, all_rows=True).metrics
    return {key: [round(getattr(metrics, key), 4) for metrics in pair] for key in MAX_OPTIMISM}


def compute_optimism(results: list[dict[str, list[float]]]) -> dict[str, float]:
    return {key: -float(np.diff([item[key] for item in results]).mean()) for key in MAX_OPTIMISM}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("run_directory", type=Path, help="Must not exist.")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(5), help="One cold job each.")
    parser.add_argument("--days", type=int, default=0, help="Daily jobs on a sliding window.")
    parser.add_argument("--overlap", action="store_true", help="Members hold the held-out rows.")
    parser.add_argument("--control", type=Path, metavar="TABLE")
    parser.add_argument("--job-line", action="append", default=[])
    arguments, results, control_results, control = parser.parse_args(), [], [], None
    with ExitStack() as stack:
        deployment = Deployment(directory := arguments.run_directory.absolute(), stack)
        start_members(deployment, arguments.data_directory.absolute(), arguments.overlap)
        cluster = stack.enter_context(Cluster(directory / "consortium/operator"))
        if arguments.control:
            shutil.copy(arguments.control, directory / "holdout.parquet")
            control = run_job(cluster, directory, ["promote = false", *arguments.job_line])[1]
        for line, holdout, test in list_jobs(arguments):
            pq.write_table(holdout, directory / "holdout.parquet")
            job, model = run_job(cluster, directory, [line, *arguments.job_line])
            results.append(pair_figures(model.metrics, model, test))
            output = {"is_warm": bool(job.parent_version), "outcome": job.promotion.outcome}
            output["recorded_and_test"] = results[-1]
            if control:
                spec = replace(control.feature_spec, split=model.feature_spec.split)
                metrics = evaluate_model(replace(control, feature_spec=spec), holdout).metrics
                control_results.append(pair_figures(metrics, control, test))
                output["control"] = control_results[-1]
            print(json.dumps(output), flush=True)
    means = compute_optimism(results)
    print(json.dumps({"optimism": means, "control": control and compute_optimism(control_results)}))
    sys.exit(int(any(means[key] > limit for key, limit in MAX_OPTIMISM.items())))


if __name__ == "__main__":
    main()
