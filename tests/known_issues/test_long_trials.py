import pytest

from tests.rounds.harness import System


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a stalled trial yields")
def test_trial_that_makes_progress_delays_the_daily_job_by_under_an_hour():
    system = System()
    system.start_job(rounds=100_000, boosting_rounds=0, promote=False)
    system.queue_job(rounds=2)
    while system.now < 3600 and system.coordinator.state.get_job(1).state == "running":
        system.send_updates()
        system.run_until_idle(100)
    assert system.coordinator.state.get_job(2).has_started
