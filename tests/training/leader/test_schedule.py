import numpy as np
import pytest

from fedauc.algorithms.hyperparameters import BASIS_NETWORK, LARGE_JOB
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.training.boosting.stages import divide_rounds
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from fedauc.training.leader.schedule import (
    MIN_SHORT_MEMBER_COUNT,
    SHORT_RULES,
    create_network_schedule,
)
from fedauc.training.leader.stopping import Phase
from fedauc.training.leader.trainer import decode_trainer_state
from testing.boosted_jobs import create_rule_consortium, create_settings

MIN_DESCENT_ROUND_COUNT = 12


def count_phase_rounds(
    compute_auc, is_warm_start=False, is_short=False, screened_rounds=(), slow_share=0.0, **settings
):
    """Return the job's round count in each phase. `compute_auc` takes the phases so far."""
    network_settings = divide_rounds(TrainingSettings(**settings), False).network_settings
    schedule = create_network_schedule(network_settings, MIN_DESCENT_ROUND_COUNT, 6, is_warm_start)
    if is_short:
        schedule.shorten_stage(MIN_SHORT_MEMBER_COUNT)
    phases, waits = [], []
    while True:
        phases.append(schedule.get_phase())
        waits.append(schedule.is_waiting_round())
        schedule.record_accepted_share(0.8 if len(phases) in screened_rounds else 1)
        if schedule.record_round(compute_auc(phases), slow_share * (not waits[-1])):
            assert waits == sorted(waits) and (all(waits[-2:]) or not slow_share)
            return [phases.count(phase) for phase in Phase]


def compute_saturating_auc(phases):
    return 0.01 * min(len(phases), 10)


@pytest.mark.parametrize(
    ("settings", "expected_counts"),
    [
        ({}, [17, 6, 4]),
        ({"is_warm_start": True}, [0, 13, 4]),
        ({"rounds": 2}, [2, 0, 0]),
        ({"rounds": 90}, [60, 15, 15]),
        ({"rounds": 90, "is_warm_start": True}, [0, 75, 15]),
        ({"min_rounds": 42}, [42, 6, 4]),
        ({"min_rounds": 500}, [492, 4, 4]),
    ],
)
def test_job_with_slow_members_ends_with_consecutive_waiting_rounds(settings, expected_counts):
    assert count_phase_rounds(compute_saturating_auc, slow_share=0.1, **settings) == expected_counts


def test_job_without_absent_members_has_no_waiting_round():
    assert count_phase_rounds(compute_saturating_auc) == [17, 6, 0]


def test_job_without_a_plateau_ends_at_its_limit():
    assert count_phase_rounds(lambda phases: 0.001 * len(phases), slow_share=0.1) == [192, 4, 4]


def test_job_continues_while_slow_members_raise_the_auc():
    def compute_auc(phases):
        return 0.001 * min(phases.count(Phase.WAITING), 12)

    assert count_phase_rounds(compute_auc, slow_share=0.1)[-1] == 13


@pytest.mark.parametrize("seed", range(5))
def test_short_stage_ends_a_saturating_descent_sooner(seed):
    gain, exponent = np.random.default_rng(seed).uniform((0.03, 0.5), (0.1, 1))
    full, short = (
        count_phase_rounds(lambda phases: -gain * len(phases) ** -exponent, is_short=is_short)
        for is_short in (False, True)
    )
    assert short[0] < full[0] and sum(short) < sum(full)


def test_short_stage_continues_while_it_gains_and_until_min_rounds():
    assert sum(count_phase_rounds(lambda phases: 0.01 * min(len(phases), 30), is_short=True)) > 30
    assert sum(count_phase_rounds(compute_saturating_auc, is_short=True, min_rounds=42)) >= 42


@pytest.mark.parametrize(("screened_rounds", "is_full"), [((4, 6), False), ((5, 6), True)])
def test_two_consecutive_screened_rounds_resume_a_short_descent(screened_rounds, is_full):
    counts = count_phase_rounds(lambda _: 0.9, is_short=True, screened_rounds=screened_rounds)
    assert (counts[Phase.DESCENT] > MIN_DESCENT_ROUND_COUNT) == is_full


def test_screened_stage_regains_its_whole_regularization():
    schedule = create_network_schedule(TrainingSettings(), MIN_DESCENT_ROUND_COUNT, 6, False)
    schedule.shorten_stage(MIN_SHORT_MEMBER_COUNT)
    factors = []
    for _ in range(2):
        schedule.record_accepted_share(0.8)
        factors.append(schedule.get_regularization_factor())
    assert factors[0] < factors[1] == 1


def is_short_stage(consortium, **settings):
    plan, chunks = consortium.create_job(create_settings(**settings))
    snapshot = TrainingEngine().create_initial_snapshot(plan, None, chunks)
    return decode_trainer_state(snapshot.state).learner.schedule.rules == SHORT_RULES


def test_only_automatic_rules_on_all_columns_replace_rounds_of_a_large_job(monkeypatch):
    consortium = create_rule_consortium()
    monkeypatch.setattr("fedauc.training.engine.select_hyperparameters", lambda *_: LARGE_JOB)
    assert not is_short_stage(consortium)
    monkeypatch.setattr("fedauc.training.leader.schedule.MIN_SHORT_MEMBER_COUNT", 2)
    assert is_short_stage(consortium)
    for settings in {"boosting_rounds": 0}, {"boosting_rounds": 200}, {"objective": "pairwise"}:
        assert not is_short_stage(consortium, **settings)
    with monkeypatch.context() as patch:
        patch.setattr("fedauc.training.engine.select_hyperparameters", lambda *_: BASIS_NETWORK)
        assert not is_short_stage(consortium)
    features = tuple(NumericFeature(name, (0, 1), (0, 1)) for name in "abcdefgh")
    consortium.spec = FeatureSpec(features, optional_columns=("a",))
    assert not is_short_stage(consortium)
