"""The leader orders an operator's requests with that operator's revocation."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedauc.coordinator.replica import Replica
from fedauc.coordinator.revocations import RevocationExchange
from fedauc.pki.cutoffs import list_cutoff_serials
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import RevocationList, read_serials
from fedauc.protocol import operator_messages as api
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


@pytest.mark.parametrize("role", ["follower", "candidate", "leader"])
def test_only_the_leader_adds_serials_that_are_not_of_replicas(tmp_path, role):
    revocations, replica = RevocationList(tmp_path), Mock()
    replica.config.credentials.identity = Identity("replica", "0", 1, 0)
    replica.log.get_status().role, replica._peers = role, SimpleNamespace(handlers={}, peer_ids=[])
    replica._revocation_exchange = RevocationExchange(revocations, replica._peers)
    replica_serials = [1, *list_cutoff_serials("replica", "0", 1000)]
    serials = [*replica_serials, 1001, *list_cutoff_serials("operator", "alice", 1000)]
    serials += list_cutoff_serials("member", "member_0000", 1000)
    operator = Identity("operator", "admin", 1000, 0)
    asyncio.run(Replica._refuse_serials(replica, serials, operator, "local"))
    assert read_serials(tmp_path) == set(serials if role == "leader" else replica_serials)
