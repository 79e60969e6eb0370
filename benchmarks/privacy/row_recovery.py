"""Count the fraud rows that can be fitted to what one replica learns. Requires PyTorch.

    python -m benchmarks.privacy.row_recovery DATA_DIRECTORY [--jobs 1 30] [--views NAME...]

Jobs have the default settings, the same rows and different seeds. The targets are all members with
1 to 7 fraud rows, and the smallest members that are not grouped; or all members, if they have few
rows. A row is recovered if an estimate has all of its indicator inputs, and its continuous inputs
within `MAX_ERROR` standard deviations RMS. Counts are lower bounds. With `--start-at-true-rows`,
they show which rows a perfect search could find.
"""

import argparse
import multiprocessing
import os
import pickle
from itertools import product
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
from scipy.spatial.distance import cdist

from benchmarks.privacy.fit import fit_rows
from benchmarks.privacy.views import Views, record_job
from fedauc.algorithms.factory import create_model
from fedauc.masking.plan import MIN_GROUP_ROWS, MIN_GROUP_ROWS_WITHOUT_SCREENER
from fedauc.training.settings import TrainingSettings
from testing.in_process import load_consortium

MAX_ERROR = 0.25
MAX_SMALL_MEMBER_ROWS = 7
MAX_CONSORTIUM_ROWS = 2048  # Up to this many fraud rows, all are targets and sums are fitted too.
HARDEST_SHARE = 0.05
VIEW_NAMES = [
    "unmasked_updates",
    "known_vectors",
    "three_roles",
    "two_replicas",
    "failover",
    "sums",
]
shared = SimpleNamespace()  # With the forked processes.


def select_targets(row_counts):
    if row_counts.sum() <= MAX_CONSORTIUM_ROWS:
        return np.flatnonzero(row_counts).tolist()
    order = np.argsort(row_counts, kind="stable")
    ungrouped = order[row_counts[order] >= MIN_GROUP_ROWS]
    count = np.searchsorted(row_counts[ungrouped].cumsum(), MIN_GROUP_ROWS_WITHOUT_SCREENER) + 1
    small = order[(row_counts[order] > 0) & (row_counts[order] <= MAX_SMALL_MEMBER_ROWS)]
    return [*small.tolist(), *ungrouped[:count].tolist()]


def compute_errors(rows, estimates, holdout):
    """Return each row's lowest RMS error. A wrong indicator makes an error at least 1."""
    low, high = holdout.min(axis=0), holdout.max(axis=0)
    is_indicator = ((holdout == low) | (holdout == high)).all(axis=0)
    deviations = holdout.std(axis=0).clip(1e-6) * np.sqrt(np.sum(~is_indicator))
    rows, estimates = (
        np.where(is_indicator, values > (low + high) / 2, values / deviations)
        for values in (rows, estimates)
    )
    return cdist(rows, estimates).min(axis=1)


def load_job(seed):
    path = shared.arguments.cache and shared.arguments.cache / f"job-{seed}.pickle"
    if path and path.exists():
        return pickle.loads(path.read_bytes())
    job = record_job(shared.consortium, shared.targets, seed)
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(job))
    return job


def measure_view(cell):
    torch.set_num_threads(1)
    (view_name, job_count), consortium, arguments = cell, shared.consortium, shared.arguments
    members = [consortium.members[index].positive for index in shared.targets]
    rows, row_counts = np.concatenate(members), np.array(list(map(len, members)))
    observe_job = getattr(Views(row_counts), f"observe_{view_name}")
    rounds = [observed for job in shared.jobs[:job_count] for observed in observe_job(job)]

    holdout = consortium.holdout_features
    reference = holdout[consortium.holdout_labels][:4096]
    mean, limits = reference.mean(axis=0), (holdout.min(axis=0), holdout.max(axis=0))
    initial_rows = mean + 0.3 * (np.random.default_rng(0).choice(reference, len(rows)) - mean)
    step_count, rate = (arguments.steps, 0.05) if rounds[0].scores else (arguments.steps // 6, 0.1)
    if arguments.start_at_true_rows:
        initial_rows, rate = rows, 0.02
    model = create_model(TrainingSettings().model, rows.shape[1], consortium.continuous_inputs)
    estimates = fit_rows(model, rounds, initial_rows, reference, limits, step_count, rate)

    errors = compute_errors(rows, estimates, holdout)
    if not np.isfinite(errors).all():
        raise FloatingPointError(f"the fit of {view_name} diverged")
    scores = np.concatenate(shared.jobs[0].rounds[-1].scores)
    subsets = {
        "rows": errors,
        "of one-row members": errors[row_counts.repeat(row_counts) == 1],
        "of the hardest": errors[scores <= np.quantile(scores, HARDEST_SHARE)],
    }
    counts = [f"{sum(item <= MAX_ERROR)} of {len(item)} {name}" for name, item in subsets.items()]
    return f"{view_name}, {job_count} jobs: {', '.join(counts)}; lowest error {errors.min():.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory")
    parser.add_argument("--jobs", type=int, nargs="+", default=[1, 30])
    parser.add_argument("--views", nargs="+", choices=VIEW_NAMES, default=VIEW_NAMES)
    parser.add_argument("--steps", type=int, default=5000)
    parser.add_argument("--start-at-true-rows", action="store_true")
    parser.add_argument("--cache", type=Path, help="A directory for this data set's recorded jobs.")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    shared.arguments = arguments = parser.parse_args()
    shared.consortium = load_consortium(arguments.data_directory, TrainingSettings())
    row_counts = np.array([rows.row_counts[0] for rows in shared.consortium.members])
    shared.targets = select_targets(row_counts)
    has_sums = row_counts.sum() <= MAX_CONSORTIUM_ROWS
    view_names = [name for name in arguments.views if name != "sums" or has_sums]
    context = multiprocessing.get_context("fork")
    with context.Pool(arguments.processes) as pool:
        shared.jobs = pool.map(load_job, range(max(arguments.jobs)), 1)
    print(f"{len(row_counts)} members with {row_counts.sum()} fraud rows", flush=True)
    with context.Pool(arguments.processes) as pool:
        for line in pool.imap_unordered(measure_view, product(view_names, arguments.jobs)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
