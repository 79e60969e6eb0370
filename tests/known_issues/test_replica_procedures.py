"""A replica's key and address after a key change, a cancelled removal or a forced generation."""

import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import ReplicaAddress, load_operator_config, load_replica_config
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.replica_changes import (
    cancel_changes,
    complete_changes,
    list_next_voters,
    record_removal,
)
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.pki.certificates import CERTIFICATE_FILE, KEY_FILE
from fedauc.pki.generation_pin import write_pin
from fedauc.replication.contract.generation import Base
from fedauc.replication.generations.planning import plan_generation
from tests.coordinator.runbook import open_runbook


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    return directory


def apply_generation(operator_directory, replica_ids, base=None):
    parent = load_operator_config(operator_directory).get_generation()
    voters = [
        replace(voter, voter_id=f"voter-{voter.replica_id}")
        for voter in list_next_voters(load_roster(operator_directory), parent)
        if voter.replica_id in replica_ids
    ]
    generation = replace(plan_generation(parent, 1, voters, ""), base=base)
    write_pin(operator_directory, generation)
    complete_changes(operator_directory, generation)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a voter does not fetch the log")
def test_key_change_finishes_after_the_replica_has_missed_an_entry(tmp_path):
    with open_runbook(tmp_path) as runbook:
        runbook.reconfigure_cluster()
        runbook.wait_for_replicas([0, 1, 2])
        replica_id = (runbook.cluster.get_leader().replica_id + 1) % 3
        directory, output = (
            runbook.directories[replica_id],
            runbook.enroll_replica(replica_id, "new"),
        )
        runbook.kill_replicas(directory)
        for file_name in KEY_FILE, CERTIFICATE_FILE:
            shutil.copy(output / file_name, directory)
        runbook.client.set_retention(90)
        runbook.start_replicas(directory)
        result = runbook.cluster.run_command(
            "reconfigure", runbook.cluster.directory, "--timeout=5"
        )
        assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a serial's role is not checked")
def test_api_refuses_the_serial_of_a_replica(tmp_path):
    with open_runbook(tmp_path) as runbook:
        runbook.wait_for_replicas([0, 1, 2])
        replica_id = (runbook.cluster.get_leader().replica_id + 1) % 3
        serial = load_replica_config(runbook.directories[replica_id]).credentials.identity.serial
        with suppress(FedaucError):
            runbook.client.revoke([serial])
        roster = load_roster(runbook.cluster.directory / "operator")
        assert serial not in roster.allowlist.revoked_serials


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the removal sets is_revoked at once")
def test_renewal_keeps_the_key_after_a_removal_was_cancelled_without_a_leader(deployment):
    record_removal(load_operator_config(deployment / "operator"), "1")
    cancel_changes(deployment / "operator")
    rekeyed_applicants = enroll_applicants(deployment, [Applicant("replica", "1")])
    assert rekeyed_applicants == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `revoke` records the address")
def test_moved_replica_keeps_its_address_after_a_forced_generation_without_it(deployment, tmp_path):
    address = ReplicaAddress("127.0.0.4", 1, 2, 3)
    applicant = Applicant("replica", "0", output_directory=tmp_path / "moved")
    enroll_applicants(deployment, [replace(applicant, replica_address=address)])
    apply_generation(deployment / "operator", [0, 1, 2])
    apply_generation(deployment / "operator", [1, 2], Base(1, 1, ""))
    enroll_applicants(deployment, [replace(applicant, output_directory=tmp_path / "replacement")])
    assert load_replica_config(tmp_path / "replacement").own_address == address
