"""Takes a job's chunks, computes its first snapshot meanwhile, and commits its record."""

import asyncio
import time
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from fedauc.algorithms.allowed_modules import require_allowed_module
from fedauc.coordinator.api.leader_log import LeaderLog
from fedauc.coordinator.api.staged_jobs import StagedJobs
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import StaleRequestError
from fedauc.rounds.leader.evaluation_submission import create_evaluation_record
from fedauc.rounds.leader.submission import (
    SubmissionError,
    create_job_record,
    create_plan,
    create_queue_record,
    find_attempted_job,
    find_submitted_job,
    get_parent_version,
    read_snapshot_inputs,
    require_members,
)
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.records import ChunkStored, compute_digest
from fedauc.training.contract.interface import Engine, Snapshot


@dataclass
class _ModelSubmissions:
    """What is in progress for one model."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    preparation: tuple[object, asyncio.Task[Snapshot]] | None = None  # With its inputs.
    # The log index and data by digest, until they are committed.
    proposed_chunks: dict[bytes, tuple[int, bytes]] = field(default_factory=dict)
    staged_jobs: StagedJobs = field(default_factory=StagedJobs)
    staging_term: int = 0


class Submissions:
    def __init__(
        self,
        coordinator: Coordinator,
        leader_log: LeaderLog,
        engine: Engine,
    ) -> None:
        self._coordinator, self._state, self._leader_log = (
            coordinator,
            coordinator.state,
            leader_log,
        )
        self._engine = engine
        self._models: defaultdict[str, _ModelSubmissions] = defaultdict(_ModelSubmissions)

    async def store_chunk(
        self, model: ModelState, request: api.PutChunk, operator: Identity
    ) -> None:
        data = request.data
        digest, proposed = compute_digest(data), self._models[model.name].proposed_chunks
        if digest in model.chunk_indexes:
            return
        if digest not in proposed:
            # An early date also takes all earlier tables, and only an operator may erase those.
            sent_at = request.sent_at if operator.role == "operator" else None
            record = ChunkStored(data, model.name, sent_at)
            proposed[digest] = self._leader_log.propose_record(record, operator), data
        index = proposed[digest][0]
        try:
            await self._leader_log.wait_until(lambda: self._state.applied_index >= index)
        finally:
            proposed.pop(digest, None)

    def prepare_job(self, request: api.SubmitJob) -> asyncio.Task[Snapshot] | None:
        model = self._state.get_model(request.spec.model_name)
        is_busy = model.is_busy() or self._models[model.name].lock.locked()
        # On a slow link, a cluster's first enrollment may still be uncommitted.
        if is_busy or not model.list_active_members():
            return None
        self._check_submission(request, model)
        return self._prepare_snapshot(request, model)

    async def stage_job(self, staging: api.StageJob, operator: Identity) -> api.Submission:
        """Holds no lock, so another submission can overtake it and cancel its preparation."""
        request, model = staging.request, self._state.get_model(staging.request.spec.model_name)
        self._check_submission(request, model)
        if missing := _list_missing_chunks(request, model):
            return api.Submission(None, missing)
        if preparation := self.prepare_job(request):
            await asyncio.wait([preparation])
            if not preparation.cancelled():
                self._take_snapshot(preparation, model)
        staged_job = self._get_staged_jobs(model.name).add_job(staging, model, operator)
        return api.Submission(None, staged_job=staged_job)

    def get_staged_job(self, model_name: str, operator: Identity) -> api.StagedJob | None:
        is_known = model_name in self._models
        return self._get_staged_jobs(model_name).get_job(operator) if is_known else None

    def _get_staged_jobs(self, model_name: str) -> StagedJobs:
        """A request of an earlier term is dropped, because a later leader may have committed it."""
        submissions, term = self._models[model_name], self._coordinator.serving_term
        if submissions.staging_term != term:
            submissions.staged_jobs, submissions.staging_term = StagedJobs(), term
        return submissions.staged_jobs

    async def submit_job(
        self, request: api.SubmitJob | api.SubmitStagedJob, operator: Identity
    ) -> api.Submission:
        name = request.spec.model_name if isinstance(request, api.SubmitJob) else request.model_name
        model = self._state.get_model(name)
        async with self._models[model.name].lock:
            if isinstance(request, api.SubmitJob):
                return await self._commit_job(request, model, operator)
            return await self._commit_staged_job(request, model, operator)

    async def _commit_staged_job(
        self, request: api.SubmitStagedJob, model: ModelState, operator: Identity
    ) -> api.Submission:
        jobs = model.find_jobs(request.request_id)
        if job := find_attempted_job(request.request_id, request.attempt_id, jobs):
            return api.Submission(job)
        staged_jobs = self._get_staged_jobs(model.name)
        staged = staged_jobs.find_request(request.attempt_id, model, operator)
        if isinstance(staged, str):
            return api.Submission(None, outdated_reason=staged)
        fields = {"request_id": request.request_id, "read_index": request.read_index}
        return await self._commit_job(msgspec.structs.replace(staged, **fields), model, operator)

    async def _commit_job(
        self, request: api.SubmitJob, model: ModelState, operator: Identity
    ) -> api.Submission:
        state = self._state
        while True:
            self._leader_log.check_read_index(request)
            if job := find_submitted_job(request, model.find_jobs(request.request_id)):
                return api.Submission(job)
            if model.promoted_version != (request.baseline.version if request.baseline else 0):
                raise SubmissionError(
                    f"version {model.promoted_version} was promoted during the submission; "
                    "submit it again"
                )
            self._check_submission(request, model)
            preparation = None if model.is_busy() else self._prepare_snapshot(request, model)
            if missing := _list_missing_chunks(request, model):
                return api.Submission(None, missing)
            if preparation and not preparation.done():
                await asyncio.wait([preparation])
                continue  # The state may have changed meanwhile.
            job_id = state.next_job_id
            snapshot = self._take_snapshot(preparation, model) if preparation else None
            await self._leader_log.commit_change(
                request,
                create_job_record(request, job_id, model, snapshot, time.time())
                if snapshot
                else create_queue_record(request, job_id, model, time.time()),
                operator,
            )
            # Only now: another model's submission can make this one stale, and it is then repeated.
            self._models[model.name].preparation = None
            self._get_staged_jobs(model.name).remove_job(operator)
            return api.Submission(state.get_job(job_id))

    async def submit_evaluation(self, request: api.SubmitEvaluation, operator: Identity) -> api.Job:
        model = self._coordinator.get_model(request.model_name)
        for job in model.state.find_jobs(request.attempt_id):
            if job.attempt_id == request.attempt_id:
                return job
        require_members(model.state)
        job_id = self._state.next_job_id
        record = create_evaluation_record(
            request, job_id, model.state, model.record_reader, time.time()
        )
        await self._leader_log.commit_change(request, record, operator)
        return self._state.get_job(job_id)

    def _check_submission(self, request: api.SubmitJob, model: ModelState) -> None:
        """Refuse at once what would otherwise fail the job when it leaves the queue."""
        require_allowed_module(request.spec.model.module)
        get_parent_version(request.spec)
        require_members(model)

    def _take_snapshot(self, preparation: asyncio.Task[Snapshot], model: ModelState) -> Snapshot:
        """An error is raised only once, because its cause may pass, as damage to the log does."""
        if preparation.exception():
            self._models[model.name].preparation = None
        return preparation.result()

    def _prepare_snapshot(
        self, request: api.SubmitJob, state: ModelState
    ) -> asyncio.Task[Snapshot]:
        """Compute the initial snapshot in a thread, while the report rows are still uploaded."""
        reader = self._coordinator.get_model(state.name).record_reader
        submissions, digests = self._models[state.name], request.list_reference_digests()

        def has_chunk(digest: bytes) -> bool:
            return digest in submissions.proposed_chunks or digest in state.chunk_indexes

        async def create_snapshot() -> Snapshot:
            await self._leader_log.wait_until(
                lambda: self._state.erasure != erasure or all(map(has_chunk, digests))
            )
            if self._state.erasure != erasure:
                raise StaleRequestError("an erasure is newer than the request")
            chunks = {digest: data for digest, (_, data) in submissions.proposed_chunks.items()}
            indexes = {d: state.chunk_indexes[d] for d in digests if d not in chunks}
            for digest, index in indexes.items():
                chunks[digest] = reader.read_chunk(index)
                await asyncio.sleep(0)  # The reference rows can have hundreds of megabytes.
            return await asyncio.to_thread(
                read_snapshot_inputs(request, state, reader, self._engine, chunks)
            )

        plan = create_plan(request, state, request.probe_rows)
        term, erasure = self._coordinator.serving_term, self._state.erasure
        # The client completes the report filter after `PrepareJob`. Only members use it.
        features = msgspec.structs.replace(request.feature_spec, report_filter=None)
        inputs = term, erasure, plan, request.spec, features, digests
        if submissions.preparation is None or submissions.preparation[0] != inputs:
            if submissions.preparation:
                submissions.preparation[1].cancel()
            task = asyncio.create_task(create_snapshot())
            # No request awaits the error of an abandoned submission.
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
            submissions.preparation = inputs, task
        return submissions.preparation[1]


def _list_missing_chunks(request: api.SubmitJob, model: ModelState) -> list[bytes]:
    return [digest for digest in request.list_chunk_digests() if digest not in model.chunk_indexes]
