"""Members exchange a lasting share of the cells among their rows of one class.

    python -m experiments.cell_swap [OPTIONS] quality DATA_DIR SEED...
    python -m experiments.cell_swap [OPTIONS] recovery ARGUMENTS_OF_DAILY_RECOVERY...

A keyed hash of the row orders each column's cells on a ring. The cells with the lowest hashes take
their successor's value. So a row hides the same cells in every job, also on a sliding window, and
equal rows hide the same ones. See journal/bugs/training/daily-sums-reveal-rows.md.
"""

import argparse
import sys
from collections import deque
from itertools import accumulate
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import NumericFeature
from fedauc.data.partitions.loading import load_member_rows
from fedauc.data.splitting.row_hashes import mix_bits
from fedauc.training.contract.broadcast import is_boosting_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds

DONOR_ROW_COUNT = 256


def swap_cells(rows, other_rows, columns, share, key):
    """`columns` has a slice of inputs per feature. A single row swaps with `other_rows`."""
    factors = np.random.PCG64(key).random_raw(rows.shape[1] + len(columns)) | np.uint64(1)
    factors, salts = np.split(factors, [rows.shape[1]])
    hashes = np.einsum("ij,j->i", rows.view(np.uint32), factors)
    _, first_indexes, indexes = np.unique(hashes, return_index=True, return_inverse=True)
    distinct = rows[first_indexes]
    if len(distinct) == 1:
        distinct = np.vstack([distinct, other_rows[:DONOR_ROW_COUNT]])
    hashes, swapped = np.einsum("ij,j->i", distinct.view(np.uint32), factors), distinct.copy()
    for inputs, salt in zip(columns, salts, strict=True):
        keys = mix_bits(hashes + salt)
        order, count = keys.argsort(), np.count_nonzero(keys < np.uint64(share * 2**64))
        swapped[order[:count], inputs] = distinct[np.roll(order, -1)[:count], inputs]
    return swapped[indexes]


def create_swapping_trainer(plan, rows, noise_seed, spec, options):
    ends = accumulate(feature.width for feature in spec.features)
    columns = [
        slice(end - feature.width, end)
        for feature, end in zip(spec.features, ends, strict=True)
        if isinstance(feature, NumericFeature) or not options.only_numbers
    ]
    fraud, legitimate = (
        swap_cells(rows[index], rows[1 - index], columns, options.share, plan.member_index)
        for index in (0, 1)
    )
    swapped = rows._replace(
        positive=fraud, negative=rows.negative if options.only_fraud else legitimate
    )
    trainers = [create_local_trainer(plan, x, noise_seed=noise_seed) for x in (swapped, rows)]

    def compute_update(broadcast, version):
        has_true_rows = options.only_network and is_boosting_broadcast(broadcast)
        return trainers[has_true_rows].compute_update(broadcast, version)

    return SimpleNamespace(compute_update=compute_update)


def measure_quality(directory, seeds, options):
    """A table without test.parquet is measured on its report rows."""
    consortium, test_path = (
        load_consortium(directory, TrainingSettings()),
        directory / "test.parquet",
    )
    spec = consortium.spec
    for seed in seeds:

        def create_trainer(plan, rows, seed=seed):
            return create_swapping_trainer(plan, rows, seed, spec, options)

        settings = consortium.create_default_settings(seed)
        results = run_rounds(
            consortium, settings, create_trainer=create_trainer, evaluation_interval=10**6
        )
        metrics = (result := deque(results, maxlen=1).pop()).metrics
        if test_path.exists():
            test_rows = load_member_rows(test_path, spec, "label", (10**7, 10**7), 0)[:2]
            model = create_spec_model(settings.model, spec)
            metrics = compute_metrics(*(result.compute_scores(model, x) for x in test_rows))
        print(f"seed {seed}: {metrics.auc:.4f}; {metrics.recall_at_0_1_percent:.3f}", flush=True)


def measure_recovery(arguments, options):
    from benchmarks.privacy import daily_recovery

    load_jobs = daily_recovery.load_jobs

    def load_swapped_jobs(source, job_arguments):
        daily_recovery.create_local_trainer = lambda plan, rows, noise_seed: (
            create_swapping_trainer(plan, rows, noise_seed, source.spec, options)
        )
        return load_jobs(source, job_arguments)

    daily_recovery.load_jobs, sys.argv[1:] = load_swapped_jobs, arguments
    daily_recovery.main()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--share", type=float, default=0.25)
    for name in "--only-fraud", "--only-network", "--only-numbers":
        parser.add_argument(name, action="store_true")
    parser.add_argument("measurement", choices=["quality", "recovery"])
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    if options.measurement == "quality":
        measure_quality(Path(options.arguments[0]), map(int, options.arguments[1:]), options)
    else:
        measure_recovery(options.arguments, options)
