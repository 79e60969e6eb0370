"""`ClusterConnection` against stub replicas behind slow or faulty links."""

import asyncio
import time
from functools import partial
from unittest.mock import AsyncMock

import msgspec
import pytest

from benchmarks.faults.faulty_link import BOTH_DIRECTIONS, HOST, FaultyLink
from fedauc.api import Cluster
from fedauc.client.operator.connection import ClusterConnection
from fedauc.deployment.config import ReplicaAddress, load_operator_config, load_replica_config
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.deployment.provisioning import create_deployment
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import UnavailableError
from fedauc.replication.contract.interface import LogStatus
from fedauc.timeouts import TIMEOUTS
from fedauc.transport import endpoints
from fedauc.transport.endpoints import CredentialsRejectedError, serve
from testing.credentials import create_offline_config
from tests.coordinator.live_cluster import run_cluster
from tests.transport.support import close_after_test, run_in_loop

CHUNK = api.PutChunk(bytes(250_000))


class StubCluster:
    leader_id = 1
    is_answering = True
    detail = ""
    replicated_bytes = 0
    remaining_bytes = 0  # Each status reports one more, and then the held requests are answered.

    async def connect(self, directory, timeout_seconds, bytes_per_second=None):
        create_deployment(directory, [ReplicaAddress(HOST, i, i + 1, i + 2) for i in (1, 4, 7)])
        config, self.links = load_operator_config(directory / "operator"), []
        for replica_id in range(3):
            credentials = load_replica_config(directory / "replicas" / str(replica_id)).credentials
            accept = partial(self._accept_connection, replica_id)
            server = close_after_test(await serve(HOST, 0, credentials, CONTROL_LIMITS, accept))
            self.links.append(close_after_test(FaultyLink(server.port, bytes_per_second)))
            config.replicas[replica_id] = ReplicaAddress(HOST, 1, await self.links[-1].open(), 2)
        return close_after_test(ClusterConnection(config, timeout_seconds))

    def _accept_connection(self, replica_id, connection):
        held_calls = []

        def answer_call(data):
            call = msgspec.msgpack.decode(data, type=api.Call)
            is_leader = replica_id == self.leader_id
            outcome, body = ("ok", replica_id) if is_leader else ("unavailable", "it follows")
            if isinstance(call.request, api.GetStatus):
                role = "leader" if is_leader else "follower"
                log = LogStatus(role, 1, self.leader_id, 1, 1, self.detail * is_leader)
                status = api.ReplicaStatus(replica_id, log, 0, is_leader, 0, [])
                if held_calls:
                    self.replicated_bytes += 1
                    self.remaining_bytes -= 1
                while held_calls and not self.remaining_bytes:
                    answer_call(held_calls.pop())
                fields = {"replicated_bytes": self.replicated_bytes}
                outcome, body = "ok", msgspec.structs.asdict(status) | fields
            elif self.remaining_bytes:
                held_calls.append(data)
                return
            elif not self.is_answering:
                return
            encoded = msgspec.Raw(msgspec.msgpack.encode(body))
            connection.send(msgspec.msgpack.encode(api.Response(call.call_id, outcome, encoded)))

        connection.on_message = answer_call


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(TIMEOUTS, "ping_interval_seconds", 0.1)
    return StubCluster()


@run_in_loop
async def test_upload_longer_than_the_timeout_is_sent_once(cluster, tmp_path):
    client = await cluster.connect(tmp_path, timeout_seconds=2, bytes_per_second=1_250_000)
    results = await asyncio.gather(*(client.call_leader(CHUNK, int) for _ in range(16)))
    assert results == [1] * 16
    assert sum(link.upstream_bytes for link in cluster.links) < 1.02 * 16 * len(CHUNK.data)


@run_in_loop
async def test_leader_that_answers_only_pings_times_out(cluster, tmp_path):
    client = await cluster.connect(tmp_path, timeout_seconds=1)
    cluster.is_answering = False
    with pytest.raises(UnavailableError, match="replica 1: no response"):
        await client.call_leader(CHUNK, int)


@run_in_loop
async def test_timeout_names_what_the_leader_waits_for(cluster, tmp_path):
    client = await cluster.connect(tmp_path, timeout_seconds=3)
    cluster.is_answering, cluster.detail = False, "reads wait for the archive: access denied"
    with pytest.raises(UnavailableError) as error:
        await client.call_leader(CHUNK, int)
    assert f"replica 1: {cluster.detail}" in str(error.value)


@pytest.mark.parametrize("next_leader_id", [1, 2])
@run_in_loop
async def test_request_is_repeated_when_connections_drop_bytes(
    cluster, tmp_path, monkeypatch, next_leader_id
):
    monkeypatch.setattr(TIMEOUTS, "short_silence_seconds", 0.5)
    client = await cluster.connect(tmp_path, timeout_seconds=20)
    assert await client.call_leader(CHUNK, int) == 1
    cluster.leader_id = next_leader_id
    for link in cluster.links:
        link.drop_bytes(*BOTH_DIRECTIONS)
    assert await client.call_leader(CHUNK, int) == next_leader_id


@run_in_loop
async def test_request_does_not_time_out_while_the_leader_replicates(cluster, tmp_path):
    client = await cluster.connect(tmp_path, timeout_seconds=5)
    cluster.remaining_bytes = 8
    results = await asyncio.gather(client.call_leader(CHUNK, int), return_exceptions=True)
    assert results == [1]


@run_in_loop
async def test_leader_that_an_earlier_release_revoked_receives_no_request(cluster, tmp_path):
    config = (await cluster.connect(tmp_path, timeout_seconds=1)).config
    serial = load_replica_config(tmp_path / "replicas" / "1").credentials.identity.serial
    (config.directory / "revocations.json").write_text(f"[{serial}]")
    client = close_after_test(ClusterConnection(msgspec.structs.replace(config), 1))
    with pytest.raises(UnavailableError):
        await client.call_leader(CHUNK, int)
    assert cluster.links[1].upstream_bytes < len(CHUNK.data)


# An operator's client, while some replicas run a release with another protocol.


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


# A request's timeout error keeps the leader's error for its previous attempt.


def test_timeout_during_a_repeated_request_names_the_previous_error():
    message = "entry 7 is being repaired"
    errors = [UnavailableError(message)]

    async def call_replica(*arguments):
        if errors:
            raise errors.pop()
        connection._timeout_seconds = 0
        await asyncio.Event().wait()

    connection = ClusterConnection(create_offline_config(), 60)
    connection._get_deadline = lambda _: time.monotonic() + min(connection._timeout_seconds, 0.01)
    connection._require_leadership, connection.call_replica = AsyncMock(), call_replica
    connection._probe_replica = AsyncMock(side_effect=UnavailableError("no status"))
    with pytest.raises(UnavailableError) as error:
        asyncio.run(connection.call_leader(api.Revoke([1000]), type(None)))
    assert message in str(error.value)
