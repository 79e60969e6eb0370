"""A new epoch does not restart the waits of a round."""

import pytest

from fedauc.protocol.job import JobSpec
from fedauc.rounds.state.records import CertificatesRevoked
from tests.rounds.harness import System


@pytest.mark.parametrize("trigger", ["revocation", "election", "worker_restart"])
def test_waiting_round_without_one_member_commits_between_epochs(trigger):
    system = System()
    system.members[0].disconnect()
    system.start_job(rounds=2)  # Both are waiting rounds.
    system.run_until_idle(40)  # Exceeds connect_timeout_seconds and load_timeout_seconds.
    for serial in range(1000, 1015):
        if trigger == "revocation":
            system.coordinator.propose_record(CertificatesRevoked([serial]))
        elif trigger == "election":
            system.restart()
        else:
            system.replace_worker(0)
        for member in [item for item in system.members[1:] if item.link is None]:
            member.connect()
        system.run_until_idle()
        system.send_updates([item.index for item in system.members[1:] if item.session.get_task()])
        system.run_until_idle(4)
        if system.get_status().job.last_version:
            break
    assert system.get_status().job.last_version


@pytest.mark.parametrize("is_election", [False, True])
def test_waiting_round_waits_for_a_member_that_the_new_epoch_disconnected(is_election):
    system = System()
    system.start_job(rounds=2)
    system.run_until_idle(40)
    system.restart() if is_election else system.replace_worker(0)
    for member in system.members[1:]:
        member.connect()
    system.send_updates(range(1, 6))
    system.run_until_idle(4.9)
    assert system.get_status().job.last_version == 0
    system.run_until_idle(0.2)
    assert system.get_status().job.last_version == 1


def test_silent_member_does_not_double_an_outage_in_a_leaders_later_epoch():
    system = System()
    system.start_job(rounds=20)
    system.send_updates()
    system.coordinator.propose_record(CertificatesRevoked([1000]))
    system.run_until_idle()
    system.run_until_idle(20)
    system.send_updates(range(1, 6))
    system.run_until_idle(JobSpec().slow_member_timeout_seconds)
    assert system.get_status().job.last_version == 2
