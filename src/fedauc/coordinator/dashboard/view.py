"""What the dashboard shows. The live page and the report file render the same `View`."""

from bisect import bisect
from collections.abc import Sequence
from itertools import groupby

import msgspec

from fedauc.evaluation.result import EvaluationResult, EvaluationSummary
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
    collect_seconds: float


class EvaluationPoint(msgspec.Struct, frozen=True):
    day: int  # Since 1970, in UTC.
    job_id: int
    version: int
    is_promoted: bool  # Whether `version` was the promoted one when the job was submitted.
    job_member_count: int
    figures: EvaluationSummary


class ModelView(msgspec.Struct, frozen=True):
    summary: ModelSummary
    promoted_versions: list[int]  # In the order of their promotions.
    job_status: JobStatus | None  # Of its newest training job that has started.
    running_evaluation: JobStatus | None
    promoted_auc: float | None = None


class View(msgspec.Struct, frozen=True, kw_only=True):
    generated_at: float
    replicas: list[ReplicaHealth]
    jobs: list[Job]  # One page, newest first.
    job_count: int = 0  # This and the next are not set in the report of one job.
    current_job_id: int | None = None
    promoted_version: int | None  # This and the next two belong to the selected job's model.
    promoted_versions: list[int]  # In the order of their promotions.
    promoted_auc: float | None = None
    models: list[ModelView] = []  # Empty in the report of one job.
    evaluations: list[EvaluationPoint] = []  # Of the selected job's model.
    unknown_job: str | None = None  # The requested job, if there is no such job.
    # The other fields describe the selected job.
    status: JobStatus | None = None
    newest: VersionSummary | None = None
    points: list[Point] = []  # A sample of its versions, so nothing may be counted from them.
    report: JobReport | None = None  # Covers every version. None until all have been read.
    evaluation: EvaluationResult | None = None  # Replaces `report` once it is committed.


def select_current_job(jobs: Sequence[Job]) -> Job | None:
    """Return the newest running training job, or else the one that ended last."""

    def get_rank(job: Job) -> tuple[bool, int, int]:
        return job.state == "running", job.last_index if job.has_ended else 0, job.job_id

    return max((job for job in jobs if not job.evaluated_version), key=get_rank, default=None)


def select_versions(job: Job) -> list[int]:
    """Return the versions to plot. The stride is a power of two, so a cache of them stays valid."""
    version_count = job.last_version - job.start_version
    if not version_count:
        return []
    stride = 1 << ((version_count - 1) // MAX_POINT_COUNT).bit_length()
    return [*range(job.start_version + 1, job.last_version, stride), job.last_version]


def list_promoted_versions(
    jobs: Sequence[Job], manual_promotions: Sequence[ManualPromotion], promoted_version: int | None
) -> list[int]:
    """The result ends with `promoted_version`, even if the arguments lack its promotion."""
    versions = [version for _, version in _list_promotions(jobs, manual_promotions)]
    return [version for version, _ in groupby([*versions, promoted_version]) if version]


def _list_promotions(
    jobs: Sequence[Job], manual_promotions: Sequence[ManualPromotion]
) -> list[tuple[int, int]]:
    """Return the log index and the version of each promotion, in the order of the log."""
    events = [(item.log_index, item.version) for item in manual_promotions]
    events += [
        (job.last_index, job.last_version)
        for job in jobs
        if job.promotion and job.promotion.is_promoted
    ]
    return sorted(events)


def list_evaluation_points(
    jobs: Sequence[Job], manual_promotions: Sequence[ManualPromotion], selected_job_id: int
) -> list[EvaluationPoint]:
    """Return each day's last evaluation of the promoted version, and its last of another one.

    The selected job has priority over the later ones of its day.
    """
    promotions, points = _list_promotions(jobs, manual_promotions), {}
    for job in sorted(jobs, key=lambda job: job.job_id == selected_job_id):
        if job.evaluation and (version := job.evaluated_version):
            day = int(job.evaluation.created_at // SECONDS_PER_DAY)
            count = bisect(promotions, job.submit_index, key=lambda promotion: promotion[0])
            is_promoted = count > 0 and promotions[count - 1][1] == version
            points[day, is_promoted] = EvaluationPoint(
                day, job.job_id, version, is_promoted, job.member_count, job.evaluation
            )
    return [points[key] for key in sorted(points)[-MAX_POINT_COUNT:]]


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
        collect_seconds=summary.phase_seconds.get("collect", 0.0),
    )
