"""An operator's client, while some replicas run a release with another protocol."""

from contextlib import suppress

import pytest

from fedauc.api import Cluster
from fedauc.client.connection import ClusterConnection
from fedauc.protocol.member_messages import (
    PROTOCOL_VERSION,
    ProtocolVersionError,
    require_same_protocol,
)
from tests.coordinator.live_cluster import run_cluster


def test_only_a_majority_with_another_protocol_fails_a_request(tmp_path, monkeypatch):
    call_replica, old_ids = ClusterConnection.call_replica, set()

    async def call_mixed_replica(self, replica_id, request, result_type):
        if replica_id in old_ids:
            require_same_protocol("client", PROTOCOL_VERSION, PROTOCOL_VERSION - 1)
        return await call_replica(self, replica_id, request, result_type)

    with run_cluster(tmp_path) as cluster, monkeypatch.context() as patch:
        leader_id = cluster.get_leader().replica_id
        patch.setattr(ClusterConnection, "call_replica", call_mixed_replica)
        old_ids.add((leader_id + 1) % 3)
        jobs = None
        with Cluster(cluster.directory / "operator") as client, suppress(ProtocolVersionError):
            jobs = client.list_jobs()
        assert jobs == []
        old_ids.add(leader_id)
        with Cluster(cluster.directory / "operator") as client, pytest.raises(ProtocolVersionError):
            client.list_jobs()
