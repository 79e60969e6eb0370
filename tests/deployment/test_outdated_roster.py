"""A replica's new directory revokes its old machines, whichever `roster.json` enrolled it."""

import random

import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import Applicant, create_deployment, enroll_applicants
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import read_clock_ms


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
