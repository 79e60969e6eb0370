"""The result of a submission does not depend on the timing of its threads."""

import asyncio
import threading

import msgspec
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.client.jobs import baseline
from fedauc.client.jobs import upload as job_upload
from fedauc.client.jobs.upload_window import UploadWindow
from fedauc.protocol import operator_messages as api
from tests.client.jobs.holdout_verdicts import create_models, create_table

TIMEOUT_SECONDS = 60


@pytest.fixture
def submit_job(tmp_path):
    """Submit a table with a promoted model. `requests` gets what the leader would receive."""
    promoted = create_models(create_table(0), path := tmp_path / "holdout.parquet")[0]

    async def run_upload(requests):
        async def call_leader(request, _):
            requests.append(request)
            return api.Submission("job") if isinstance(request, api.SubmitJob) else ()

        spec, enrollment = JobSpec(holdout=str(path)), asyncio.ensure_future(asyncio.sleep(0))
        upload = job_upload.JobUpload(call_leader, UploadWindow(), spec, None, promoted, enrollment)
        await upload.submit_job("request")

    return lambda requests: asyncio.run(run_upload(requests))


@pytest.mark.parametrize("first_stage", ["extend_report_filter", "score_baseline"])
def test_error_of_the_chunks_has_priority_over_an_earlier_one(submit_job, monkeypatch, first_stage):
    def fail_first(*_):
        has_failed.set()
        raise FedaucError(first_stage)

    def fail_last(*arguments):
        create_request(*arguments)
        assert has_failed.wait(TIMEOUT_SECONDS)
        threading.Event().wait(0.1)  # The event loop receives the first error meanwhile.
        raise FedaucError("chunks")

    has_failed, create_request, requests = threading.Event(), job_upload.create_request, []
    monkeypatch.setattr(job_upload, first_stage, fail_first)
    monkeypatch.setattr(job_upload, "create_request", fail_last)
    with pytest.raises(FedaucError, match="chunks"):
        submit_job(requests)
    assert api.SubmitJob not in map(type, requests)


def test_request_does_not_depend_on_the_count_of_scoring_threads(submit_job, monkeypatch):
    monkeypatch.setattr(baseline, "BLOCK_ROW_COUNT", 256)
    results = []
    for thread_count in 1, 8:
        monkeypatch.setattr(baseline, "MAX_THREAD_COUNT", thread_count)
        submit_job(requests := [])
        results.append(msgspec.structs.replace(requests[-1], attempt_id=""))
    assert results[0].baseline.chunk_digests
    assert results[0] == results[1]
