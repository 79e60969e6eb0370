"""Readiness on each side of a partition between an old and a new leader."""

import asyncio
from itertools import combinations
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc.coordinator.dashboard.collector import Collector
from fedauc.replication.contract.generation import create_initial_generation
from tests.coordinator.dashboard.support import ControlledSource, MemoryPeers, create_job


def check_partition(replica_count, connected_ids, overrides=()):
    """Return the readiness of each of `connected_ids`. Replica 0 believes that it leads."""
    generation = create_initial_generation("test", {index: {} for index in range(replica_count)})
    network, collectors = {}, []
    for replica_id in connected_ids:
        source = ControlledSource(replica_id, [])
        vars(source).update(overrides if replica_id else ())
        replica_config = SimpleNamespace(replica_id=replica_id, get_generation=lambda: generation)
        collectors.append(Collector(replica_config, source, MemoryPeers(replica_id, network)))

    async def check_replicas():
        return await asyncio.gather(*(item.check_readiness() for item in collectors))

    return asyncio.run(check_replicas())


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_only_a_majority_with_its_leader_is_ready(replica_count):
    for follower_count in range(replica_count):
        for follower_ids in combinations(range(1, replica_count), follower_count):
            expected = [2 * (follower_count + 1) > replica_count] * (follower_count + 1)
            assert check_partition(replica_count, [0, *follower_ids]) == expected


@pytest.mark.parametrize("overrides", [{"term": 2}, {"role": "recovering"}])
def test_leader_is_not_ready_if_its_peers_may_have_elected_another(overrides):
    assert not check_partition(3, range(3), overrides)[0]


def test_status_of_each_probe_does_not_list_all_jobs():
    source = ControlledSource(0, [create_job(job_id, job_id) for job_id in (1, 2, 3)])
    source.list_jobs = Mock(wraps=source.list_jobs)
    status = Collector(Mock(), source, MemoryPeers(0, {})).get_local_status()
    assert (status.job.job.job_id, source.list_jobs.call_count) == (3, 0)
