"""Commands whose operator directory or clock differs from the cluster's revocations."""

import shutil
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from fedauc.api import Cluster
from fedauc.deployment.config import load_operator_config, save_config
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki.certificates import read_certificate
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import RevocationList
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, reserve_port, run_cluster
from tests.deployment.test_outdated_roster import (
    MINUTE_MS,
    enroll_replica,
    renew_replica,
    set_clock,
)
from tests.pki.test_revocation_list import store_serials
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("revocations")) as cluster:
        yield cluster


def enroll_operator(cluster):
    enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
    return cluster.directory / "operators" / "alice"


def copy_authority(cluster, directory):
    return shutil.copytree(cluster.directory / "operator", directory / "operator")


@pytest.mark.parametrize("key_source", ["roster", "directory"])
def test_enroll_replaces_a_key_that_another_operator_has_revoked(cluster, tmp_path, key_source):
    roster_path = copy_authority(cluster, tmp_path) / "roster.json"
    outdated_roster, directory = roster_path.read_bytes(), tmp_path / "members" / key_source
    enroll_applicants(tmp_path, [Applicant("member", key_source)])
    revoked_key = read_certificate(directory / "certificate.pem").public_key()
    if key_source == "roster":
        shutil.rmtree(directory)
    else:
        roster_path.write_bytes(outdated_roster)
    with Cluster(enroll_operator(cluster), TIMEOUT_SECONDS) as client:
        client.revoke(client.list_serials("member", key_source))
    assert cluster.run_command("enroll", tmp_path, key_source).returncode == 0
    assert read_certificate(directory / "certificate.pem").public_key() != revoked_key


def test_replacement_gets_the_clusters_revocations_without_a_roster(cluster, tmp_path):
    (copy_authority(cluster, tmp_path) / "roster.json").unlink()
    with Cluster(enroll_operator(cluster), TIMEOUT_SECONDS) as client:
        client.revoke([2000])
    cluster.run_command("enroll", tmp_path, "1", "--role=replica", "--output", tmp_path / "new")
    assert 2000 in RevocationList(tmp_path / "new").serials


def test_job_list_reports_revocations_that_it_cannot_store(cluster, tmp_path):
    config = load_operator_config(copy_authority(cluster, tmp_path))
    with Cluster(enroll_operator(cluster), TIMEOUT_SECONDS) as client:
        client.revoke([1000])
    with ExitStack() as stack:
        leader_id = cluster.get_leader().replica_id
        addresses = [
            address
            if replica_id == leader_id
            else replace(address, control_port=reserve_port(stack))
            for replica_id, address in enumerate(config.replicas)
        ]
        save_config(replace(config, replicas=addresses))
        result = cluster.run_command("job", "list", "--operator", config.directory)
    # The command fails if the leader has changed meanwhile.
    assert ("no leader answered" if result.returncode else "are not stored") in result.stderr
    save_config(config)
    result = cluster.run_command("job", "list", "--operator", config.directory)
    assert (result.returncode, result.stderr) == (0, "")
    assert 1000 in RevocationList(config.directory).serials


def test_serials_cover_a_running_replica_whose_issue_time_is_ahead(cluster, monkeypatch):
    operator_directory = enroll_operator(cluster)
    set_clock(monkeypatch, read_clock_ms() + 50 * MINUTE_MS)
    with Cluster(operator_directory, TIMEOUT_SECONDS) as client:
        client.get_replica_statuses()  # These connections have the previous certificate.
        identity = renew_replica(cluster.directory)
        assert identity.is_revoked(client.list_serials("replica", "1"))


def test_revocation_of_the_only_replica_can_be_repeated(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        operator_directory = enroll_operator(cluster)
        # The roster's state after a `revoke` that did not reach the replica.
        serials = set(mark_revoked(cluster.directory / "operator", "replica", "0"))
        for _ in range(2):
            result = cluster.run_command("revoke", cluster.directory, "0", "--role=replica")
            assert (result.returncode, result.stderr) == (0, "")
            wait_until(lambda: serials <= RevocationList(cluster.directory / "replicas/0").serials)
        result = cluster.run_command("status", "--operator", operator_directory)
    assert result.returncode == 1 and "is revoked" in result.stdout


@pytest.mark.parametrize("evidence", ["roster", "cutoff"])
def test_replaced_machine_does_not_confirm_the_revocation_of_the_only_replica(tmp_path, evidence):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        directory = cluster.directory / "operator"
        replacement = enroll_replica(cluster.directory, "0", tmp_path / "replacement")
        store_serials(directory, replacement.revocations.serials)
        if evidence == "roster":
            serials = [replacement.identity.serial, *replacement.revocations.serials]
        else:
            (directory / "roster.json").unlink()
            serials = list_cutoff_serials("replica", "0", 2 * replacement.identity.issue_time_ms)
        error_message = ""
        with Cluster(directory, TIMEOUT_SECONDS) as client:
            try:
                client.revoke(serials)
            except FedaucError as error:
                error_message = str(error)
    assert "revoked and replaced" in error_message


@pytest.mark.parametrize("enrolled_role", ["operator", "replica"])
def test_enrollment_does_not_block_the_revocation_of_the_only_replica(tmp_path, enrolled_role):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        if enrolled_role == "replica":
            enroll_replica(cluster.directory, "0", tmp_path / "unused")
        mark_revoked(cluster.directory / "operator", "replica", "0")
        if enrolled_role == "operator":  # This stores the unconfirmed serials.
            enroll_applicants(cluster.directory, [Applicant("operator", "admin")])
        for _ in range(2):
            result = cluster.run_command("revoke", cluster.directory, "0", "--role=replica")
            assert (result.returncode, result.stderr) == (0, "")
