"""Requests that change the allowlist, and their audit events, on a running cluster."""

import pytest

from fedauc.api import Cluster
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import load_replica_config
from fedauc.deployment.provisioning import enroll_applicants
from fedauc.deployment.roster import load_roster, mark_replaced, mark_revoked
from fedauc.protocol.operator_errors import RequestError
from testing.credentials import enroll_copy
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("keys")) as cluster:
        yield cluster


@pytest.mark.parametrize("operator_path", ["operator", "operators/alice"])
def test_serial_of_a_replica_is_refused(cluster, operator_path):
    enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
    serial = load_replica_config(cluster.directory / "replicas/1").credentials.identity.serial
    with Cluster(cluster.directory / operator_path, TIMEOUT_SECONDS) as client:
        wait_until(lambda: not any(isinstance(item, str) for item in client.get_replica_statuses()))
        with pytest.raises(RequestError, match="that of replica 1"):
            client.revoke([12345, serial])


def test_operator_without_the_roster_cannot_revoke_a_stopped_replicas_serial(tmp_path):
    with open_runbook(tmp_path) as runbook:
        operator = enroll_copy(runbook.cluster.directory, "operator", "alice")
        replica = load_replica_config(runbook.directories[1]).credentials
        runbook.client.publish_roster()
        runbook.kill_replicas(runbook.directories[1])
        with Cluster(operator.directory, TIMEOUT_SECONDS) as client:
            with pytest.raises(RequestError, match="that of replica 1"):
                client.revoke([replica.identity.serial])
            client.revoke([12345])


@pytest.mark.parametrize("role", ["analyst", "operator"])
def test_directory_with_revoked_serials_can_publish_its_empty_roster(cluster, role):
    cluster.client.revoke([54321])
    enroll_applicants(cluster.directory, [Applicant(role, "ann")])
    directory = cluster.directory / f"{role}s/ann"
    assert 54321 in load_roster(directory).allowlist.revoked_serials
    with Cluster(directory, TIMEOUT_SECONDS) as client:
        client.publish_roster()
        assert client.list_jobs() == []


def test_audit_lists_a_key_restore_that_is_published_with_a_revocation(cluster, tmp_path):
    enroll_applicants(
        cluster.directory, [Applicant("member", "member_0000", output_directory=tmp_path)]
    )
    mark_replaced(cluster.directory / "operator")
    mark_revoked(cluster.directory / "operator", "member", "member_0001")
    cluster.client.publish_roster()
    events = [(event.action, event.subjects) for event in cluster.client.list_audit_events()]
    assert ("restore keys", ["member member_0000"]) in events
    assert ("revoke", ["member member_0001"]) in events
