"""See journal/closed-sums-shorten-a-job.md."""

import pytest

from tests.rounds.harness import System
from tests.rounds.test_job_outcomes import set_ceilings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deferred round is also a version")
def test_first_job_with_generous_ceilings_has_exactly_its_rounds():
    system = System([(100, 300)] * 6)
    set_ceilings(system, (100_000, 1_000_000))
    system.start_job(rounds=2)
    for _ in range(3):
        system.send_updates()
    assert system.get_status().job.last_version == 2
