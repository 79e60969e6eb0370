"""Weights of fraud rows change the model, but stay within the bounds for which noise is sized."""

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract import fraud_weights
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.training.contract.fraud_weights import (
    compute_row_factors,
    draw_priorities,
    request_weight_ratio,
    select_weight_ratio,
)
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from fedauc.training.member.batches import select_batch_indexes
from testing.in_process import Consortium, run_rounds

MEMBER_COUNT, FRAUD_COUNT, RECENT_COUNT, RATIO = 4, 2000, 100, 4
SETTINGS = TrainingSettings(rounds=24, boosting_rounds=10)


def draw_weights(generator):
    size, spread = generator.integers(1, 3000), generator.uniform(0, 2)
    return generator.lognormal(0, spread, size).clip(1, 20).astype(np.float32)


@pytest.mark.parametrize("ratio", [1, 2, 8])
def test_no_row_factor_exceeds_the_ratio_times_the_mean(ratio):
    for seed in range(50):
        weights = draw_weights(np.random.default_rng(seed))
        factors = compute_row_factors(weights, ratio)
        assert factors.max() == pytest.approx(1) and ratio * factors.mean() > 1 - 1e-5
        descending = factors[np.argsort(-weights, kind="stable")]
        assert (np.diff(descending) < 1e-5).all() and descending[-1] > 0
        if weights.max() <= ratio * weights.mean():
            assert factors == pytest.approx(weights / weights.max(), rel=1e-4)


def test_batches_follow_the_weights_and_repeat_no_row():
    generator, counts = np.random.default_rng(0), np.zeros(2000)
    factors = np.repeat(np.float32([0.05, 0.25, 1]), [1500, 400, 100])
    rows = generator.random((2000, 2), np.float32)
    for round_index in range(200):
        priorities = draw_priorities(factors, generator)
        indexes = select_batch_indexes(rows, 275, 32, round_index, None, priorities=priorities)
        assert len(set(indexes)) == 275
        counts[indexes] += 1 / 200
    means = [part.mean() for part in np.split(counts, [1500, 1900])]
    assert means == pytest.approx([0.05, 0.25, 1], rel=0.05)


def test_short_delays_request_a_low_ratio():
    def request_ratio(maturities):
        weights = np.repeat(1 / maturities.clip(0.05), (100 * maturities).astype(int))
        return request_weight_ratio(weights.astype(np.float32))

    assert request_weight_ratio(None) == request_ratio(np.ones(60)) == 1
    assert request_ratio(1 - 0.6 ** np.arange(1, 61)) <= 2
    assert request_ratio(np.interp(np.arange(60), [5, 45], [0, 1])) >= 4


def test_minority_cannot_raise_the_ratio_and_few_rows_limit_it():
    counts = np.array([5e4, 3e4, 2e4])
    assert select_weight_ratio(np.array([1, 1, 65_535]), counts, 1e5) == 1
    assert select_weight_ratio(np.array([6, 6, 0]), counts, 1e5) == 6
    assert (
        select_weight_ratio(np.array([99, 99, 99]), counts, 1e9) == fraud_weights.MAX_WEIGHT_RATIO
    )
    assert select_weight_ratio(np.array([6, 6, 6]), counts / 20, 5e3) == 1


def create_consortium(late_count):
    """The few recent fraud rows have the second pattern, which the held-out table lacks."""
    generator = np.random.default_rng(0)

    def draw_rows(row_count, shift=(0, 0)):
        return generator.standard_normal((row_count, 2), np.float32) + np.float32(shift)

    weights = np.repeat(np.float32([20, 1]), [RECENT_COUNT, FRAUD_COUNT - RECENT_COUNT])
    members = []
    for index in range(MEMBER_COUNT):
        fraud = np.vstack(
            [draw_rows(RECENT_COUNT, (0, 2)), draw_rows(FRAUD_COUNT - RECENT_COUNT, (2, 0))]
        )
        counts = FRAUD_COUNT, 4000
        members.append(
            MemberRows(fraud, draw_rows(4000), counts, weights if index < late_count else None)
        )
    features = np.vstack([draw_rows(400, (2, 0)), draw_rows(4000)])
    return (
        Consortium(members, features, np.arange(4400) < 400),
        draw_rows(1000, (0, 2)),
        draw_rows(1000),
    )


def run_job(late_count, monkeypatch):
    """Return the results, the members' updates, and the AUC on the recent pattern."""
    monkeypatch.setattr(
        fraud_weights, "ROWS_PER_SQUARED_RATIO", MEMBER_COUNT * FRAUD_COUNT / RATIO**2
    )
    (consortium, *test_rows), updates = create_consortium(late_count), []

    class Recorder:
        def __init__(self, plan, rows):
            self.trainer = create_local_trainer(plan, rows, noise_seed=0)

        def compute_update(self, *arguments):
            updates.append(self.trainer.compute_update(*arguments))
            return updates[-1]

    options = {"create_trainer": Recorder, "resumes": True, "includes_attempts": True}
    results = list(run_rounds(consortium, SETTINGS, **options))
    network = create_model(SETTINGS.model, 2, (), ())
    fraud, legitimate = (results[-2].compute_scores(network, rows) for rows in test_rows)
    return results, updates, np.mean(fraud[:, None] > legitimate)


def test_late_majority_gets_smaller_batches_more_noise_and_its_recent_pattern(monkeypatch):
    (prompt, prompt_updates, prompt_auc), (late, updates, auc) = (
        run_job(late_count, monkeypatch) for late_count in (1, 3)
    )
    assert {update.batch_sizes[0] for update in prompt_updates[MEMBER_COUNT:]} == {FRAUD_COUNT}
    assert {update.batch_sizes[0] for update in updates[MEMBER_COUNT:]} == {FRAUD_COUNT // RATIO}
    assert {update.row_counts[0] for update in updates} == {FRAUD_COUNT}
    for result in late:  # No sum stays closed, and no member loses weight.
        shares = np.frombuffer(result.snapshot.coefficients, np.float32)
        assert shares == pytest.approx(1 / MEMBER_COUNT)
    deviations = [
        decode_boosting_broadcast(
            results[-3].snapshot.broadcast
        ).sum_noise.compute_unit_deviations()[0]
        for results in (prompt, late)
    ]
    assert deviations[1] >= RATIO * deviations[0]
    assert auc > prompt_auc + 0.03
