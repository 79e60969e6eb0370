"""The dashboard of one job as a self-contained file."""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from fedauc.client.operator.cluster import Cluster
from fedauc.coordinator.dashboard.page import render_page
from fedauc.coordinator.dashboard.view import (
    ReplicaHealth,
    View,
    create_point,
    list_promoted_versions,
)
from fedauc.evaluation.result import EvaluationResult
from fedauc.files import replace_file
from fedauc.protocol.job_report import JobReport
from fedauc.protocol.operator_messages import JobStatus, ReplicaStatus, VersionSummary


def export_report_page(path: Path, cluster: Cluster, report: JobReport) -> None:
    job, statuses = report.job, cluster.get_replica_statuses()
    write_report_page(
        path,
        replace(cluster.get_job_status(job.job_id), job=job),
        [item for item in cluster.list_versions(job.job_id) if item.version <= job.last_version],
        dict(zip(cluster.get_generation().replica_ids, statuses, strict=True)),
        report,
        cluster.get_evaluation(job.job_id) if job.evaluation else None,
    )


def write_report_page(
    path: Path,
    job_status: JobStatus,
    versions: Sequence[VersionSummary],
    replicas: Mapping[int, ReplicaStatus | str],
    report: JobReport,
    evaluation: EvaluationResult | None = None,
) -> None:
    """Plot all of `versions`. A string in `replicas` stands for a replica that did not answer."""
    health = [
        ReplicaHealth(replica_id, None if isinstance(status, str) else status)
        for replica_id, status in replicas.items()
    ]
    view = View(
        generated_at=time.time(),
        replicas=health,
        jobs=[job_status.job],
        promoted_version=report.promoted_version,
        promoted_versions=list_promoted_versions(
            [job_status.job], report.manual_promotions, report.promoted_version
        ),
        promoted_auc=next(
            (item.metrics.auc for item in versions if item.version == report.promoted_version), None
        ),
        status=job_status,
        newest=versions[-1] if versions else None,
        points=[create_point(summary) for summary in versions],
        report=report.mark_overdue_members(job_status),
        evaluation=evaluation,
    )
    with replace_file(path, is_durable=False) as temporary_path:
        temporary_path.write_text(render_page(view), encoding="utf-8")
