"""Applies a member's label model to its sample for a job."""

import numpy as np

from fedauc.data.partitions.samples import JobSample
from fedauc.member.label_model import Floats
from fedauc.member.labelled_days import LabelledDays

# The more days lack labels, the more the days that a model scores differ from the mature ones.
EXPONENT_PER_UNLABELLED_DAY, MAX_EXPONENT = 1 / 16, 1.4
_LOW_BITS_SCALE = 2**26  # A sample has the lowest priorities, but their last bits are uniform.


def weigh_sample(sample: JobSample, days: LabelledDays) -> JobSample:
    """Give the fraud rows their weights, and thin the legitimate rows that no label balances.

    Otherwise whatever is new on the days without labels would seem safe.
    """
    if not (days.has_delay and sample.partitions):
        return sample
    weights: list[Floats] = []
    is_kept = []
    for item in sample.partitions:
        fraud_size, legitimate_size = item.sample_sizes
        weights += (
            days.compute_fraud_weights(item.path, item.priorities[:fraud_size]),
            np.ones(legitimate_size),
        )
        is_kept.append(item.priorities * _LOW_BITS_SCALE % 1 < days.get_legitimate_share(item.path))
    exponent = min(1 + EXPONENT_PER_UNLABELLED_DAY * days.unlabelled_age, MAX_EXPONENT)
    fraud_rows, legitimate_rows = sample.rows
    kept_rows = legitimate_rows[np.concatenate(is_kept)[legitimate_rows]]
    kept_count = sample.row_counts[1] * len(kept_rows) // max(len(legitimate_rows), 1)
    return sample._replace(
        rows=[fraud_rows, kept_rows],
        row_counts=(sample.row_counts[0], kept_count),
        fraud_weights=np.concatenate(weights, dtype=np.float32)[fraud_rows] ** exponent,
    )
