"""An evaluation requires a member's note only of a job in which that member has trained."""

import numpy as np
import pytest

from fedauc.rounds.leader.evaluation_submission import _list_trained_job_ids
from tests.rounds.harness import System

MEMBER_COUNT, JOB_COUNT = 6, 4


@pytest.mark.parametrize("seed", range(3))
def test_member_needs_no_note_of_a_job_that_it_missed(seed):
    system = System()
    absent_indexes = np.random.default_rng(seed).integers(MEMBER_COUNT, size=JOB_COUNT).tolist()
    for absent_index in absent_indexes:
        system.members[absent_index].disconnect()
        system.start_job(rounds=1)
        system.send_updates(set(range(MEMBER_COUNT)) - {absent_index})
        system.run_until_idle(60)
        assert system.get_status().job.state == "finished"
        system.members[absent_index].connect()
    model = system.coordinator.get_model()
    for job, absent_index in zip(model.state.jobs, absent_indexes, strict=True):
        expected = [job.job_id * (index != absent_index) for index in range(MEMBER_COUNT)]
        assert _list_trained_job_ids(model.state, model.record_reader, [job]) == expected
