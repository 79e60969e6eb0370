"""The audit trail has each new generation, and each read of held-out rows."""

import asyncio
import time
from contextlib import closing

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.rounds.state.records import is_chunk_entry
from testing.credentials import enroll_copy
from tests.coordinator.live_cluster import TIMEOUT_SECONDS
from tests.coordinator.runbook import open_runbook


def read_log(directory):
    async def read_entries():
        with closing(AsyncCluster(directory, TIMEOUT_SECONDS)) as client:
            return [entry async for entry in client.iterate_records()]

    return asyncio.run(read_entries())


def test_audit_trail_lists_each_read_of_tables_and_each_generation_once(tmp_path):
    def list_events(action):
        return [item for item in runbook.client.list_audit_events() if item.action == action]

    with open_runbook(tmp_path, replica_count=1) as runbook:
        auditor = enroll_copy(runbook.cluster.directory, "auditor", "bob").directory
        assert not any(map(is_chunk_entry, read_log(auditor)))
        assert list_events("read tables") == list_events("reconfigure") == []
        runbook.run_job()
        assert any(map(is_chunk_entry, read_log(auditor)))
        assert [(item.role, item.name) for item in list_events("read tables")] == [
            ("auditor", "bob")
        ]
        start_time = time.time()
        runbook.reconfigure_cluster()
        runbook.reconfigure_cluster("--archive", tmp_path / "archive")
        runbook.restart_replica(runbook.directories[0])
        events = list_events("reconfigure")
        assert [item.subjects for item in events] == [
            ["generation 1", "replica 0"],
            ["generation 2", "replica 0", "archive"],
        ]
        assert all(start_time < item.time < time.time() for item in events)
