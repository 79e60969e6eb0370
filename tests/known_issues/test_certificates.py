import shutil
import time

import pytest

from fedauc.api import Cluster
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.pki.certificates import Credentials
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="enroll reads only the authority's revocations"
)
def test_restore_keeps_another_operators_last_revocation(tmp_path):
    with run_cluster(tmp_path) as cluster:
        enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
        with Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client:
            client.revoke([1000])
    applicant = Applicant("replica", "0", output_directory=tmp_path / "restored")
    enroll_applicants(cluster.directory, [applicant])
    assert 1000 in Credentials(tmp_path / "restored").revocations.serials


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="enroll cannot reach the cluster")
def test_offline_enrollment_replaces_a_key_that_another_operator_has_just_revoked(tmp_path):
    with run_cluster(tmp_path) as cluster:
        applicants = [Applicant("member", "bank", (10, 10))]
        enroll_applicants(cluster.directory, [*applicants, Applicant("operator", "alice")])
        key_path = cluster.directory / "members" / "bank" / "key.pem"
        revoked_key = key_path.read_bytes()
        with Cluster(cluster.directory / "operators" / "alice", TIMEOUT_SECONDS) as client:
            client.revoke(client.list_serials("member", "bank"))
    enroll_applicants(cluster.directory, applicants)
    assert key_path.read_bytes() != revoked_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clocks order offline events")
@pytest.mark.parametrize("clock_error_seconds", [-600, 600])
def test_revocation_with_a_wrong_clock_and_a_stale_roster_keeps_the_order(
    tmp_path, monkeypatch, clock_error_seconds
):
    def enroll_operator(name):
        applicant = Applicant("operator", "alice", output_directory=tmp_path / name)
        enroll_applicants(directory, [applicant])
        return Credentials(tmp_path / name).identity

    def set_clock(seconds):
        monkeypatch.setattr(time, "time_ns", lambda: (10**9 + seconds) * 10**9)

    directory = tmp_path / "consortium"
    set_clock(0)
    create_deployment(directory, [ReplicaAddress("localhost", 1, 2, 3)])
    enroll_operator("first")
    shutil.copytree(directory / "operator", tmp_path / "copy")
    earlier = enroll_operator("earlier")
    set_clock(1 + clock_error_seconds)
    serials = mark_revoked(tmp_path / "copy", "operator", "alice")
    set_clock(2)
    later = enroll_operator("later")
    assert (earlier.is_revoked(serials), later.is_revoked(serials)) == (True, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cutoff outlasts its fast clock")
def test_enrollment_follows_a_revocation_after_a_fast_clock_is_corrected(tmp_path, monkeypatch):
    def enroll_operator():
        enroll_applicants(directory, [Applicant("operator", "bob")])
        return Credentials(directory / "operators" / "bob").identity

    def set_clock(seconds):
        monkeypatch.setattr(time, "time_ns", lambda: (10**9 + seconds) * 10**9)

    directory = tmp_path / "consortium"
    set_clock(0)
    create_deployment(directory, [ReplicaAddress("localhost", 1, 2, 3)])
    enroll_operator()
    set_clock(9 * 3600)
    mark_revoked(directory / "operator", "operator", "bob")
    set_clock(1)
    enroll_operator()
    shutil.copytree(directory / "operator", tmp_path / "copy")
    set_clock(2)
    serials = mark_revoked(tmp_path / "copy", "operator", "bob")
    set_clock(3)
    assert not enroll_operator().is_revoked(serials)
