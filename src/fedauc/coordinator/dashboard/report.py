"""The dashboard of one job as a self-contained file."""

import time
from collections.abc import Sequence
from pathlib import Path

from fedauc.coordinator.dashboard.page import render_page
from fedauc.coordinator.dashboard.view import (
    ReplicaHealth,
    View,
    create_point,
    list_promoted_versions,
)
from fedauc.protocol.job_report import JobReport
from fedauc.protocol.operator_messages import JobStatus, ReplicaStatus, VersionSummary


def write_report_page(
    path: Path,
    job_status: JobStatus,
    versions: Sequence[VersionSummary],
    replicas: Sequence[ReplicaStatus | str],
    report: JobReport,
) -> None:
    """Plot all of `versions`. A string in `replicas` stands for a replica that did not answer."""
    health = [
        ReplicaHealth(replica_id, None if isinstance(status, str) else status)
        for replica_id, status in enumerate(replicas)
    ]
    view = View(
        generated_at=time.time(),
        replicas=health,
        jobs=[job_status.job],
        promoted_version=report.promoted_version,
        promoted_versions=list_promoted_versions(
            [job_status.job], report.manual_promotions, report.promoted_version
        ),
        status=job_status,
        newest=versions[-1] if versions else None,
        points=[create_point(summary) for summary in versions],
        report=report,
    )
    path.write_text(render_page(view), encoding="utf-8")
