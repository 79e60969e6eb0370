import asyncio
import signal
from contextlib import ExitStack
from functools import partial
from itertools import combinations
from types import NoneType, SimpleNamespace

import pytest

from fedauc.client.connection import ClusterConnection
from fedauc.coordinator.revocations import RevocationExchange
from fedauc.deployment.config import load_operator_config
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import RevocationList
from fedauc.protocol import operator_messages as api
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until

ADMIN_SERIAL, REVOKED_SERIAL, MEMBER_SERIAL = 1, 2, 3


def test_replica_without_a_majority_adds_no_serial(tmp_path):
    async def is_answered(config):
        connection = ClusterConnection(config, TIMEOUT_SECONDS)
        try:
            await connection.call_replica(2, api.RefuseSerials([MEMBER_SERIAL]), NoneType)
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


@pytest.mark.parametrize("later_majority", list(combinations(range(5), 3)))
def test_every_majority_refuses_a_revoked_operator(tmp_path, later_majority):
    connected_ids = {0, 1, 2}

    def send_message(sender_id, peer_id, data, topic):
        if {sender_id, peer_id} <= connected_ids:
            asyncio.get_running_loop().call_soon(peers[peer_id].handlers[topic], sender_id, data)

    peers = [
        SimpleNamespace(handlers={}, peer_ids={*range(5)} - {id_}, send=partial(send_message, id_))
        for id_ in range(5)
    ]
    lists = [RevocationList(tmp_path / str(id_)) for id_ in range(5)]
    exchanges = list(map(RevocationExchange, lists, peers))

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
