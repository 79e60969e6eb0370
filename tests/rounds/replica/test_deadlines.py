"""An outage of the replicas or of their archive does not count against a job."""

import pytest

from fedauc.rounds.replica.model_runtime import RESUMPTION_SECONDS
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job

OUTAGE_SECONDS = 7 * 3600


@pytest.mark.parametrize("do_members_return", [True, False])
def test_job_resumes_after_all_replicas_were_down_for_longer_than_its_deadline(do_members_return):
    system = System()
    system.start_job(rounds=3)
    system.send_updates()
    system.now += OUTAGE_SECONDS
    system.restart()
    system.run_until_idle(RESUMPTION_SECONDS - 1)
    assert system.get_status().job.state == "running"
    for member in system.members * do_members_return:
        member.connect()
    finish_job(system, range(6 * do_members_return))
    assert system.get_status().job.state == ("finished" if do_members_return else "failed")


def test_job_resumes_after_a_commit_has_waited_for_longer_than_its_deadline():
    system = System()
    system.start_job(rounds=3)
    system.log.has_majority = False
    system.send_updates()
    system.run_until_idle(OUTAGE_SECONDS)
    system.log.has_majority = True
    finish_job(system, range(6))
    assert system.get_status().job.state == "finished"


@pytest.mark.parametrize("do_members_answer", [True, False])
@pytest.mark.parametrize("outage_seconds", [OUTAGE_SECONDS, OUTAGE_SECONDS + 590, 6 * 3600 - 5])
def test_job_resumes_after_restarted_members_have_waited_for_an_outage(
    outage_seconds, do_members_answer
):
    system = System()
    system.start_job(rounds=3)
    system.log.has_majority = False
    for member in system.members:
        member.session.reset_history()
        member.connect()
    system.run_until_idle(outage_seconds)
    system.log.has_majority = True
    system.run_until_idle()
    system.run_until_idle(RESUMPTION_SECONDS - 1)
    finish_job(system, range(6 * do_members_answer))
    assert system.get_status().job.state == ("finished" if do_members_answer else "failed")


def test_trial_does_not_yield_while_its_members_reconnect_after_a_failover():
    system = System()
    system.start_job(rounds=3, promote=False)
    system.queue_job(rounds=3)
    system.run_until_idle(9)
    system.restart()
    system.run_until_idle(2)
    assert system.coordinator.state.get_job(1).state == "running"
