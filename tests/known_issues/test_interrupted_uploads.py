"""See journal/interrupted-uploads-block-operators.md and journal/revocation-behind-uploads.md."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedauc.client.upload_window import MAX_PENDING_CHUNKS
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from tests.coordinator.test_delayed_requests import RecordingClient


def send_request(client, connection, request):
    with suppress(FedaucError):
        client.api.handle_message(connection, msgspec.msgpack.encode(api.Call(1, request)))


def create_connection(serial):
    return Mock(identity=Identity("operator", str(serial), serial, 0), is_open=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="closed connections count for all")
def test_status_is_answered_after_six_interrupted_uploads():
    async def count_responses():
        client = RecordingClient()
        client.api._get_status = lambda: None
        for index in range(6):
            connection = create_connection(1000 + index)
            for chunk_index in range(MAX_PENDING_CHUNKS):
                send_request(client, connection, api.PutChunk(bytes([index, chunk_index])))
        for connection in client.api._tasks.values():
            connection.is_open = False
        send_request(client, connection := create_connection(2000), api.GetStatus())
        await client.deliver_copies([])
        return connection.send.call_count

    assert asyncio.run(count_responses()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an applied entry revokes")
def test_operator_cannot_upload_while_its_revocation_waits_for_replication():
    async def count_stored_chunks():
        client = RecordingClient()
        client.api._refuse_serials, log = AsyncMock(), client.system.log
        chunk_count, log.has_majority = len(client.state.chunk_indexes), False
        for serial, request in [(1000, api.Revoke([1001])), (1001, api.PutChunk(b"chunk"))]:
            send_request(client, create_connection(serial), request)
            for _ in range(10):
                await asyncio.sleep(0)
                while log.reads:
                    log.reads.pop()()
                client.advance_state()
        log.has_majority = True
        client.advance_state()
        await client.deliver_copies([])
        return len(client.state.chunk_indexes) - chunk_count

    assert asyncio.run(count_stored_chunks()) == 0
