"""The record of a submission, without the operator's API."""

from fedauc.protocol.operator_messages import SubmitJob
from fedauc.rounds.leader.submission import create_job_record, read_snapshot_inputs
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import JobStarted
from fedauc.training.contract.interface import Engine


def create_start_record(
    request: SubmitJob, coordinator: Coordinator, engine: Engine, wall_time: float
) -> JobStarted:
    model = coordinator.get_model(request.spec.model_name)
    snapshot = read_snapshot_inputs(request, model.state, model.record_reader, engine, {})()
    return create_job_record(
        request, coordinator.state.next_job_id, model.state, snapshot, wall_time
    )
