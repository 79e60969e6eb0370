"""Readiness requires listening workers."""

import asyncio
import math
import os
from types import SimpleNamespace

from fedauc.coordinator.dashboard.collector import Collector
from fedauc.coordinator.replica import Replica
from fedauc.coordinator.workers import worker_pool
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.transport.link import create_link_memory


def test_replica_is_not_ready_before_a_worker_listens(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_pool, "START_TIMEOUT_SECONDS", math.inf)
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 7400, 7401, 7402)])
    config, link_descriptor = load_replica_config(tmp_path / "replicas/0"), create_link_memory()

    async def check_readiness():
        """Run only the log and the health monitor, so no worker starts and no port is bound."""
        replica = Replica(config, SimpleNamespace(link_descriptor=link_descriptor))
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            tasks = [group.create_task(run()) for run in (replica.log.run, replica._monitor_health)]
            while not replica.get_status().is_serving:
                await asyncio.sleep(0.01)
            is_ready = await Collector(config, replica, replica._peers).check_readiness()
            for task in tasks:
                task.cancel()
        return is_ready

    try:
        assert not asyncio.run(check_readiness())
    finally:
        os.close(link_descriptor)
