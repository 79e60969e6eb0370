"""Measure the default settings against the frozen pooled references, over five seeds.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.unseen.measure DATA_DIR... [--cases JSON]

It prints one Markdown row per data set and case. A directory's name is its key in references.json.
A case is a JSON object of job settings, plus the members' `min_class_rows`.
"""

import argparse
import json
import multiprocessing
import os
import statistics
from functools import lru_cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from fedauc.protocol.job import convert_settings
from fedauc.training.local import DEFAULT_MIN_CLASS_ROWS, create_local_trainer
from fedauc.training.settings import TrainingSettings
from testing.in_process import Consortium, load_consortium, run_rounds

DEFAULT_CASES = [{}, {"screening": {"enabled": False}}, {"min_class_rows": 1}]
SEED_COUNT = 5


@lru_cache(maxsize=1)
def load_data(data_directory: Path) -> Consortium:
    return load_consortium(data_directory, TrainingSettings())


def run_case(data_directory: Path, case: dict[str, Any], seed: int) -> tuple[float, float, float]:
    """Return the final AUC, and the mean excluded and clipped shares of the class weight."""
    consortium, overrides = load_data(data_directory), {**case, "seed": seed}
    min_class_rows = overrides.pop("min_class_rows", DEFAULT_MIN_CLASS_ROWS)
    settings = convert_settings(overrides, TrainingSettings)
    row_counts = np.array([rows.row_counts for rows in consortium.members])
    shares = (row_counts / row_counts.sum(axis=0)).mean(axis=1)
    totals = {"excluded": 0.0, "clipped": 0.0}
    for result in run_rounds(
        consortium,
        settings,
        create_trainer=partial(create_local_trainer, min_class_rows=min_class_rows),
        evaluation_interval=settings.rounds,
    ):
        for finding in result.snapshot.findings:
            totals[finding.action] += shares[finding.member_index] / settings.rounds
    return result.metrics.auc, totals["excluded"], totals["clipped"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--cases", type=json.loads, default=DEFAULT_CASES)
    parser.add_argument("--first-seed", type=int, default=201)
    arguments = parser.parse_args()
    references = json.loads(Path(__file__).with_name("references.json").read_text())
    seeds = range(arguments.first_seed, arguments.first_seed + SEED_COUNT)

    print("| Data | Case | Median AUC | Worst AUC | Gap | Excluded, worst | Clipped, worst |")
    print("|---" * 7 + "|")
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        pending = [
            (path.name, case, pool.starmap_async(run_case, [(path, case, s) for s in seeds], 1))
            for path in arguments.data_directories
            for case in arguments.cases
        ]
        for name, case, result in pending:
            aucs, excluded, clipped = zip(*result.get(), strict=True)
            median = statistics.median(aucs)
            print(
                f"| {name} | {json.dumps(case) if case else 'defaults'} | {median:.4f} "
                f"| {min(aucs):.4f} | {references[name]['auc'] - median:+.4f} "
                f"| {max(excluded):.2%} | {max(clipped):.2%} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
