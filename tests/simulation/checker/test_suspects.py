"""The checker's rules for suspects, omitted terms and closed classes."""

import itertools

import numpy as np
import pytest

from fedauc.simulation.checker.history import check_history
from fedauc.simulation.recording import RecordedSession, Recorder
from fedauc.training.contract.interface import Validation
from fedauc.training.leader.participation import Participation
from fedauc.training.local import MemberTrainer
from tests.rounds.harness import System
from tests.rounds.job_steps import set_ceilings
from tests.simulation.checker.support import ROW_COUNTS, record_history

REMAINDER_ROW_COUNTS = [*ROW_COUNTS[:5], (40, 100)]  # Member 3 has the only small fraud batch.


def make_suspect_in_first_round(monkeypatch, member_index):
    record_suspects, round_indexes = Participation.record_suspects, itertools.count()
    monkeypatch.setattr(
        Participation,
        "record_suspects",
        lambda self, indexes, multipliers: record_suspects(
            self, indexes, multipliers * ((indexes != member_index) | bool(next(round_indexes)))
        ),
    )


@pytest.mark.parametrize("has_reference", [True, False])
def test_remainder_may_be_left_out_only_for_a_suspect(monkeypatch, has_reference):
    round_indexes = itertools.count()
    monkeypatch.setattr(
        Participation,
        "find_suspects",
        lambda _, indexes: (indexes == 3) & bool(next(round_indexes)),
    )
    history = record_history(REMAINDER_ROW_COUNTS)
    validation = Validation(
        auc=0.9, selected_version=0, is_step_rejected=False, reference_positive_count=100
    )
    for version in range(1, 5) if has_reference else ():
        history.replace_snapshot(history.find_record(version=version), validation=validation)
    assert "coefficients: version 2 lowers a weight without a cause" in history.list_violations()


def test_suspect_needs_a_cause(monkeypatch):
    make_suspect_in_first_round(monkeypatch, 3)
    history = record_history(REMAINDER_ROW_COUNTS)
    assert history.find_record(version=4).masking.levels[6] == 0
    expected = "coefficients: version 1 has the suspects [3] without a cause"
    assert history.list_violations() == [expected]


@pytest.mark.parametrize("rule_count", [None, 0])
def test_norm_of_a_boosting_sum_can_make_all_members_suspects(rule_count):
    history, suspects = record_history(), list(range(len(ROW_COUNTS)))
    validation = Validation(
        auc=0.9, selected_version=0, is_step_rejected=False, reference_positive_count=100
    )
    record = history.find_record(version=1)
    history.replace_snapshot(
        record, validation=validation, suspects=suspects, rule_count=rule_count
    )
    violation = f"coefficients: version 1 has the suspects {suspects} without a cause"
    assert (violation in history.list_violations()) == (rule_count is None)


def test_member_without_weight_must_become_a_suspect():
    history, multipliers = record_history(), bytes([16, 16, 16, 1, 16, 16])
    history.replace_snapshot(history.find_record(version=1), multipliers=multipliers)
    assert "coefficients: version 1 lacks the suspects [3]" in history.list_violations()


def test_remainder_of_a_suspect_must_be_left_out():
    history = record_history(REMAINDER_ROW_COUNTS)
    history.replace_snapshot(history.find_record(version=1), suspects=[3])
    assert "coefficients: version 4 has a term that must be left out" in history.list_violations()


@pytest.mark.parametrize(("fraud_row_count", "is_minor"), [(1, True), (20, False)])
def test_only_a_minor_term_may_be_left_out_alone(monkeypatch, fraud_row_count, is_minor):
    make_suspect_in_first_round(monkeypatch, 3)
    monkeypatch.setattr("fedauc.masking.plan.MAX_MINOR_SHARE_RATIO", 1)
    row_counts = [(400, 100), (25, 200), (25, 300), (fraud_row_count, 200), (0, 400), (40, 100)]
    history = record_history(row_counts, sum_noise=0.0)
    assert history.find_record(version=4).masking.levels[6] == 0
    assert (len(history.list_violations()) == 1) == is_minor


@pytest.mark.parametrize("ratio", [9, 1000])
def test_dominated_sum_of_a_prompt_round_must_stay_closed(monkeypatch, ratio):
    """Member 5 misses version 2."""
    monkeypatch.setattr("fedauc.training.leader.participation.DOMINANCE_RATIO", ratio)
    history = record_history([(400, 100), *[(2, 100)] * 4, (300, 100)], sum_noise=0.0)
    expected = "coefficients: version 2 opens a sum that one member dominates"
    assert (expected in history.list_violations()) == (ratio > 9)
    assert bool(history.list_violations()) == (ratio > 9)


@pytest.mark.parametrize("seed", [*range(6), 127])  # 127 has a weight limit of exactly 137.
def test_job_with_small_hostile_and_absent_members_has_no_violation(monkeypatch, seed):
    generator, events, payloads = np.random.default_rng(seed), [], []
    row_counts = generator.lognormal([2.5, 4.5], 1.5, (9, 2)).astype(int).clip(0, 600)
    factors = generator.choice([1, -1, 50], (9, 2), p=[0.8, 0.1, 0.1]).astype(np.float32)
    compute_update = MemberTrainer.compute_update

    def compute_hostile_update(trainer, broadcast, version):
        update = compute_update(trainer, broadcast, version)
        if version % 5 < 2:
            update.gradients[:] *= factors[trainer._data.plan.member_index, :, None]
        return update

    def store_payload(payload):
        payloads.append(payload)
        return "", len(payloads) - 1, len(payload)

    monkeypatch.setattr(MemberTrainer, "compute_update", compute_hostile_update)
    recorder = Recorder(events.append, itertools.count().__next__, store_payload)
    system = System(list(map(tuple, row_counts.tolist())))
    if seed % 2:
        set_ceilings(system, None)
    for member in system.members:
        member.disconnect()
        member.session = RecordedSession(
            member.name,
            lambda _, data, member=member: member.send(data),
            recorder,
            **system.session_options,
        )
        member.connect()
    system.start_job(rounds=16, quorum_weight_fraction=0.1, sum_noise=float(seed % 3 > 0))
    for _ in range(14):
        indexes = generator.permutation(9)[generator.integers(3) :].tolist()
        system.send_updates([i for i in indexes if system.members[i].session.get_task()])
        system.run_until_idle(1)
    assert system.list_records()
    assert check_history(events, system.log.entries, lambda location: payloads[location[1]]) == []
