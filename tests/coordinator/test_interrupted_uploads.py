"""Uncommitted chunks delay neither a status nor the effect of a revocation."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.client.jobs.upload_window import MAX_PENDING_CHUNKS
from fedauc.errors import FedaucError
from fedauc.pki.allowlist import KeyChange
from fedauc.pki.identity import Identity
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


@pytest.mark.parametrize("author_serial", [1000, 1001])
def test_revocation_takes_effect_while_earlier_entries_wait_for_replication(author_serial):
    revocation = KeyChange("operator", "1001", 7)

    async def run_requests():
        client = RecordingClient()
        admission, log = client.system.coordinator.admission, client.system.log
        log.has_majority = False  # Heartbeats confirm reads while the entries wait for a sync.
        for serial, request in [
            (1001, api.PutChunk(b"chunk")),
            (1001, api.PromoteVersion(1, "earlier", read_index=2**60)),
            (1001, api.PromoteVersion(2, "waiting", read_index=2**60)),
            (author_serial, api.Revoke([], [revocation])),
            (1001, api.PromoteVersion(2, "later", read_index=2**60)),
            (1001, api.Revoke([1002], [KeyChange("operator", "1000", 8)])),
        ]:
            send_request(client, create_connection(serial), request)
            for _ in range(10):
                await asyncio.sleep(0)
                while log.reads:
                    log.reads.pop()()
                client.advance_state()
        assert admission.get_allowlist().list_revocations() == [revocation]
        assert client.system.coordinator.state.allowlist.list_revocations() == []
        log.has_majority = True
        client.advance_state()
        await client.deliver_copies([])
        assert client.system.coordinator.state.allowlist.list_revocations() == [revocation]
        assert not client.system.coordinator.state.allowlist.revoked_serials
        assert [item.attempt_id for item in client.state.manual_promotions] == ["earlier"]

    asyncio.run(run_requests())
