"""Uncommitted chunks delay neither a status nor the effect of a revocation."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec

from fedauc.client.upload_window import MAX_PENDING_CHUNKS
from fedauc.coordinator.revocations import RevocationExchange
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import RevocationList
from fedauc.protocol import operator_messages as api
from tests.coordinator.test_delayed_requests import RecordingClient


def send_request(client, connection, request):
    with suppress(FedaucError):
        client.api.handle_message(connection, msgspec.msgpack.encode(api.Call(1, request)))


def create_connection(serial):
    return Mock(identity=Identity("operator", str(serial), serial, 0), is_open=True)


def test_status_is_answered_after_six_interrupted_uploads():
    async def count_responses():
        client = RecordingClient()
        client.api._get_status = lambda: None
        for index in range(6):
            connection = create_connection(1000 + index)
            for chunk_index in range(MAX_PENDING_CHUNKS):
                send_request(client, connection, api.PutChunk(bytes([index, chunk_index])))
            connection.is_open = False
        send_request(client, connection := create_connection(2000), api.GetStatus())
        await client.deliver_copies([])
        return connection.send.call_count

    assert asyncio.run(count_responses()) == 1


def test_revocation_takes_effect_while_earlier_entries_wait_for_replication(tmp_path):
    revocations = RevocationList(tmp_path)  # The transport closes the connections of its serials.
    exchange = RevocationExchange(revocations, SimpleNamespace(handlers={}, peer_ids=[]))

    async def run_requests():
        client = RecordingClient()
        client.api._refuse_serials, log = exchange.add_operator_serials, client.system.log
        log.has_majority = False
        for serial, request in [
            (1001, api.PutChunk(b"chunk")),
            (1001, api.PromoteVersion(1, "attempt", read_index=2**60)),
            (1000, api.Revoke([1001])),
            (1001, api.RefuseSerials([1002])),
            (1001, api.Revoke([1000])),
        ]:
            send_request(client, create_connection(serial), request)
            for _ in range(10):
                await asyncio.sleep(0)
                while log.reads:
                    log.reads.pop()()
                client.advance_state()
        assert (revocations.serials, client.state.revoked_serials) == ({1001}, set())
        log.has_majority = True
        client.advance_state()
        await client.deliver_copies([])
        assert revocations.serials == client.state.revoked_serials == {1001}

    asyncio.run(run_requests())
