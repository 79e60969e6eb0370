"""Measure a cold start and a chain of warm starts on unchanged files, on their report rows.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.warm_start_drift DATA_DIR... [--jobs 10]
"""

import argparse
import multiprocessing
from functools import partial
from pathlib import Path

import numpy as np

from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds


def run_chain(directory: Path, job_count: int, objective: str, seed: int) -> list[list[float]]:
    """Return the AUC and the recall at 0.1% of the cold start and of `job_count` warm starts."""
    settings, parent, results = TrainingSettings(objective=objective, seed=seed), None, []
    consortium = load_consortium(directory, settings)
    for noise_seed in np.random.default_rng(seed).integers(2**32, size=1 + job_count).tolist():
        *_, final = run_rounds(
            consortium,
            settings,
            create_trainer=partial(create_local_trainer, noise_seed=noise_seed),
            parent=parent,
            evaluation_interval=settings.get_round_limit(),
        )
        parent = final.snapshot
        results.append([final.metrics.auc, final.metrics.recall_at_0_1_percent])
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--jobs", type=int, default=10, help="The count of warm starts.")
    parser.add_argument("--objective", default=TrainingSettings().objective)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(301, 306))
    arguments = parser.parse_args()
    print(
        "| Data | Median AUC of each job | Last minus first: median (worst) "
        "| Recall at 0.1%: first; last |\n|---|---|---|---|"
    )
    for directory in arguments.data_directories:
        run_seed = partial(run_chain, directory, arguments.jobs, arguments.objective)
        with multiprocessing.Pool(len(arguments.seeds)) as pool:
            aucs, recalls = np.moveaxis(pool.map(run_seed, arguments.seeds), -1, 0)
        changes, recalls = aucs[:, -1] - aucs[:, 0], np.median(recalls, axis=0)
        print(
            f"| {directory} | {' '.join(f'{auc:.4f}' for auc in np.median(aucs, axis=0))} "
            f"| {np.median(changes):+.4f} ({changes.min():+.4f}) "
            f"| {recalls[0]:.3f}; {recalls[-1]:.3f} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
