"""Compare a chain of daily warm starts with cold starts, on each following day's held-out table.

fedauc synth WEEK_DIR --preset cards --days 9
OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.warm_starts WEEK_DIR [--seeds S...]
"""

import argparse
import multiprocessing
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from fedauc.algorithms.factory import create_spec_model, transfer_weights
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import find_holdout, read_holdout
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds


def run_days(days: list[Path], is_warm: bool, seed: int) -> list[tuple[int, float, float]]:
    """Return each job's round count, and its AUC and recall at 0.1% on the next day."""
    settings, spec, weights, results = TrainingSettings(seed=seed), None, None, []
    for day, next_day in pairwise(days):
        parent_spec = spec if is_warm else None
        # Some members get a new column later than the held-out table does.
        columns = tuple(set(pq.read_schema(find_holdout(day)).names) - {"label"})
        consortium = load_consortium(day, settings, "label", parent_spec, optional_columns=columns)
        spec = consortium.spec
        initial_weights = parent_spec and transfer_weights(
            settings.model, parent_spec, spec, weights
        )
        for result in run_rounds(
            consortium, settings, initial_weights=initial_weights, evaluation_interval=1000
        ):
            weights = result.snapshot.weights
        table = read_holdout(find_holdout(next_day), "label", FeatureSettings(), spec)
        model = create_spec_model(settings.model, spec)
        scores = result.compute_scores(model, table.features)
        metrics = compute_metrics(scores[table.labels], scores[~table.labels])
        results.append((result.version, metrics.auc, metrics.recall_at_0_1_percent))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("week_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(301, 306))
    arguments = parser.parse_args()
    days = sorted(arguments.week_directory.glob("day_*"))
    jobs = [(days, is_warm, seed) for is_warm in (False, True) for seed in arguments.seeds]
    with multiprocessing.Pool() as pool:
        results = np.reshape(pool.starmap(run_days, jobs, 1), (2, len(arguments.seeds), -1, 3))
    print("| Day | Cold: median rounds; AUC; recall | Warm |\n|---|---|---|")
    for day, medians in zip(days, np.median(results, axis=1).swapaxes(0, 1), strict=False):
        cells = (f"{rounds:.0f}; {auc:.4f}; {recall:.3f}" for rounds, auc, recall in medians)
        print(f"| {day.name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
