"""See journal/bugs/rounds/second-election-ends-the-wait.md."""

import pytest

from tests.rounds.harness import System
from tests.rounds.job_steps import restart_without_first_member


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a failed member")
def test_waiting_round_waits_for_a_reconnection_after_four_leaders_have_waited():
    system = System([(50, 200)] * 12)
    system.start_job(rounds=4)
    system.send_updates()
    system.run_until_idle(40)
    for _ in range(5):
        restart_without_first_member(system, seconds=2)
    assert system.count_rounds() == 1
