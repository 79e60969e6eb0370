"""A job in its counting rounds, whose leader can lose a sum that it has opened."""

from collections import defaultdict

from msgspec.structs import asdict

from fedauc.data.encoding.rows import MemberRows
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import SubmitJob
from fedauc.rounds.leader.training_driver import TrainingDriver
from fedauc.rounds.state.records import ChunkStored, compute_digest
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.trees.request import decode_request
from testing.job_records import create_start_record
from tests.rounds.harness import System
from tests.simulation.checker.support import History, MemoryRecorder
from tests.training.regional_merchants import (
    NETWORK_ROUND_COUNT,
    SETTINGS,
)

LARGE_MEMBERS, SMALL_MEMBERS = (0, 1, 2), (3, 4)  # A small one has under 2% of the rows.
ALL_MEMBERS = LARGE_MEMBERS + SMALL_MEMBERS


def read_fold_index(snapshot):
    return decode_request(decode_boosting_broadcast(snapshot.broadcast).request).fold_index


class CountingJob:
    """Starts at the request for the counts of fold 0."""

    def __init__(self, consortium, monkeypatch):
        small_members = [
            MemberRows(rows.positive[:600], rows.negative[:600], (600, 600))
            for rows in consortium.members[: len(SMALL_MEMBERS)]
        ]
        member_rows = [*consortium.members, *small_members]
        self.system = system = System([rows.row_counts for rows in member_rows])
        self._recorder = MemoryRecorder()
        for member, rows in zip(system.members, member_rows, strict=True):
            member.rows = rows
            self._recorder.start_member(member)
        (plan, chunks), coordinator = consortium.create_job(SETTINGS), system.coordinator
        for chunk in chunks:
            coordinator.propose_record(ChunkStored(chunk, "default"))
        system.run_until_idle()
        digests, spec = list(map(compute_digest, chunks)), JobSpec(**asdict(SETTINGS))
        request = SubmitJob("request", spec, consortium.spec, plan.probe_rows, digests)
        coordinator.propose_record(create_start_record(request, coordinator, system.engine, 0.0))
        system.run_until_idle()
        for _ in range(NETWORK_ROUND_COUNT):
            system.send_updates()
        self.openings, self._loses_version = defaultdict(list), False  # By fold index.
        self.coefficients = []  # Of each sum in `openings`.
        apply_sum = TrainingDriver.apply_sum

        def record_sum(driver, result, timer):
            opened = result.opened
            if opened.aggregate.gradients.any() and self.get_fold_index() is not None:
                member_indexes = tuple(opened.summaries.member_indexes.tolist())
                self.openings[self.get_fold_index()].append(member_indexes)
                self.coefficients.append(opened.aggregate.coefficients)
            system.log.has_majority &= not self._loses_version
            return apply_sum(driver, result, timer)

        monkeypatch.setattr(TrainingDriver, "apply_sum", record_sum)

    def list_violations(self):
        recorder = self._recorder
        return History(
            recorder.events, self.system.log.entries, recorder.payloads
        ).list_violations()

    def get_fold_index(self):
        return read_fold_index(self.system.list_records()[-1].snapshot)

    def run_round(self, member_indexes, loses_version=False):
        """If `loses_version`, the leader restarts between the sum's opening and its commit."""
        system, self._loses_version = self.system, loses_version
        for member in system.members:
            if member.index not in member_indexes:
                member.disconnect()
            elif not member.link:
                member.connect()
        # A prompt round sends no model to a member that has missed earlier ones.
        system.send_updates([i for i in member_indexes if system.members[i].session.get_task()])
        system.run_until_idle(60)
        if loses_version:
            system.log.has_majority = True
            system.restart()

    def finish_job(self, member_indexes):
        while self.system.get_status().job.state == "running":
            self.run_round(member_indexes)
        return self.system.get_status().job
