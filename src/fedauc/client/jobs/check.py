"""Prepares a job as a submission would, without sending anything."""

import msgspec

from fedauc.algorithms.factory import create_spec_model
from fedauc.client.jobs.baseline import score_baseline
from fedauc.client.jobs.recent_values import list_recent_findings
from fedauc.client.jobs.submission import (
    adapt_job_table,
    check_chunk_count,
    read_job_table,
    resolve_model,
)
from fedauc.client.model_file import TrainedModel
from fedauc.data.features.spec import FeatureSpec
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job import JobFileError, JobSpec
from fedauc.protocol.stored_model import create_member_spec
from fedauc.training.boosting.stages import divide_rounds
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.holdout.parts import encode_table
from fedauc.training.leader.reference import decode_coordinator_rows


class JobCheck(msgspec.Struct, frozen=True, kw_only=True):
    feature_spec: FeatureSpec  # As members and model files would get it.
    row_counts: tuple[int, int]  # Of the held-out table: fraud, legitimate.
    parent_version: int | None
    promoted_version: int | None
    findings: list[DataFinding]  # Of the held-out table.
    comparison_error: str  # Why the job could not be compared with the promoted version.
    has_fault: bool  # Whether the previous two already rule out a promotion.


def check_job(
    spec: JobSpec,
    parent: TrainedModel | None = None,
    promoted: TrainedModel | None = None,
    fraud_ceiling: int = 0,
    cold_start_cause: str = "",
) -> JobCheck:
    """The last two arguments are as in `ModelSummary`."""
    if parent is None and isinstance(spec.warm_start_version, int):
        raise JobFileError(
            f"warm_start_version={spec.warm_start_version} needs the cluster; pass --operator"
        )
    holdout, parent, split_findings = read_job_table(spec, parent, promoted, cold_start_cause)
    holdout = adapt_job_table(spec, holdout, parent, fraud_ceiling)
    check_chunk_count(spec, holdout)
    stream = encode_table(holdout, spec.reference_fraction)  # Checks the report and the reference.
    plan = TrainingPlan(
        spec.get_training_settings(), holdout.spec.input_width, 0, [], stream.probe_rows
    )
    rows = decode_coordinator_rows(plan, stream.chunks)
    divide_rounds(plan.settings, bool(rows.step and rows.validation))  # Checks the round counts.
    if not (settings := resolve_model(spec, parent, holdout.spec, fraud_ceiling).model).module:
        create_spec_model(settings, holdout.spec)  # Checks the parameter count.
    scored = score_baseline(spec, promoted, holdout) if promoted else None
    findings, error = (scored.findings, scored.baseline.error) if scored else ([], "")
    recent_findings = list_recent_findings(holdout, promoted.feature_spec if promoted else None)
    findings = split_findings + recent_findings + findings
    return JobCheck(
        feature_spec=create_member_spec(holdout.spec),
        row_counts=(int(holdout.labels.sum()), int((~holdout.labels).sum())),
        parent_version=parent.version if parent else None,
        promoted_version=promoted.version if promoted else None,
        findings=findings,
        comparison_error=error,
        has_fault=bool(error) or any(finding.is_fault for finding in findings),
    )
