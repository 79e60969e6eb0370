"""What the dashboard shows. The live page and the report file render the same `View`."""

from collections.abc import Sequence
from itertools import groupby

import msgspec

from fedauc.evaluation.result import EvaluationSummary
from fedauc.protocol.job_report import JobReport
from fedauc.protocol.operator_messages import (
    Job,
    JobStatus,
    ManualPromotion,
    ModelSummary,
    ReplicaStatus,
    Stage,
    VersionSummary,
)

MAX_POINT_COUNT = 512
MAX_JOB_COUNT = 50
SECONDS_PER_DAY = 86_400


class ReplicaHealth(msgspec.Struct, frozen=True):
    replica_id: int
    status: ReplicaStatus | None  # None if the replica did not answer.


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """The values of one version that are plotted."""

    version: int
    created_at: float
    leader: int
    helper: int | None
    screener: int | None
    auc: float
    recall_at_0_1_percent: float
    recall_at_1_percent: float
    participant_count: int
    excluded_count: int
    pool_mean_age: float
    stage: Stage


class EvaluationPoint(msgspec.Struct, frozen=True):
    day: int  # Since 1970, in UTC.
    version: int
    figures: EvaluationSummary


class ModelView(msgspec.Struct, frozen=True):
    summary: ModelSummary
    promoted_versions: list[int]  # In the order of their promotions.
    job_status: JobStatus | None  # Of its newest job that has started.


class View(msgspec.Struct, frozen=True, kw_only=True):
    generated_at: float
    replicas: list[ReplicaHealth]
    jobs: list[Job]  # Newest first.
    promoted_version: int | None  # This and the next belong to the selected job's model.
    promoted_versions: list[int]  # In the order of their promotions.
    models: list[ModelView] = []  # Empty in the report of one job.
    evaluations: list[EvaluationPoint] = []  # Of the selected job's model.
    unknown_job: str | None = None  # The requested job, if there is no such job.
    # The other fields describe the selected job.
    status: JobStatus | None = None
    newest: VersionSummary | None = None
    points: list[Point] = []  # A sample of its versions, so nothing may be counted from them.
    report: JobReport | None = None  # Covers every version. None until all have been read.


def select_versions(job: Job) -> list[int]:
    """Return the versions to plot. The stride is a power of two, so a cache of them stays valid."""
    last_version = job.last_reported_version
    version_count = last_version - job.start_version
    if not version_count:
        return []
    stride = 1 << ((version_count - 1) // MAX_POINT_COUNT).bit_length()
    return [*range(job.start_version + 1, last_version, stride), last_version]


def list_promoted_versions(
    jobs: Sequence[Job], manual_promotions: Sequence[ManualPromotion], promoted_version: int | None
) -> list[int]:
    """The result ends with `promoted_version`, even if the arguments lack its promotion."""
    events = [(item.log_index, item.version) for item in manual_promotions]
    events += [
        (job.last_index, job.last_version)
        for job in jobs
        if job.promotion and job.promotion.is_promoted
    ]
    versions = [*(version for _, version in sorted(events)), promoted_version]
    return [version for version, _ in groupby(versions) if version]


def list_evaluation_points(jobs: Sequence[Job]) -> list[EvaluationPoint]:
    """Return each day's last evaluation, in the order of the days."""
    points = {}
    for job in jobs:
        if job.evaluation and job.evaluated_version and not job.measured_job_id:
            day = int(job.evaluation.created_at // SECONDS_PER_DAY)
            points[day] = EvaluationPoint(day, job.evaluated_version, job.evaluation)
    return [points[day] for day in sorted(points)[-MAX_POINT_COUNT:]]


def count_excluded_members(summary: VersionSummary) -> int:
    return len({finding.member for finding in summary.findings if finding.action == "excluded"})


def create_point(summary: VersionSummary) -> Point:
    return Point(
        version=summary.version,
        created_at=summary.created_at,
        leader=summary.leader,
        helper=summary.helper,
        screener=summary.screener,
        auc=summary.metrics.auc,
        recall_at_0_1_percent=summary.metrics.recall_at_0_1_percent,
        recall_at_1_percent=summary.metrics.recall_at_1_percent,
        participant_count=summary.participant_count,
        excluded_count=count_excluded_members(summary),
        pool_mean_age=summary.pool_mean_age,
        stage=summary.stage,
    )
