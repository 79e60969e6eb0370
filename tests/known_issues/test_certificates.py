import shutil
import ssl
import time

import msgspec
import pytest

from fedauc.api import Cluster
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.pki.authority import Authority, decode_key, encode_certificate
from fedauc.pki.certificates import Credentials, read_certificate
from fedauc.pki.cutoffs import list_cutoff_serials
from fedauc.timeouts import TIMEOUTS
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster


def is_server_trusted(authority_path, server_context, host):
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=authority_path)
    client = context.wrap_bio(responses, requests, server_hostname=host)
    for side in (client, server_context.wrap_bio(requests, responses, server_side=True)):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ca.pem has no name constraints")
def test_browser_that_trusts_the_authority_refuses_an_unrelated_host(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("r0.example.org", 1, 2, 3)])
    operator, replica = tmp_path / "operator", tmp_path / "replicas" / "0"
    key = decode_key((operator / "ca-key.pem").read_bytes())
    authority = Authority(key, read_certificate(operator / "ca.pem"))
    public_key = read_certificate(replica / "certificate.pem").public_key()
    certificate = authority.issue_certificate("replica", "0", public_key, host="bank.example.com")
    (replica / "certificate.pem").write_bytes(encode_certificate(certificate))
    context = Credentials(replica).get_dashboard_context()
    assert not is_server_trusted(operator / "ca.pem", context, "bank.example.com")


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a status has the whole list")
def test_status_after_2000_revocations_fits_its_timeout_at_one_megabit(tmp_path):
    cutoffs_ms = {f"bank{index}": 1_800_000_000_000 + 997 * index for index in range(2000)}
    serials = [x for item in cutoffs_ms.items() for x in list_cutoff_serials("member", *item)]
    with run_cluster(tmp_path) as cluster:
        cluster.client.revoke(serials)
        byte_count = len(msgspec.msgpack.encode(cluster.get_leader()))
    assert byte_count / 125_000 < TIMEOUTS.status_seconds
