"""A replica's new directory revokes its old machines, whichever `roster.json` enrolled it."""

import random
import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.authority import generate_key, read_identity
from fedauc.pki.certificates import Credentials, read_certificate
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from fedauc.pki.revocation_list import RevocationList
from tests.pki.test_revocation_list import store_serials

MINUTE_MS = 60_000


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


def enroll_replica(deployment, name, output_directory):
    enroll_applicants(deployment, [Applicant("replica", name, output_directory=output_directory)])
    return Credentials(output_directory)


def test_restore_with_an_outdated_roster_revokes_the_old_machine(deployment, tmp_path):
    roster_path = deployment / "operator" / "roster.json"
    outdated_roster = roster_path.read_bytes()
    old = enroll_replica(deployment, "1", tmp_path / "old")
    roster_path.write_bytes(outdated_roster)
    new = enroll_replica(deployment, "1", tmp_path / "new")
    assert old.identity.is_revoked(new.revocations.serials)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("fault", ["outdated roster", "wrong clock"])
def test_directory_revokes_exactly_the_earlier_machines_of_its_id(
    deployment, tmp_path, monkeypatch, fault, seed
):
    generator, time_ms = random.Random(seed), read_clock_ms()
    monkeypatch.setattr(provisioning, "read_clock_ms", lambda: time_ms)
    roster_path, rosters = deployment / "operator" / "roster.json", []
    machines = [Credentials(deployment / "replicas" / name) for name in "012"]
    for step in range(15):
        rosters.append(roster_path.read_bytes())
        if fault == "outdated roster":
            roster_path.write_bytes(generator.choice(rosters))
            time_ms += generator.choice([100, 1000, 10**7])
        else:
            time_ms += generator.choice([0, 1, -1, 10**7, -(10**7)])
        machines.append(enroll_replica(deployment, generator.choice("012"), tmp_path / str(step)))
    for index, machine in enumerate(machines):
        for other_index, other in enumerate(machines):
            is_replaced = other.identity.name == machine.identity.name and other_index < index
            assert other.identity.is_revoked(machine.revocations.serials) == is_replaced


def set_clock(monkeypatch, time_ms):
    monkeypatch.setattr(provisioning, "read_clock_ms", lambda: time_ms)


def renew_replica(deployment, public_key=None):
    enroll_applicants(deployment, [Applicant("replica", "1", public_key=public_key)])
    return read_identity(read_certificate(deployment / "replicas" / "1" / "certificate.pem"))


def test_revocation_covers_a_renewal_that_follows_one_with_a_fast_clock(deployment, monkeypatch):
    time_ms = read_clock_ms()
    set_clock(monkeypatch, time_ms + 50 * MINUTE_MS)
    renew_replica(deployment)
    set_clock(monkeypatch, time_ms + MINUTE_MS)
    identity = renew_replica(deployment)
    assert identity.is_revoked(set(list_cutoff_serials("replica", "1", time_ms + 2 * MINUTE_MS)))


def test_restore_without_a_roster_revokes_the_old_machine(deployment, tmp_path, monkeypatch):
    old = enroll_replica(deployment, "1", tmp_path / "old")
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    new = enroll_replica(deployment, "1", tmp_path / "new")
    assert old.identity.is_revoked(new.revocations.serials)


def test_issue_times_are_after_the_cutoffs_of_earlier_keys_with_a_slow_clock(
    deployment, tmp_path, monkeypatch
):
    time_ms = read_clock_ms()
    shutil.rmtree(deployment / "replicas")
    set_clock(monkeypatch, time_ms + MINUTE_MS)
    old = enroll_replica(deployment, "1", tmp_path / "old")
    set_clock(monkeypatch, time_ms)
    renewed = renew_replica(deployment)
    assert not renewed.is_revoked(old.revocations.serials)
    new = enroll_replica(deployment, "1", tmp_path / "new")
    assert old.identity.is_revoked({serial for serial in new.revocations.serials if serial < 0})


@pytest.mark.parametrize(
    "interrupted_file", [None, "roster.json", "revocations.json", "certificate.pem"]
)
def test_new_key_in_the_default_directory_revokes_the_old_machine_without_a_roster(
    deployment, tmp_path, monkeypatch, interrupted_file
):
    def replace_or_interrupt(path, target):
        if target.name == interrupted_file:
            raise KeyboardInterrupt
        return replace_path(path, target)

    directory, replace_path = deployment / "replicas" / "1", Path.replace
    old = Credentials(directory.rename(tmp_path / "old"))
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    if interrupted_file:
        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            patch.setattr(Path, "replace", replace_or_interrupt)
            renew_replica(deployment)
    renew_replica(deployment)
    assert old.identity.is_revoked(RevocationList(directory).serials)


def test_requested_key_revokes_the_old_machine_without_a_roster(deployment, tmp_path, monkeypatch):
    directory, public_key = deployment / "replicas" / "1", generate_key().public_key()
    old = Credentials(directory.rename(tmp_path / "old"))
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    for output_directory in (None, tmp_path / "new"):
        enroll_applicants(
            deployment, [Applicant("replica", "1", None, public_key, output_directory)]
        )
        assert old.identity.is_revoked(RevocationList(output_directory or directory).serials)


def test_renewals_keep_a_certificate_that_only_their_directory_has(deployment, monkeypatch):
    shutil.rmtree(deployment / "replicas")
    roster_path, public_key = deployment / "operator" / "roster.json", generate_key().public_key()
    outdated_roster = roster_path.read_bytes()
    identity = renew_replica(deployment, public_key)
    roster_path.write_bytes(outdated_roster)
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    for _ in range(2):
        renew_replica(deployment, public_key)
        assert not identity.is_revoked(RevocationList(deployment / "replicas" / "1").serials)


def test_repeated_request_keeps_its_cutoff_without_a_roster(deployment, tmp_path, monkeypatch):
    directory, public_key = deployment / "replicas" / "1", generate_key().public_key()
    old = Credentials(directory.rename(tmp_path / "old"))
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, read_clock_ms() + MINUTE_MS)
    renew_replica(deployment, public_key)
    (directory / "certificate.pem").unlink()  # As after an interruption before its write.
    renew_replica(deployment, public_key)
    assert old.identity.is_revoked(RevocationList(directory).serials)


def test_key_without_an_issue_time_gets_no_cutoff(deployment, monkeypatch):
    shutil.rmtree(deployment / "replicas")
    (deployment / "operator" / "roster.json").unlink()
    set_clock(monkeypatch, 0)  # The issue time of an earlier release's certificate.
    renew_replica(deployment)
    assert not RevocationList(deployment / "replicas" / "1").serials


def test_revoked_key_that_only_its_directory_has_is_replaced(deployment):
    roster_path, directory = deployment / "operator" / "roster.json", deployment / "members" / "a"
    outdated_roster = roster_path.read_bytes()
    enroll_applicants(deployment, [Applicant("member", "a")])
    roster_path.write_bytes(outdated_roster)
    revoked_key = (directory / "key.pem").read_bytes()
    store_serials(deployment / "operator", [Credentials(directory).identity.serial])
    enroll_applicants(deployment, [Applicant("member", "a")])
    assert (directory / "key.pem").read_bytes() != revoked_key


@pytest.mark.parametrize("unwritten_files", [["replica.toml"], ["certificate.pem", "replica.toml"]])
def test_replacement_drops_the_revocations_of_an_interrupted_enrollment_of_another_id(
    deployment, tmp_path, unwritten_files
):
    directory, public_key = tmp_path / "replacement", generate_key().public_key()
    enroll_applicants(deployment, [Applicant("replica", "1", None, public_key, directory)])
    for name in unwritten_files:  # The state after a kill.
        (directory / name).unlink()
    enroll_applicants(deployment, [Applicant("replica", "2", None, public_key, directory)])
    serials = RevocationList(directory).serials
    identities = [Credentials(deployment / "replicas" / name).identity for name in "012"]
    assert [item.name for item in identities if item.is_revoked(serials)] == ["2"]


def test_reused_output_directory_revokes_the_certificate_that_it_replaces(
    deployment, tmp_path, monkeypatch
):
    backup_directory, time_ms = shutil.copytree(deployment, tmp_path / "backup"), read_clock_ms()
    set_clock(monkeypatch, time_ms + 10 * MINUTE_MS)
    old_identity = enroll_replica(deployment, "1", tmp_path / "output").identity
    set_clock(monkeypatch, time_ms)
    replacement = enroll_replica(backup_directory, "1", tmp_path / "output")
    assert old_identity.is_revoked(replacement.revocations.serials)
    assert not replacement.is_revoked()
    replacement = enroll_replica(backup_directory, "1", tmp_path / "output")
    assert old_identity.is_revoked(replacement.revocations.serials)
    assert not replacement.is_revoked()
