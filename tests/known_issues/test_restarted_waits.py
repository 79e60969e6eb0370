"""Waits that a new epoch prevents from ending."""

import pytest

from fedauc.rounds.records import CertificatesRevoked
from tests.rounds.harness import System


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each epoch resets disconnect_times")
def test_waiting_round_without_one_member_commits_between_revocations():
    system = System()
    system.members[0].disconnect()
    system.start_job(rounds=2)  # Both are waiting rounds.
    system.run_until_idle(40)  # Exceeds connect_timeout_seconds and load_timeout_seconds.
    for serial in range(1000, 1015):
        system.coordinator.propose_record(CertificatesRevoked([serial]))
        system.run_until_idle()
        system.send_updates([item.index for item in system.members[1:] if item.session.get_task()])
        system.run_until_idle(4)
        if system.get_status().job.last_version:
            break
    assert system.get_status().job.last_version
