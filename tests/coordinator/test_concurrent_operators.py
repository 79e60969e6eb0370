"""Operators' requests that overlap another operator's change."""

import asyncio
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec

from fedauc.cli import promote
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from testing.job_records import create_start_record
from tests.coordinator.test_delayed_requests import RecordingClient


def test_promote_names_the_version_that_it_replaced(monkeypatch, capsys):
    client = RecordingClient()

    def call_leader(request):
        return asyncio.run(client.call_leader(request, object))

    def promote_after_other_operator(version, model_name):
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


def test_repeated_chunk_is_answered_if_a_job_starts_in_the_same_commit():
    async def run_ready_tasks():
        for _ in range(10):
            await asyncio.sleep(0)

    async def count_responses():
        client = RecordingClient()
        system, job = client.system, client.first_job
        system.log.has_majority = False
        connection = Mock(identity=Identity("operator", "admin", 1000, 0))
        for call_id in range(2):
            call = api.Call(call_id, api.PutChunk(b"chunk"))
            client.api.handle_message(connection, msgspec.msgpack.encode(call))
        await run_ready_tasks()
        request = api.SubmitJob(
            "second", job.spec, job.feature_spec, job.plan.probe_rows, job.chunk_digests
        )
        system.coordinator.propose_record(
            create_start_record(request, system.coordinator, system.engine, 0.0)
        )
        system.log.has_majority = True
        client.advance_state()
        await run_ready_tasks()
        return connection.send.call_count

    assert asyncio.run(count_responses()) == 2
