"""Clipping the fraud rows must not make rare inputs look legitimate."""

import numpy as np
import pytest

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member.network import compute_class_gradient
from testing.in_process import Consortium
from tests.training.clipped_sums import MODELS, create_broadcast, draw_rows, find_mass_index
from tests.training.support import Job


def draw_classes(generator, row_counts):
    positive, negative = (generator.standard_normal((count, 8), np.float32) for count in row_counts)
    positive[:, :4] += np.float32([0.27, -0.18, 0.12, 0.06])
    positive[:, 4] *= 1.6
    return positive, negative


def create_consortium(generator, row_counts):
    members = [MemberRows(*draw_classes(generator, counts), counts) for counts in row_counts]
    features = np.concatenate(draw_classes(generator, (11_000, 50_000)))
    labels = np.arange(len(features)) < 11_000
    return Consortium(members, features, labels, continuous_inputs=tuple(range(8)))


def train_and_measure_auc(consortium, report_rows, first_member_factor):
    job = Job(consortium, TrainingSettings(rounds=20))
    while not job.snapshots[job.version].is_final:
        updates = job.compute_updates()
        updates[0].gradients *= first_member_factor
        job.apply_updates(updates)
    weights = np.frombuffer(job.snapshots[job.version].weights, np.float32)
    scores = [job.members[0]._data.model.compute_scores(weights, rows) for rows in report_rows]
    return compute_shares_below(*scores).mean()


def measure_attack_loss(row_counts):
    """Return the AUC that a job loses if its first member negates its gradient."""
    generator = np.random.default_rng(0)
    consortium = create_consortium(generator, row_counts)
    report_rows = draw_classes(generator, (10_000, 40_000))
    honest_auc, attacked_auc = (
        train_and_measure_auc(consortium, report_rows, factor) for factor in (1, -1)
    )
    return honest_auc - attacked_auc


def test_member_that_takes_the_sum_under_32000_rows_stays_within_the_margin():
    assert measure_attack_loss([(3400, 5000)] + [(1611, 5000)] * 19) <= 0.009


@pytest.mark.parametrize("sampling_rate", [1, 2])
@pytest.mark.parametrize("model", MODELS.values(), ids=MODELS)
def test_legitimate_row_keeps_the_share_of_an_equal_fraud_row(model, sampling_rate, monkeypatch):
    monkeypatch.setattr("fedauc.algorithms.noise.MIN_ROW_DEVIATION", 0)
    generator = np.random.default_rng(0)
    rows = draw_rows(generator)
    broadcast, mass_index = create_broadcast(model, rows), find_mass_index(model, rows)
    # Both classes have one coefficient at all scores, which is a typical fraud row's limit.
    coefficient = broadcast.sum_noise.classes[0].max_coefficient
    broadcast = broadcast._replace(
        noise=broadcast.noise._replace(dropout=0),
        tables=np.full_like(broadcast.tables, coefficient),
    )
    rows = rows[:100]
    rows[:, :-1] *= np.geomspace(0.1, 20, len(rows), dtype=np.float32)[:, None]

    def compute_shares(class_index):
        gradients = [
            compute_class_gradient(model, broadcast, class_index, row, sampling_rate, generator)[1]
            for row in rows[:, None]
        ]
        return np.abs(gradients)[:, mass_index] / (coefficient * broadcast.sum_noise.loss_scale)

    fraud_shares = compute_shares(0)
    assert np.histogram(fraud_shares, [0, 0.5, 0.9, 1.01])[0].all()
    assert compute_shares(1) == pytest.approx(fraud_shares, rel=1e-3)
