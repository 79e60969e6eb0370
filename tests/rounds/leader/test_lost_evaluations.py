"""No two opened sums of the same weights differ by one member, whatever ends an evaluation."""

from itertools import combinations

import numpy as np
import pytest

from tests.rounds.leader.interrupted_evaluations import ALL_MEMBERS, Evaluations


@pytest.fixture
def evaluations(monkeypatch):
    return Evaluations(monkeypatch)


@pytest.mark.parametrize("interruption", ["restart", "cancellation"])
def test_sum_without_one_member_of_a_lost_sum_stays_closed(evaluations, interruption):
    evaluations.count_rows(ALL_MEMBERS, interruption)
    job = evaluations.count_rows(ALL_MEMBERS - {5})
    assert evaluations.openings == [ALL_MEMBERS]
    assert "an unreported count of job 2 by only 50 fraud rows (bank_5)" in job.reason
    assert evaluations.count_rows(ALL_MEMBERS).state == "finished"


def test_repetition_leaves_out_a_member_that_the_lost_sum_lacked(evaluations):
    evaluations.count_rows(ALL_MEMBERS - {5}, "restart")
    assert evaluations.count_rows(ALL_MEMBERS).state == "finished"
    assert all(members == ALL_MEMBERS - {5} for members in evaluations.openings)


def test_sum_stays_closed_until_its_row_counts_are_committed(evaluations):
    evaluations.submit_unless_running()
    evaluations.system.log.has_majority = False
    evaluations.count_rows(ALL_MEMBERS)
    assert evaluations.openings == []


def test_state_keeps_no_announcement_that_has_a_result(evaluations):
    evaluations.count_rows(ALL_MEMBERS, "restart")
    assert evaluations.count_rows(ALL_MEMBERS).state == "finished"
    assert evaluations.system.coordinator.get_model().state.announcement_indexes == {}


@pytest.mark.parametrize("seed", range(4))
def test_no_two_sums_differ_by_one_member_after_random_interruptions(evaluations, seed):
    generator = np.random.default_rng(seed)
    for _ in range(10):
        absent_members = set(generator.choice([3, 4, 5], generator.integers(3)).tolist())
        interruption = [None, "restart", "cancellation"][generator.integers(3)]
        evaluations.count_rows(ALL_MEMBERS - absent_members, interruption)
    assert len(evaluations.openings) > 1
    assert all(len(first ^ second) != 1 for first, second in combinations(evaluations.openings, 2))
