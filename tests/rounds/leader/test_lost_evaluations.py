"""No two opened sums of the same weights differ by one member, whatever ends an evaluation."""

from itertools import combinations

import msgspec
import numpy as np
import pytest

from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask
from fedauc.protocol.operator_messages import SubmitEvaluation
from fedauc.rounds.leader.evaluation_leader import CountSum, EvaluationLeader
from fedauc.rounds.leader.evaluation_submission import create_evaluation_record
from testing.deterministic.evaluations import count_member_rows
from tests.rounds.harness import System

ALL_MEMBERS, ROW_COUNTS = frozenset(range(6)), (50, 200)


class Evaluations:
    def __init__(self, monkeypatch):
        self.system = system = System()
        self.openings, self._loses_result = [], False
        system.start_job(rounds=1)
        system.send_updates()
        open_sum, create_result = CountSum.open_sum, EvaluationLeader._create_result

        def record_opening(count_sum, *arguments):
            self.openings.append({update.member_index for update in count_sum.list_updates()})
            return open_sum(count_sum, *arguments)

        def cut_off_leader(*arguments):
            system.log.has_majority = not self._loses_result
            return create_result(*arguments)

        monkeypatch.setattr(CountSum, "open_sum", record_opening)
        monkeypatch.setattr(EvaluationLeader, "_create_result", cut_off_leader)

    def submit_unless_running(self):
        coordinator = self.system.coordinator
        model, job_id = coordinator.get_model(), coordinator.state.next_job_id
        if not model.state.get_running_job():
            request = SubmitEvaluation(EvaluationSettings(version=1), str(job_id))
            record = create_evaluation_record(request, job_id, model.state, model.record_reader, 0)
            coordinator.propose_record(record)
            self.system.run_until_idle()

    def count_rows(self, member_indexes, interruption=None):
        """With an `interruption`, the leader restarts after it has opened the sum."""
        system, self._loses_result = self.system, interruption is not None
        for member in system.members:
            member.connect() if member.index in member_indexes else member.disconnect()
        self.submit_unless_running()
        while system.get_status().job.state == "running":  # A refinement has another round.
            for member in (system.members[index] for index in member_indexes):
                model = member.session.get_task()
                layout = msgspec.msgpack.decode(model.broadcast, type=EvaluationTask).layout
                update = count_member_rows(layout, member.index, ROW_COUNTS)
                member.session.submit_update(model, update)
            system.run_until_idle()
            if not system.members[0].session.get_task():
                system.run_until_idle(20)
            if not system.log.has_majority:
                break
        if not system.log.has_majority:
            system.log.has_majority = True
            system.restart()
            if interruption == "cancellation":
                system.coordinator.abort_job(system.get_status().job.job_id, "cancelled", "")
                system.run_until_idle()
        return system.get_status().job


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
