import dataclasses

import numpy as np
import pytest

from fedauc.algorithms.hyperparameters import LARGE_JOB
from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.training.engine import TrainingEngine
from fedauc.training.leader.participation import Participation
from fedauc.training.leader.round_cost import MAX_COST_RATIO, compute_cost_ratio
from fedauc.training.leader.trainer import RoundTrainer, decode_trainer_state
from fedauc.trees.growth_rates import FRAUD_ROW_COUNTS
from fedauc.trees.selection import finish_ensemble
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.boosting import create_rule_ensemble
from testing.in_process import run_rounds

MEMBER_COUNT, LONG_NETWORK = 100, ModelSettings(unit_count=512)


def create_participation(absent_count=0, lowered_count=0, ceilings=(15_000, 75_000)):
    participation = Participation([ceilings] * MEMBER_COUNT, b"")
    indexes = np.arange(absent_count, MEMBER_COUNT)
    participation.record_updates(indexes, np.tile([10_000, 50_000], (len(indexes), 1)))
    participation.record_multipliers(indexes[:lowered_count], np.zeros(lowered_count))
    return participation


def test_ratio_rises_with_the_fraud_rows_from_1_to_the_length_ratio():
    row_counts = [0, *np.geomspace(*FRAUD_ROW_COUNTS, 20), 1e9]
    ratios = [compute_cost_ratio(3, count, create_participation()) for count in row_counts]
    assert ratios == sorted(ratios) and ratios[:2] + ratios[-2:] == pytest.approx([1, 1, 3, 3])


@pytest.mark.parametrize(
    ("changes", "expected_ratio"),
    [
        ({"absent_count": 1}, 3),
        ({"absent_count": 3}, 1),
        ({"absent_count": 1, "ceilings": None}, 1),
        ({"lowered_count": 9}, 3),
        ({"lowered_count": 11}, 1),
    ],
)
def test_ratio_is_1_while_many_rows_are_absent_or_lowered(changes, expected_ratio):
    assert compute_cost_ratio(3, 1e6, create_participation(**changes)) == expected_ratio


def get_length_ratio(consortium, **settings):
    plan, chunks = consortium.create_job(create_settings(**{"model": LONG_NETWORK} | settings))
    snapshot = TrainingEngine().create_initial_snapshot(plan, None, chunks)
    return decode_trainer_state(snapshot.state).learner.schedule.length_ratio


def test_only_automatic_rules_on_all_columns_replace_rounds_of_a_large_job(monkeypatch):
    consortium = create_rule_consortium()
    assert get_length_ratio(consortium) == 1
    monkeypatch.setattr("fedauc.training.engine.select_hyperparameters", lambda *_: LARGE_JOB)
    assert 1 < get_length_ratio(consortium) <= MAX_COST_RATIO
    for settings in {"boosting_rounds": 0}, {"boosting_rounds": 200}, {"objective": "pairwise"}:
        assert get_length_ratio(consortium, **settings) == 1
    features = tuple(NumericFeature(name, (0, 1), (0, 1)) for name in "abcdefgh")
    spec = FeatureSpec(features, optional_columns=("a",))
    assert get_length_ratio(dataclasses.replace(consortium, spec=spec)) == 1


def count_network_rounds(fraud_row_count, monkeypatch, **options):
    monkeypatch.setattr("fedauc.training.engine.select_hyperparameters", lambda *_: LARGE_JOB)
    monkeypatch.setattr("fedauc.training.leader.round_cost.MAX_LENGTH", 1)
    monkeypatch.setattr(RoundTrainer, "_count_rare_rows", lambda _: fraud_row_count)
    consortium = create_rule_consortium([(200, 600)] * 4)
    settings = create_settings(positive_batch_rows=800, negative_batch_rows=2400)
    results = run_rounds(consortium, settings, evaluation_interval=1000, **options)
    return next(result.version for result in results if result.increments)


def test_job_with_many_fraud_rows_starts_its_rules_sooner(monkeypatch):
    small, large = (count_network_rounds(count, monkeypatch) for count in FRAUD_ROW_COUNTS)
    assert large <= small - 5
    assert count_network_rounds(FRAUD_ROW_COUNTS[1], monkeypatch, slow_members={3}) >= large + 5


def test_ratio_divides_the_networks_share_of_the_final_blend():
    ensemble = create_rule_ensemble(round_count=5)
    plain, costly = (finish_ensemble(ensemble, None, None, cost_ratio=ratio) for ratio in (1, 4))
    assert costly.values == pytest.approx(plain.values * 0.975 / 0.9)
