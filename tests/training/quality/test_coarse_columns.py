"""In a table of few coarse columns, the signal is the rows' frequencies, which the sums keep."""

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds

MAX_CLIPPING_LOSS = 0.025  # Of the AUC, averaged over `SEEDS`.
SEEDS = range(2)
FLAG_RATES = [0.4, 0.6, 0.5, 0.5, 0.5], [0.5] * 5  # In fraud rows and in legitimate rows.
MEMBER_ROW_COUNTS = [(1000, 4000), (2000, 3000), (3000, 2000), (4000, 1000)]


def draw_member_rows(generator, member_index, row_counts):
    """The last column has one value per member, so it predicts the member's fraud rate."""
    return [
        np.c_[
            generator.random((count, len(rates))) < rates, np.full(count, member_index - 1.5)
        ].astype(np.float32)
        for count, rates in zip(row_counts, FLAG_RATES, strict=True)
    ]


def create_consortium(generator):
    """Each member has the same 32 distinct rows in both classes."""
    members, parts = [], []
    for index, row_counts in enumerate(MEMBER_ROW_COUNTS):
        members.append(MemberRows(*draw_member_rows(generator, index, row_counts), row_counts))
        parts.append(draw_member_rows(generator, index, [count // 5 for count in row_counts]))
    positive, negative = map(np.concatenate, zip(*parts, strict=True))
    features = np.concatenate([positive, negative])
    return Consortium(members, features, np.arange(len(features)) < len(positive))


def measure_auc(consortium, **options):
    *_, last = run_rounds(consortium, TrainingSettings(**options), evaluation_interval=1000)
    return last.metrics.auc


@pytest.mark.parametrize("reference_fraction", [0, 0.5])
def test_clipping_costs_little_auc_with_few_coarse_columns(reference_fraction):
    losses = []
    for seed in SEEDS:
        consortium = create_consortium(np.random.default_rng(seed))
        actual, expected = (
            measure_auc(consortium, reference_fraction=reference_fraction, sum_noise=sum_noise)
            for sum_noise in (1, 0)
        )
        losses.append(expected - actual)
    assert np.mean(losses) < MAX_CLIPPING_LOSS
