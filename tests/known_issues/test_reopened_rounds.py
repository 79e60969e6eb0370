"""The wait for a connected member in a round that a new epoch has opened again."""

import pytest

from fedauc.rounds.records import CertificatesRevoked
from tests.rounds.harness import System
from tests.rounds.test_state_across_epochs import open_repeated_round


def start_epoch(system, serial):
    system.coordinator.propose_record(CertificatesRevoked([serial]))
    system.run_until_idle()
    system.send_updates([0, 2, 3, 4, 5])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each epoch restarts the timeout")
@pytest.mark.parametrize("epoch_seconds", [3, 5])
def test_repeated_round_with_a_silent_member_commits_between_epochs(epoch_seconds):
    system, _ = open_repeated_round()
    for serial in range(1000, 1010):
        start_epoch(system, serial)
        system.run_until_idle(epoch_seconds)
        if system.get_status().job.last_version > 1:
            break
    assert system.get_status().job.last_version == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the older update is not timed")
def test_waiting_round_waits_for_a_member_that_first_finishes_the_previous_epochs_update():
    system = System()
    system.start_job(rounds=4)
    system.run_until_idle(40)  # Exceeds load_timeout_seconds.
    system.send_updates()
    member = system.members[1]
    older_update = member.create_update()
    start_epoch(system, 1000)
    system.run_until_idle(3.5)
    member.send(older_update)
    system.run_until_idle(4)
    assert system.count_rounds() == 1
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))
