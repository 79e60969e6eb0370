"""Consortia whose members share a burst of equal fraud rows that the reference lacks."""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.holdout.parts import LabelledRows
from testing.in_process import Consortium

MAX_CLIPPING_LOSS = 0.025  # Of the AUC.
BURST_SHARE = 0.4  # Of the fraud rows of the members and of the held-out table.
BURST_ROW = -3, 0, 0, 0
DENSE_BURST_ROW = -2, 0, 0, 0  # Among more legitimate step rows, so the rules lower its score.
FRAUD_MEANS = 0.8, 0.8, 0.5, 0
CONTINUOUS_INPUTS = 0, 1, 2, 3
MEMBER_COUNT, ROW_COUNTS = 6, (1500, 5000)


def draw_class_rows(generator, burst_share, row_counts=ROW_COUNTS, burst_row=BURST_ROW):
    fraud_rows, legitimate_rows = (
        generator.standard_normal((count, len(FRAUD_MEANS)), np.float32) for count in row_counts
    )
    fraud_rows += FRAUD_MEANS
    fraud_rows[generator.random(len(fraud_rows)) < burst_share] = burst_row
    return fraud_rows, legitimate_rows


def draw_labelled_rows(generator, burst_share, burst_row=BURST_ROW):
    features = np.concatenate(draw_class_rows(generator, burst_share, burst_row=burst_row))
    labels = np.arange(len(features)) < ROW_COUNTS[0]
    return LabelledRows(features, labels, generator.bit_generator.random_raw(len(labels)))


def create_consortium(member_count, row_counts, continuous_inputs, burst_row=BURST_ROW, seed=0):
    generator = np.random.default_rng(seed)
    members = [
        MemberRows(*draw_class_rows(generator, BURST_SHARE, row_counts, burst_row), row_counts)
        for _ in range(member_count)
    ]
    holdout, reference = (
        draw_labelled_rows(generator, share, burst_row) for share in (BURST_SHARE, 0)
    )
    return Consortium(members, *holdout, continuous_inputs, reference=reference)
