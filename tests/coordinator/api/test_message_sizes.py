"""No response grows past a message, and a stale request is uploaded once."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol import pages
from fedauc.protocol.operator_errors import StaleRequestError
from fedauc.rounds.state.records import RetentionSet
from tests.coordinator.support import RecordingClient

PAGE_BYTES = 2000


class ConnectedClient(RecordingClient):
    """All its calls share one connection, until `reconnect`."""

    def __init__(self):
        super().__init__()
        self.requests, self.response_sizes = [], []
        self.before_request = lambda request: None
        self.reconnect()

    def reconnect(self):
        identity = Identity("operator", "admin", 1000, 0)
        self.connection = SimpleNamespace(identity=identity, is_open=True, send=self.receive)

    def receive(self, data):
        self.response_sizes.append(len(data))
        self._handle_response(data)

    def deliver_call(self, data):
        self.requests.append(request := msgspec.msgpack.decode(data, type=api.Call).request)
        self.before_request(request)
        self.api.handle_message(self.connection, data)


def test_jobs_and_audit_events_arrive_in_pages(monkeypatch):
    monkeypatch.setattr(pages, "MAX_PAGE_BYTES", PAGE_BYTES)
    client, cluster = ConnectedClient(), AsyncCluster.__new__(AsyncCluster)
    cluster._connection, state = client, client.system.coordinator.state
    for _ in range(70):
        client.system.queue_job(rounds=2)
    assert asyncio.run(cluster.list_jobs()) == state.list_jobs()
    assert asyncio.run(cluster.list_jobs("default")) == state.list_jobs()
    assert asyncio.run(cluster.list_audit_events()) == list(state.audit_events)
    assert max(client.response_sizes) < 2 * PAGE_BYTES


def test_versions_with_many_findings_arrive_in_pages(monkeypatch):
    async def list_versions():
        return [item.version async for page in cluster.watch_job(1) for item in page.versions]

    def get_summary(model_name, version):
        reader = client.system.coordinator.get_model().record_reader
        summary = reader.summarize_version(*reader.read_version(version))
        findings = [api.MemberFinding("bank", "exclude", "reason")] * 1000
        return msgspec.structs.replace(summary, findings=findings)

    async def get_job_status(job):
        return api.JobStatus(job, declined_members={str(index): "é" * 1000 for index in range(50)})

    monkeypatch.setattr(pages, "MAX_PAGE_BYTES", PAGE_BYTES)
    monkeypatch.setattr("fedauc.client.operator.async_cluster.save_seen_version", Mock())
    client, cluster = ConnectedClient(), AsyncCluster.__new__(AsyncCluster)
    cluster._connection = client
    client.api._get_summary, client.api._get_job_status = get_summary, get_job_status
    assert asyncio.run(list_versions()) == [1, 2]
    summary_bytes = len(msgspec.msgpack.encode(get_summary("default", 2)))
    assert max(client.response_sizes) < summary_bytes + 2 * PAGE_BYTES


@pytest.mark.parametrize("reconnection_count", [0, 1])
def test_stale_submission_is_uploaded_once_per_connection(reconnection_count):
    def change_state(request):
        if isinstance(request, api.ConditionalRequest) and changes:
            client.system.coordinator.propose_record(changes.pop())
            client.system.run_until_idle()
            if len(changes) == 2 and reconnection_count:
                client.reconnect()

    client, changes = ConnectedClient(), [RetentionSet(days) for days in range(1, 6)]
    client.before_request, job = change_state, client.first_job
    baseline = api.Baseline(client.state.promoted_version, error="none")
    request = api.SubmitJob(
        "daily",
        job.spec,
        job.feature_spec,
        job.plan.probe_rows,
        job.chunk_digests,
        baseline=baseline,
    )
    assert asyncio.run(client.call_leader(request, api.Submission)).job.request_id == "daily"
    upload_count = sum(isinstance(item, api.SubmitJob) for item in client.requests)
    assert (upload_count, changes, len(client.state.jobs)) == (1 + reconnection_count, [], 2)


def test_no_other_connection_can_repeat_a_stale_request():
    async def repeat_request():
        with pytest.raises(StaleRequestError) as error:
            await client.call_replica(0, api.SetRetention(1, read_index=0), object)
        client.reconnect()
        with pytest.raises(StaleRequestError, match="does not hold"):
            await client.call_replica(0, api.RepeatCall(error.value.call_id), object)

    client = ConnectedClient()
    asyncio.run(repeat_request())
    assert not client.system.list_records(RetentionSet)
