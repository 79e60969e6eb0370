"""An operator's client, while some replicas run a release with another protocol."""

import pytest

from fedauc.api import Cluster
from fedauc.transport import endpoints
from fedauc.transport.endpoints import CredentialsRejectedError
from tests.coordinator.live_cluster import run_cluster


def test_only_a_majority_with_another_protocol_fails_a_request(tmp_path, monkeypatch):
    require_protocol, old_ids = endpoints._require_protocol, set()

    def require_mixed_protocol(credentials, connection):
        if credentials.identity.role == "operator" and int(connection.identity.name) in old_ids:
            del connection.peer_headers["Fedauc-Protocols"]
        require_protocol(credentials, connection)

    with run_cluster(tmp_path) as cluster, monkeypatch.context() as patch:
        leader_id = cluster.get_leader().replica_id
        patch.setattr(endpoints, "_require_protocol", require_mixed_protocol)
        old_ids.add((leader_id + 1) % 3)
        with Cluster(cluster.directory / "operator") as client:
            assert client.list_jobs() == []
        old_ids.add(leader_id)
        with (
            Cluster(cluster.directory / "operator") as client,
            pytest.raises(CredentialsRejectedError, match="no common protocol"),
        ):
            client.list_jobs()
