"""Turns a job submission into the record that queues the job, or that starts it."""

import math
from collections.abc import Callable, Mapping
from hashlib import blake2s
from typing import Any

import msgspec
from msgspec.structs import replace

from fedauc.algorithms.factory import add_module_signature
from fedauc.algorithms.network import list_continuous_inputs
from fedauc.data.features.spec import FeatureSpec
from fedauc.errors import FedaucError
from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import AnnounceJob, Job, SubmitJob
from fedauc.rounds.leader.driver import Steps, run_task
from fedauc.rounds.leader.evaluation_submission import start_evaluation
from fedauc.rounds.messages import worker_messages
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobQueued, JobStarted, Record
from fedauc.training.contract.imputation import list_optional_inputs
from fedauc.training.contract.interface import Engine, Snapshot, TrainingPlan
from fedauc.trees.columns import list_feature_inputs

# The fields that `SubmitJob`, `JobQueued` and `JobStarted` share.
_COPIED_FIELDS = (
    *("request_id", "attempt_id", "request_digest", "table_digests", "table_findings"),
    *("feature_spec", "chunk_digests", "baseline"),
)


class SubmissionError(FedaucError):
    """The job cannot start."""


def find_submitted_job(request: SubmitJob, jobs: list[Job]) -> Job | None:
    """Return the job that `request` repeats."""
    if job := find_attempted_job(request.request_id, request.attempt_id, jobs):
        return job
    if owner := find_request_owner(request.request_id, jobs):
        require_same_request(owner, request.request_digest, request.table_digests)
    return owner


def find_attempted_job(request_id: str, attempt_id: str, jobs: list[Job]) -> Job | None:
    matches = (job for job in jobs if (job.request_id, job.attempt_id) == (request_id, attempt_id))
    return next(matches, None)


def find_request_owner(request_id: str, jobs: list[Job]) -> Job | None:
    """Return the job that holds `request_id`. A failed or cancelled job releases its ID."""
    owners = (job for job in jobs if job.state in ("queued", "running", "finished"))
    return next((job for job in owners if job.request_id == request_id), None)


def require_same_request(job: Job, request_digest: str, table_digests: dict[str, str]) -> None:
    if job.request_digest != request_digest:
        difference = "settings" if job.table_digests in ({}, table_digests) else "tables"
        raise SubmissionError(
            f"request ID {job.request_id!r} conflicts with job {job.job_id}, which is "
            f"{job.state} and has other {difference}; use a new request ID"
        )


def require_members(state: ModelState) -> None:
    if not state.list_active_members():
        option = "" if state.name == DEFAULT_MODEL else f" --model {state.name}"
        raise SubmissionError(
            f"no member is enrolled for the model {state.name!r}; run `fedauc enroll{option}` first"
        )


def get_parent_version(spec: JobSpec) -> int | None:
    if spec.warm_start_version == "latest":
        raise SubmissionError('the client must resolve warm_start_version="latest" to a version')
    return spec.warm_start_version


def create_announcement(
    request: AnnounceJob, job_id: int, state: ModelState
) -> worker_messages.JobAnnouncement:
    return worker_messages.JobAnnouncement(
        job_id,
        request.attempt_id,
        request.spec.name,
        request.spec.label,
        request.feature_spec,
        create_plan(request, state, b""),
        state.list_active_members(),
    )


def create_plan(
    request: AnnounceJob | SubmitJob, state: ModelState, probe_rows: bytes
) -> TrainingPlan:
    members = state.list_active_members()
    return TrainingPlan(
        settings=request.spec.get_training_settings(),
        input_width=request.feature_spec.input_width,
        start_version=state.version,
        row_ceilings=[
            member.row_ceilings if member.name in members else (0, 0) for member in state.roster
        ],
        probe_rows=probe_rows,
        continuous_inputs=list_continuous_inputs(request.feature_spec),
        lookup_inputs=request.feature_spec.list_lookup_inputs(),
        optional_inputs=list_optional_inputs(request.feature_spec),
        feature_inputs=list_feature_inputs(request.feature_spec),
        previous_row_counts={
            index: update.row_counts
            for index, update in state.accepted.items()
            if state.roster[index].name in members
        },
        # Only the random `attempt_id` is the same in an announcement and in its submission.
        secret=blake2s(request.attempt_id.encode(), person=b"secret").digest(),
    )


def read_snapshot_inputs(
    request: SubmitJob,
    state: ModelState,
    reader: RecordReader,
    engine: Engine,
    proposed_chunks: Mapping[bytes, bytes],
) -> Callable[[], Snapshot]:
    """Return the computation of the initial snapshot, which may run in another thread."""
    spec, plan = request.spec, create_plan(request, state, request.probe_rows)
    parent_version = get_parent_version(spec)
    parent = reader.read_model(parent_version) if parent_version else None
    if parent and parent.model_settings != spec.model:
        raise SubmissionError(f"warm_start_version={parent.version} has another [model] table")
    if parent and _describe_inputs(parent.feature_spec) != _describe_inputs(request.feature_spec):
        raise SubmissionError(f"warm_start_version={parent.version} has other features")
    plan = reader.add_parent_rules(plan, parent_version)
    chunks = [
        proposed_chunks.get(digest) or reader.read_chunk(state.chunk_indexes[digest])
        for digest in request.list_reference_digests()
    ]

    def create_snapshot() -> Snapshot:
        add_module_signature(spec.model, plan.input_width)  # Caches it for `create_job_record`.
        return engine.create_initial_snapshot(plan, parent.weights if parent else None, chunks)

    return create_snapshot


def _describe_inputs(spec: FeatureSpec) -> object:
    return spec.features, spec.has_lookup_weights


def create_job_record(
    request: SubmitJob,
    job_id: int,
    state: ModelState,
    snapshot: Snapshot,
    wall_time: float,
    chunk_indexes: Mapping[bytes, int] | None = None,
) -> JobStarted:
    """`chunk_indexes`, by default those of `state`, must have every chunk of `request`."""
    model = add_module_signature(request.spec.model, request.feature_spec.input_width)
    request = replace(request, spec=replace(request.spec, model=model))
    plan = create_plan(request, state, request.probe_rows)
    fields = _describe_job(request, state, plan, chunk_indexes or state.chunk_indexes)
    return JobStarted(job_id=job_id, submitted_at=wall_time, plan=plan, snapshot=snapshot, **fields)


def create_queue_record(
    request: SubmitJob, job_id: int, state: ModelState, wall_time: float
) -> JobQueued:
    """Every chunk of `request` must be stored."""
    return JobQueued(
        job_id=job_id,
        submitted_at=wall_time,
        report_chunk_count=request.report_chunk_count,
        probe_rows=request.probe_rows,
        **_describe_job(request, state, create_plan(request, state, b""), state.chunk_indexes),
    )


def move_probe_rows(record: JobQueued | JobStarted, probe_index: int) -> JobQueued | JobStarted:
    """Refer to the `ChunkStored` at `probe_index` instead, which can be erased."""
    if isinstance(record, JobQueued):
        return replace(record, probe_rows=b"", probe_index=probe_index)
    return replace(record, plan=replace(record.plan, probe_rows=b""), probe_index=probe_index)


def _describe_job(
    request: SubmitJob, state: ModelState, plan: TrainingPlan, chunk_indexes: Mapping[bytes, int]
) -> dict[str, Any]:
    spec = request.spec
    return {
        "settings": msgspec.to_builtins(replace(spec, model=spec.model.remove_signature())),
        "round_count": spec.get_round_limit(),
        "model_settings": spec.model,
        "members": state.list_active_members(),
        "row_ceilings": plan.row_ceilings,
        "chunk_indexes": {digest: chunk_indexes[digest] for digest in request.list_chunk_digests()},
        **{name: getattr(request, name) for name in _COPIED_FIELDS},
    }


class QueuedStart:
    """Computes the record that starts a queued job, with the members and version of today."""

    def __init__(
        self, environment: Environment, state: ModelState, reader: RecordReader, job: Job
    ) -> None:
        self.job_id = job.job_id
        self.record: Record | None = None
        self._environment, self._state, self._reader = environment, state, reader
        self._steps = self._compute_record(job)

    def advance_state(self) -> float:
        """Return when to call this next at the latest, or once a task has finished."""
        return next(self._steps, math.inf)

    def _compute_record(self, job: Job) -> Steps[None]:
        environment, state, reader = self._environment, self._state, self._reader
        queued = reader.read_queued_job(job)
        require_members(state)
        if queued.evaluation:
            self.record = yield from start_evaluation(
                queued, state, reader, environment.get_wall_time
            )
            return
        request = SubmitJob(
            spec=replace(msgspec.convert(queued.settings, JobSpec), model=queued.model_settings),
            probe_rows=reader.read_chunk(queued.probe_index)
            if queued.probe_index
            else queued.probe_rows,
            report_chunk_count=queued.report_chunk_count,
            **{name: getattr(queued, name) for name in _COPIED_FIELDS},
        )
        digests, indexes = request.list_reference_digests(), queued.chunk_indexes
        chunks = yield from reader.read_chunks(indexes[digest] for digest in digests)
        task = read_snapshot_inputs(
            request, state, reader, environment.engine, dict(zip(digests, chunks, strict=True))
        )
        snapshot = yield from run_task(environment, task)
        wall_time = environment.get_wall_time()
        record = create_job_record(request, self.job_id, state, snapshot, wall_time, indexes)
        self.record = move_probe_rows(record, queued.probe_index) if queued.probe_index else record
