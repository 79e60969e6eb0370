"""A fold's counts are opened with one set of members, whatever restarts between two openings."""

from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import asdict

from fedauc.data.encoding.rows import MemberRows
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import SubmitJob
from fedauc.rounds.leader.training_driver import TrainingDriver
from fedauc.rounds.state.records import ChunkStored, compute_digest
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.trees.columns import FOLD_COUNT
from fedauc.trees.request import decode_request
from testing.job_records import create_start_record
from tests.rounds.harness import System
from tests.training.regional_merchants import (
    NETWORK_ROUND_COUNT,
    SETTINGS,
    create_counting_consortium,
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
        for member, rows in zip(system.members, member_rows, strict=True):
            member.rows = rows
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
        apply_sum = TrainingDriver.apply_sum

        def record_sum(driver, opened, timer):
            if opened.aggregate.gradients.any() and self.get_fold_index() is not None:
                member_indexes = tuple(opened.summaries.member_indexes.tolist())
                self.openings[self.get_fold_index()].append(member_indexes)
            system.log.has_majority &= not self._loses_version
            return apply_sum(driver, opened, timer)

        monkeypatch.setattr(TrainingDriver, "apply_sum", record_sum)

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
