"""Measure how well a large job's counting rounds show whether a hashed value had fraud.

    python -m benchmarks.privacy.count_recovery DATA_DIR [--sum-noise 0]

A count describes one column, so no fit can join the counts into rows. But an observer who knows a
value can read its bucket. The AUC says how well the opened sums separate the buckets with one fraud
row from those with none. For 30 days, the members keep their rows, and the error is averaged.
"""

import argparse
from itertools import pairwise
from pathlib import Path

import numpy as np

from fedauc.algorithms.metrics import compute_metrics
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.binning import create_columns
from fedauc.trees.columns import FOLD_COUNT, compute_codes, count_codes, list_feature_inputs
from fedauc.trees.request import decode_request
from testing.in_process import load_consortium, run_rounds

DAY_COUNT = 30


def record_fraud_shares(consortium, settings):
    """Return each bucket's share of the fraud rows, as the opened sums give it."""
    folds = []
    for base, result in pairwise(run_rounds(consortium, settings, evaluation_interval=10**6)):
        if not base.increments:
            continue
        request = decode_request(decode_boosting_broadcast(base.snapshot.broadcast).request)
        gradients = result.trace.opened.aggregate.gradients
        if request.fold_index is not None and gradients[0].any():
            folds.append(gradients[0, 1:])  # The root has the first coordinate.
        if len(folds) == FOLD_COUNT:
            return np.sum(folds, axis=0, dtype=np.float64)
    raise ValueError(f"the job counted {len(folds)} of {FOLD_COUNT} folds")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--sum-noise", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    consortium = load_consortium(arguments.data_directory, TrainingSettings())
    # The counts do not depend on the network, so its stage can be short.
    settings = TrainingSettings(
        seed=arguments.seed, sum_noise=arguments.sum_noise, rounds=32, boosting_rounds=30
    )
    rows = np.concatenate([member.positive for member in consortium.members])
    reference = consortium.split_holdout(settings)[1]
    class_rows = [reference.features[reference.labels == label] for label in (True, False)]
    features = create_columns(list_feature_inputs(consortium.spec), class_rows)[1]
    ends = np.cumsum(list(map(count_codes, features)))
    shares = np.split(record_fraud_shares(consortium, settings), ends[:-1])
    for feature, bucket_shares in zip(features, shares, strict=True):
        counts = np.bincount(compute_codes(feature, rows), minlength=len(bucket_shares))
        errors = bucket_shares * len(rows) - counts
        text = f"{len(counts):,} buckets, {(counts == 1).sum():,} with one of {len(rows):,} rows"
        if (counts == 0).any() and (counts == 1).any():
            text += f"; error {errors[counts <= 1].std():.2f} rows"
            for day_count in 1, DAY_COUNT:
                estimates = np.float32(counts + errors / day_count**0.5)
                auc = compute_metrics(estimates[counts == 1], estimates[counts == 0]).auc
                text += f"; AUC {auc:.3f} after {day_count} days"
        print(text, flush=True)


if __name__ == "__main__":
    main()
