"""Measure final held-out quality with the in-process runner, over five seeds.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.final_auc DATA_DIR [--suite NAME]

It prints one Markdown row per case. docs/quality.md holds the current results.
"""

import argparse
import multiprocessing
import statistics
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.quality.baselines import Baseline, train_alone, train_federated
from benchmarks.target import find_target_index
from fedauc.algorithms.metrics import Metrics
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.local import DEFAULT_MIN_CLASS_ROWS, create_local_trainer
from fedauc.training.settings import TrainingSettings
from testing.in_process import (
    Consortium,
    load_consortium,
    run_rounds,
)

SEEDS = range(101, 106)  # The searches for the defaults used seeds below 30.
EVALUATION_INTERVAL = 5

# Returns the metrics of every `EVALUATION_INTERVAL`th version, or only of the last.
Case = Callable[[Consortium, int], list[Metrics]]


def select_slow_members(consortium: Consortium, settings: TrainingSettings) -> list[int]:
    """10% of members are slow, among them the largest, third and fifth largest fraud holders."""
    generator, member_count = np.random.default_rng(settings.seed), len(consortium.members)
    largest = np.argsort([-rows.row_counts[0] for rows in consortium.members])[[0, 2, 4]].tolist()
    candidates = dict.fromkeys(largest + generator.permutation(member_count).tolist())
    return list(candidates)[: max(round(0.1 * member_count), len(largest))]


def train_fedauc(
    consortium: Consortium,
    seed: int,
    has_slow_members: bool = False,
    min_class_rows: int = DEFAULT_MIN_CLASS_ROWS,
    **overrides: Any,
) -> list[Metrics]:
    settings = TrainingSettings(seed=seed, **overrides)
    results = run_rounds(
        consortium,
        settings,
        create_trainer=partial(create_local_trainer, min_class_rows=min_class_rows),
        slow_members=select_slow_members(consortium, settings) if has_slow_members else (),
        evaluation_interval=EVALUATION_INTERVAL,
    )
    return [result.metrics for result in results if result.metrics]


def train_baseline(baseline: Baseline, consortium: Consortium, seed: int) -> list[Metrics]:
    return [train_federated(consortium, baseline, seed)]


def train_member(
    quantile: float, baseline: Baseline, consortium: Consortium, seed: int
) -> list[Metrics]:
    """Return the result at `quantile` of AUC among the members that train alone."""
    results = sorted(train_alone(consortium, baseline, seed), key=lambda metrics: metrics.auc)
    return [results[round(quantile * (len(results) - 1))]]


train_cross_entropy = partial(train_fedauc, objective="cross-entropy")
ALONE = Baseline("alone", server_rate=0.003, weight_decay=4.0)
SUITES: dict[str, dict[str, Case]] = {
    "defaults": {
        "defaults": train_fedauc,
        "screening off": partial(train_fedauc, screening=ScreeningSettings(enabled=False)),
        "min_class_rows 1": partial(train_fedauc, min_class_rows=1),
    },
    "staleness": {
        "10% slow": partial(train_fedauc, has_slow_members=True),
    },
    "methods": {
        **{
            objective: partial(train_fedauc, objective=objective)
            for objective in ("pairwise", "partial-auc", "min-max", "cross-entropy")
        },
        # The winners of the `cross-entropy` suite on mixed and flights. On regional, the defaults.
        "cross-entropy, fast": partial(
            train_cross_entropy, learning_rate=0.22, regularization=0.75
        ),
        "cross-entropy, slow": partial(train_cross_entropy, learning_rate=0.1),
        "pairwise, slow": partial(train_fedauc, learning_rate=0.1),
        # Each baseline's best settings on the synthetic presets (fast) and on flights (slow).
        "FedAdam, fast": partial(train_baseline, Baseline("fedadam", 0.7, 0.4, 0.3)),
        "FedAdam, slow": partial(train_baseline, Baseline("fedadam", 0.3, 0.01, 3.0)),
        "FedAvg, fast": partial(train_baseline, Baseline("fedavg", 1.0)),
        "FedAvg, slow": partial(train_baseline, Baseline("fedavg", 0.3)),
        "FeDXL1, fast": partial(train_baseline, Baseline("fedxl", 1.0, weight_decay=0.003)),
        "FeDXL1, slow": partial(train_baseline, Baseline("fedxl", 0.6, weight_decay=0.003)),
        "best member alone": partial(train_member, 1.0, ALONE),
        "median member alone": partial(train_member, 0.5, ALONE),
    },
    # A search: run it with `--seeds 1`.
    "cross-entropy": {
        f"learning_rate {rate}, regularization {strength}": partial(
            train_cross_entropy, learning_rate=rate, regularization=strength
        )
        for rate, strength in (
            (0.1, 1.0),
            (0.15, 0.75),
            (0.15, 1.0),
            (0.15, 1.25),
            (0.22, 0.75),
            (0.22, 1.0),
        )
    },
}

loaded_consortium: Consortium  # Set before the workers fork, so that they share its memory.


def run_case(suite: str, name: str, seed: int) -> list[Metrics]:
    return SUITES[suite][name](loaded_consortium, seed)


def count_rounds_to_target(curve: list[Metrics], target: float) -> int | None:
    """Return the first evaluated round from which the AUC stays at `target`."""
    index = find_target_index([metrics.auc for metrics in curve], target)
    return None if index is None else (index + 1) * EVALUATION_INTERVAL


def main() -> None:
    global loaded_consortium
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--suite", choices=SUITES, default="defaults")
    parser.add_argument("--label", default="label")
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--target", type=float, help="also print each seed's rounds to this AUC")
    arguments = parser.parse_args()

    loaded_consortium = load_consortium(
        arguments.data_directory, TrainingSettings(), arguments.label
    )
    print(
        "| Case | Median AUC | Worst AUC | Median recall at 0.1% | Worst recall |\n"
        + "|---" * 5
        + "|"
    )
    with multiprocessing.get_context("fork").Pool() as pool:
        pending = {
            name: pool.starmap_async(
                run_case, [(arguments.suite, name, seed) for seed in arguments.seeds], 1
            )
            for name in SUITES[arguments.suite]
        }
        for name, result in pending.items():
            curves = result.get()
            aucs = [curve[-1].auc for curve in curves]
            recalls = [curve[-1].recall_at_0_1_percent for curve in curves]
            row = (
                f"| {name} | {statistics.median(aucs):.4f} | {min(aucs):.4f} "
                f"| {statistics.median(recalls):.3f} | {min(recalls):.3f} |"
            )
            if arguments.target and len(curves[0]) > 1:
                row += f" {[count_rounds_to_target(curve, arguments.target) for curve in curves]}"
            print(row, flush=True)


if __name__ == "__main__":
    main()
