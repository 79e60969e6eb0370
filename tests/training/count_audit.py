"""What the counts of several jobs on the same rows reveal about single values."""

import numpy as np
from msgspec.structs import replace

from benchmarks.privacy.count_recovery import record_fraud_shares
from fedauc.algorithms.metrics import compute_metrics
from fedauc.trees.columns import compute_codes, count_codes, list_feature_inputs
from tests.training.regional_merchants import SETTINGS, create_counting_consortium


def measure_single_row_auc(directory, job_count):
    """Return how well the mean counts separate a bucket with one fraud row from an empty one.

    Only 16 buckets have one row, so the errors of all buckets with at most one stand for both.
    """
    consortium = create_counting_consortium(directory)
    merchant = list_feature_inputs(consortium.spec)[-1]
    rows = np.concatenate([member.positive for member in consortium.members])
    counts = np.bincount(compute_codes(merchant, rows), minlength=count_codes(merchant))
    settings = (replace(SETTINGS, seed=seed) for seed in range(job_count))
    shares = np.mean([record_fraud_shares(consortium, item) for item in settings], 0)
    errors = np.float32(shares * len(rows) - counts)[counts <= 1]
    return compute_metrics(errors + 1, errors).auc
