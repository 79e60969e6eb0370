"""What a member with a valid certificate is refused, while a job keeps committing."""

import asyncio
import dataclasses
import os
import signal

import msgspec
import psutil
import pytest
import uvloop

from benchmarks.faults.misbehaving_client import BEHAVIORS, MisbehavingClient
from fedauc.deployment.config import load_member_config, load_operator_config, load_replica_config
from fedauc.member.connections import REPLICA_LIMITS
from fedauc.protocol import operator_messages as api
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES, Subscribe, Update, encode_message
from fedauc.transport.endpoints import MAX_CONNECTIONS_PER_IDENTITY, TransportError, connect
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until

# Each connection can hold one message. The rest is for copies in decoding.
MAX_GROWTH_BYTES = (MAX_CONNECTIONS_PER_IDENTITY["member"] + 8) * MAX_UPDATE_BYTES


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("guards"), ["tester", "revoked"]) as cluster:
        cluster.submit_job(rounds=100_000)
        yield cluster


def get_refusal(cluster, config, port_name, messages=()):
    """Send `messages` to the leader, and return why it refused or closed the connection."""
    replica_id = cluster.get_leader().replica_id
    address = config.replicas[replica_id]

    async def send_messages():
        port = getattr(address, port_name)
        try:
            connection = await connect(
                address.host, port, config.credentials, REPLICA_LIMITS, replica_id, lambda _: None
            )
        except TransportError as error:
            return str(error)
        for message in messages:
            connection.send(message)
        reason = await asyncio.wait_for(connection.closed, TIMEOUT_SECONDS)
        connection.abort(reason)
        return reason

    reason = uvloop.run(send_messages())
    cluster.wait_for_versions(2)
    return reason


@pytest.mark.parametrize(
    ("messages", "expected_reason"),
    [
        ([b"\xc1 not MessagePack"], "malformed"),
        ([bytes(MAX_UPDATE_BYTES + 1)], "exceeds limit"),
        ([encode_message(Subscribe(None))] * 200, "messages for one model"),
        ([msgspec.msgpack.encode(api.GetRecords(1))], "GetRecords"),
        ([encode_message(Update(1, -1, b""))], "base_version"),
    ],
    ids=["malformed", "oversized", "flood", "operator request", "out of range"],
)
def test_bad_message_closes_only_its_connection(cluster, messages, expected_reason):
    config = load_member_config(cluster.directory / "members" / "tester")
    assert expected_reason in get_refusal(cluster, config, "member_port", messages)


@pytest.mark.parametrize("behavior_name", BEHAVIORS)
def test_misbehaving_member_is_disconnected_within_a_memory_bound(cluster, behavior_name):
    leader = cluster.get_leader()
    workers = [psutil.Process(pid) for pid in leader.worker_pids]
    config = load_member_config(cluster.directory / "members" / "tester")
    behavior = dataclasses.replace(BEHAVIORS[behavior_name], interval_seconds=0.05)
    client = MisbehavingClient(behavior, leader.replica_id)
    initial_sizes = [worker.memory_info().rss for worker in workers]

    async def run_client():
        task = asyncio.create_task(client.run([config]))
        rounds = asyncio.create_task(asyncio.to_thread(cluster.wait_for_versions, 5))
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not (rounds.done() and client.disconnection_count):
                await asyncio.sleep(0.01)
                for worker, initial_size in zip(workers, initial_sizes, strict=True):
                    assert worker.memory_info().rss - initial_size < MAX_GROWTH_BYTES
        task.cancel()
        await asyncio.wait([task])
        await rounds

    uvloop.run(run_client())
    assert cluster.get_leader().worker_pids == leader.worker_pids


def test_member_cannot_reach_the_log_or_the_operator_requests(cluster):
    config = load_member_config(cluster.directory / "members" / "tester")
    assert "not member 'tester'" in get_refusal(cluster, config, "control_port")


def test_operator_and_replica_cannot_act_as_members(cluster):
    operator = load_operator_config(cluster.directory / "operator")
    replica = load_replica_config(cluster.directory / "replicas" / "0")
    for config in (operator, replica):
        assert f"role is {config.role}" in get_refusal(cluster, config, "member_port")


def test_revoked_member_is_refused(cluster):
    config = load_member_config(cluster.directory / "members" / "revoked")
    cluster.client.revoke([config.credentials.identity.serial])
    assert "is revoked" in get_refusal(cluster, config, "member_port")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_dead_or_stopped_worker_is_replaced(cluster, signal_number):
    pid = cluster.get_leader().worker_pids[0]
    os.kill(pid, signal_number)
    wait_until(lambda: not psutil.pid_exists(pid))
    cluster.wait_for_versions(5)
