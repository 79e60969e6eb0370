import shutil

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.authority import generate_key
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import RevocationList
from tests.deployment.test_outdated_roster import (
    MINUTE_MS,
    enroll_replica,
    renew_replica,
    set_clock,
)


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unused key's list is merged")
def test_renewal_after_an_unused_key_keeps_the_earlier_certificate_of_its_key(deployment):
    shutil.rmtree(deployment / "replicas")
    public_key = generate_key().public_key()
    identity = renew_replica(deployment, public_key)
    renew_replica(deployment, generate_key().public_key())
    renew_replica(deployment, public_key)
    assert not identity.is_revoked(RevocationList(deployment / "replicas" / "1").serials)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unused key is a lower bound")
def test_revocation_covers_a_key_change_that_follows_one_with_a_fast_clock(
    deployment, tmp_path, monkeypatch
):
    time_ms = read_clock_ms()
    set_clock(monkeypatch, time_ms + 50 * MINUTE_MS)
    enroll_replica(deployment, "1", tmp_path / "unused")
    set_clock(monkeypatch, time_ms + MINUTE_MS)
    identity = enroll_replica(deployment, "1", tmp_path / "installed").identity
    assert identity.is_revoked(set(list_cutoff_serials("replica", "1", time_ms + 2 * MINUTE_MS)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cutoff requires --output")
def test_new_key_in_the_default_directory_revokes_the_old_machine_without_a_roster(
    deployment, tmp_path, monkeypatch
):
    directory = deployment / "replicas" / "1"
    old = Credentials(directory.rename(tmp_path / "old"))
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    renew_replica(deployment)
    assert old.identity.is_revoked(RevocationList(directory).serials)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the list is read before the write")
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
