"""`enroll` keeps the revocations that a directory has stored, except those of an unused key."""

import shutil
import tracemalloc
from contextlib import suppress
from pathlib import Path

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki import revocation_list
from fedauc.pki.authority import encode_key, generate_key
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import RevocationList, encode_serials
from fedauc.replication.records import get_segment_name
from tests.deployment.test_outdated_roster import MINUTE_MS, renew_replica
from tests.pki.test_revocation_list import store_serials

STORED_SERIAL = 1000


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


@pytest.mark.parametrize(("role", "name"), [("replica", "1"), ("member", "a"), ("operator", "b")])
def test_key_change_with_a_request_keeps_the_stored_revocations(deployment, role, name):
    enroll_applicants(deployment, [Applicant(role, name)])
    directory = deployment / f"{role}s" / name
    store_serials(directory, [STORED_SERIAL])
    (directory / "key.pem").unlink()  # `enroll --request` refuses an unrevoked key.pem.
    enroll_applicants(deployment, [Applicant(role, name, public_key=generate_key().public_key())])
    assert STORED_SERIAL in RevocationList(directory).serials


@pytest.mark.parametrize("restores_certificate", [False, True])
def test_renewal_of_a_restored_key_keeps_its_earlier_certificate(deployment, restores_certificate):
    shutil.rmtree(deployment / "replicas")
    directory, key = deployment / "replicas" / "1", generate_key()
    identity = renew_replica(deployment, key.public_key())
    certificate_data = (directory / "certificate.pem").read_bytes()
    renew_replica(deployment, generate_key().public_key())
    provisioning.write_private_file(directory / "key.pem", encode_key(key))
    if restores_certificate:
        (directory / "certificate.pem").write_bytes(certificate_data)
    renew_replica(deployment, key.public_key())
    assert not identity.is_revoked(RevocationList(directory).serials)


def test_renewal_that_adds_a_serial_keeps_a_concurrent_revocation(deployment, monkeypatch):
    enroll_applicants(deployment, [Applicant("member", "revoked")])
    authority_serials = mark_revoked(deployment / "operator", "member", "revoked")
    directory, replace_path = deployment / "replicas" / "1", Path.replace
    revocations = RevocationList(directory)
    revocations.add_serials([STORED_SERIAL])

    def store_revocation_and_replace(path, target):
        if target.name == "revocations.json":
            monkeypatch.setattr(Path, "replace", replace_path)
            with suppress(TimeoutError):
                revocations.write_file()
        return replace_path(path, target)

    monkeypatch.setattr(revocation_list, "LOCK_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(Path, "replace", store_revocation_and_replace)
    enroll_applicants(deployment, [Applicant("replica", "1")])
    assert Path.replace is replace_path
    revocations.write_file()  # As `flush_file`, it repeats only a failed write.
    assert RevocationList(directory).serials == {STORED_SERIAL, *authority_serials}


@pytest.mark.parametrize("has_log_entries", [False, True])
def test_return_to_an_earlier_key_removes_only_an_unused_revocation_of_it(
    deployment, has_log_entries
):
    directory, public_key = deployment / "replicas" / "1", generate_key().public_key()
    original = Credentials(directory).identity
    (directory / "key.pem").unlink()
    earlier = renew_replica(deployment, public_key)
    other = renew_replica(deployment, generate_key().public_key())
    stored_serials = {STORED_SERIAL, *list_cutoff_serials("replica", "2", 1000)}
    store_serials(directory, stored_serials)
    if has_log_entries:
        (directory / "log" / get_segment_name(1)).touch()
    newest = renew_replica(deployment, public_key)
    serials = RevocationList(directory).serials
    assert serials >= {*stored_serials, other.serial, original.serial}
    assert original.is_revoked(serials - {original.serial})
    assert earlier.is_revoked(serials) == has_log_entries
    assert not newest.is_revoked(serials)


@pytest.mark.parametrize("directory_name", ["operator", "replicas/1"])
@pytest.mark.parametrize("fault", ["truncated", "unreadable"])
def test_enrollment_refuses_a_damaged_list_and_changes_nothing(deployment, directory_name, fault):
    def read_files():
        return {path: path.read_bytes() for path in deployment.rglob("*") if path.is_file()}

    path, message = deployment / directory_name / "revocations.json", ""
    path.write_text("[1000")
    if fault == "unreadable":
        path.unlink()
        path.symlink_to(path.name)  # ELOOP, also for root.
    files = read_files()
    try:
        renew_replica(deployment)
    except FedaucError as error:
        message = str(error)
    assert str(path) in message
    assert read_files() == files


def test_empty_list_is_written_once_and_only_for_a_replica(deployment):
    path = deployment / "replicas" / "1" / "revocations.json"
    inode = path.stat().st_ino
    enroll_applicants(deployment, [Applicant("member", "a"), Applicant("replica", "1")])
    assert path.stat().st_ino == inode
    assert not (deployment / "members" / "a" / "revocations.json").exists()
