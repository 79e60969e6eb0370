"""Reads that wait for the archive can take many requests, and count against a job's deadline."""

from types import SimpleNamespace

import pytest

from fedauc.replication.consensus.archive_watch import ReadFence
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a read searches an end that its own leader extends"
)
def test_read_needs_few_requests_while_the_leader_writes():
    commit_index, requested_indexes = 100, []

    def has_object(index):
        """The leader writes one entry in the time of each request."""
        requested_indexes.append(index)
        return index <= commit_index + len(requested_indexes)

    state = SimpleNamespace(now=0.0, store=SimpleNamespace(commit_index=commit_index))
    fence = ReadFence(state, "archive")
    fence.add_read(lambda: None)
    fence.take_task().execute(SimpleNamespace(has_object=has_object))
    assert len(requested_indexes) <= 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a subscription's read counts against the deadline"
)
def test_job_resumes_after_restarted_members_have_waited_for_an_outage():
    system = System()
    system.start_job(rounds=3)
    system.log.has_majority = False
    for member in system.members:
        member.session.reset_history()
        member.connect()
    system.run_until_idle(7 * 3600)
    system.log.has_majority = True
    system.run_until_idle()
    finish_job(system, range(6))
    assert system.get_status().job.state == "finished"
