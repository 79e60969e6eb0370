"""An outage of the replicas or of their archive does not count against a job."""

import math
from random import Random

import pytest

from fedauc.rounds.replica.log_waits import MIN_OUTAGE_SECONDS, LogWaits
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


@pytest.mark.parametrize("do_members_answer", [True, False])
@pytest.mark.parametrize("deadline_seconds", [20, 900, 6 * 3600])
def test_job_resumes_after_all_replicas_were_paused(deadline_seconds, do_members_answer):
    system = System()
    system.start_job(rounds=3, round_deadline_seconds=deadline_seconds)
    system.now += deadline_seconds + 1
    system.run_until_idle()
    system.run_until_idle(min(deadline_seconds, RESUMPTION_SECONDS) - 1)
    assert system.get_status().job.state == "running"
    system.send_updates(range(6 * do_members_answer))
    system.run_until_idle(1)
    assert system.get_status().job.state == ("running" if do_members_answer else "failed")


@pytest.mark.parametrize("deadline_seconds", [8, 59, 100])
def test_job_with_a_short_deadline_resumes_after_an_outage_that_delays_no_version(deadline_seconds):
    """As the announcement of a counting round does, the members' reads wait for the log."""
    system = System()
    system.start_job(rounds=3, round_deadline_seconds=deadline_seconds)
    system.run_until_idle(0.45 * deadline_seconds)
    system.log.has_majority = False
    for member in system.members:
        member.session.reset_history()
        member.connect()
    system.run_until_idle()
    system.run_until_idle(0.56 * deadline_seconds)
    system.log.has_majority = True
    system.run_until_idle()
    finish_job(system, range(6))
    assert system.get_status().job.state == "finished"


@pytest.mark.parametrize("seed", range(5))
def test_outage_time_is_the_end_of_the_last_wait_that_was_long_enough(seed):
    random, waits, durations = Random(seed), LogWaits(), {}
    for now in range(1000, 1200):
        durations[now] = 10 ** random.uniform(-2, 2)
        waits.add_ended_wait(now - durations[now], now)
        deadline_seconds = 10 ** random.uniform(0, 3)
        min_seconds = min(MIN_OUTAGE_SECONDS, deadline_seconds / 2)
        end_times = (time for time, seconds in durations.items() if seconds >= min_seconds)
        assert waits.get_outage_time(now, deadline_seconds) == max(end_times, default=-math.inf)


def test_trial_does_not_yield_while_its_members_reconnect_after_a_failover():
    system = System()
    system.start_job(rounds=3, promote=False)
    system.queue_job(rounds=3)
    system.run_until_idle(9)
    system.restart()
    system.run_until_idle(2)
    assert system.coordinator.state.get_job(1).state == "running"
