"""Commands that run with an earlier copy of roster.json."""

import asyncio
import random
from contextlib import closing

import pytest

from fedauc.api import Cluster
from fedauc.cli.revoke import revoke_identity
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.deployment.provisioning import (
    enroll_members,
)
from fedauc.deployment.roster import Roster
from fedauc.rounds.state.records import MembersEnrolled, decode_record
from testing.credentials import enroll_copy
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until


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


def list_job_members(cluster):
    cluster.client.cancel_job(cluster.submit_job(rounds=1000).job_id)
    return [member.name for member in cluster.client.get_job_report().members]


@pytest.mark.parametrize("role", ["member", "operator", "worker"])
@pytest.mark.parametrize("change", ["renewal", "new_key", "revocation"])
def test_stale_roster_revokes_an_unseen_certificate(cluster, tmp_path, role, change):
    name = f"0.{change}"
    enroll_copy(cluster.directory, role, name)
    stale_roster = read_roster(cluster)
    if change == "revocation":
        revoke_identity(cluster.directory, name, role)
    later = enroll_copy(cluster.directory, role, name, tmp_path if change == "new_key" else None)
    write_roster(cluster, stale_roster)
    revoke_identity(cluster.directory, name, role)
    wait_until(lambda: cluster.is_revoked(later))
    replacement = enroll_copy(cluster.directory, role, name)
    assert not cluster.is_revoked(replacement)
    assert replacement.get_pem_files().key != later.get_pem_files().key


@pytest.mark.parametrize("publication", ["never", "before_renewal", "after_listing"])
def test_other_operator_revokes_a_renewed_member(cluster, caplog, publication):
    name = f"renewed_{publication}"
    operator_directory = enroll_copy(cluster.directory, "operator", "second").directory
    enroll_copy(cluster.directory, "member", name)
    if publication == "before_renewal":
        assert name in list_job_members(cluster)
    renewed = enroll_copy(cluster.directory, "member", name)
    with Cluster(operator_directory, TIMEOUT_SECONDS) as client:
        serials = client.list_serials("member", name)
        if publication == "after_listing":
            assert name in list_job_members(cluster)
        client.revoke(serials)
    caplog.clear()
    assert name not in list_job_members(cluster)
    assert cluster.is_revoked(renewed)
    assert name in caplog.text
    enroll_copy(cluster.directory, "member", name)
    assert name in list_job_members(cluster)


@pytest.mark.parametrize("seed", range(3))
def test_revocation_covers_exactly_the_earlier_certificates(cluster, seed):
    name, generator = f"operator_{seed}", random.Random(seed)
    certificates, revoked_count = [enroll_copy(cluster.directory, "operator", name)], 0
    rosters = [read_roster(cluster)]
    for _ in range(12):
        if generator.random() < 0.6:
            certificates.append(enroll_copy(cluster.directory, "operator", name))
        else:
            write_roster(cluster, generator.choice(rosters))
            revoke_identity(cluster.directory, name, "operator")
            revoked_count = len(certificates)
        rosters.append(read_roster(cluster))
        refusals = [cluster.is_revoked(item) for item in certificates]
        assert refusals == [index < revoked_count for index in range(len(certificates))]
