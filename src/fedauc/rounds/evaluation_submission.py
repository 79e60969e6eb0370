"""The records that queue and start an evaluation or a profile. Each is a trial of one round."""

from typing import Any

import msgspec
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.data.spec import FeatureSpec, NumericFeature
from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask, create_layout
from fedauc.evaluation.validity import UNIT_NORMS, complete_ceilings
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Job, SubmitEvaluation, SubmitProfile
from fedauc.protocol.promoted_model import encode_stored_model
from fedauc.protocol.stored_model import StoredModel, create_member_spec
from fedauc.rounds.archive import Archive
from fedauc.rounds.model_state import ModelState
from fedauc.rounds.records import JobDescription, JobQueued, JobStarted
from fedauc.training.interface import Snapshot, TrainingPlan

# The keys that an evaluation takes from the job that trained its version.
INHERITED_KEYS = ("label", "min_sum_rows", "quorum_fraction", "connect_timeout_seconds")
LOAD_TIMEOUT_SECONDS = 600.0  # Members score all of their new rows.
DEADLINE_SECONDS = 900.0
NO_FEATURES = FeatureSpec((NumericFeature("", (0.0, 1.0), (0.0, 0.0)),))  # The spec of a profile.


def create_evaluation_record(
    request: SubmitEvaluation, job_id: int, state: ModelState, archive: Archive, wall_time: float
) -> JobQueued:
    """Raises `NotFoundError` unless the version exists."""
    model = archive.read_model(request.settings.version)
    trained = archive.read_description(archive.find_job(model.version)).settings
    settings = trained | {"name": "evaluation", "model": model.model_settings.remove_signature()}
    return replace(
        _create_record(settings, request.attempt_id, job_id, state, wall_time),
        feature_spec=create_member_spec(model.feature_spec),
        model_settings=model.model_settings,
        evaluation=request.settings,
    )


def create_measurement_record(
    job: Job, job_id: int, state: ModelState, archive: Archive, wall_time: float
) -> JobQueued:
    """Queue the evaluation that gives `job` its metrics, and decides its promotion."""
    version, is_comparable = state.promoted_version or None, False
    if version:
        old, new = (archive.read_description(item) for item in (archive.find_job(version), job))
        keys = [(item.settings["label"], item.feature_spec.member_rule) for item in (old, new)]
        is_comparable = keys[0] == keys[1]
    settings = EvaluationSettings(
        version=job.last_version,
        segment_values=(f"version {version}",) * is_comparable,
        measured_job_id=job.job_id,
        baseline_version=version,
    )
    request = SubmitEvaluation(settings, f"measurement of job {job.job_id}")
    return create_evaluation_record(request, job_id, state, archive, wall_time)


def create_profile_record(
    request: SubmitProfile, job_id: int, state: ModelState, wall_time: float
) -> JobQueued:
    settings = msgspec.structs.asdict(request.spec) | {"name": "profile", "model": ModelSettings()}
    record = _create_record(settings, request.attempt_id, job_id, state, wall_time)
    return replace(record, evaluation=EvaluationSettings(version=0), profile=request.task)


def _create_record(
    settings: dict[str, Any], attempt_id: str, job_id: int, state: ModelState, wall_time: float
) -> JobQueued:
    spec = JobSpec(
        model_name=state.name,
        promote=False,
        rounds=1,
        load_timeout_seconds=LOAD_TIMEOUT_SECONDS,
        round_deadline_seconds=DEADLINE_SECONDS,
        **{key: settings[key] for key in ("name", "model", *INHERITED_KEYS) if key in settings},
    )
    return JobQueued(
        job_id=job_id,
        request_id=attempt_id,
        attempt_id=attempt_id,
        submitted_at=wall_time,
        settings=msgspec.to_builtins(spec),
        round_count=1,
        feature_spec=NO_FEATURES,
        model_settings=spec.model,
        members=state.list_active_members(),
        row_ceilings=_list_ceilings(state),
        chunk_indexes={},
        chunk_digests=[],
        report_chunk_count=0,
        probe_rows=b"",
        baseline=None,
    )


def _create_task(settings: EvaluationSettings, archive: Archive) -> EvaluationTask:
    def encode_model(model: StoredModel) -> bytes:
        return encode_stored_model(
            replace(model, feature_spec=create_member_spec(model.feature_spec))
        )

    model, baseline = archive.read_model(settings.version), b""
    if settings.baseline_version and settings.segment_values:
        baseline = encode_model(archive.read_model(settings.baseline_version))
    return EvaluationTask(create_layout(settings, model.metrics), encode_model(model), baseline)


def start_evaluation(
    queued: JobQueued, state: ModelState, archive: Archive, wall_time: float
) -> JobStarted:
    assert queued.evaluation is not None
    task, ceilings = (
        queued.profile or _create_task(queued.evaluation, archive),
        _list_ceilings(state),
    )
    plan = TrainingPlan(
        settings=msgspec.convert(queued.settings, JobSpec).get_training_settings(),
        input_width=queued.feature_spec.input_width,
        start_version=state.version,
        row_ceilings=complete_ceilings(ceilings),
        probe_rows=b"",
        trained_job_ids=_list_trained_job_ids(state, archive, queued.evaluation),
    )
    snapshot = Snapshot(
        weights=b"",
        broadcast=msgspec.msgpack.encode(task),
        gradient_norms=UNIT_NORMS,
        state=b"",
        pool_entries=b"",
        pool_versions=[],
        pool_size=0,
        pool_mean_age=0.0,
        coefficients=b"",
        aggregate=b"",
        findings=[],
        is_final=False,
        is_waiting_round=True,
    )
    fields = {name: getattr(queued, name) for name in JobDescription.__struct_fields__}
    fields |= {"submitted_at": wall_time, "author": msgspec.UNSET, "row_ceilings": ceilings}
    fields["members"] = state.list_active_members()
    return JobStarted(**fields, plan=plan, snapshot=snapshot, chunk_indexes={}, chunk_digests=[])


def _list_trained_job_ids(
    state: ModelState, archive: Archive, settings: EvaluationSettings
) -> list[int]:
    """A member of the version's job may have trained in it, unless its newest update is older."""
    job_ids = [0] * len(state.roster)
    if not settings.version or settings.measured_job_id:
        return job_ids
    job = archive.find_job(settings.version)
    for index in archive.read_description(job).members.values():
        if update := state.accepted.get(index):
            job_ids[index] = (
                update.job_id if update.base_version < job.start_version else job.job_id
            )
    return job_ids


def _list_ceilings(state: ModelState) -> list[tuple[int, int] | None]:
    members = state.list_active_members()
    return [member.row_ceilings if member.name in members else (0, 0) for member in state.roster]
