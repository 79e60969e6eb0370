"""Submissions that upload their chunks at the same time."""

import asyncio
from random import Random
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.client.jobs.upload_window import MAX_PENDING_CHUNKS, UploadWindow
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from tests.coordinator.test_delayed_requests import RecordingClient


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


@pytest.mark.parametrize("seed", range(5))
def test_each_repeated_chunk_is_answered_and_logged_once(seed):
    chunks = [bytes([value]) for value in Random(seed).choices(range(20), k=60)]

    async def count_new_entries():
        client = RecordingClient()
        first_index = client.state.applied_index
        calls = (client.call_replica(0, api.PutChunk(data), type(None)) for data in chunks)
        client.api._schedule_advance = lambda: loop.call_soon(client.advance_state)
        loop = asyncio.get_running_loop()
        await asyncio.gather(*calls)
        return client.state.applied_index - first_index

    assert asyncio.run(count_new_entries()) == len(set(chunks))


def test_cancelled_uploads_free_the_window_for_another_submission():
    async def count_started_uploads():
        window, started_indexes = UploadWindow(), []

        async def upload_chunk(index):
            async with window.reserve_bytes(1):
                started_indexes.append(index)
                await asyncio.Event().wait()

        tasks = [asyncio.create_task(upload_chunk(i)) for i in range(3 * MAX_PENDING_CHUNKS)]
        await asyncio.sleep(0)
        for task in tasks[:MAX_PENDING_CHUNKS]:
            task.cancel()
        for _ in tasks:
            await asyncio.sleep(0)
        return len(started_indexes)

    assert asyncio.run(count_started_uploads()) == 2 * MAX_PENDING_CHUNKS
