"""A fold's counts are opened with one set of members and weights, whatever restarts."""

import numpy as np
import pytest

from fedauc.masking.plan import SumPlan
from fedauc.training.engine import TrainingEngine
from fedauc.trees.columns import FOLD_COUNT
from tests.rounds.counting_job import ALL_MEMBERS, LARGE_MEMBERS, SMALL_MEMBERS, CountingJob
from tests.training.regional_merchants import (
    create_counting_consortium,
)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return create_counting_consortium(tmp_path_factory.mktemp("regions"))


@pytest.fixture
def job(consortium, monkeypatch):
    return CountingJob(consortium, monkeypatch)


@pytest.mark.parametrize("first_members", [ALL_MEMBERS, ALL_MEMBERS[:-1]])
def test_repeated_count_has_the_members_of_the_lost_sum(job, first_members):
    job.run_round(first_members, loses_version=True)
    job.run_round(ALL_MEMBERS)
    assert job.openings == {0: [first_members] * 2}
    assert job.get_fold_index() == 1


def test_repeated_count_stays_closed_until_a_member_returns(job):
    job.run_round(ALL_MEMBERS, loses_version=True)
    job.run_round(ALL_MEMBERS[:-1])
    job.run_round(ALL_MEMBERS)
    assert job.openings == {0: [ALL_MEMBERS] * 2}


def test_fold_is_skipped_if_a_member_of_its_lost_sum_stays_absent(job):
    job.run_round(ALL_MEMBERS, loses_version=True)
    result = job.finish_job(ALL_MEMBERS[:-1])
    assert job.openings == {0: [ALL_MEMBERS], 1: [ALL_MEMBERS[:-1]], 2: [ALL_MEMBERS[:-1]]}
    assert result.holdout_auc > 0.84  # The best possible is 0.875.


def test_sum_stays_closed_until_its_members_are_committed(job):
    job.system.log.has_majority = False
    job.run_round(ALL_MEMBERS)
    assert not job.openings


@pytest.mark.parametrize("seed", range(4))
def test_each_fold_has_one_member_set_after_random_restarts_and_absences(job, seed):
    generator = np.random.default_rng(seed)
    for _ in range(5 * FOLD_COUNT):
        small_members = [index for index in SMALL_MEMBERS if generator.random() < 0.6]
        job.run_round([*LARGE_MEMBERS, *small_members], loses_version=generator.random() < 0.4)
    assert job.system.get_status().job.state == "running"
    assert [len(set(job.openings[index])) for index in range(FOLD_COUNT)] == [1] * FOLD_COUNT
    assert job.list_violations() == []


def run_closed_round(job, monkeypatch, loses_version=False):
    """The sum is planned as open, and the screener then finds too little noise in it."""
    with monkeypatch.context() as patch:
        patch.setattr(SumPlan, "close_unprotected_classes", lambda plan, levels: 0 * levels)
        job.run_round(ALL_MEMBERS, loses_version)


@pytest.mark.parametrize("loses_version", [False, True])
def test_sum_that_screening_closes_requires_no_member_later(job, monkeypatch, loses_version):
    run_closed_round(job, monkeypatch, loses_version)
    job.run_round(ALL_MEMBERS[:-1])
    assert job.openings == {0: [ALL_MEMBERS[:-1]]}


def test_closed_repetition_still_requires_the_members_of_the_lost_sum(job, monkeypatch):
    job.run_round(ALL_MEMBERS, loses_version=True)
    run_closed_round(job, monkeypatch)
    job.run_round(ALL_MEMBERS[:-1])
    assert job.openings == {0: [ALL_MEMBERS]}


def scale_update(update, factor):
    update.gradients[:] *= factor
    return update


def test_fold_is_skipped_if_screening_rejects_a_member_of_its_lost_sum(job, monkeypatch):
    job.run_round(ALL_MEMBERS, loses_version=True)
    member = job.system.members[-1]
    update = member.compute_update
    monkeypatch.setattr(member, "compute_update", lambda: scale_update(update(), -30))
    job.run_round(ALL_MEMBERS)
    job.run_round(ALL_MEMBERS)
    assert job.coefficients[0][-1, 0] > 0
    assert job.openings == {0: [ALL_MEMBERS]} and job.get_fold_index() == 1
    assert job.list_violations() == []


def run_screened_round(job, monkeypatch, multipliers, loses_version=False):
    screen_products = TrainingEngine.screen_products

    def replace_multipliers(*arguments):
        return np.array(multipliers), screen_products(*arguments)[1]

    with monkeypatch.context() as patch:
        patch.setattr(TrainingEngine, "screen_products", replace_multipliers)
        job.run_round(ALL_MEMBERS, loses_version)


@pytest.mark.parametrize("seed", range(3))
def test_repeated_count_has_the_weights_of_the_lost_sum(job, monkeypatch, seed):
    generator = np.random.default_rng(seed)
    for loses_version in True, True, False:
        multipliers = np.r_[generator.uniform(0.85, 1, 3), generator.uniform(0.5, 1, 2)]
        run_screened_round(job, monkeypatch, multipliers, loses_version)
    assert len(job.coefficients) == 3 and job.get_fold_index() == 1
    np.testing.assert_allclose(job.coefficients[1:], [job.coefficients[0]] * 2, rtol=1e-6)
    assert job.list_violations() == []


def test_member_without_weight_in_the_lost_sum_gets_none_in_its_repetition(job, monkeypatch):
    run_screened_round(job, monkeypatch, [1, 1, 1, 1, 0], loses_version=True)
    job.run_round(ALL_MEMBERS)
    assert job.get_fold_index() == 1 and not job.coefficients[1][-1].any()


def test_repetition_stays_closed_if_a_batch_has_another_scale(job, monkeypatch):
    job.run_round(ALL_MEMBERS, loses_version=True)
    member = job.system.members[-1]
    compute_update = member.compute_update

    def compute_smaller_batch():
        update = compute_update()
        update.batch_sizes = 40, 40
        update.score_codes = tuple(codes[:40] for codes in update.score_codes)
        return update

    monkeypatch.setattr(member, "compute_update", compute_smaller_batch)
    job.run_round(ALL_MEMBERS)
    assert job.openings == {0: [ALL_MEMBERS]} and job.get_fold_index() == 0
