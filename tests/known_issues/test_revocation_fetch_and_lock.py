"""Faults of the fetch before a renewal, of the list's lock, and of reused output directories."""

import os
import shutil
import subprocess
import sys
from contextlib import suppress

import pytest

from fedauc.api import Cluster
from fedauc.cli.enroll import enroll_identity
from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.errors import FedaucError
from fedauc.pki import revocation_list
from fedauc.pki.authority import generate_key
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import LOCK_FILE, lock_revocation_file, read_serials
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.deployment.test_outdated_roster import MINUTE_MS, enroll_replica, set_clock
from tests.pki.test_revocation_list import store_serials


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    return directory


def is_revoked_key_certified(cluster, name):
    """Revoke operator `name` as another operator, and renew it. A refusal returns False."""
    applicants = [Applicant("operator", name), Applicant("operator", "alice")]
    enroll_applicants(cluster.directory, applicants)
    directory = provisioning.get_output_directory(cluster.directory, applicants[0])
    revoked_files = Credentials(directory).get_pem_files()
    with Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client:
        client.revoke(client.list_serials("operator", name))
    with suppress(FedaucError, OSError):
        enroll_identity(cluster.directory, name, role="operator")
    files = Credentials(directory).get_pem_files()
    return files.key == revoked_files.key and files.certificate != revoked_files.certificate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fetch ignores refusals")
def test_enroll_replaces_the_admin_key_that_the_replicas_refuse(tmp_path):
    with run_cluster(tmp_path) as cluster:
        assert not is_revoked_key_certified(cluster, "admin")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="enroll reads only the stored list")
def test_enroll_uses_fetched_revocations_that_it_cannot_store(tmp_path, monkeypatch):
    monkeypatch.setattr(revocation_list, "LOCK_TIMEOUT_SECONDS", 0)
    with run_cluster(tmp_path) as cluster, lock_revocation_file(cluster.directory / "operator"):
        assert not is_revoked_key_certified(cluster, "bob")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lock needs write permission")
def test_stale_lock_file_without_write_permission_does_not_block_a_write(tmp_path):
    """The file's mode has the effect of another owner. Root drops the right to ignore it."""
    script = """
import os, pathlib
from fedauc.pki.revocation_list import RevocationList
if os.geteuid() == 0:
    try:
        os.setuid(65534)
    except OSError:
        raise SystemExit(os.EX_NOPERM)
revocations = RevocationList(pathlib.Path())
revocations.add_serials([1000])
revocations.merge_into_file()
"""
    tmp_path.chmod(0o777)
    (tmp_path / LOCK_FILE).touch()
    (tmp_path / LOCK_FILE).chmod(0o444)
    result = subprocess.run([sys.executable, "-c", script], cwd=tmp_path)
    if result.returncode == os.EX_NOPERM:
        pytest.skip("root cannot change its user ID to 65534")
    result.check_returncode()
    assert read_serials(tmp_path) == {1000}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the connection checks no revocation")
def test_replaced_machine_does_not_confirm_the_revocation_of_the_only_replica(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        replacement = enroll_replica(cluster.directory, "0", tmp_path / "replacement")
        store_serials(cluster.directory / "operator", replacement.revocations.serials)
        serials = list_cutoff_serials("replica", "0", replacement.identity.issue_time_ms)
        is_confirmed = False
        with suppress(FedaucError), Cluster(cluster.directory / "operator") as client:
            client.revoke(serials)
            is_confirmed = True
    assert not is_confirmed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another ID's serials are merged")
def test_replacement_drops_the_revocations_of_an_interrupted_enrollment_of_another_id(
    deployment, tmp_path
):
    directory, public_key = tmp_path / "replacement", generate_key().public_key()
    enroll_applicants(deployment, [Applicant("replica", "1", None, public_key, directory)])
    (directory / "replica.toml").unlink()  # The state after a kill before the last write.
    with suppress(FedaucError):
        enroll_applicants(deployment, [Applicant("replica", "2", None, public_key, directory)])
        identity = Credentials(deployment / "replicas" / "1").identity
        assert not identity.is_revoked(read_serials(directory))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stored certificate is ignored")
def test_reused_output_directory_revokes_the_certificate_that_it_replaces(
    deployment, tmp_path, monkeypatch
):
    backup_directory, time_ms = shutil.copytree(deployment, tmp_path / "backup"), read_clock_ms()
    set_clock(monkeypatch, time_ms + 10 * MINUTE_MS)
    old_identity = enroll_replica(deployment, "1", tmp_path / "output").identity
    set_clock(monkeypatch, time_ms)
    replacement = enroll_replica(backup_directory, "1", tmp_path / "output")
    assert old_identity.is_revoked(replacement.revocations.serials)
