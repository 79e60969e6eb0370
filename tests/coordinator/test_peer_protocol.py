import subprocess
import sys
from contextlib import ExitStack

from fedauc.client.connection import CONTROL_LIMITS
from fedauc.deployment.config import ReplicaAddress, load_replica_config, save_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.protocol.member_messages import PROTOCOL_VERSION
from fedauc.simulation.local_cluster import reserve_port
from fedauc.transport.endpoints import CredentialsRejectedError, connect, serve
from tests.support import wait_until_async
from tests.transport.support import HOST, close_after_test, run_in_loop

OTHER_PATHS = "/", "/messages", "/heartbeats", f"/{PROTOCOL_VERSION + 1}/log"


@run_in_loop
async def test_replica_exchanges_no_message_with_another_protocol(tmp_path):
    stack = close_after_test(ExitStack())
    addresses = [ReplicaAddress(HOST, *(reserve_port(stack) for _ in range(3))) for _ in range(3)]
    create_deployment(tmp_path, addresses)
    config, peer = (load_replica_config(tmp_path / "replicas" / name) for name in "01")
    config.worker_count = 1
    save_config(config)
    connections, messages, refusals = {}, [], []

    def accept_any_path(connection):
        connections.setdefault(connection.path, connection)
        connection.on_message = messages.append
        connection.send(b"\x40")  # Not a confirmation.

    arguments = peer.credentials, CONTROL_LIMITS
    close_after_test(await serve(HOST, addresses[1].control_port, *arguments, accept_any_path))
    command = [sys.executable, "-m", "fedauc", "coordinator", config.directory]
    stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
    await wait_until_async(lambda: len(connections) == 3)
    for path in OTHER_PATHS:
        try:
            connection = await connect(
                HOST, addresses[0].control_port, *arguments, 0, accept_any_path, path=path
            )
            connection.abort("the test has ended")
        except CredentialsRejectedError as error:
            refusals.append(str(error))
    assert sum(f"uses protocol {PROTOCOL_VERSION};" in text for text in refusals) == len(
        OTHER_PATHS
    )
    await wait_until_async(
        lambda: messages or not any(item.is_open for item in connections.values())
    )
    assert messages == []
