"""Measure the AUC and the size of the working set in process, with default settings.

    python -m benchmarks.quality.wide_tables DATA_DIR... [--dense] [--warm-starts N]

Each line has the median, the minimum and the maximum over the seeds. `coordinates` is the sum of a
job's gradient lengths, to which a member's upload is proportional.
"""

import argparse
import multiprocessing
import sys
from functools import partial
from pathlib import Path

import numpy as np

from fedauc.algorithms.factory import list_used_columns
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader import term_selection
from testing.in_process import Consortium, load_consortium, run_rounds

FIELD_FORMATS = {"AUC": ".4f", "rounds": ".0f", "coordinates": ",.0f", "columns": ".0f"}
consortium: Consortium  # Set before the processes fork, so that they share its memory.


def measure_jobs(warm_start_count: int, seed: int) -> list[tuple[float, int, int, int]]:
    """Return `FIELD_FORMATS` for a cold start, and for each warm start from the job before it."""
    weights, measurements = None, []
    for job_index in range(1 + warm_start_count):
        settings = TrainingSettings(seed=seed + 1000 * job_index, boosting_rounds=0)
        coordinate_count = 0
        for result in run_rounds(
            consortium, settings, initial_weights=weights, evaluation_interval=sys.maxsize
        ):
            coordinate_count += len(result.snapshot.aggregate) // 8
        weights = result.snapshot.weights
        columns = list_used_columns(settings.model, consortium.spec, weights)
        measurements.append((result.metrics.auc, result.version, coordinate_count, len(columns)))
    return measurements


def main() -> None:
    global consortium
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(11, 16))
    parser.add_argument("--dense", action="store_true", help="train every term, for comparison")
    parser.add_argument("--warm-starts", type=int, default=0)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    if arguments.dense:
        term_selection.MAX_DENSE_TERM_COUNT = sys.maxsize
    for directory in arguments.directories:
        consortium = load_consortium(directory, TrainingSettings())
        with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
            results = pool.map(partial(measure_jobs, arguments.warm_starts), arguments.seeds, 1)
        for job_index, fields in enumerate(np.moveaxis(results, 0, -1)):
            cells = [
                f"{name} {np.median(values):{spec}} ({min(values):{spec}}-{max(values):{spec}})"
                for (name, spec), values in zip(FIELD_FORMATS.items(), fields, strict=True)
            ]
            print(f"{directory.name}, job {job_index + 1}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
