"""Turns a job submission into the record that starts the job."""

import msgspec

from fedauc.algorithms.factory import transfer_weights
from fedauc.algorithms.network import list_continuous_inputs
from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import SubmitJob
from fedauc.rounds.archive import Archive
from fedauc.rounds.records import JobStarted
from fedauc.rounds.state import ReplicatedState
from fedauc.training.interface import Engine, TrainingPlan


class SubmissionError(FedaucError):
    """The job cannot start."""


def create_job_record(
    request: SubmitJob, state: ReplicatedState, archive: Archive, engine: Engine, wall_time: float
) -> JobStarted:
    """Every chunk of `request` must be in `state.chunk_indexes`."""
    members = state.list_active_members()
    if not members:
        raise SubmissionError("no member is enrolled; run `fedauc enroll` first")
    spec, weights = request.spec, None
    if spec.warm_start_version is not None:
        parent = archive.read_model(spec.warm_start_version)
        if parent.model_settings != spec.model:
            raise SubmissionError(f"warm_start_version={parent.version} has another [model] table")
        weights = transfer_weights(
            spec.model, parent.feature_spec, request.feature_spec, parent.weights
        )
    plan = TrainingPlan(
        settings=spec.get_training_settings(),
        input_width=request.feature_spec.input_width,
        start_version=state.version,
        row_ceilings=[
            member.row_ceilings if member.name in members else (0, 0) for member in state.roster
        ],
        probe_rows=request.probe_rows,
        continuous_inputs=list_continuous_inputs(request.feature_spec),
    )
    chunks = (archive.read_chunk(state.chunk_indexes[digest]) for digest in request.chunk_digests)
    return JobStarted(
        job_id=len(state.jobs) + 1,
        request_id=request.request_id,
        submitted_at=wall_time,
        settings=msgspec.to_builtins(spec),
        round_count=spec.get_round_limit(),
        feature_spec=request.feature_spec,
        model_settings=plan.settings.model,
        plan=plan,
        members=members,
        chunk_indexes={digest: state.chunk_indexes[digest] for digest in request.chunk_digests},
        chunk_digests=request.chunk_digests,
        snapshot=engine.create_initial_snapshot(plan, weights, chunks),
    )
