"""A consortium whose log-odds are linear in a few of many columns."""

import numpy as np
from scipy.special import expit

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.holdout.parts import LabelledRows
from testing.in_process import Consortium

INFORMATIVE_COLUMN_COUNT = 8


def compute_log_odds(features):
    return 0.5 * features[:, :INFORMATIVE_COLUMN_COUNT].sum(axis=1) - 4


def create_linear_consortium(
    seed, sentinel_share=0.0, sentinel_value=0.0, size=1.0, column_count=20
):
    """A sentinel row has `sentinel_value` in every column, and the mean fraud rate."""
    generator = np.random.default_rng(seed)

    def draw_rows(row_count):
        features = generator.standard_normal((row_count, column_count), np.float32)
        labels = generator.random(row_count) < expit(compute_log_odds(features))
        features[generator.random(row_count) < sentinel_share] = sentinel_value
        return LabelledRows(features, labels, generator.bit_generator.random_raw(row_count))

    row_counts = [round(size * count) for count in (27_000, 15_000, 9000, 4800, 3000, 1200)]
    members = [
        MemberRows(features[labels], features[~labels], (int(labels.sum()), int((~labels).sum())))
        for features, labels, _ in map(draw_rows, row_counts)
    ]
    return Consortium(
        members,
        *draw_rows(40_000),
        tuple(range(column_count)),
        reference=draw_rows(round(size * 10_000)),
    )
