"""Operators' requests that overlap another operator's change."""

import asyncio
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec

from fedauc.cli import promote
from fedauc.client.job_upload import MAX_PENDING_CHUNKS
from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.rounds.records import ChunkStored
from tests.coordinator.test_delayed_requests import RecordingClient


def test_promote_names_the_version_that_it_replaced(monkeypatch, capsys):
    client = RecordingClient()

    def call_leader(request):
        return asyncio.run(client.call_leader(request, object))

    def promote_after_other_operator(version):
        call_leader(api.PromoteVersion(2, "other"))
        return call_leader(api.PromoteVersion(version, "own"))

    client.system.start_job(rounds=2)
    client.system.send_updates()
    call_leader(api.PromoteVersion(1, "first"))
    cluster = SimpleNamespace(
        get_promoted_version=partial(call_leader, api.GetPromotedVersion()),
        promote_version=promote_after_other_operator,
    )
    monkeypatch.setattr(promote, "open_cluster", lambda directory: nullcontext(cluster))
    promote.promote_version(3, None)
    assert "in place of version 2" in capsys.readouterr().out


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


def test_repeated_chunk_is_stored_once():
    async def count_chunk_records():
        client = RecordingClient()
        initial_count = len(client.system.list_records(ChunkStored))
        connection = Mock(identity=Identity("operator", "admin", 1000, 0))
        for call_id in range(3):
            call = api.Call(call_id, api.PutChunk(b"chunk"))
            client.api.handle_message(connection, msgspec.msgpack.encode(call))
        await client.deliver_copies([])
        assert connection.send.call_count == 3
        return len(client.system.list_records(ChunkStored)) - initial_count

    assert asyncio.run(count_chunk_records()) == 1
