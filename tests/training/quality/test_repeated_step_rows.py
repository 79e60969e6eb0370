"""Copies of fraud rows must not raise the step rows' weight against the members' sum."""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import LabelledRows
from testing.in_process import Consortium, run_rounds

MAX_AUC_LOSS = 0.01  # Averaged over `SEEDS`.
SEEDS = range(3)
COPY_COUNT = 20  # Of each fraud row.
FRAUD_MEANS = np.linspace(0, 0.5, 16)
MEMBER_COUNT, MEMBER_ROW_COUNTS = 6, (150, 2000)  # Distinct rows, by class.
REFERENCE_ROW_COUNTS, REPORT_ROW_COUNTS = (75, 3000), (5000, 5000)


def draw_class_rows(generator, row_counts, copy_count):
    fraud_rows, legitimate_rows = (
        generator.standard_normal((count, len(FRAUD_MEANS)), np.float32) for count in row_counts
    )
    fraud_rows += FRAUD_MEANS
    return np.tile(fraud_rows, (copy_count, 1)), legitimate_rows


def draw_labelled_rows(generator, row_counts, copy_count):
    """The copies of a row have one hash, so they are in the same part."""
    features = np.concatenate(draw_class_rows(generator, row_counts, copy_count))
    labels = np.arange(len(features)) < row_counts[0] * copy_count
    fraud_hashes, legitimate_hashes = map(generator.bit_generator.random_raw, row_counts)
    hashes = np.r_[np.tile(fraud_hashes, copy_count), legitimate_hashes]
    return LabelledRows(features, labels, hashes)


def measure_auc(seed, reference_copy_count):
    generator, members = np.random.default_rng(seed), []
    for _ in range(MEMBER_COUNT):
        class_rows = draw_class_rows(generator, MEMBER_ROW_COUNTS, COPY_COUNT)
        members.append(MemberRows(*class_rows, tuple(map(len, class_rows))))
    report = draw_labelled_rows(generator, REPORT_ROW_COUNTS, 1)
    reference = draw_labelled_rows(generator, REFERENCE_ROW_COUNTS, reference_copy_count)
    consortium = Consortium(members, *report, reference=reference)
    *_, last = run_rounds(consortium, TrainingSettings(), evaluation_interval=1000)
    return last.metrics.auc


def test_copies_of_the_reference_fraud_rows_cost_little_auc():
    losses = [measure_auc(seed, 1) - measure_auc(seed, COPY_COUNT) for seed in SEEDS]
    assert np.mean(losses) < MAX_AUC_LOSS
