"""A cluster that has lost versions stops, and lying members cannot stop one that has not."""

import asyncio
import dataclasses
from random import Random

import pytest

from fedauc.client.operator.seen_versions import load_seen_versions, save_seen_version
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.member_messages import Subscribe
from tests.coordinator.support import RecordingClient
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job


def lose_entries(system, entry_count):
    system.log.commit_index = entry_count
    system.restart()


def force_generation(system):
    create_environment = system.create_environment
    system.create_environment = lambda *arguments: dataclasses.replace(
        create_environment(*arguments), history_id="forced"
    )
    system.restart()
    for member in system.members:
        member.session.reset_history()
        member.connect()


@pytest.mark.parametrize("seed", range(4))
def test_cluster_that_lacks_its_members_versions_stops_until_a_forced_generation(seed):
    system, random = System([(50, 200)] * 8), Random(seed)
    system.start_job(rounds=6)
    entry_counts = []
    while system.coordinator.get_model().state.version < 4:
        entry_counts.append(system.log.commit_index)
        system.send_updates()
    lose_entries(system, random.choice(entry_counts))
    version = system.coordinator.get_model().state.version
    for member in random.sample(system.members, 3):
        assert system.coordinator.is_serving()
        member.connect()
    for _ in range(2):  # It stays stopped without its witnesses.
        assert not system.coordinator.is_serving()
        assert f"lacks version {version + 1} of model" in system.coordinator.describe_loss()
        system.restart()
    force_generation(system)
    finish_job(system, range(8))
    assert system.get_status().job.state == "finished"


@pytest.mark.parametrize(("member_count", "liar_count"), [(3, 1), (20, 5)])
def test_lying_members_do_not_stop_the_cluster(member_count, liar_count):
    system = System([(50, 200)] * member_count)
    system.start_job(rounds=2, quorum_fraction=0.6)
    for member in system.members[:liar_count]:
        for version in 5, 2**40:
            member.send(Subscribe((1, version, False), None))
    system.run_until_idle()
    assert system.coordinator.is_serving()


@pytest.mark.parametrize(
    ("role", "cluster_id", "history_id", "version", "is_stopped"),
    [
        ("operator", "current", "", 3, True),
        ("operator", "current", "", 9, True),
        ("operator", "current", "", 2, False),
        ("operator", "current", "earlier", 3, False),
        ("operator", "earlier", "", 3, False),
        ("analyst", "current", "", 3, False),
    ],
)
def test_operator_that_has_seen_a_lost_version_stops_the_cluster(
    tmp_path, role, cluster_id, history_id, version, is_stopped
):
    async def publish_roster():
        request = api.Enroll([], seen_versions=load_seen_versions(tmp_path, "current"))
        call = client.api._execute_request(request, Identity(role, "admin", 1000, 0))
        await asyncio.gather(call, return_exceptions=True)

    client = RecordingClient()
    for seen_version in version, 1:
        save_seen_version(tmp_path, cluster_id, history_id, "default", seen_version)
    asyncio.run(publish_roster())
    client.system.run_until_idle()
    assert client.system.coordinator.is_serving() != is_stopped
    expected_text = "lacks version 3 of model 'default', which operator 'admin' had seen"
    assert (expected_text in client.system.coordinator.describe_loss()) == is_stopped
