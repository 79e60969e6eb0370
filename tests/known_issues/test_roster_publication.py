"""Changes that the authority's roster has, and the cluster's log still lacks."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import ROSTER_FILE, load_roster, mark_replaced, mark_revoked
from tests.coordinator.runbook import open_runbook

APPLICANT = Applicant("member", "bank")


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_applicants(directory, [replace(APPLICANT, row_ceilings=(900, 9000))])
    return directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the roster is checked")
def test_unpublished_departure_from_a_model_can_be_repeated(deployment):
    cluster_members = load_roster(deployment / "operator").members
    applicant, is_repeated = replace(APPLICANT, former_model_name="default"), False
    enroll_applicants(deployment, [applicant])
    with suppress(ProvisioningError):
        enroll_applicants(deployment, [applicant], cluster_members=cluster_members)
        is_repeated = True
    assert is_repeated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log's serial stays unknown")
def test_renewal_with_a_restored_roster_keeps_unpublished_ceilings(deployment):
    roster_path = deployment / "operator" / ROSTER_FILE
    backup = roster_path.read_bytes()
    enroll_applicants(deployment, [APPLICANT])
    cluster_members = load_roster(roster_path.parent).members
    roster_path.write_bytes(backup)
    for applicant in replace(APPLICANT, row_ceilings=(100, 1000)), APPLICANT:
        enroll_applicants(deployment, [applicant], cluster_members=cluster_members)
    assert load_roster(roster_path.parent).members["bank"].row_ceilings == (100, 1000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lossless base also replaces keys")
def test_recovery_with_intact_logs_keeps_a_key_whose_successor_has_not_connected(tmp_path):
    with open_runbook(tmp_path) as runbook:
        directory = runbook.cluster.directory
        runbook.client.publish_roster()
        runbook.wait_for_replicas([0, 1, 2])
        identity = load_member_config(directory / "members/member_0000").credentials.identity
        applicant = Applicant("member", identity.name, output_directory=tmp_path / "new")
        enroll_applicants(directory, [applicant])
        runbook.kill_replicas(*runbook.directories)
        for replica_directory in runbook.directories:
            runbook.run_command("recover", replica_directory, "--yes")
        runbook.start_replicas(*runbook.directories)
        runbook.reconfigure_cluster("--force")
        assert load_roster(directory / "operator").allowlist.describe_refusal(identity) == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an event lists only revocations")
def test_audit_lists_a_key_restore_that_is_published_with_a_revocation(tmp_path):
    with open_runbook(tmp_path) as runbook:
        directory = runbook.cluster.directory
        applicant = Applicant("member", "member_0000", output_directory=tmp_path / "new")
        enroll_applicants(directory, [applicant])
        mark_replaced(directory / "operator")
        mark_revoked(directory / "operator", "member", "member_0001")
        runbook.client.publish_roster()
        events = runbook.client.list_audit_events()
        assert any("member member_0000" in event.subjects for event in events)
