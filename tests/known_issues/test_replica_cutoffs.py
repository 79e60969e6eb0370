import shutil

import pytest

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.authority import generate_key, read_identity
from fedauc.pki.certificates import read_certificate
from fedauc.pki.cutoffs import read_clock_ms
from fedauc.pki.revocation_list import RevocationList
from tests.deployment.test_outdated_roster import enroll_replica, renew_replica, set_clock

MINUTE_MS = 60_000


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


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
