"""Count the reference's fraud rows that can be fitted to a cold start's initial steps.

    python -m benchmarks.privacy.initial_recovery DATA_DIRECTORY [--jobs 1 30]

Members receive only the weights after those steps. The fit gets more: each step's gradient.
The held-out table is cut to the fewest fraud rows that take a step. Requires PyTorch.
"""

import argparse
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import torch

from benchmarks.privacy.row_recovery import PRIOR_ROW_COUNT, compute_errors, describe_errors
from benchmarks.privacy.sum_fit import RecordedSum, SumProblem, add_fit_arguments, fit_sums
from fedauc.algorithms.factory import create_model
from fedauc.training.contract.broadcast import encode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from fedauc.training.leader import initial_steps
from testing.in_process import load_consortium

FRAUD_ROW_COUNT = 3400  # Three eighths of them are step rows.


def record_initial_steps(consortium, settings):
    """Return the fraud step rows, and each step's `RecordedSum`."""
    compute_gradients, sums, step_rows = initial_steps._compute_class_gradients, [], []

    def record_gradients(model, broadcast, batches, seed):
        gradients = compute_gradients(model, broadcast, batches, seed)
        step_rows.append(batches[0])
        row_weights = np.array([1 / len(batches[0])])
        sums.append(RecordedSum(encode_broadcast(broadcast), gradients[0], row_weights))
        return gradients

    plan, chunks = consortium.create_job(settings)
    with patch.object(initial_steps, "_compute_class_gradients", record_gradients):
        TrainingEngine().create_initial_snapshot(plan, None, chunks)
    return step_rows[0], sums


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory")
    parser.add_argument("--jobs", type=int, nargs="+", default=[1, 30])
    add_fit_arguments(parser)
    arguments = parser.parse_args()
    torch.set_flush_denormal(True)
    full = load_consortium(arguments.data_directory, TrainingSettings())
    features, labels = full.holdout_features, full.holdout_labels
    is_kept = ~labels | (labels.cumsum() <= FRAUD_ROW_COUNT)
    consortium = replace(
        full,
        holdout_features=features[is_kept],
        holdout_labels=labels[is_kept],
        holdout_hashes=full.holdout_hashes[is_kept],
    )
    jobs = [
        record_initial_steps(consortium, TrainingSettings(seed=seed, sum_noise=arguments.sum_noise))
        for seed in range(max(arguments.jobs))
    ]
    rows, limits = jobs[0][0], (features.min(axis=0), features.max(axis=0))
    reference = features[~is_kept][:PRIOR_ROW_COUNT]
    problem = SumProblem(np.array([len(rows)]), reference, limits, arguments.dampings)
    model = create_model(TrainingSettings().model, features.shape[1], full.continuous_inputs, ())
    for job_count in arguments.jobs:
        sums = [item for _, job_sums in jobs[:job_count] for item in job_sums]
        errors = compute_errors(rows, fit_sums(model, sums, problem, arguments.steps), features)
        print(f"{job_count} jobs: {describe_errors(errors)}", flush=True)


if __name__ == "__main__":
    main()
