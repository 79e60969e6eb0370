"""Access that a replica does not refuse."""

import pytest

from fedauc.cli.revoke import revoke_identity
from fedauc.coordinator.storage.allowlist_file import ALLOWLIST_FILE
from testing.credentials import enroll_copy
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log is not yet applied")
def test_replica_without_its_allowlist_refuses_a_revoked_operator(tmp_path):
    with open_runbook(tmp_path) as runbook:
        revoked = enroll_copy(runbook.cluster.directory, "operator", "former")
        revoke_identity(runbook.cluster.directory, "former", "operator")
        runbook.kill_replicas(*runbook.directories)
        (runbook.directories[0] / ALLOWLIST_FILE).unlink(missing_ok=True)
        runbook.start_replicas(runbook.directories[0])
        wait_until(lambda: not isinstance(runbook.client.get_replica_statuses()[0], str))
        assert runbook.cluster.is_revoked(revoked, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file of the replica has it")
def test_replica_that_missed_a_revocation_refuses_that_operator(tmp_path):
    with open_runbook(tmp_path) as runbook:
        revoked = enroll_copy(runbook.cluster.directory, "operator", "former")
        runbook.client.publish_roster()
        runbook.kill_replicas(runbook.directories[0])
        revoke_identity(runbook.cluster.directory, "former", "operator")
        runbook.kill_replicas(*runbook.directories[1:])
        runbook.start_replicas(runbook.directories[0])
        wait_until(lambda: not isinstance(runbook.client.get_replica_statuses()[0], str))
        assert runbook.cluster.is_revoked(revoked, 0)
