"""Compare the final AUC of masked sums with that of exact sums without groups, in process.

python -m benchmarks.privacy.masking_cost DATA_DIRECTORY... [--seeds 1 2 3] [--processes N]
"""

import argparse
import multiprocessing
import os
from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from fedauc.masking.codec import Aggregate
from fedauc.masking.summaries import Summaries
from fedauc.training.contract.interface import OpenedSum
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from testing.in_process import load_consortium, run_rounds

MODES = "exact", "masked", "two replicas"
consortia = {}  # Shared with the forked processes.


def sum_exactly(epoch, trainer, version, snapshot, updates, generator, has_screener):
    views, member_indexes = list(updates.values()), np.array(list(updates))
    summaries = Summaries(
        member_indexes,
        np.array([view.row_counts for view in views]),
        np.array([view.batch_sizes for view in views]),
        np.array([list(map(len, view.score_codes)) for view in views]),
        np.concatenate([codes for view in views for codes in view.score_codes]),
    )
    trainer.start_round()
    prepared = trainer.prepare_round(generator)
    planned = trainer.plan_sum(summaries, member_indexes, True, generator)
    vectors, request = prepared.vectors, planned.screening_request
    gradients = np.stack([view.gradients for view in views], axis=1)
    products = gradients @ vectors.get_matrix().astype(np.float32).T / vectors.scales
    multipliers, reply = TrainingEngine().screen_products(request, products.swapaxes(0, 1))
    weights = summaries.row_counts * multipliers[:, None]
    coefficients = (weights / weights.sum(axis=0)).astype(np.float32)
    sums = (coefficients.T[:, None] @ gradients)[:, 0]
    opened = OpenedSum(Aggregate(sums, coefficients, (1.0, 1.0)), summaries, reply)
    trainer.prepare_step()
    step = trainer.apply_step(opened)
    return SimpleNamespace(step=step, plan=planned.plan)


def run_job(directory, mode, seed):
    settings = TrainingSettings(seed=seed, boosting_rounds=0)
    versions = range(settings.get_round_limit() if mode == "two replicas" else 0)
    with ExitStack() as stack:
        if mode == "exact":
            stack.enter_context(patch("testing.aggregation.InProcessEpoch.run_round", sum_exactly))
            stack.enter_context(patch("fedauc.masking.plan.MIN_GROUP_ROWS", 1))
        options = {"two_replica_versions": versions, "evaluation_interval": 10**6}
        for result in run_rounds(consortia[directory], settings, **options):
            if result.snapshot.is_final:
                return result.metrics.auc, result.version
    raise AssertionError("the job has no final version")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(101, 106))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    for directory in arguments.directories:
        consortia.clear()
        consortia[directory] = load_consortium(directory, TrainingSettings())
        cells = [(mode, seed) for mode in arguments.modes for seed in arguments.seeds]
        with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
            results = np.array(pool.starmap(partial(run_job, directory), cells, 1))
        for mode, rows in zip(
            arguments.modes, np.split(results, len(arguments.modes)), strict=True
        ):
            aucs, round_counts = rows.T
            print(
                f"{directory} {mode}: mean AUC {aucs.mean():.4f}, median {np.median(aucs):.4f}, "
                f"worst {aucs.min():.4f}, median rounds {np.median(round_counts):.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
