"""Measure how far default jobs end below the best version that they passed through.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.window.version_losses DATA_DIR...

Versions are scored on test.parquet, or without one on the report rows. The exit status is 1 if a
job loses over 0.005 AUC or a quarter of the recall at 0.1% false positives, by more than twice the
standard error of a paired bootstrap over both classes' rows.
"""

import argparse
import multiprocessing
import os
import sys
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fedauc.algorithms.comparison import ClassScores
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.data.partitions.loading import count_member_rows, load_member_rows
from fedauc.data.synthetic.writing import TEST_TABLE_NAME
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import ClassRows
from testing.in_process import Consortium, load_consortium, run_rounds

SEEDS = range(1101, 1106)  # They had no part in tuning.
MAX_LOSSES = 0.005, 0.25  # Of the AUC, and as a share of the recall.
BOOTSTRAP_COUNT = 50

loaded_consortium: Consortium  # Both are set before the workers fork, to share their memory.
loaded_rows: ClassRows


class JobResult(NamedTuple):
    metrics: Metrics  # Of the last version.
    network_metrics: Metrics  # Of its network without the rules.
    version_count: int
    losses: np.ndarray  # In the units of `MAX_LOSSES`.
    standard_errors: np.ndarray


def compute_losses(versions: list[ClassScores]) -> np.ndarray:
    """`versions` are those with the highest AUC and with the highest recall, and the last."""
    auc_peak, recall_peak, last = (compute_metrics(*scores) for scores in versions)
    recall = recall_peak.recall_at_0_1_percent
    return np.array(
        [auc_peak.auc - last.auc, (recall - last.recall_at_0_1_percent) / (recall or 1)]
    )


def estimate_standard_errors(versions: list[ClassScores]) -> np.ndarray:
    generator, samples = np.random.default_rng(0), []
    for _ in range(BOOTSTRAP_COUNT):
        positive, negative = (generator.integers(len(rows), size=len(rows)) for rows in versions[0])
        samples.append(
            compute_losses([(item[0][positive], item[1][negative]) for item in versions])
        )
    return np.std(samples, axis=0)


def run_job(seed: int, scores_every_version: bool) -> JobResult:
    settings, versions = loaded_consortium.create_default_settings(seed), []
    model = create_spec_model(settings.model, loaded_consortium.spec)
    for result in run_rounds(loaded_consortium, settings, evaluation_interval=sys.maxsize):
        if scores_every_version or result.snapshot.is_final:
            versions.append(tuple(result.compute_scores(model, rows) for rows in loaded_rows))
    curve = [compute_metrics(*scores) for scores in versions]
    peak_indexes = np.argmax([(item.auc, item.recall_at_0_1_percent) for item in curve], axis=0)
    compared = [versions[index] for index in (*peak_indexes, -1)]
    weights = np.frombuffer(result.snapshot.weights, np.float32)
    network = compute_metrics(*(model.compute_scores(weights, rows) for rows in loaded_rows))
    errors = estimate_standard_errors(compared)
    return JobResult(curve[-1], network, result.version, compute_losses(compared), errors)


def run_jobs(
    directory: Path, seeds: list[int], process_count: int, scores_every_version: bool
) -> list[JobResult]:
    global loaded_consortium, loaded_rows
    loaded_consortium = load_consortium(directory, TrainingSettings())
    if (path := directory / TEST_TABLE_NAME).exists():
        row_counts = count_member_rows(path, "label")
        spec = msgspec.structs.replace(loaded_consortium.spec, report_filter=None)
        rows = load_member_rows(path, spec, "label", row_counts, 0)
        loaded_rows = rows.positive, rows.negative
    else:
        report, _ = loaded_consortium.split_holdout(TrainingSettings())
        loaded_rows = report.features[report.labels], report.features[~report.labels]
    with multiprocessing.get_context("fork").Pool(min(process_count, len(seeds))) as pool:
        return pool.map(partial(run_job, scores_every_version=scores_every_version), seeds, 1)


def format_metrics(runs: list[Metrics]) -> str:
    aucs, recalls = zip(*((item.auc, item.recall_at_0_1_percent) for item in runs), strict=True)
    return (
        f"{np.median(aucs):.4f} ({min(aucs):.4f}) | {np.median(recalls):.3f} ({min(recalls):.3f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    arguments, has_failed = parser.parse_args(), False
    print(
        "| Data | AUC: median (worst) | Recall at 0.1% | Rounds | Worst AUC loss "
        "| Worst recall loss | Jobs over a limit |\n" + "|---" * 7 + "|"
    )
    for directory in arguments.data_directories:
        jobs = run_jobs(directory, arguments.seeds, arguments.processes, True)
        runs, _, version_counts, losses, errors = zip(*jobs, strict=True)
        failure_count = (np.array(losses) - 2 * np.array(errors) > MAX_LOSSES).any(axis=1).sum()
        auc_loss, recall_loss = np.max(losses, axis=0)
        has_failed |= failure_count > 0
        print(
            f"| {directory.name} | {format_metrics(runs)} | {np.median(version_counts):.0f} "
            f"| {auc_loss:.4f} | {recall_loss:.0%} | {failure_count} |",
            flush=True,
        )
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
