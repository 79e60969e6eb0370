import shutil

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.pki.authority import encode_key, generate_key
from fedauc.pki.revocation_list import RevocationList
from tests.deployment.test_outdated_roster import renew_replica

STORED_SERIAL = 1000


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


def store_revocation(directory):
    revocations = RevocationList(directory)
    revocations.add_serials([STORED_SERIAL])
    revocations.write_file()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the merge requires key.pem")
@pytest.mark.parametrize(("role", "name"), [("replica", "1"), ("member", "a"), ("operator", "b")])
def test_key_change_with_a_request_keeps_the_stored_revocations(deployment, role, name):
    enroll_applicants(deployment, [Applicant(role, name)])
    directory = deployment / f"{role}s" / name
    store_revocation(directory)
    (directory / "key.pem").unlink()  # `enroll --request` refuses an unrevoked key.pem.
    enroll_applicants(deployment, [Applicant(role, name, public_key=generate_key().public_key())])
    assert STORED_SERIAL in RevocationList(directory).serials


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the writers share no lock")
def test_renewal_that_adds_a_serial_keeps_a_concurrent_revocation(deployment, monkeypatch):
    enroll_applicants(deployment, [Applicant("member", "revoked")])
    mark_revoked(deployment / "operator", "member", "revoked")
    directory, write_file = deployment / "replicas" / "1", provisioning.write_private_file

    def store_revocation_and_write_file(path, data, is_durable):
        if path.name == "revocations.json":
            store_revocation(directory)
        write_file(path, data, is_durable=is_durable)

    monkeypatch.setattr(provisioning, "write_private_file", store_revocation_and_write_file)
    enroll_applicants(deployment, [Applicant("replica", "1")])
    assert STORED_SERIAL in RevocationList(directory).serials


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unused key's list is merged")
def test_renewal_of_a_restored_key_keeps_its_earlier_certificate(deployment):
    shutil.rmtree(deployment / "replicas")
    directory, key = deployment / "replicas" / "1", generate_key()
    identity = renew_replica(deployment, key.public_key())
    renew_replica(deployment, generate_key().public_key())
    provisioning.write_private_file(directory / "key.pem", encode_key(key))
    renew_replica(deployment, key.public_key())
    assert not identity.is_revoked(RevocationList(directory).serials)
