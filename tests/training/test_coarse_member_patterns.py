"""The step rows must not outweigh a coarse pattern that only the members hold."""

import numpy as np

from fedauc.data.rows import MemberRows
from fedauc.training.holdout import LabelledRows
from fedauc.training.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds

MAX_CLIPPING_LOSS = 0.02  # Of the AUC, averaged over `SEEDS`.
SEEDS = range(2)
MEMBER_COUNT, MEMBER_ROW_COUNTS = 6, (3000, 5000)
HOLDOUT_ROW_COUNTS = 2000, 10_000
PATTERN_SHARE = 0.3  # Of the fraud rows of the members and of the held-out table.


def draw_rows(generator, row_count, flag_rate, pattern_share=0.0):
    """Return four flags, and indicators of two categories. The pattern is one pair of values."""
    is_pattern = generator.random(row_count) < pattern_share
    flags = generator.random((row_count, 4)) < np.where(is_pattern, 0.25, flag_rate)[:, None]
    channels = np.where(is_pattern, 3, generator.choice(4, row_count, p=[0.4, 0.3, 0.2, 0.1]))
    regions = np.where(is_pattern, 0, generator.choice(3, row_count))
    return np.c_[flags, np.eye(4)[channels], np.eye(3)[regions]].astype(np.float32)


def draw_class_rows(generator, row_counts, pattern_share):
    fraud_rows = draw_rows(generator, row_counts[0], 0.6, pattern_share)
    return fraud_rows, draw_rows(generator, row_counts[1], 0.25)


def draw_labelled_rows(generator, pattern_share):
    features = np.concatenate(draw_class_rows(generator, HOLDOUT_ROW_COUNTS, pattern_share))
    labels = np.arange(len(features)) < HOLDOUT_ROW_COUNTS[0]
    return LabelledRows(features, labels, generator.bit_generator.random_raw(len(labels)))


def create_consortium(generator):
    """The job's `reference` table lacks the pattern."""
    members = [
        MemberRows(*draw_class_rows(generator, MEMBER_ROW_COUNTS, PATTERN_SHARE), MEMBER_ROW_COUNTS)
        for _ in range(MEMBER_COUNT)
    ]
    holdout = draw_labelled_rows(generator, PATTERN_SHARE)
    return Consortium(members, *holdout, reference=draw_labelled_rows(generator, 0))


def measure_auc(consortium, sum_noise):
    """Return the AUC before the final selection, which discards the pattern with any noise."""
    *_, trained, _ = run_rounds(consortium, TrainingSettings(sum_noise=sum_noise))
    return trained.metrics.auc


def test_clipping_costs_little_auc_with_a_coarse_pattern_that_the_reference_lacks():
    losses = []
    for seed in SEEDS:
        consortium = create_consortium(np.random.default_rng(seed))
        losses.append(measure_auc(consortium, sum_noise=0) - measure_auc(consortium, sum_noise=1))
    assert np.mean(losses) < MAX_CLIPPING_LOSS
