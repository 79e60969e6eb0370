"""A clipped sum must teach a burst of equal fraud rows that the reference lacks."""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import LabelledRows
from testing.in_process import Consortium, run_rounds

MAX_CLIPPING_LOSS = 0.025  # Of the AUC.
BURST_SHARE = 0.4  # Of the fraud rows of the members and of the held-out table.
BURST_ROW = -3, 0, 0, 0
FRAUD_MEANS = 0.8, 0.8, 0.5, 0
CONTINUOUS_INPUTS = 0, 1, 2, 3
MEMBER_COUNT, ROW_COUNTS = 6, (1500, 5000)


def draw_class_rows(generator, burst_share, row_counts=ROW_COUNTS):
    fraud_rows, legitimate_rows = (
        generator.standard_normal((count, len(FRAUD_MEANS)), np.float32) for count in row_counts
    )
    fraud_rows += FRAUD_MEANS
    fraud_rows[generator.random(len(fraud_rows)) < burst_share] = BURST_ROW
    return fraud_rows, legitimate_rows


def draw_labelled_rows(generator, burst_share):
    features = np.concatenate(draw_class_rows(generator, burst_share))
    labels = np.arange(len(features)) < ROW_COUNTS[0]
    return LabelledRows(features, labels, generator.bit_generator.random_raw(len(labels)))


def measure_auc(consortium, sum_noise):
    settings = TrainingSettings(sum_noise=sum_noise)
    *_, last = run_rounds(consortium, settings, evaluation_interval=1000)
    return last.metrics.auc


def measure_clipping_loss(
    member_count=MEMBER_COUNT, row_counts=ROW_COUNTS, continuous_inputs=CONTINUOUS_INPUTS
):
    generator = np.random.default_rng(0)
    members = [
        MemberRows(*draw_class_rows(generator, BURST_SHARE, row_counts), row_counts)
        for _ in range(member_count)
    ]
    holdout, reference = (draw_labelled_rows(generator, share) for share in (BURST_SHARE, 0))
    consortium = Consortium(members, *holdout, continuous_inputs, reference=reference)
    return measure_auc(consortium, sum_noise=0) - measure_auc(consortium, sum_noise=1)


def test_clipping_costs_little_auc_with_a_burst_that_the_reference_lacks():
    assert measure_clipping_loss() < MAX_CLIPPING_LOSS


def test_clipping_costs_little_auc_with_a_burst_without_continuous_inputs():
    assert measure_clipping_loss(continuous_inputs=()) < MAX_CLIPPING_LOSS


def test_clipping_costs_little_auc_with_a_burst_that_many_small_members_share():
    assert measure_clipping_loss(member_count=30, row_counts=(50, 1000)) < MAX_CLIPPING_LOSS
