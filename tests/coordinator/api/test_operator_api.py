"""Operators' requests that are delayed, repeated or concurrent."""

import asyncio
from contextlib import nullcontext, suppress
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.cli import promote
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.coordinator.api.operator_api import MAX_CONCURRENT_CALLS
from fedauc.errors import FedaucError
from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import RequestError
from fedauc.rounds.state.records import JobAborted, VersionPromoted
from fedauc.transport.endpoints import CredentialsRejectedError
from testing.job_records import create_start_record
from tests.coordinator.support import RecordingClient

# A request has one outcome, whichever of its copies the network delivers, and whenever.


@pytest.mark.parametrize("seed", range(8))
def test_copy_of_an_answered_request_changes_nothing(seed):
    async def run_requests():
        client, random = RecordingClient(), Random(seed)
        for _ in range(30):
            with suppress(RequestError):
                await client.call_leader(client.create_request(random), object)
            if random.random() < 0.3 and client.state.get_running_job():
                client.system.send_updates()
            entry_count = len(client.system.log.entries)
            await client.deliver_copies(client.copies)
            assert len(client.system.log.entries) == entry_count
        assert len(client.state.jobs) > 1 and client.state.manual_promotions

    asyncio.run(run_requests())


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_unanswered_promotion_does_not_undo_a_later_one(is_concurrent):
    async def run_requests():
        client = RecordingClient()
        client.is_delaying = True
        for version in 1, 2:
            request = api.PromoteVersion(version, str(version), force=True)
            call = asyncio.create_task(client.call_leader(request, object))
            while len(client.copies) < version and not call.done():
                await asyncio.sleep(0)
            call.cancel()
        first, second = client.copies
        for copies in [[second, first]] if is_concurrent else [[second], [first]]:
            await client.deliver_copies(copies)
        assert [item.version for item in client.state.manual_promotions] == [2]

    asyncio.run(run_requests())


@pytest.mark.parametrize("delayed_type", [api.GetAppliedIndex, api.Enroll])
@pytest.mark.parametrize("delayed_ceilings", [(50, 200), (300, 3000)])
def test_delayed_roster_does_not_undo_a_later_enrollment(tmp_path, delayed_type, delayed_ceilings):
    async def run_requests():
        client, cluster = RecordingClient(), AsyncCluster.__new__(AsyncCluster)
        roster, send_to_leader = (
            [Enrollment("bank_0", 100, delayed_ceilings)],
            client._send_to_leader,
        )
        if delayed_ceilings == (50, 200):  # The other roster has never been published.
            await client.call_leader(api.Enroll(list(roster)), object)
        client.config.directory, client.config.read_roster = tmp_path, roster.copy
        cluster._connection = client

        async def send_after_enrollment(request, result_type):
            if isinstance(request, delayed_type):
                client._send_to_leader = send_to_leader
                roster[0] = Enrollment("bank_0", 101, (10, 100))
                await cluster.publish_roster()
            return await send_to_leader(request, result_type)

        client._send_to_leader = send_after_enrollment
        await cluster.publish_roster()
        assert client.state.roster[0] == Enrollment("bank_0", 101, (10, 100))

    asyncio.run(run_requests())


# Operators' requests that overlap another operator's change.


def test_promote_names_the_version_that_it_replaced(monkeypatch, capsys):
    client = RecordingClient()

    def call_leader(request):
        return asyncio.run(client.call_leader(request, object))

    def promote_after_other_operator(version, model_name, force):
        call_leader(api.PromoteVersion(2, "other", force=True))
        return call_leader(api.PromoteVersion(version, "own", force=True))

    client.system.start_job(rounds=2)
    client.system.send_updates()
    call_leader(api.PromoteVersion(1, "first", force=True))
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


# Operators' requests that overlap another operator's change.


REQUESTS = {
    VersionPromoted: api.PromoteVersion(1, "attempt", force=True),
    JobAborted: api.CancelJob(2),
}


@pytest.mark.parametrize(
    ("delayed_type", "later_type"), [(VersionPromoted, JobAborted), (JobAborted, VersionPromoted)]
)
def test_timed_out_request_does_not_commit_after_a_later_change(delayed_type, later_type):
    async def run_requests():
        client = RecordingClient()
        client.system.start_job(rounds=2)
        client.is_delaying, log = True, client.system.log
        for copy_count, record_type in enumerate([delayed_type, later_type]):
            call = asyncio.create_task(client.call_leader(REQUESTS[record_type], object))
            while len(client.copies) == copy_count and not call.done():
                await asyncio.sleep(0)
            call.cancel()
        log.has_majority = False  # Heartbeats confirm reads while the entries wait for a sync.
        for data in reversed(client.copies):
            client.deliver_call(data)
            for _ in range(10):
                await asyncio.sleep(0)
                while log.reads:
                    log.reads.pop()()
                client.advance_state()
        log.has_majority = True
        client.advance_state()
        await client.deliver_copies([])
        return list(map(type, client.system.list_records(delayed_type | later_type)))

    assert asyncio.run(run_requests()) == [later_type]


def test_revocation_of_the_operator_does_not_refuse_a_committed_promotion():
    class RevokedClient(RecordingClient):
        """The replica closes and refuses its connections just before the promotion's response."""

        def _handle_response(self, data):
            if not self.state.manual_promotions:
                super()._handle_response(data)
                return
            for connection, _ in self._calls.values():
                self._fail_calls(connection, "the certificate is revoked")

        async def _get_connection(self, replica_id):
            if self.state.manual_promotions:
                raise CredentialsRejectedError("the certificate is revoked")
            return await super()._get_connection(replica_id)

    client = RevokedClient()
    with pytest.raises(FedaucError) as error:
        asyncio.run(client.call_leader(REQUESTS[VersionPromoted], object))
    assert client.state.manual_promotions and "outcome is unknown" in str(error.value)


# Calls that outlive their connection.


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
