"""Runs a week of docs/operators/runbook.md on similar rows, and checks every recorded AUC.

    python -m benchmarks.quality.week.recorded_auc RUN_DIR [--window-days 3]

The tables have several fraud rows per card, round amounts and many equal rows. Each job prints one
line of JSON. The exit status is 1 if a recorded AUC differs from scikit-learn's on `predict`'s
scores of the report rows, if a job is not compared, or if the split moves or loses report rows.
"""

import argparse
import json
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sklearn.metrics import roc_auc_score

from benchmarks.quality.week.deployment import CEILING_FACTOR, Deployment, read_code_block
from fedauc.api import Cluster, predict_table
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.training.holdout.parts import compute_report_mask
from testing.card_tables import ID_COLUMN, create_card_day

DAY_COUNT = 7
MAX_AUC_ERROR = 1e-4
HOLDOUT_ROW_COUNTS = 2100, 210_000
MEMBER_ROW_COUNTS = {"north": (900, 30_000), "south": (600, 20_000), "unit": (1500, 1000)}


def write_day(deployment: Deployment, day: int, window_days: int) -> None:
    for seed, (name, row_counts) in enumerate(MEMBER_ROW_COUNTS.items(), start=1):
        pq.write_table(create_card_day(seed, day, *row_counts), deployment.get_data_path(name))
    row_counts = [count // window_days for count in HOLDOUT_ROW_COUNTS]
    table = pa.concat_tables(create_card_day(0, day + i, *row_counts) for i in range(window_days))
    pq.write_table(table, path := deployment.directory / "holdout.parquet")
    # A first job's split: with unchanged settings, no earlier model may alter it.
    holdout = read_holdout(path, "label", FeatureSettings(), id_column=ID_COLUMN)
    is_report = compute_report_mask(holdout, None, False)
    pq.write_table(table.filter(is_report), deployment.directory / "report.parquet")


def check_job(deployment: Deployment, cluster: Cluster, job_id: int) -> dict:
    job = cluster.get_job_status(job_id).job
    table = pq.read_table(deployment.directory / "report.parquet")

    def compute_auc(version: int) -> float:
        return roc_auc_score(table["label"], predict_table(cluster.get_model(version), table))

    versions = list(cluster.list_versions(job_id))
    errors = [summary.metrics.auc - compute_auc(summary.version) for summary in versions]
    if is_compared := job.promotion.baseline_auc is not None:
        errors.append(job.promotion.baseline_auc - compute_auc(job.promotion.baseline_version))
    deployment.run_script(
        f"fedauc export --version {job.last_version} --output last.safetensors\n"
        "fedauc predict last.safetensors report.parquet --output scores.parquet"
    )
    scores, metrics = pq.read_table(deployment.directory / "scores.parquet"), versions[-1].metrics
    errors.append(metrics.auc - roc_auc_score(table["label"], scores["score"]))
    max_error = float(np.abs(errors).max())
    row_count = sum(metrics.positive_histogram + metrics.negative_histogram)
    return {
        "job": job_id,
        "versions": len(versions),
        "auc": round(metrics.auc, 4),
        "max_auc_error": max_error,
        "report_row_count": row_count,
        "promotion": job.promotion.reason,
        "is_correct": max_error <= MAX_AUC_ERROR
        and row_count == len(table)
        and (is_compared or job_id == 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="Must not exist.")
    parser.add_argument("--window-days", type=int, default=3, help="Days in the held-out table.")
    arguments, is_correct = parser.parse_args(), True
    with ExitStack() as stack:
        deployment = Deployment(arguments.run_directory.absolute(), stack)
        (deployment.directory / "job.toml").write_text(read_code_block("Once", "toml"))
        write_day(deployment, 1, arguments.window_days)
        for name, row_counts in MEMBER_ROW_COUNTS.items():
            fraud, legitimate = (int(CEILING_FACTOR * count) for count in row_counts)
            deployment.run_section(
                "A bank joins or grows", BANK=name, FRAUD=fraud, LEGITIMATE=legitimate
            )
            deployment.start_member(name)
        deployment.wait_for_members()
        cluster = stack.enter_context(Cluster(deployment.directory / "consortium/operator"))
        for day in range(1, DAY_COUNT + 1):
            write_day(deployment, day, arguments.window_days)
            deployment.run_section("Every day", DAY=day)
            result = check_job(deployment, cluster, day)
            print(json.dumps(result), flush=True)
            is_correct &= result["is_correct"]
    sys.exit(int(not is_correct))


if __name__ == "__main__":
    main()
