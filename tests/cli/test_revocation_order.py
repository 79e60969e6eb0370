"""A revocation covers the certificates that were issued before it, and no later one."""

import random
import shutil
import time
from unittest.mock import Mock

import pytest

from fedauc.api import Cluster
from fedauc.cli.revoke import revoke_identity
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import (
    Applicant,
    create_deployment,
    enroll_applicants,
    get_output_directory,
)
from fedauc.deployment.roster import mark_revoked
from fedauc.pki.certificates import Credentials
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster

HOUR_NS = 3600 * 10**9
MEMBER = Applicant("member", "bank", (10, 10))


def enroll_identity(directory, applicant):
    enroll_applicants(directory, [applicant])
    return Credentials(get_output_directory(directory, applicant)).identity


def revoke_as_other_operator(cluster, role, name):
    enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
    with Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client:
        client.revoke(serials := client.list_serials(role, name))
    return serials


def restore_operator_directory(directory, backup_directory):
    shutil.rmtree(directory / "operator")
    shutil.copytree(backup_directory, directory / "operator")


@pytest.fixture
def directory(tmp_path):
    create_deployment(tmp_path / "consortium", [ReplicaAddress("localhost", 1, 2, 3)])
    return tmp_path / "consortium"


def test_restore_with_an_older_operator_backup_issues_a_valid_certificate(tmp_path):
    with run_cluster(tmp_path) as cluster:
        shutil.copytree(cluster.directory / "operator", tmp_path / "backup")
        revoke_identity(cluster.directory, "1", "replica")
        serials = cluster.get_leader().revoked_serials
    restore_operator_directory(cluster.directory, tmp_path / "backup")
    applicant = Applicant("replica", "1", output_directory=tmp_path / "restored")
    assert not enroll_identity(cluster.directory, applicant).is_revoked(serials)


def test_other_operator_revokes_the_replacement_of_an_unconfirmed_revocation(tmp_path):
    with run_cluster(tmp_path) as cluster:
        enroll_identity(cluster.directory, MEMBER)
        mark_revoked(cluster.directory / "operator", "member", "bank")  # `revoke` in an outage.
        identity = enroll_identity(cluster.directory, MEMBER)
        revoke_as_other_operator(cluster, "member", "bank")
        assert identity.is_revoked(cluster.get_leader().revoked_serials)


def test_authority_enrolls_admin_after_another_operators_revocation(tmp_path):
    with run_cluster(tmp_path) as cluster:
        revoke_as_other_operator(cluster, "operator", "admin")
        assert "is revoked" in cluster.run_command("job", "list").stderr
        enroll_identity(cluster.directory, Applicant("operator", "admin"))
        assert cluster.run_command("job", "list").returncode == 0


def test_enrollment_admits_a_name_that_another_operator_has_just_revoked(tmp_path):
    with run_cluster(tmp_path) as cluster:
        enroll_identity(cluster.directory, MEMBER)
        serials = revoke_as_other_operator(cluster, "member", "bank")
        assert not enroll_identity(cluster.directory, MEMBER).is_revoked(serials)


@pytest.mark.parametrize("seed", range(5))
def test_order_holds_with_any_backup_of_the_operator_directory(
    directory, tmp_path, monkeypatch, seed
):
    generator = random.Random(seed)
    monkeypatch.setattr(time, "time_ns", clock := Mock(return_value=10**18))
    identities, revoked_count, serials = [enroll_identity(directory, MEMBER)], 0, set()
    for step in range(25):
        clock.return_value += 10 ** generator.randint(6, 16)
        shutil.copytree(directory / "operator", tmp_path / f"backup-{step}")
        restore_operator_directory(directory, tmp_path / f"backup-{generator.randint(0, step)}")
        if generator.random() < 0.6:
            output_directory = tmp_path / f"output-{step}"
            applicant = Applicant("member", "bank", output_directory=output_directory)
            identities.append(enroll_identity(directory, applicant))
        else:
            serials.update(mark_revoked(directory / "operator", "member", "bank"))
            revoked_count = len(identities)
        expected = [index < revoked_count for index in range(len(identities))]
        assert [identity.is_revoked(serials) for identity in identities] == expected


@pytest.mark.parametrize("seed", range(5))
def test_order_holds_with_any_clock_in_a_current_operator_directory(directory, monkeypatch, seed):
    generator = random.Random(seed)
    monkeypatch.setattr(time, "time_ns", clock := Mock(return_value=10**18))
    identities, revoked_count, serials = [enroll_identity(directory, MEMBER)], 0, set()
    for _ in range(25):
        clock.return_value += generator.choice([-HOUR_NS, 0, HOUR_NS])
        if generator.random() < 0.6:
            identities.append(enroll_identity(directory, MEMBER))
        else:
            serials.update(mark_revoked(directory / "operator", "member", "bank"))
            revoked_count = len(identities)
        expected = [index < revoked_count for index in range(len(identities))]
        assert [identity.is_revoked(serials) for identity in identities] == expected
