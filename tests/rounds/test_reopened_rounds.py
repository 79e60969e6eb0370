"""The wait for a connected member in a round that a new epoch has opened again."""

import pytest

from fedauc.rounds.records import CertificatesRevoked
from tests.rounds.test_state_across_epochs import open_repeated_round


def start_epoch(system, serial):
    system.coordinator.propose_record(CertificatesRevoked([serial]))
    system.run_until_idle()
    system.send_updates([0, 2, 3, 4, 5])


@pytest.mark.parametrize("epoch_seconds", [7, 11])
def test_repeated_round_with_a_silent_member_commits_between_epochs(epoch_seconds):
    system, _ = open_repeated_round()
    for serial in range(1000, 1010):
        start_epoch(system, serial)
        system.run_until_idle(epoch_seconds)
        if system.get_status().job.last_version > 1:
            break
    assert system.get_status().job.last_version == 2
