"""The result of a submission does not depend on the timing of its threads."""

import asyncio
import time
from itertools import takewhile
from unittest.mock import AsyncMock

import msgspec
import pytest

from fedauc.api import FedaucError, JobSpec
from fedauc.client.jobs import baseline
from fedauc.client.jobs import upload as job_upload
from fedauc.client.jobs.upload_window import UploadWindow
from fedauc.coordinator.api.submissions import Submissions
from fedauc.protocol import operator_messages as api
from tests.client.jobs.holdout_verdicts import create_models, create_table
from tests.rounds.harness import System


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


def test_error_of_the_chunks_has_priority_over_that_of_the_scoring(submit_job, monkeypatch):
    def fail_scoring(*_):
        raise FedaucError("scoring")

    def fail_chunks(*arguments):
        create_request(*arguments)
        time.sleep(0.2)  # A concurrent scoring would fail meanwhile.
        raise FedaucError("chunks")

    create_request, requests = job_upload.create_request, []
    monkeypatch.setattr(job_upload, "score_baseline", fail_scoring)
    monkeypatch.setattr(job_upload, "create_request", fail_chunks)
    with pytest.raises(FedaucError, match="chunks"):
        submit_job(requests)
    assert api.SubmitJob not in map(type, requests)


def test_leader_and_members_start_before_the_report_rows_are_sent(submit_job):
    submit_job(requests := [])
    types = list(dict.fromkeys(map(type, requests)))
    assert types[-4:] == [api.PutChunk, api.PrepareJob, api.AnnounceJob, api.SubmitJob]
    earlier_types = list(takewhile(lambda item: item is not api.AnnounceJob, map(type, requests)))
    assert earlier_types.count(api.PutChunk) == len(requests[-1].list_reference_digests())


def test_final_request_takes_the_snapshot_that_the_leader_has_prepared(submit_job):
    submit_job(requests := [])
    (prepared,) = (item.request for item in requests if isinstance(item, api.PrepareJob))

    async def count_preparations():
        submissions = Submissions(System().coordinator, AsyncMock(), None)
        tasks = {submissions.prepare_job(request) for request in (prepared, requests[-1])}
        return sum(task.cancel() for task in tasks)

    assert asyncio.run(count_preparations()) == 1


def test_request_does_not_depend_on_the_count_of_scoring_threads(submit_job, monkeypatch):
    monkeypatch.setattr(baseline, "BLOCK_ROW_COUNT", 256)
    results = []
    for thread_count in 1, 8:
        monkeypatch.setattr(baseline, "MAX_THREAD_COUNT", thread_count)
        submit_job(requests := [])
        results.append(msgspec.structs.replace(requests[-1], attempt_id=""))
    assert results[0].baseline.chunk_digests
    assert results[0] == results[1]
