"""Operators' requests that overlap another operator's change."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.client.job_upload import MAX_PENDING_CHUNKS
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from tests.coordinator.test_delayed_requests import RecordingClient


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all operators share 256 calls")
def test_six_operators_can_upload_their_chunks_at_once():
    async def count_disconnections():
        client, disconnection_count = RecordingClient(), 0
        for operator_index in range(6):
            connection = Mock(identity=Identity("operator", str(operator_index), 1000, 0))
            try:
                for call_id in range(MAX_PENDING_CHUNKS):
                    call = api.Call(call_id, api.PutChunk(bytes([operator_index, call_id])))
                    client.api.handle_message(connection, msgspec.msgpack.encode(call))
            except FedaucError:
                disconnection_count += 1
        await client.deliver_copies([])
        return disconnection_count

    assert asyncio.run(count_disconnections()) == 0
