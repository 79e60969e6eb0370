"""A replica's new directory revokes its old machines, whichever `roster.json` enrolled it."""

import random
import shutil

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.authority import read_identity
from fedauc.pki.certificates import Credentials, read_certificate
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms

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
