"""Clipping counts a burst of equal fraud rows once, and a reference without it adds nothing."""

import numpy as np
import pytest

from fedauc.data.rows import MemberRows
from fedauc.training.holdout import LabelledRows
from fedauc.training.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds

MAX_CLIPPING_LOSS = 0.025  # Of the AUC.
BURST_SHARE = 0.4  # Of the fraud rows of the members and of the held-out table.
BURST_ROW = -3, 0, 0, 0
FRAUD_MEANS = 0.8, 0.8, 0.5, 0
MEMBER_COUNT, ROW_COUNTS = 6, (1500, 5000)


def draw_class_rows(generator, burst_share):
    fraud_rows, legitimate_rows = (
        generator.standard_normal((count, len(FRAUD_MEANS)), np.float32) for count in ROW_COUNTS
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its copies weigh as much as one row")
def test_clipping_costs_little_auc_with_a_burst_that_the_reference_lacks():
    generator = np.random.default_rng(0)
    members = [
        MemberRows(*draw_class_rows(generator, BURST_SHARE), ROW_COUNTS)
        for _ in range(MEMBER_COUNT)
    ]
    holdout = draw_labelled_rows(generator, BURST_SHARE)
    consortium = Consortium(members, *holdout, reference=draw_labelled_rows(generator, 0))
    expected, actual = (measure_auc(consortium, sum_noise) for sum_noise in (0, 1))
    assert expected - actual < MAX_CLIPPING_LOSS
