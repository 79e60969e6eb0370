import asyncio
from collections import Counter
from contextlib import ExitStack

import pytest

from fedauc.client.connection import CONTROL_LIMITS
from fedauc.coordinator.peer_protocol import confirm_protocol
from fedauc.coordinator.peers import Peers, Topic
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.simulation.local_cluster import reserve_port
from fedauc.transport.endpoints import serve
from tests.support import wait_until_async
from tests.transport.support import HOST, close_after_test, run_in_loop


@run_in_loop
async def test_no_other_topic_shares_a_connection_with_log_entries(tmp_path):
    stack = close_after_test(ExitStack())
    addresses = [ReplicaAddress(HOST, 1 + id_, reserve_port(stack), 4 + id_) for id_ in range(3)]
    create_deployment(tmp_path, addresses)
    configs = [load_replica_config(tmp_path / "replicas" / name) for name in "01"]
    sender, connections = Peers(configs[0]), {}

    def accept_connection(connection):
        confirm_protocol(connection)
        connection.on_message = lambda data: connections.update({data[0]: connection})

    def send_all_topics():
        for topic in Topic:
            sender.send(1, b"", topic)
        return len(connections) == len(Topic)

    port, credentials = addresses[1].control_port, configs[1].credentials
    close_after_test(await serve(HOST, port, credentials, CONTROL_LIMITS, accept_connection))
    dialer = asyncio.create_task(
        sender.run(CONTROL_LIMITS, lambda connection: sender.add_connection(1, connection))
    )
    stack.callback(dialer.cancel)
    await wait_until_async(send_all_topics)
    assert connections.pop(Topic.LOG) not in connections.values()


@pytest.mark.parametrize("refusing_count", [1, 2])
@run_in_loop
async def test_replica_learns_its_revocation_from_a_majority_of_refusals(tmp_path, refusing_count):
    stack = close_after_test(ExitStack())
    addresses = [ReplicaAddress(HOST, 1 + id_, reserve_port(stack), 4 + id_) for id_ in range(3)]
    create_deployment(tmp_path, addresses)
    config, *peer_configs = (load_replica_config(tmp_path / "replicas" / name) for name in "012")
    for peer in peer_configs[:refusing_count]:
        peer.credentials.revocations.add_serials([config.credentials.identity.serial])
        port = addresses[peer.replica_id].control_port
        close_after_test(await serve(HOST, port, peer.credentials, CONTROL_LIMITS, None))
    peers, refusal_counts = Peers(config), Counter()
    peers._log_error = lambda peer_id, reason: refusal_counts.update({peer_id: "revoked" in reason})
    stack.callback(asyncio.create_task(peers.run(CONTROL_LIMITS, None)).cancel)
    await wait_until_async(lambda: all(refusal_counts[1 + i] > 2 for i in range(refusing_count)))
    assert config.credentials.is_revoked() == (refusing_count == 2)
