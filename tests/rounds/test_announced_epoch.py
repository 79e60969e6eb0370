"""A job's first epoch starts with its announcement."""

import pytest

from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import AnnounceJob
from tests.rounds.harness import FEATURE_SPEC, Peer, System, create_roster
from tests.rounds.test_helper_uploads import USUAL_ROUTES, list_routes
from tests.rounds.test_masking import ROW_COUNTS, UNSCREENED, run_checked_round


@pytest.fixture
def system():
    system = System(ROW_COUNTS)
    for member in system.members:
        member.connect_helper()
    system.coordinator.announce_job(AnnounceJob("attempt", JobSpec(), FEATURE_SPEC))
    system.run_until_idle()
    return system


def test_first_round_uses_the_announced_key_and_both_routes(system):
    announced_key = system.members[0].helper_key
    for ingest in system.peers[1].ingests:  # The helper applies the enrollment only now.
        ingest.handle_coordinator_message(create_roster([item.name for item in system.members]))
    system.start_job(screening=UNSCREENED)
    run_checked_round(system)
    assert system.members[0].helper_key is announced_key
    assert list_routes(system) == USUAL_ROUTES
    assert [len(member.updates) for member in system.members] == [1] * len(ROW_COUNTS)


@pytest.mark.parametrize("restarted_process", ["helper", "worker"])
def test_restart_before_the_job_starts_replaces_the_announced_key(system, restarted_process):
    announced_key = system.members[0].helper_key
    if restarted_process == "helper":
        system.peers[1] = Peer(system, 1)
    else:
        system.replace_worker(1)
        for member in system.members[1::2]:
            member.connect()
    system.run_until_idle(seconds=1)
    system.start_job(screening=UNSCREENED)
    assert all(member.helper_key != announced_key for member in system.members)
    run_checked_round(system)
