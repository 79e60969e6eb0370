"""The preparation and the upload of a submission, beside other requests."""

import asyncio
from contextlib import suppress
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from fedauc.client.jobs.upload_window import MAX_PENDING_CHUNKS, UploadWindow
from fedauc.client.operator import connection as connection_module
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.coordinator.api.operator_api import OperatorApi
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment
from fedauc.errors import FedaucError
from fedauc.pki.allowlist import KeyChange
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_errors import StaleRequestError
from fedauc.protocol.operator_messages import PrepareJob, SubmitJob
from fedauc.rounds.leader.submission import SubmissionError
from tests.coordinator.support import RecordingClient
from tests.rounds.harness import FEATURE_SPEC, System

# Submissions that upload their chunks at the same time.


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
        client.api.leader_log._schedule_advance = lambda: loop.call_soon(client.advance_state)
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


# Uncommitted chunks delay neither a status nor the effect of a revocation.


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
            (1001, api.PromoteVersion(1, "earlier", read_index=2**60, force=True)),
            (1001, api.PromoteVersion(2, "waiting", read_index=2**60, force=True)),
            (author_serial, api.Revoke([], [revocation])),
            (1001, api.PromoteVersion(2, "later", read_index=2**60, force=True)),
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


# The timeout of a status query measures silence, not duration.


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self._seconds, self._selector.select = 0.0, self._advance_time

    def time(self):
        return self._seconds

    def _advance_time(self, timeout):
        self._seconds += timeout
        return []


@pytest.mark.parametrize(
    ("transfer_seconds", "expected_ids", "max_seconds"),
    [([11, 11, 11], [0, 1, 2], 11), ([0, 0, None], [0, 1], 2), ([0, 11, 1000], [0, 1], 62)],
)
def test_status_waits_while_bytes_arrive(
    tmp_path, monkeypatch, transfer_seconds, expected_ids, max_seconds
):
    """`None` in `transfer_seconds` is a silent replica."""

    async def receive_pongs(transport):
        while True:
            transport.receive_time = loop.time()
            await asyncio.sleep(1)

    async def fetch_status(replica_id):
        transport = cluster._connection._connections[replica_id] = SimpleNamespace(receive_time=0)
        if (seconds := transfer_seconds[replica_id]) is not None:
            tasks.append(asyncio.create_task(receive_pongs(transport)))
        await asyncio.sleep(1000 if seconds is None else seconds)
        return replica_id

    create_deployment(tmp_path, [ReplicaAddress(f"127.0.0.{i}", 1, 2, 3) for i in (1, 2, 3)])
    cluster, tasks = AsyncCluster(tmp_path / "operator"), []
    cluster._connection.fetch_status = fetch_status
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        loop = runner.get_loop()
        monkeypatch.setattr(connection_module, "time", SimpleNamespace(monotonic=loop.time))
        results = runner.run(cluster.get_replica_statuses())
        assert [result for result in results if not isinstance(result, str)] == expected_ids
        for replica_id in expected_ids:  # The next request does not repeat a slow transfer.
            runner.run(cluster._connection._probe_replica(replica_id))
        assert loop.time() <= max_seconds


def test_only_the_submission_requires_a_committed_enrollment():
    system = System(row_counts=[])
    api = OperatorApi(system.coordinator, None, system.log, system.engine, None, None, None)
    request = SubmitJob("request", JobSpec(), FEATURE_SPEC, b"", [])
    assert asyncio.run(api._execute_request(PrepareJob(request), "operator")) is None
    with pytest.raises(SubmissionError, match="no member is enrolled"):
        asyncio.run(api._execute_request(request, "operator"))


def test_submission_that_another_model_overtakes_keeps_its_initial_snapshot():
    system = System()
    engine, request = Mock(wraps=system.engine), system.create_request(rounds=2)
    request = replace(request, read_index=system.log.commit_index)
    api = OperatorApi(system.coordinator, None, system.log, engine, None, None, None)
    api.leader_log.wait_until = AsyncMock()
    api.leader_log.commit_change = AsyncMock(
        side_effect=StaleRequestError("another job has started")
    )

    async def submit_twice():
        for _ in range(2):
            with pytest.raises(StaleRequestError, match="another job"):
                await api._execute_request(request, "operator")

    asyncio.run(submit_twice())
    assert engine.create_initial_snapshot.call_count == 1
