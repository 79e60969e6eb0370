"""See journal/bugs/rounds/trial-delayed-the-daily-job.md."""

import pytest

from tests.rounds.harness import System


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a submission scores a baseline")
def test_queued_job_is_compared_with_the_version_that_was_promoted_meanwhile():
    system = System()
    system.start_job(rounds=2)
    system.queue_job(rounds=2)
    for _ in range(4):
        system.send_updates()
    assert system.coordinator.state.get_job(2).promotion.baseline_version == 2
