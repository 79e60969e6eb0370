"""Access that a replica does not refuse, or does not record."""

import asyncio
from contextlib import closing

import pytest

from fedauc.cli.revoke import revoke_identity
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.coordinator.storage.allowlist_file import ALLOWLIST_FILE
from testing.credentials import enroll_copy
from tests.coordinator.live_cluster import TIMEOUT_SECONDS
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a request's record is an event")
def test_audit_trail_lists_a_read_of_the_log_and_a_new_generation(tmp_path):
    async def read_log(directory):
        with closing(AsyncCluster(directory, TIMEOUT_SECONDS)) as client:
            return [entry async for entry in client.iterate_records()]

    with open_runbook(tmp_path, replica_count=1) as runbook:
        event_count = len(runbook.client.list_audit_events())
        asyncio.run(read_log(enroll_copy(runbook.cluster.directory, "auditor", "bob").directory))
        runbook.reconfigure_cluster()
        assert len(runbook.client.list_audit_events()) >= event_count + 2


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
