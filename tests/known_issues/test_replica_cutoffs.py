import shutil

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.authority import generate_key, read_identity
from fedauc.pki.certificates import read_certificate
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import RevocationList
from tests.deployment.test_outdated_roster import enroll_replica

MINUTE_MS = 60_000


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


def set_clock(monkeypatch, time_ms):
    monkeypatch.setattr(provisioning, "read_clock_ms", lambda: time_ms)


def renew_replica(deployment, public_key=None):
    enroll_applicants(deployment, [Applicant("replica", "1", public_key=public_key)])
    return read_identity(read_certificate(deployment / "replicas" / "1" / "certificate.pem"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="issue times never decrease")
def test_revocation_covers_a_renewal_that_follows_one_with_a_fast_clock(deployment, monkeypatch):
    time_ms = read_clock_ms()
    set_clock(monkeypatch, time_ms + 50 * MINUTE_MS)
    renew_replica(deployment)
    set_clock(monkeypatch, time_ms + MINUTE_MS)
    identity = renew_replica(deployment)
    assert identity.is_revoked(set(list_cutoff_serials("replica", "1", time_ms + 2 * MINUTE_MS)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log has a cutoff in the future")
def test_restore_with_an_outdated_roster_is_valid_after_one_with_a_fast_clock(
    deployment, tmp_path, monkeypatch
):
    roster_path = deployment / "operator" / "roster.json"
    outdated_roster, time_ms = roster_path.read_bytes(), read_clock_ms()
    set_clock(monkeypatch, time_ms + 50 * MINUTE_MS)
    committed_serials = enroll_replica(deployment, "1", tmp_path / "old").revocations.serials
    roster_path.write_bytes(outdated_roster)
    set_clock(monkeypatch, time_ms + MINUTE_MS)
    new = enroll_replica(deployment, "1", tmp_path / "new")
    assert not new.identity.is_revoked(committed_serials)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cutoff requires a listed key")
def test_restore_without_a_roster_revokes_the_old_machine(deployment, tmp_path, monkeypatch):
    old = enroll_replica(deployment, "1", tmp_path / "old")
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    new = enroll_replica(deployment, "1", tmp_path / "new")
    assert old.identity.is_revoked(new.revocations.serials)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the renewal counts as a new key")
def test_renewal_with_an_outdated_roster_keeps_the_earlier_certificate_of_its_key(
    deployment, tmp_path, monkeypatch
):
    shutil.rmtree(deployment / "replicas")
    roster_path, public_key = deployment / "operator" / "roster.json", generate_key().public_key()
    outdated_roster = roster_path.read_bytes()
    applicant = Applicant("replica", "1", public_key=public_key, output_directory=tmp_path / "live")
    enroll_applicants(deployment, [applicant])
    identity = read_identity(read_certificate(tmp_path / "live" / "certificate.pem"))
    roster_path.write_bytes(outdated_roster)
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    renew_replica(deployment, public_key)
    assert not identity.is_revoked(RevocationList(deployment / "replicas" / "1").serials)
