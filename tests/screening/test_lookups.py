"""Hostile members' effect on lookup weights. Two members of 40 have a tenth of the rows."""

import numpy as np
import pytest

from fedauc.algorithms.lookup import LOOKUP_SCALE
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.screening.lookups import compute_pull_factors
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.hostile_members import create_hostile_factory
from testing.in_process import Consortium, run_rounds
from tests.screening.support import SETTINGS

HOSTILE_MEMBERS = 0, 1


def create_table(
    merchant_count,
    indicator_count=0,
    fraud_counts=(4000,) * 2 + (2000,) * 38,
    holdout_fraud_count=10_000,
    number_count=3,
):
    """All merchants are equally frequent in both classes."""
    generator = np.random.default_rng(0)

    def draw_rows(row_count, is_fraud):
        merchants = generator.integers(merchant_count, size=row_count)
        numbers = generator.normal(0.7 * is_fraud, 1, (row_count, number_count))
        indicators = merchants[:, None] == np.arange(indicator_count)
        return np.float32(np.c_[numbers, indicators, merchants * LOOKUP_INPUT_UNIT])

    members = [
        MemberRows(draw_rows(count, True), draw_rows(2 * count, False), (count, 2 * count))
        for count in fraud_counts
    ]
    parts = draw_rows(holdout_fraud_count, True), draw_rows(2 * holdout_fraud_count, False)
    features, lookup_inputs = np.vstack(parts), ((number_count + indicator_count, merchant_count),)
    labels = np.arange(len(features)) < holdout_fraud_count
    return Consortium(members, features, labels, None, tuple(range(number_count)), lookup_inputs)


def run_job(table, attacks, **settings):
    create_trainer = create_hostile_factory(table, HOSTILE_MEMBERS, attacks)
    settings = TrainingSettings(model=SETTINGS["model"], rounds=12, **settings)
    return list(run_rounds(table, settings, create_trainer=create_trainer, evaluation_interval=100))


def get_multipliers(results):
    return np.array([list(result.snapshot.multipliers) for result in results]) / 16


@pytest.fixture(scope="module")
def table():
    return create_table(16_000)


@pytest.fixture(scope="module")
def honest_results(table):
    return run_job(table, [])


def test_honest_members_keep_their_weight_with_many_lookup_weights(honest_results):
    assert get_multipliers(honest_results).mean() > 0.99


@pytest.mark.parametrize("seed", range(6))
def test_privacy_noise_of_a_small_consortium_is_no_pull(seed, monkeypatch):
    generator, factors = np.random.default_rng(seed), []

    def record_factors(cohort):
        assert cohort.reference.pull_deviations
        factors.append(compute_pull_factors(cohort))
        return factors[-1]

    monkeypatch.setattr("fedauc.screening.norm.compute_pull_factors", record_factors)
    table = create_table(
        int(generator.integers(2, 6)),
        fraud_counts=generator.integers(40, 400, generator.integers(4, 13)).tolist(),
        holdout_fraud_count=int(generator.choice([200, 400, 2000])),
        number_count=20,
    )
    # The weights of empty buckets follow the noise, and no reference row confirms them.
    table.lookup_inputs = ((20, int(generator.choice([512, 2048]))),)
    list(run_rounds(table, TrainingSettings(rounds=8, seed=seed), evaluation_interval=100))
    assert np.concatenate(factors).mean() > 0.99


def test_pull_is_limited_in_sums_with_noise_and_with_a_small_reference():
    table = create_table(4000, fraud_counts=(400,) * 2 + (200,) * 38, holdout_fraud_count=600)
    multipliers = get_multipliers(run_job(table, ["lookup_injection", "count_inflation"]))
    assert multipliers[6:, HOSTILE_MEMBERS].mean() < 0.6
    assert multipliers[:, len(HOSTILE_MEMBERS) :].mean() > 0.99


@pytest.mark.parametrize(
    "attack", ["lookup_noise@4", "lookup_injection", "padded_lookup_injection", "lookup_reversal@4"]
)
def test_offsets_on_many_lookup_weights_stay_within_the_margin(table, honest_results, attack):
    results = run_job(table, [attack, "count_inflation"])
    assert results[-1].metrics.auc >= honest_results[-1].metrics.auc - 0.009
    assert get_multipliers(results)[6:, HOSTILE_MEMBERS].mean() < 0.5


def test_false_gradient_of_a_value_with_an_indicator_gives_a_bounded_weight():
    """The indicator cancels the weight, so only the penalty opposes the offset."""
    attacks, screening = ["lookup_noise@2", "count_inflation"], ScreeningSettings(enabled=False)
    results = run_job(create_table(64, indicator_count=64), attacks, screening=screening)
    lookup_weights = np.frombuffer(results[-1].snapshot.weights, np.float32)[-64:]
    assert LOOKUP_SCALE * abs(lookup_weights).mean() < 0.8


@pytest.mark.parametrize("holdout_fraud_count", [500, 10_000])
def test_weight_of_a_merchant_without_fraud_in_the_reference_is_bounded(holdout_fraud_count):
    table = create_table(16_000, holdout_fraud_count=holdout_fraud_count)
    attacks, screening = ["lookup_injection", "count_inflation"], ScreeningSettings(enabled=False)
    results = run_job(table, attacks, screening=screening)
    lookup_weights = np.frombuffer(results[-1].snapshot.weights, np.float32)[-16_000:]
    fraud_merchants = table.holdout_features[table.holdout_labels, -1] / LOOKUP_INPUT_UNIT
    assert 2 < LOOKUP_SCALE * np.delete(lookup_weights, fraud_merchants.astype(int)).max() < 2.4
