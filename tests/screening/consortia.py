"""Consortia with a dominant holder of fraud rows, or with overlapping classes."""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from testing.in_process import Consortium
from tests.training.support import create_consortium, draw_rows


def create_dominant_consortium(dominant_fraud_count=3000):
    """70% of the first member's fraud rows have a pattern that the held-out table lacks."""
    generator = np.random.default_rng(2)

    def draw_classes(fraud_count, legitimate_count):
        fraud_rows = generator.normal([0.9, -0.6, 0.4, 0.2, 0, 0], 1, (fraud_count, 6))
        return np.float32(fraud_rows), np.float32(generator.normal(0, 1, (legitimate_count, 6)))

    row_counts = [(dominant_fraud_count, 10_000)] + [(20, 3000)] * 8
    members = [MemberRows(*draw_classes(*counts), counts) for counts in row_counts]
    members[0].positive[: round(0.7 * dominant_fraud_count)] += [-1.5, 1, 0, 0, 0, 2.5]
    features, labels = np.vstack(draw_classes(2000, 20_000)), np.arange(22_000) < 2000
    return Consortium(members, features, labels, continuous_inputs=tuple(range(6)))


def create_overlapping_consortium(first_row_counts, overlap_interval):
    """One of every `overlap_interval` fraud rows has the distribution of the legitimate rows."""
    consortium = create_consortium([first_row_counts] + [(100, 200)] * 20)
    generator = np.random.default_rng(0)
    held_out_rows = consortium.holdout_features[: consortium.holdout_labels.sum()]
    for rows in [*(member.positive for member in consortium.members), held_out_rows]:
        rows[::overlap_interval] = draw_rows(generator, len(rows[::overlap_interval]), False)
    return consortium
