"""Runs evaluations whose results a restart or a cancellation can lose."""

from functools import partial

import msgspec

from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask
from fedauc.protocol.operator_messages import SubmitEvaluation
from fedauc.rounds.leader.evaluation_driver import CountSum, EvaluationDriver
from fedauc.rounds.leader.evaluation_submission import create_evaluation_record
from testing.deterministic.evaluations import count_member_rows
from tests.rounds.harness import System

ALL_MEMBERS, ROW_COUNTS = frozenset(range(6)), (50, 200)


class Evaluations:
    def __init__(self, monkeypatch, **options):
        """`options` are fields of `EvaluationSettings`."""
        self.system = system = System()
        self._settings = EvaluationSettings(version=1, **options)
        self.compute_update = partial(count_member_rows, row_counts=ROW_COUNTS)
        self.openings, self._loses_result = [], False
        system.start_job(rounds=1)
        system.send_updates()
        open_sum, create_result = CountSum.open_sum, EvaluationDriver._create_result

        def record_opening(count_sum, *arguments):
            self.openings.append({update.member_index for update in count_sum.list_updates()})
            return open_sum(count_sum, *arguments)

        def cut_off_leader(*arguments):
            system.log.has_majority = not self._loses_result
            return create_result(*arguments)

        monkeypatch.setattr(CountSum, "open_sum", record_opening)
        monkeypatch.setattr(EvaluationDriver, "_create_result", cut_off_leader)

    def submit_unless_running(self):
        coordinator = self.system.coordinator
        model, job_id = coordinator.get_model(), coordinator.state.next_job_id
        if not model.state.get_running_job():
            request = SubmitEvaluation(self._settings, str(job_id))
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
                member.session.submit_update(model, self.compute_update(layout, member.index))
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
