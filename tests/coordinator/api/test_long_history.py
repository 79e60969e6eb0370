"""A request's work and objects do not grow with the number of ended jobs."""

import asyncio
import gc
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedauc.protocol import operator_messages as api
from tests.coordinator.support import RecordingClient

JOB_COUNT = 100


@pytest.fixture
def client():
    client = RecordingClient()
    system, cluster_state = client.system, client.system.coordinator.state
    for job_id in range(2, JOB_COUNT + 1):
        request_id = f"daily-{job_id}"
        client.state.jobs.append(
            replace(cluster_state.get_job(1), job_id=job_id, request_id=request_id)
        )
        cluster_state.job_model_names.append(client.state.name)
    system.run_until_idle()
    return client


def test_submission_decodes_only_jobs_with_a_similar_request_id(client):
    requests = (client.create_request(Random(seed)) for seed in range(100))
    request = next(item for item in requests if isinstance(item, api.SubmitJob))

    async def send_requests(request_id):
        jobs = await client.call_leader(api.ListJobs(request_id=request_id), list[api.Job])
        repetition = replace(request, request_id=request_id)
        return [*jobs, (await client.call_leader(repetition, api.Submission)).job]

    client.state.jobs._decode = decode = Mock(wraps=client.state.jobs._decode)
    for job_id in 2, 17, JOB_COUNT:  # `daily-2` is the start of ten other IDs.
        jobs = asyncio.run(send_requests(f"daily-{job_id}"))
        assert [job.job_id for job in jobs] == [job_id] * 2
    assert decode.call_count < JOB_COUNT


def test_listing_keeps_no_decoded_job(client):
    def count_jobs():
        return sum(type(item) is api.Job for item in gc.get_objects())

    gc.collect()
    initial_count = count_jobs()
    page = client.api._list_jobs(api.ListJobs(after_job_id=0))
    assert len(page) == JOB_COUNT and count_jobs() == initial_count
    jobs = asyncio.run(client.call_leader(api.ListJobs(after_job_id=0), list[api.Job]))
    assert jobs == client.state.list_jobs()
