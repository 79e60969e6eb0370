"""The history of the promoted version decides whether the next job may start warm from it."""

import dataclasses

import msgspec
import pytest

from fedauc.rounds.state import warm_start_chain
from fedauc.rounds.state.records import CertificatesRevoked
from fedauc.screening.interface import Finding
from fedauc.screening.leader import LeaderScreening
from tests.rounds.harness import System
from tests.rounds.promotions import LABELS, ROW_COUNTS, promote_version, run_job


@pytest.fixture
def system():
    system = System(ROW_COUNTS)
    assert run_job(system, range(9)).is_promoted
    return system


def get_cause(system):
    return system.coordinator.get_model().state.create_summary().cold_start_cause


def run_warm_job(system, member_indexes=range(9), **options):
    version = system.coordinator.get_model().state.promoted_version
    return run_job(system, member_indexes, warm_start_version=version, **options)


def revoke_member(system, member_index):
    system.coordinator.propose_record(CertificatesRevoked([member_index + 1]))
    system.run_until_idle()


def test_chain_ends_at_its_maximum_length(system, monkeypatch):
    monkeypatch.setattr(warm_start_chain, "MAX_WARM_START_COUNT", 2)
    for _ in range(2):
        assert not get_cause(system)
        assert run_warm_job(system).is_promoted
    assert get_cause(system) == "ends a chain of 2 warm starts"
    assert run_job(system).is_promoted and not get_cause(system)
    promote_version(system, 12, "rollback")
    assert get_cause(system) == "ends a chain of 2 warm starts"


def test_revocation_counts_until_a_cold_start_without_that_member(system):
    revoke_member(system, 9)
    assert not get_cause(system), "that member has trained no version"
    revoke_member(system, 8)
    assert "bank_8, which has been revoked" in get_cause(system)
    assert run_warm_job(system, range(8)).is_promoted
    assert "bank_8" in get_cause(system)
    assert run_job(system, range(8)).is_promoted and not get_cause(system)


@pytest.mark.parametrize("is_promoted", [False, True])
def test_exclusion_in_a_warm_start_causes_one_cold_start(system, monkeypatch, is_promoted):
    create_decision = LeaderScreening.create_decision
    findings = [Finding(3, "excluded", "its labels are reversed")]
    monkeypatch.setattr(
        LeaderScreening,
        "create_decision",
        lambda *arguments: dataclasses.replace(create_decision(*arguments), findings=findings),
    )
    run_warm_job(system, **({} if is_promoted else {"baseline_scores": LABELS}))
    assert get_cause(system) == "was trained by bank_3, which job 2 excluded"
    assert run_job(system).is_promoted and not get_cause(system)


def test_warm_start_that_is_worse_than_its_parent_causes_a_cold_start(system):
    run_warm_job(system, baseline_scores=LABELS, promote=False)
    assert not get_cause(system), "a trial has no effect"
    assert run_warm_job(system, baseline_scores=LABELS).is_worse
    assert get_cause(system) == "was not improved by its warm start, job 3"


def test_refusal_for_an_absent_holder_keeps_the_chain(system):
    assert run_warm_job(system, range(1, 9)).absent_members
    assert not get_cause(system)


@pytest.mark.parametrize("has_new_data", [False, True])
def test_unchanged_model_causes_a_cold_start_only_after_new_rows(system, has_new_data):
    run_warm_job(system, baseline_scores=LABELS)
    jobs, replace = system.coordinator.get_model().state.jobs, msgspec.structs.replace
    promotion = replace(jobs[-1].promotion, is_worse=False, is_unchanged=True)
    jobs[-1] = replace(jobs[-1], promotion=promotion, is_new_data_expected=has_new_data)
    assert bool(get_cause(system)) == has_new_data
