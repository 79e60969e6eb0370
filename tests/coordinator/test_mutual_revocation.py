"""The log orders an operator's requests with that operator's revocation."""

import asyncio
from contextlib import closing
from types import NoneType, SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedauc.client.connection import ClusterConnection
from fedauc.deployment.config import load_operator_config
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import list_cutoff_serials
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import read_serials
from fedauc.protocol import operator_messages as api
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.coordinator.test_delayed_requests import RecordingClient


@pytest.mark.parametrize(
    "later_request", [api.Revoke([1000]), api.PromoteVersion(1, "attempt", read_index=2**60)]
)
def test_request_behind_the_uncommitted_revocation_of_its_operator_is_refused(later_request):
    async def run_requests():
        client = RecordingClient()
        client.api._refuse_serials, log = AsyncMock(), client.system.log
        log.has_majority = False  # Heartbeats confirm reads while the entries wait for a sync.
        for serial, request in [(1000, api.Revoke([1001])), (1001, later_request)]:
            identity = Identity("operator", str(serial), serial, 0)
            connection = SimpleNamespace(identity=identity, send=Mock(), is_open=True)
            client.api.handle_message(connection, msgspec.msgpack.encode(api.Call(1, request)))
            for _ in range(10):
                await asyncio.sleep(0)
                while log.reads:
                    log.reads.pop()()
                client.advance_state()
        log.has_majority = True
        client.advance_state()
        await client.deliver_copies([])
        return client.state

    state = asyncio.run(run_requests())
    assert (state.revoked_serials, state.manual_promotions) == ({1001}, [])


def test_only_serials_of_replicas_bypass_the_log(tmp_path):
    async def refuse_serials(serials):
        config = load_operator_config(cluster.directory / "operator")
        with closing(ClusterConnection(config, TIMEOUT_SECONDS)) as connection:
            await connection.call_replica(0, api.RefuseSerials(serials), NoneType)

    with run_cluster(tmp_path, replica_count=1) as cluster:
        enroll_applicants(cluster.directory, [Applicant("operator", "alice")])
        serials = cluster.client.list_serials("operator", "alice")
        serials.append(Credentials(cluster.directory / "operators" / "alice").identity.serial)
        serials += cluster.client.list_serials("member", "member_0000")
        replica_serials = list_cutoff_serials("replica", "0", 1000)
        asyncio.run(refuse_serials(serials + replica_serials))
        assert read_serials(cluster.directory / "replicas" / "0") == set(replica_serials)
