"""The timeout of a status query measures silence, not duration."""

import asyncio
from types import SimpleNamespace

import pytest

from fedauc.client.operator import connection as connection_module
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self._seconds, self._selector.select = 0.0, self._advance_time

    def time(self):
        return self._seconds

    def _advance_time(self, timeout):
        self._seconds += timeout
        return []


@pytest.mark.parametrize(
    ("transfer_seconds", "expected_ids", "max_seconds"),
    [([11, 11, 11], [0, 1, 2], 11), ([0, 0, None], [0, 1], 2), ([0, 11, 1000], [0, 1], 62)],
)
def test_status_waits_while_bytes_arrive(
    tmp_path, monkeypatch, transfer_seconds, expected_ids, max_seconds
):
    """`None` in `transfer_seconds` is a silent replica."""

    async def receive_pongs(transport):
        while True:
            transport.receive_time = loop.time()
            await asyncio.sleep(1)

    async def fetch_status(replica_id):
        transport = cluster._connection._connections[replica_id] = SimpleNamespace(receive_time=0)
        if (seconds := transfer_seconds[replica_id]) is not None:
            tasks.append(asyncio.create_task(receive_pongs(transport)))
        await asyncio.sleep(1000 if seconds is None else seconds)
        return replica_id

    create_deployment(tmp_path, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    cluster, tasks = AsyncCluster(tmp_path / "operator"), []
    cluster._connection.fetch_status = fetch_status
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        loop = runner.get_loop()
        monkeypatch.setattr(connection_module, "time", SimpleNamespace(monotonic=loop.time))
        results = runner.run(cluster.get_replica_statuses())
        assert [result for result in results if not isinstance(result, str)] == expected_ids
        for replica_id in expected_ids:  # The next request does not repeat a slow transfer.
            runner.run(cluster._connection._probe_replica(replica_id))
        assert loop.time() <= max_seconds
