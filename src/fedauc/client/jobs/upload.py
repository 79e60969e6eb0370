"""One submission of a job. Each stage starts work elsewhere, which overlaps the later stages:

    read, fit and split
    reference chunks      -> their upload; the leader computes the initial snapshot
    report filter         -> members read their files
    report chunks         -> their upload, unless the leader has them
    the baselines' scores -> their upload

The stages run in sequence, so the first error does not depend on timing. Concurrent stages would
only share the GIL. See journal/decisions/submission-critical-path.md.

Only the final `SubmitJob` creates the job. Its answer names the chunks that a new leader lacks.
`StageJob` takes its place if the job is to start later.
"""

import asyncio
import time
import uuid
from collections.abc import Awaitable, Callable
from functools import partial
from types import NoneType
from typing import Any

import msgspec

from fedauc.client.jobs.baseline import ScoredBaseline, score_baseline, score_chain_baseline
from fedauc.client.jobs.holdout_checks import refuse_inverted_labels
from fedauc.client.jobs.recent_values import list_recent_findings
from fedauc.client.jobs.submission import (
    JobTable,
    adapt_job_table,
    compute_staging_digest,
    create_request,
    may_have_renamed_directory,
    read_directory_times,
    read_file_versions,
    read_job_table,
    resolve_model,
)
from fedauc.client.jobs.upload_window import UploadWindow
from fedauc.client.model_file import TrainedModel
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.holdout.parts import SplitHoldout, extend_report_filter
from fedauc.errors import FedaucError
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobSpec
from fedauc.protocol.stored_model import StoredModel


class JobUpload:
    def __init__(
        self,
        call_leader: Callable[[api.OperatorRequest, Any], Awaitable[Any]],
        window: UploadWindow,
        spec: JobSpec,
        parent: TrainedModel | None,
        promoted: TrainedModel | None,
        enrollment: asyncio.Future[None],
    ) -> None:
        """`enrollment` publishes the roster, which the job's announcement needs."""
        self._call_leader, self._window = call_leader, window
        self._spec, self._parent, self._promoted = spec, parent, promoted
        self._attempt_id = uuid.uuid4().hex
        self._enrollment, self._tasks = enrollment, list[asyncio.Future[Any]]([enrollment])
        self._has_ended = False
        self._chunks: dict[bytes, bytes] = {}  # By digest.
        self._stored_digests: set[bytes] = set()
        self._feature_spec: FeatureSpec  # With the complete report filter, which no chunk needs.

    async def submit_job(self, request_id: str) -> api.Job:
        submission = await self._send_request(request_id, lambda request: request)
        assert submission.job is not None
        return submission.job

    async def stage_job(self) -> api.StagedJob:
        def wrap_request(request: api.SubmitJob) -> api.StageJob:
            return api.StageJob(request, compute_staging_digest(self._spec, request.table_digests))

        submission = await self._send_request(self._attempt_id, wrap_request)
        assert submission.staged_job is not None
        return submission.staged_job

    async def _send_request(
        self, request_id: str, wrap_request: Callable[[api.SubmitJob], api.OperatorRequest]
    ) -> api.Submission:
        try:
            request = wrap_request(await self._prepare_request(request_id))
            while True:
                await asyncio.gather(*self._tasks)
                submission: api.Submission = await self._call_leader(request, api.Submission)
                if not submission.missing_chunks:
                    return submission
                for digest in submission.missing_chunks:
                    self._start_task(self._upload_chunk, self._chunks[digest])
        finally:
            self._has_ended = True
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _prepare_request(self, request_id: str) -> api.SubmitJob:
        spec = self._spec
        self._tasks.append(summary_task := asyncio.ensure_future(self._fetch_summary()))
        file_versions = await asyncio.to_thread(read_file_versions, spec)
        directory_times = await asyncio.to_thread(read_directory_times, spec)
        read_table = partial(read_job_table, spec, self._parent, self._promoted)
        table, summary = await asyncio.to_thread(read_table), await summary_task
        if table.parent and summary and summary.cold_start_cause:
            read_table = partial(read_table, summary.cold_start_cause)
            table = await asyncio.to_thread(read_table)
        holdout, parent, split_findings = table
        fraud_ceiling = summary.fraud_ceiling if summary else 0
        holdout = await asyncio.to_thread(adapt_job_table, spec, holdout, parent, fraud_ceiling)
        chain_task = asyncio.ensure_future(self._fetch_chain_model(summary, parent))
        self._tasks.append(chain_task)
        arguments = asyncio.get_running_loop(), request_id, holdout, parent, fraud_ceiling
        request = await asyncio.to_thread(self._encode_table, *arguments)
        digests = request.chunk_digests[len(request.list_reference_digests()) :]
        report = holdout, [self._chunks[digest] for digest in digests]
        promoted_spec = self._promoted.feature_spec if self._promoted else None
        split_findings += await asyncio.to_thread(list_recent_findings, holdout, promoted_spec)
        scored = await self._score_baseline(*report)
        chain_baseline = await self._score_chain_baseline(await chain_task, *report)
        # The table digests come from a second read of the files.
        if changes := file_versions ^ await asyncio.to_thread(read_file_versions, spec):
            raise _create_change_error(max(changes)[0])
        if await asyncio.to_thread(may_have_renamed_directory, spec, directory_times):
            await asyncio.to_thread(self._confirm_request, request, read_table, fraud_ceiling)
        return msgspec.structs.replace(
            request,
            feature_spec=self._feature_spec,
            attempt_id=self._attempt_id,
            baseline=msgspec.structs.replace(scored.baseline, chain_baseline=chain_baseline)
            if scored
            else None,
            table_findings=split_findings + (scored.findings if scored else []),
        )

    async def _fetch_summary(self) -> api.ModelSummary | None:
        """Also fetch the stored chunks' digests. Without the model, the leader refuses the job."""
        await self._enrollment
        models, self._stored_digests = await asyncio.gather(
            self._call_leader(api.ListModels(), list[api.ModelSummary]),
            self._call_leader(api.ListChunks(self._spec.model_name), set[bytes]),
        )
        return next((model for model in models if model.name == self._spec.model_name), None)

    def _confirm_request(
        self, request: api.SubmitJob, read_table: Callable[[], JobTable], fraud_ceiling: int
    ) -> None:
        """Read the tables again, because a directory may have been replaced and restored."""
        holdout, parent, _ = read_table()
        holdout = adapt_job_table(self._spec, holdout, parent, fraud_ceiling)
        repeated = create_request(self._spec, request.request_id, holdout, parent)
        first, second = ((item.chunk_digests, item.table_digests) for item in (request, repeated))
        if first != second:
            raise _create_change_error(f"a directory above {self._spec.holdout}")

    def _start_task(self, function: Callable[..., Awaitable[None]], *arguments: object) -> None:
        if not self._has_ended:  # A thread may outlive a failed submission.
            self._tasks.append(asyncio.ensure_future(function(*arguments)))

    def _encode_table(
        self,
        loop: asyncio.AbstractEventLoop,
        request_id: str,
        holdout: SplitHoldout,
        parent: TrainedModel | None,
        fraud_ceiling: int,
    ) -> api.SubmitJob:
        """Runs in a thread, and starts each upload and message in `loop`."""
        call_soon: Callable[..., object] = loop.call_soon_threadsafe
        spec, start_task = self._spec, partial(call_soon, self._start_task)
        # A filter of IDs needs no encoding, and the snapshot of a warm start takes no steps.
        is_filter_first = bool(spec.id_column or parent)

        def announce_job() -> None:
            self._feature_spec = extend_report_filter(holdout).spec
            start_task(self._announce_job, resolve_model(spec, parent, holdout.spec, fraud_ceiling))

        def handle_reference(request: api.SubmitJob) -> None:
            start_task(self._request_snapshot, request)
            if not is_filter_first:
                announce_job()

        if is_filter_first:
            announce_job()
        callbacks = partial(call_soon, self._store_chunk), handle_reference
        return create_request(spec, request_id, holdout, parent, fraud_ceiling, *callbacks)

    async def _announce_job(self, spec: JobSpec) -> None:
        feature_spec = msgspec.structs.replace(self._feature_spec, split=None)
        request = api.AnnounceJob(self._attempt_id, spec, feature_spec)
        await self._call_leader(request, NoneType)

    async def _request_snapshot(self, request: api.SubmitJob) -> None:
        # The plan's secret derives from `attempt_id`, and the leader keeps a snapshot for one plan.
        request = msgspec.structs.replace(request, attempt_id=self._attempt_id)
        await self._call_leader(api.PrepareJob(request), NoneType)

    async def _score_baseline(
        self, holdout: SplitHoldout, report_chunks: list[bytes]
    ) -> ScoredBaseline | None:
        if self._promoted is None:
            return None
        scored = await asyncio.to_thread(
            score_baseline, self._spec, self._promoted, holdout, report_chunks
        )
        if self._spec.promote:
            refuse_inverted_labels(str(self._spec.holdout), scored.findings)
        for digest, data in scored.chunks.items():
            self._store_chunk(digest, data)
        return scored

    async def _fetch_chain_model(
        self, summary: api.ModelSummary | None, parent: TrainedModel | None
    ) -> TrainedModel | None:
        """Return the baseline of the chain of warm starts that this job continues."""
        if not (summary and parent and parent.version == summary.promoted_version):
            return None
        if summary.chain_baseline_version is None:
            return None
        request = api.GetModel(summary.chain_baseline_version, summary.name)
        return TrainedModel(**msgspec.structs.asdict(await self._call_leader(request, StoredModel)))

    async def _score_chain_baseline(
        self, model: TrainedModel | None, holdout: SplitHoldout, report_chunks: list[bytes]
    ) -> api.ChainBaseline | None:
        if model is None:
            return None
        scored = await asyncio.to_thread(
            score_chain_baseline, self._spec, model, holdout, report_chunks
        )
        if scored is None:
            return None
        chain_baseline, chunks = scored
        for digest, data in chunks.items():
            self._store_chunk(digest, data)
        return chain_baseline

    def _store_chunk(self, digest: bytes, data: bytes) -> None:
        self._chunks[digest] = data
        if digest not in self._stored_digests:
            self._start_task(self._upload_chunk, data)

    async def _upload_chunk(self, data: bytes) -> None:
        async with self._window.reserve_bytes(len(data)):
            request = api.PutChunk(data, self._spec.model_name, time.time())
            await self._call_leader(request, NoneType)


def _create_change_error(path: object) -> FedaucError:
    return FedaucError(
        f"{path} changed during the submission, so no job was started; "
        "submit again when the export has finished"
    )
