"""Commands that run with an earlier copy of roster.json."""

import asyncio
import random
from contextlib import closing

import pytest

from fedauc.client.async_cluster import AsyncCluster
from fedauc.deployment.provisioning import enroll_members
from fedauc.deployment.roster import Roster
from fedauc.rounds.records import MembersEnrolled, decode_record
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("stale_roster")) as cluster:
        yield cluster


def read_roster(cluster):
    return (cluster.directory / "operator" / "roster.json").read_bytes()


def write_roster(cluster, data):
    (cluster.directory / "operator" / "roster.json").write_bytes(data)


def enroll_ceiling(cluster, name, ceiling):
    enroll_members(cluster.directory, [(name, (ceiling, 10))])
    return read_roster(cluster)


def publish_ceiling(cluster, name, roster):
    """Publish `roster`, and return the fraud ceiling that the log then has for `name`."""

    async def list_records():
        with closing(AsyncCluster(cluster.directory / "operator", TIMEOUT_SECONDS)) as client:
            await client.publish_roster()
            return [decode_record(entry) async for entry in client.iterate_records()]

    write_roster(cluster, roster)
    records = [item for item in asyncio.run(list_records()) if isinstance(item, MembersEnrolled)]
    members = [member for item in records for member in item.enrollments if member.name == name]
    return members[-1].row_ceilings[0]


def test_unpublished_enrollment_of_a_stale_roster_does_not_replace_a_newer_one(cluster):
    stale, current = (enroll_ceiling(cluster, "limited", ceiling) for ceiling in (3000, 100))
    ceilings = [publish_ceiling(cluster, "limited", item) for item in (current, stale, current)]
    assert ceilings == [100, 100, 100]


@pytest.mark.parametrize("seed", range(3))
def test_log_has_the_ceilings_of_the_newest_published_roster(cluster, seed):
    name, generator = f"random_{seed}", random.Random(seed)
    rosters = {ceiling: enroll_ceiling(cluster, name, ceiling) for ceiling in range(1, 7)}
    expected = 0
    for ceiling in generator.choices(list(rosters), k=10):
        expected = max(expected, ceiling)
        assert publish_ceiling(cluster, name, rosters[ceiling]) == expected


def test_enrollment_into_a_restored_roster_replaces_the_published_one(cluster):
    rosters = [enroll_ceiling(cluster, "forked", ceiling) for ceiling in (1, 2, 3, 4)]
    assert publish_ceiling(cluster, "forked", rosters[-1]) == 4
    write_roster(cluster, rosters[0])
    forked = enroll_ceiling(cluster, "forked", 5)
    assert {publish_ceiling(cluster, "forked", item) for item in (forked, *rosters)} == {5}


@pytest.mark.parametrize("published_ceilings", [[100], [100, 3000]])
def test_current_roster_corrects_a_log_without_superseded_serials(cluster, published_ceilings):
    name = f"upgraded_{len(published_ceilings)}"
    rosters = {ceiling: enroll_ceiling(cluster, name, ceiling) for ceiling in (3000, 100)}
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Roster, "list_superseded_serials", lambda self: {})
        for ceiling in published_ceilings:
            assert publish_ceiling(cluster, name, rosters[ceiling]) == ceiling
    assert {publish_ceiling(cluster, name, rosters[ceiling]) for ceiling in (100, 3000)} == {100}
