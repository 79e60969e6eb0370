import shutil

import pytest

from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import (
    Applicant,
    create_deployment,
    enroll_applicants,
    enroll_members,
)
from fedauc.deployment.roster import RosterError, mark_revoked
from tests.coordinator.live_cluster import run_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("revoke")) as cluster:
        yield cluster


def enroll_member(cluster, name):
    enroll_members(cluster.directory, [(name, (10, 10))])
    return load_member_config(cluster.directory / "members" / name).credentials.identity.serial


def publish_roster(cluster):
    """Return the names of a new job's members."""
    cluster.client.cancel_job(cluster.submit_job(rounds=1000).job_id)
    return [member.name for member in cluster.client.get_job_report().members]


def test_stale_roster_revokes_later_certificates_and_keeps_a_replaced_key(cluster, tmp_path):
    serials = [enroll_member(cluster, "leaving")]
    enroll_member(cluster, "rekeyed")
    shutil.copy(cluster.directory / "operator" / "roster.json", tmp_path)
    assert cluster.run_command("revoke", cluster.directory, "rekeyed").returncode == 0
    enroll_member(cluster, "rekeyed")
    for _ in range(2):
        serials.append(enroll_member(cluster, "leaving"))
        publish_roster(cluster)
    shutil.copy(tmp_path / "roster.json", cluster.directory / "operator")
    assert "3 certificate(s)" in cluster.run_command("revoke", cluster.directory, "leaving").stdout
    assert set(cluster.get_leader().revoked_serials) >= set(serials)
    assert {"leaving", "rekeyed"} & set(publish_roster(cluster)) == {"rekeyed"}


def test_submission_completes_an_unconfirmed_revocation(cluster):
    enroll_member(cluster, "unconfirmed")
    assert "unconfirmed" in publish_roster(cluster)
    mark_revoked(cluster.directory / "operator", "member", "unconfirmed")
    assert "unconfirmed" not in publish_roster(cluster)


def test_operator_can_revoke_itself_repeatedly(cluster):
    arguments = "revoke", cluster.directory, "admin", "--role=operator"
    results = [cluster.run_command(*arguments) for _ in range(2)]
    refusal = cluster.run_command("job", "list").stderr
    enroll_applicants(cluster.directory, [Applicant("operator", "admin")])
    assert [result.returncode for result in results] == [0, 0]
    assert "is revoked" in refusal
    assert cluster.run_command("job", "list").returncode == 0


def test_revocation_must_leave_a_majority_of_the_replicas(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("localhost", i, i + 1, i + 2) for i in (1, 4, 7)])
    for _ in range(2):
        mark_revoked(tmp_path / "operator", "replica", "1")
    with pytest.raises(RosterError, match="replacement for replica 1"):
        mark_revoked(tmp_path / "operator", "replica", "2")
    enroll_applicants(tmp_path, [Applicant("replica", "1")])
    assert mark_revoked(tmp_path / "operator", "replica", "2")
