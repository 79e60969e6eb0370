"""The operator's operations, for asyncio. `Cluster` is the blocking form."""

import asyncio
import uuid
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from types import NoneType

import msgspec

from fedauc.client.connection import ClusterConnection
from fedauc.client.model_file import TrainedModel
from fedauc.deployment.config import load_operator_config
from fedauc.errors import FedaucError
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobFileError, JobSpec
from fedauc.rounds.records import compute_digest

DEFAULT_TIMEOUT_SECONDS = 30.0
STATUS_TIMEOUT_SECONDS = 2.0
UPLOAD_CONCURRENCY = 16


class AsyncCluster:
    def __init__(
        self, directory: str | Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        """`timeout_seconds` bounds how long one request waits for a leader."""
        self._connection = ClusterConnection(load_operator_config(Path(directory)), timeout_seconds)
        self._call_leader = self._connection.call_leader

    def close(self) -> None:
        self._connection.close()

    async def get_replica_statuses(self) -> list[api.ReplicaStatus | str]:
        """Return each replica's status, or why it did not answer."""

        async def get_status(replica_id: int) -> api.ReplicaStatus | str:
            call = self._connection.call_replica(replica_id, api.GetStatus(), api.ReplicaStatus)
            try:
                return await asyncio.wait_for(call, STATUS_TIMEOUT_SECONDS)
            except (FedaucError, TimeoutError) as error:
                return str(error) or f"no response within {STATUS_TIMEOUT_SECONDS:g} s"

        return await asyncio.gather(*map(get_status, range(len(self._connection.config.replicas))))

    async def publish_roster(self) -> None:
        await self._call_leader(api.Enroll(self._connection.config.read_roster()), NoneType)

    async def revoke(self, serials: list[int]) -> None:
        await self._call_leader(api.Revoke(serials), NoneType)

    async def submit_job(self, spec: JobSpec, request_id: str | None = None) -> api.Job:
        """Start a job. A repeated `request_id` returns the job that it started the first time."""
        if spec.holdout is None:
            raise JobFileError("the job has no `holdout`: the path of the held-out table")
        parent = await self.get_model(spec.warm_start_version) if spec.warm_start_version else None
        (request, chunks), _ = await asyncio.gather(
            asyncio.to_thread(_prepare_submission, spec, request_id or uuid.uuid4().hex, parent),
            self.publish_roster(),
        )
        slots = asyncio.Semaphore(UPLOAD_CONCURRENCY)

        async def upload_chunk(digest: bytes) -> None:
            async with slots:
                await self._call_leader(api.PutChunk(chunks[digest]), NoneType)

        while True:
            submission = await self._call_leader(request, api.Submission)
            if submission.job:
                return submission.job
            await asyncio.gather(*map(upload_chunk, submission.missing_chunks))

    async def cancel_job(self, job_id: int) -> api.Job:
        return await self._call_leader(api.CancelJob(job_id), api.Job)

    async def list_jobs(self) -> list[api.Job]:
        return await self._call_leader(api.ListJobs(), list[api.Job])

    async def get_progress(
        self, job_id: int | None, after_version: int, wait: bool = False
    ) -> api.Progress:
        return await self._call_leader(api.GetProgress(job_id, after_version, wait), api.Progress)

    async def watch_job(self, job_id: int | None, wait: bool = True) -> AsyncIterator[api.Progress]:
        """Yield each version once, in order, until the job has ended or, without `wait`, now."""
        after_version = 0
        while True:
            progress = await self.get_progress(job_id, after_version, wait)
            yield progress
            job = progress.status.job
            job_id = job.job_id
            after_version = max(after_version, job.start_version) + len(progress.versions)
            if after_version >= job.last_version and not (wait and job.state == "running"):
                return

    async def get_model(self, version: int | None = None) -> TrainedModel:
        stored = await self._call_leader(api.GetModel(version), api.StoredModel)
        return TrainedModel(**msgspec.structs.asdict(stored))

    async def iterate_records(self, first_index: int = 1) -> AsyncIterator[bytes]:
        """Yield the committed log entries, for an audit."""
        while entries := await self._call_leader(api.GetRecords(first_index), list[bytes]):
            first_index += len(entries)
            for entry in entries:
                yield entry


def _prepare_submission(
    spec: JobSpec, request_id: str, parent: TrainedModel | None
) -> tuple[api.SubmitJob, dict[bytes, bytes]]:
    # Imported here because PyArrow would slow the start of every other command.
    from fedauc.data.loading import read_holdout
    from fedauc.training.holdout import LabelledRows, encode_holdout, split_holdout

    assert spec.holdout is not None
    read_table = partial(
        read_holdout,
        label=spec.label,
        feature_settings=spec.features,
        split_column=spec.split_column,
    )
    if parent and parent.model_settings.module:  # A module's weights cannot take new inputs.
        holdout = read_table(Path(spec.holdout), spec=parent.feature_spec)
    else:
        holdout = read_table(
            Path(spec.holdout), parent_spec=parent.feature_spec if parent else None
        )
    reference = None
    if spec.reference:
        table = read_table(Path(spec.reference), spec=holdout.spec)
        reference = LabelledRows(table.features, table.labels, table.row_hashes)
    rows = LabelledRows(holdout.features, holdout.labels, holdout.row_hashes)
    chunks, probe_rows = encode_holdout(*split_holdout(rows, spec.reference_fraction, reference))
    digests = [compute_digest(chunk) for chunk in chunks]
    request = api.SubmitJob(request_id, spec, holdout.spec, probe_rows, digests)
    return request, dict(zip(digests, chunks, strict=True))
