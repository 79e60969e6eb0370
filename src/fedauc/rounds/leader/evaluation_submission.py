"""The records that queue and start an evaluation. It is a trial with one round and no table."""

import math
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from fedauc.data.features.reference_filters import ReferenceFilter, ReferenceFilterBuilder
from fedauc.evaluation.holders import add_absence_bin
from fedauc.evaluation.layout import EvaluationTask, create_layout
from fedauc.evaluation.validity import UNIT_NORMS, complete_ceilings
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Job, SubmitEvaluation
from fedauc.protocol.promoted_model import encode_stored_model
from fedauc.protocol.stored_model import create_member_spec
from fedauc.rounds.leader.driver import Steps
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import RECORD_FORMAT_VERSION, JobDescription, JobQueued, JobStarted
from fedauc.training.contract.interface import Snapshot, TrainingPlan

# The keys that an evaluation takes from the job that trained its version. They include each key of
# a member's `job_minimums`, so a member accepts the evaluation if it would accept that job.
INHERITED_KEYS = (
    *("label", "min_sum_rows", "sum_noise", "regularization", "legitimate_sampling_rate"),
    *("quorum_fraction", "connect_timeout_seconds", "slow_member_timeout_seconds"),
)
LOAD_TIMEOUT_SECONDS = 600.0  # Members score all of their new rows.
DEADLINE_SECONDS = 900.0


def create_evaluation_record(
    request: SubmitEvaluation,
    job_id: int,
    state: ModelState,
    reader: RecordReader,
    wall_time: float,
) -> JobQueued:
    """Raises `NotFoundError` unless the version exists."""
    model = reader.read_model(request.settings.version)
    trained = reader.read_description(reader.find_job(model.version)).settings
    spec = JobSpec(
        name="evaluation",
        model_name=state.name,
        promote=False,
        rounds=1,
        model=model.model_settings.remove_signature(),
        load_timeout_seconds=LOAD_TIMEOUT_SECONDS,
        round_deadline_seconds=DEADLINE_SECONDS,
        **{key: trained[key] for key in INHERITED_KEYS if key in trained},
    )
    return JobQueued(
        job_id=job_id,
        request_id=request.attempt_id,
        attempt_id=request.attempt_id,
        submitted_at=wall_time,
        settings=msgspec.to_builtins(spec),
        round_count=1,
        feature_spec=create_member_spec(model.feature_spec),
        model_settings=model.model_settings,
        members=state.list_active_members(),
        row_ceilings=_list_ceilings(state),
        evaluation=request.settings,
        chunk_indexes={},
        chunk_digests=[],
        report_chunk_count=0,
        probe_rows=b"",
        baseline=None,
    )


def start_evaluation(
    queued: JobQueued, state: ModelState, reader: RecordReader, get_wall_time: Callable[[], float]
) -> Steps[JobStarted]:
    assert queued.evaluation is not None
    model = replace(reader.read_model(queued.evaluation.version), feature_spec=queued.feature_spec)
    ancestry = _list_ancestry(state, model.version)
    reference_filters = yield from _create_reference_filters(reader, ancestry)
    layout = create_layout(queued.evaluation, model.metrics)
    task = EvaluationTask(
        add_absence_bin(layout) if layout.segment_count else layout,
        encode_stored_model(model),
        tuple(job.job_id for job in ancestry),
        reference_filters,
    )
    ceilings = _list_ceilings(state)
    plan = TrainingPlan(
        settings=msgspec.convert(queued.settings, JobSpec).get_training_settings(),
        input_width=queued.feature_spec.input_width,
        start_version=state.version,
        row_ceilings=complete_ceilings(ceilings),
        probe_rows=b"",
        trained_job_ids=_list_trained_job_ids(state, reader, ancestry),
    )
    snapshot = Snapshot(
        broadcast=msgspec.msgpack.encode(task),
        gradient_norms=UNIT_NORMS,
        is_waiting_round=True,
    )
    fields = {name: getattr(queued, name) for name in JobDescription.__struct_fields__}
    fields |= {"submitted_at": get_wall_time(), "author": msgspec.UNSET, "row_ceilings": ceilings}
    fields |= {"members": state.list_active_members(), "format_version": RECORD_FORMAT_VERSION}
    return JobStarted(**fields, plan=plan, snapshot=snapshot, chunk_indexes={}, chunk_digests=[])


def _list_ancestry(state: ModelState, version: int) -> list[Job]:
    """Return the job of `version`, the job of that job's warm start, and so on."""
    ancestry: list[Job] = []
    for job in reversed(state.jobs):
        if job.start_version < version <= job.last_version:
            ancestry.append(job)
            if not job.parent_version:
                break
            version = job.parent_version
    return ancestry


def _create_reference_filters(
    reader: RecordReader, ancestry: list[Job]
) -> Steps[tuple[ReferenceFilter, ...]]:
    builder = ReferenceFilterBuilder()
    for job in ancestry:
        builder.add_table(reader.read_description(job).feature_spec)
        if builder.is_full() or job is ancestry[-1]:
            break
        yield -math.inf  # A job's record can have megabytes, so let the event loop run.
    return builder.create_filters()


def _list_trained_job_ids(
    state: ModelState, reader: RecordReader, ancestry: list[Job]
) -> list[int]:
    """Return for each member the newest job of `ancestry` in which it may have trained, or 0.

    A member may have trained in each job that had it, up to that of its newest update, unless the
    job is among its `missed_job_ids`.
    """
    job_ids, pending = [0] * len(state.roster), dict(state.accepted)
    for job in ancestry:
        indexes = [
            index
            for index, update in pending.items()
            if update.base_version >= job.start_version
            and job.job_id not in state.missed_job_ids.get(index, ())
        ]
        if not indexes:
            continue
        description = reader.read_description(job)
        for index in set(description.members.values()).intersection(indexes):
            job_ids[index] = job.job_id
            del pending[index]
        pending = {i: update for i, update in pending.items() if i < len(description.row_ceilings)}
    return job_ids


def _list_ceilings(state: ModelState) -> list[tuple[int, int] | None]:
    members = state.list_active_members()
    return [member.row_ceilings if member.name in members else (0, 0) for member in state.roster]
