"""`enroll` keeps the revocations of a directory that may be in use, and of no other."""

import shutil
import tracemalloc

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.pki.authority import generate_key
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import RevocationList, encode_serials
from tests.deployment.test_outdated_roster import MINUTE_MS, renew_replica


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


@pytest.mark.parametrize(("role", "name"), [("replica", "1"), ("member", "a"), ("operator", "b")])
def test_renewal_keeps_the_revocations_that_its_directory_has_stored(deployment, role, name):
    enroll_applicants(deployment, [Applicant("member", "revoked"), Applicant(role, name)])
    authority_serials = mark_revoked(deployment / "operator", "member", "revoked")
    directory = deployment / f"{role}s" / name
    revocations = RevocationList(directory)
    revocations.add_serials([1000])
    revocations.write_file()
    enroll_applicants(deployment, [Applicant(role, name)])
    assert RevocationList(directory).serials == {1000, *authority_serials}


def test_renewal_after_an_unused_key_keeps_the_earlier_certificate_of_its_key(deployment):
    shutil.rmtree(deployment / "replicas")
    public_key = generate_key().public_key()
    identity = renew_replica(deployment, public_key)
    renew_replica(deployment, generate_key().public_key())
    renew_replica(deployment, public_key)
    assert not identity.is_revoked(RevocationList(deployment / "replicas" / "1").serials)


def test_renewal_keeps_a_revocation_that_is_stored_during_the_command(deployment, monkeypatch):
    directory, write_file = deployment / "replicas" / "1", provisioning.write_private_file

    def store_revocation_and_write_file(path, data, is_durable):
        if path.name == "certificate.pem":
            revocations = RevocationList(directory)
            revocations.add_serials([1000])
            revocations.write_file()
        write_file(path, data, is_durable=is_durable)

    monkeypatch.setattr(provisioning, "write_private_file", store_revocation_and_write_file)
    enroll_applicants(deployment, [Applicant("replica", "1")])
    assert 1000 in RevocationList(directory).serials


def test_renewal_is_issued_after_a_cutoff_that_only_its_directory_has(deployment):
    directory = deployment / "replicas" / "1"
    serials = list_cutoff_serials("replica", "1", read_clock_ms() + MINUTE_MS)
    (directory / "revocations.json").write_bytes(encode_serials(serials))
    renew_replica(deployment)
    assert not Credentials(directory).identity.is_revoked(set(serials))


def test_enrollment_holds_no_revocation_list_per_member(deployment):
    data, member_count = encode_serials(range(10**18, 10**18 + 2000)), 100
    (deployment / "operator" / "revocations.json").write_bytes(data)
    tracemalloc.start()
    try:
        enroll_applicants(deployment, [Applicant("member", f"m{i}") for i in range(member_count)])
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < member_count * len(data) / 2
