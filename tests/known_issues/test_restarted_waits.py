"""Waits that a new epoch or job prevents from ending."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.rounds.records import CertificatesRevoked
from fedauc.rounds.submission import create_job_record
from tests.coordinator.test_delayed_requests import RecordingClient
from tests.rounds.harness import System


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each epoch resets disconnect_times")
def test_waiting_round_without_one_member_commits_between_revocations():
    system = System()
    system.members[0].disconnect()
    system.start_job(rounds=2)  # Both are waiting rounds.
    system.run_until_idle(40)  # Exceeds connect_timeout_seconds and load_timeout_seconds.
    for serial in range(1000, 1015):
        system.coordinator.propose_record(CertificatesRevoked([serial]))
        system.run_until_idle()
        system.send_updates([item.index for item in system.members[1:] if item.session.get_task()])
        system.run_until_idle(4)
        if system.get_status().job.last_version:
            break
    assert system.get_status().job.last_version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="JobStarted replaces chunk_indexes")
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
            create_job_record(request, client.state, system.coordinator.archive, system.engine, 0.0)
        )
        system.log.has_majority = True
        client.advance_state()
        await run_ready_tasks()
        return connection.send.call_count

    assert asyncio.run(count_responses()) == 2
