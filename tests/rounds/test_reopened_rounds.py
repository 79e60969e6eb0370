"""The wait for a connected member in a round that a new epoch has opened again."""

import pytest

from fedauc.rounds.state.records import CertificatesRevoked
from tests.rounds.harness import System
from tests.rounds.test_state_across_epochs import open_repeated_round


def start_epoch(system, serial):
    system.coordinator.propose_record(CertificatesRevoked([serial]))
    system.run_until_idle()
    system.send_updates([0, 2, 3, 4, 5])


@pytest.mark.parametrize("epoch_seconds", [3, 5, 7, 11])
def test_repeated_round_with_a_silent_member_commits_between_epochs(epoch_seconds):
    system, _ = open_repeated_round()
    for serial in range(1000, 1010):
        start_epoch(system, serial)
        system.run_until_idle(epoch_seconds)
        if system.get_status().job.last_version > 1:
            break
    assert system.get_status().job.last_version == 2


def test_new_epoch_does_not_shorten_the_wait_of_a_repeated_round():
    system, older_model = open_repeated_round()
    member = system.members[1]
    system.run_until_idle(1)
    start_epoch(system, 1000)
    system.run_until_idle(2.5)
    member.session.submit_update(older_model, member.compute_update(older_model))
    system.run_until_idle(4)
    assert system.get_status().job.last_version == 1
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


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


def test_member_is_awaited_in_a_new_epoch_if_the_previous_one_had_no_quorum():
    system = System()
    system.start_job(rounds=4)
    system.run_until_idle(40)
    system.send_updates()
    system.run_until_idle(60)
    start_epoch(system, 1000)
    system.run_until_idle(5)
    system.send_updates([1])
    assert system.list_participants()[-1] == list(range(6))


@pytest.mark.parametrize("epoch_seconds", [1, 3, 5])
def test_updates_for_earlier_epochs_delay_a_round_by_at_most_two_timeouts(epoch_seconds):
    system = System()
    system.start_job(rounds=4)
    system.run_until_idle(40)
    system.send_updates()
    member, elapsed_seconds = system.members[1], 0
    while system.count_rounds() == 1:
        assert elapsed_seconds <= 12 + 2 * epoch_seconds
        older_update = member.create_update()
        start_epoch(system, 1000 + elapsed_seconds)
        member.send(older_update)
        system.run_until_idle(epoch_seconds)
        elapsed_seconds += epoch_seconds
