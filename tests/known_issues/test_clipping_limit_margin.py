"""See journal/clipping-limit-exceeds-the-margin.md."""

import numpy as np
import pytest

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.data.rows import MemberRows
from fedauc.training.settings import TrainingSettings
from testing.in_process import Consortium
from tests.training.support import Job


def draw_classes(generator, row_counts):
    positive, negative = (generator.standard_normal((count, 8), np.float32) for count in row_counts)
    positive[:, :4] += np.float32([0.27, -0.18, 0.12, 0.06])
    positive[:, 4] *= 1.6
    return positive, negative


def train_and_measure_auc(consortium, report_rows, first_member_factor):
    job = Job(consortium, TrainingSettings(rounds=20))
    while not job.snapshots[job.version].is_final:
        updates = job.compute_updates()
        updates[0].gradients *= first_member_factor
        job.apply_updates(updates)
    weights = np.frombuffer(job.snapshots[job.version].weights, np.float32)
    scores = [job.members[0]._model.compute_scores(weights, rows) for rows in report_rows]
    return compute_shares_below(*scores).mean()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its exclusion turns on clipping")
def test_member_that_takes_the_sum_under_32000_rows_stays_within_the_margin():
    generator = np.random.default_rng(0)
    row_counts = [(3400, 5000)] + [(1611, 5000)] * 19
    members = [MemberRows(*draw_classes(generator, counts), counts) for counts in row_counts]
    features = np.concatenate(draw_classes(generator, (11_000, 50_000)))
    labels = np.arange(len(features)) < 11_000
    consortium = Consortium(members, features, labels, continuous_inputs=tuple(range(8)))
    report_rows = draw_classes(generator, (10_000, 40_000))
    honest_auc, attacked_auc = (
        train_and_measure_auc(consortium, report_rows, factor) for factor in (1, -1)
    )
    assert honest_auc - attacked_auc <= 0.009
