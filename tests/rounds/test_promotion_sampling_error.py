"""Sampling error does not refuse a model that ranks the same rows as its parent does."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.comparison import Estimate
from fedauc.algorithms.factory import create_spec_model
from fedauc.training.equivalent_weights import has_equivalent_weights
from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import report_data
from tests.rounds.test_promotion import (
    ROW_COUNTS,
    finish_with_promotion,
    review_with_member_aucs,
    start_job,
)


def run_job(system, first_member_digest="old", **settings):
    start_job(system, **settings)
    for member in system.members:
        report_data(member, data_digest="old" if member.index else first_member_digest)
    finish_with_promotion(system)


@pytest.fixture
def system(monkeypatch):
    run_job(system := System(ROW_COUNTS))
    difference = Estimate(0, 0.001, -0.002, 0.002)
    monkeypatch.setattr("fedauc.rounds.promotion.compare_auc", lambda *scores: difference)
    return system


def is_promoted(system, monkeypatch, member_auc=0.815):
    aucs = [0.83 if record.job_id == 1 else member_auc for record in system.list_records()]
    promotion = review_with_member_aucs(system, monkeypatch, aucs, auc=0.7)
    assert promotion.is_promoted or "the AUC fell" in promotion.reason
    return promotion.is_promoted


@pytest.mark.parametrize(
    ("digest", "member_auc", "expected"),
    [("old", 0.815, True), ("old", 0.78, False), ("new", 0.815, False), ("", 0.815, False)],
)
def test_sampling_error_is_tolerated_only_on_unchanged_files(
    system, monkeypatch, digest, member_auc, expected
):
    run_job(system, digest, warm_start_version=4, rounds=3, learning_rate=0.01)
    assert is_promoted(system, monkeypatch, member_auc) == expected


def test_files_that_changed_in_a_trial_are_not_those_of_the_promoted_version(system, monkeypatch):
    run_job(system, "new", promote=False)
    run_job(system, "new", warm_start_version=4, rounds=3, learning_rate=0.01)
    assert not is_promoted(system, monkeypatch)


def test_sampling_error_is_not_tolerated_for_other_weights(system, monkeypatch):
    run_job(system, warm_start_version=4, rounds=3, learning_rate=0.01)
    monkeypatch.setattr("fedauc.rounds.promotion.has_equivalent_weights", lambda *_: False)
    assert not is_promoted(system, monkeypatch)


@pytest.mark.parametrize("is_constant", [False, True])
def test_weights_that_lose_an_input_are_not_equivalent(system, is_constant):
    job = system.coordinator.archive.read_job(system.coordinator.state.jobs[0])
    rows = np.frombuffer(job.plan.probe_rows, np.float32).reshape(-1, job.plan.input_width).copy()
    rows[:, 0] *= not is_constant
    plan = replace(job.plan, probe_rows=rows.tobytes())
    weights = system.list_records()[-1].snapshot.weights
    is_kept = create_spec_model(job.model_settings, job.feature_spec).input_indexes != 0
    assert has_equivalent_weights(plan, weights, weights)
    reduced_weights = np.frombuffer(weights, np.float32) * is_kept
    assert not has_equivalent_weights(plan, weights, reduced_weights.tobytes())
