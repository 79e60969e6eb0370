"""Waiting rounds, readiness and status while workers and worker hosts change."""

import asyncio
import math
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc.coordinator import worker_pool
from fedauc.coordinator.dashboard.collector import Collector
from fedauc.coordinator.host_messages import HostHello
from fedauc.coordinator.host_pool import HostPool
from fedauc.coordinator.replica import Replica
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.pki.identity import Identity
from fedauc.protocol.member_messages import encode_message
from fedauc.rounds.worker_messages import Presence
from fedauc.transport.endpoints import RefusedError
from fedauc.transport.link import create_link_memory
from tests.rounds.harness import System


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reconnection has no grace period")
def test_waiting_round_waits_for_a_member_that_moves_to_another_worker():
    system = System()
    system.start_job(rounds=2)  # Both are waiting rounds.
    system.run_until_idle(10)  # Exceeds connect_timeout_seconds.
    system.send_updates()
    system.send_updates(range(1, 6))
    system.run_until_idle(1)
    system.members[0].disconnect()
    system.run_until_idle(0.001)
    system.members[0].connect(worker_index=1)
    assert system.get_status().job.state == "running"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="readiness ignores starting workers")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only joined hosts are listed")
def test_status_names_a_worker_host_of_another_release():
    pool = HostPool(0, 2, Mock(), lambda: None)
    connection = SimpleNamespace(identity=Identity("worker", "0.a", 1, 0))
    pool.accept_connection(connection)
    with pytest.raises(RefusedError) as refusal:
        connection.on_message(encode_message(HostHello("0.3.0", "host", 7400, 1)))
    connection.on_close(str(refusal.value))
    assert [status.failure for status in pool.list_statuses(())] == [str(refusal.value)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it adds the counts of all workers")
def test_member_with_subscriptions_at_two_workers_counts_once():
    system = System()
    system.coordinator.handle_worker_message(1, Presence(system.members[0].name, True, None))
    assert system.coordinator.count_subscribers() == len(system.members)
