import asyncio
from contextlib import ExitStack

from fedauc.coordinator.peers.connections import Peers, Topic
from fedauc.deployment.config import ReplicaAddress, load_replica_config
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.deployment.provisioning import create_deployment
from fedauc.simulation.cluster.local_cluster import reserve_port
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
