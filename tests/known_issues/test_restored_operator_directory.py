"""A backup of the operator directory has an enrollment that a generation later applied."""

import shutil

import pytest
from msgspec.structs import replace

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.replica_changes import (
    complete_changes,
    list_next_voters,
    list_pending_changes,
)
from fedauc.deployment.roster import load_roster
from fedauc.replication.contract.generation import Voter, create_initial_generation
from fedauc.replication.generations.planning import plan_generation


def list_changes_after_restore(directory, replacement_count):
    """Replace replica 1 repeatedly, and load a backup from before the first new generation."""
    deployment, backup_directory = directory / "consortium", directory / "backup"
    operator_directory = deployment / "operator"
    create_deployment(deployment, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    voters = [Voter(replica_id, "initial") for replica_id in range(3)]
    generation = plan_generation(create_initial_generation("cluster", {}), 1, voters, "")
    for index in range(replacement_count):
        applicant = Applicant("replica", "1", output_directory=directory / f"replacement-{index}")
        enroll_applicants(deployment, [applicant])
        if index == 0:
            shutil.copytree(operator_directory, backup_directory)
        voters = [
            replace(voter, voter_id=voter.voter_id or f"replacement-{index}")
            for voter in list_next_voters(load_roster(operator_directory), generation)
        ]
        generation = plan_generation(generation, 2 + index, voters, "")
        complete_changes(operator_directory, generation)
    return list_pending_changes(load_roster(backup_directory), generation)


def test_enrollment_that_the_current_generation_has_is_not_pending(tmp_path):
    assert list_changes_after_restore(tmp_path, replacement_count=1) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a change records no generation")
def test_enrollment_that_a_later_generation_replaced_is_not_pending(tmp_path):
    assert list_changes_after_restore(tmp_path, replacement_count=2) == {}
