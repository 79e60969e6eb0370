"""See journal/bugs/coordinator/audit-omitted-reads-and-generations.md."""

import asyncio
import resource
from contextlib import closing, suppress

import pytest

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.protocol.operator_errors import RequestError, UnavailableError
from tests.coordinator.live_cluster import run_cluster


async def is_read_answered(directory):
    """A refusal is an answer too."""
    with closing(AsyncCluster(directory, 5)) as client, suppress(RequestError):
        try:
            await anext(client.iterate_records())
        except UnavailableError:
            return False
    return True


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each read appends an audit event")
def test_read_of_tables_does_not_stop_a_replica_whose_log_cannot_grow(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        cluster.client.wait_for_job(cluster.submit_job(rounds=1).job_id)
        byte_count = max(cluster.directory.glob("replicas/0/log/*.segment")).stat().st_size
        resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_FSIZE, (byte_count, byte_count))
        assert asyncio.run(is_read_answered(cluster.directory / "operator"))
