import asyncio
import random
import signal
from contextlib import ExitStack
from functools import partial
from itertools import combinations
from types import NoneType, SimpleNamespace
from unittest.mock import Mock

import pytest

from fedauc.client.connection import ClusterConnection
from fedauc.coordinator.peers import MESSAGE_PATH, Peers, Topic
from fedauc.coordinator.revocations import RevocationExchange, serve_revocations
from fedauc.deployment.config import load_operator_config
from fedauc.errors import FedaucError
from fedauc.pki.cutoffs import list_cutoff_serials
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import RevocationList, decode_serials
from fedauc.protocol import operator_messages as api
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until

ADMIN_SERIAL, REVOKED_SERIAL, MEMBER_SERIAL = 1, 2, 3


def test_replica_without_a_majority_adds_no_serial(tmp_path):
    async def is_answered(config):
        connection = ClusterConnection(config, TIMEOUT_SECONDS)
        try:
            request = api.RefuseSerials(list_cutoff_serials("replica", "0", 1000))
            await connection.call_replica(2, request, NoneType)
        except FedaucError as error:
            return "no majority of the replicas sent a revocation list" in str(error)
        finally:
            connection.close()
        return True

    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        for process in cluster.processes[:2]:
            process.send_signal(signal.SIGSTOP)
            stack.callback(process.send_signal, signal.SIGCONT)
        config = load_operator_config(cluster.directory / "operator")
        wait_until(lambda: asyncio.run(is_answered(config)))

        def get_status():
            status = cluster.client.get_replica_statuses()[2]
            return None if isinstance(status, str) else status

        assert wait_until(get_status).revoked_serials == []


def create_exchanges(tmp_path, get_connected_ids):
    def send_message(sender_id, peer_id, data, topic):
        if {sender_id, peer_id} <= get_connected_ids():
            asyncio.get_running_loop().call_soon(peers[peer_id].handlers[topic], sender_id, data)

    peers = [
        SimpleNamespace(
            handlers={},
            peer_ids={*range(5)} - {id_},
            send=partial(send_message, id_),
            get_connection=lambda *_: Mock(),  # A message is only lost with its connection.
        )
        for id_ in range(5)
    ]
    lists = [RevocationList(tmp_path / str(id_)) for id_ in range(5)]
    return lists, list(map(RevocationExchange, lists, peers))


@pytest.mark.parametrize("later_majority", list(combinations(range(5), 3)))
def test_every_majority_refuses_a_revoked_operator(tmp_path, later_majority):
    connected_ids = {0, 1, 2}
    lists, exchanges = create_exchanges(tmp_path, lambda: connected_ids)

    async def send_requests():
        nonlocal connected_ids
        await exchanges[0].add_operator_serials(
            [REVOKED_SERIAL], Identity("operator", "admin", ADMIN_SERIAL, 0)
        )
        connected_ids = set(later_majority)
        with pytest.raises(FedaucError, match="is revoked"):
            await exchanges[max(later_majority)].add_operator_serials(
                [MEMBER_SERIAL], Identity("operator", "alice", REVOKED_SERIAL, 0)
            )

    asyncio.run(send_requests())
    assert not any(MEMBER_SERIAL in item.serials for item in lists)


@pytest.mark.parametrize("seed", range(10))
def test_each_peer_connection_carries_each_serial_once(tmp_path, seed):
    generator, revocations = random.Random(seed), RevocationList(tmp_path)
    peers = Peers(SimpleNamespace(replica_id=0, replicas=[None] * 2))
    RevocationExchange(revocations, peers)
    nonce, connections = bytes(16), []
    for _ in range(60):
        action = generator.choice(["connect", "close", "revoke"]) if connections else "connect"
        if action == "connect":
            connections.append(Mock(path=MESSAGE_PATH))
            peers.add_connection(1, connections[-1])
        elif action == "close":
            connections.pop(generator.randrange(len(connections))).on_close("closed")
        else:
            revocations.add_serials(generator.sample(range(-100, 100), 5))
        if connections:
            connections[0].on_message(bytes([Topic.REVOCATION_QUERY]) + nonce + b"[]")
            messages = [call.args[0] for call in connections[-1].send.call_args_list]
            assert messages[-1].startswith(bytes([Topic.REVOCATION_REPLY]) + nonce)
            serials = [x for data in messages for x in decode_serials(data[1:].removeprefix(nonce))]
            assert sorted(serials) == sorted(revocations.serials)


def test_worker_host_receives_each_serial_once(tmp_path):
    revocations, connection = RevocationList(tmp_path), Mock()
    revocations.add_serials([1, 2])
    serve_revocations(revocations, connection)
    revocations.add_serials([2, 3])
    reports = [decode_serials(call.args[0]) for call in connection.send.call_args_list]
    assert reports == [{1, 2}, {3}]
