"""No two opened sums of the same weights differ by one member, whatever ends an evaluation."""

from functools import partial
from itertools import combinations

import numpy as np
import pytest

from fedauc.rounds.leader.count_sum import CountSum
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import create_rows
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


def test_refusal_names_a_member_that_has_left_the_model(evaluations):
    evaluations.count_rows(ALL_MEMBERS)
    evaluations.system.coordinator.get_model().state.inactive_members.add("bank_5")
    assert "by only 50 fraud rows (bank_5)" in evaluations.count_rows(ALL_MEMBERS - {5}).reason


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


@pytest.mark.parametrize("interruption", [None, "restart", "cancellation"])
@pytest.mark.parametrize("part", ["segment", "amount"])
def test_part_that_has_gained_one_row_is_withheld(monkeypatch, part, interruption):
    """Each member gains 20 fraud rows. One of all those is in segment b, and has an amount."""

    def compute_update(fraud_count, layout, member_index):
        indexes = np.arange(200 + fraud_count)
        is_in_part = (indexes < 230) & (indexes % 2 == 0) | (indexes == 230) & (member_index == 0)
        labels = indexes >= 200
        rows = create_rows(labels, np.random.default_rng(member_index).normal(labels))
        rows = rows._replace(segment_indexes=is_in_part * 1 if part == "segment" else indexes * 0)
        return count_rows(layout, rows._replace(amounts=is_in_part * 1.0), None)

    options = {"segment_column": "x", "segment_values": ("a", "b")}
    evaluations = Evaluations(monkeypatch, **options, weight_column="amount")
    evaluations.compute_update = partial(compute_update, 30)
    evaluations.count_rows(ALL_MEMBERS, interruption)
    evaluations.compute_update = partial(compute_update, 50)
    job = evaluations.count_rows(ALL_MEMBERS)
    result = evaluations.system.coordinator.get_model().record_reader.read_evaluation(job)
    if part == "segment":
        assert result.segments["b"].fraud_row_count is None
    else:
        assert all(item.weighted_recall is None for item in result.thresholds)


@pytest.mark.parametrize("interruption", ["restart", "cancellation"])
def test_parts_of_a_lost_sum_are_opened_again_for_the_same_rows(monkeypatch, interruption):
    options = {"segment_column": "x", "segment_values": ("a", "b"), "weight_column": "amount"}
    evaluations = Evaluations(monkeypatch, **options)
    evaluations.count_rows(ALL_MEMBERS, interruption)
    job, model = evaluations.count_rows(ALL_MEMBERS), evaluations.system.coordinator.get_model()
    result = model.record_reader.read_evaluation(job)
    assert [item.fraud_row_count for item in result.segments.values()] == [150, 150]
    assert model.record_reader.read_record(job.last_index).amount_row_counts[-1] == 300
    assert len(model.state.announcement_indexes) == (interruption == "cancellation")


def test_parts_stay_closed_until_their_row_counts_are_committed(monkeypatch):
    evaluations, opened = Evaluations(monkeypatch, weight_column="amount"), []
    select_parts = CountSum.select_parts

    def cut_off_leader(*arguments):
        result = yield from select_parts(*arguments)
        evaluations.system.log.has_majority = False
        return result

    monkeypatch.setattr(CountSum, "select_parts", cut_off_leader)
    monkeypatch.setattr(CountSum, "open_parts", lambda *arguments: opened.append(arguments) or ())
    evaluations.count_rows(ALL_MEMBERS)
    assert evaluations.openings and not opened
