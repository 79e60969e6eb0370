"""Calls that outlive their connection."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

import msgspec

from fedauc.coordinator.api.operator_api import MAX_CONCURRENT_CALLS
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from tests.coordinator.test_delayed_requests import RecordingClient


def test_reconnections_do_not_accumulate_pending_calls():
    async def count_pending_calls():
        client = RecordingClient()
        client.system.log.has_majority = False
        for _ in range(3):
            connection = Mock(identity=Identity("operator", "admin", 1000, 0), is_open=True)
            with suppress(FedaucError):
                for call_id in range(MAX_CONCURRENT_CALLS + 1):
                    call = api.Call(call_id, api.PutChunk(call_id.to_bytes(2)))
                    client.api.handle_message(connection, msgspec.msgpack.encode(call))
            await asyncio.sleep(0)
            connection.is_open = False
            connection.on_close("MAX_CONCURRENT_CALLS was exceeded")
        client.advance_state()
        for _ in range(10):
            await asyncio.sleep(0)
        return len(client.api._tasks)

    assert asyncio.run(count_pending_calls()) <= MAX_CONCURRENT_CALLS
