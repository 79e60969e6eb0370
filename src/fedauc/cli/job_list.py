"""The tables of jobs and of named models."""

from datetime import UTC, datetime

from fedauc.cli.options import print_table
from fedauc.protocol.operator_messages import Job, ModelSummary


def print_job_list(jobs: list[Job]) -> None:
    """Figures are comparable only between jobs with the same held-out table."""
    rows: list[list[object]] = [
        [
            job.job_id,
            job.model_name,
            job.name,
            f"{datetime.fromtimestamp(job.submitted_at, UTC):%Y-%m-%d %H:%M}",
            job.state,
            *_list_figures(job),
            "members"
            if job.has_drawn_rows or not job.is_training
            else job.table_digests.get("holdout", "")[:6],
            job.reason or _describe_outcome(job),
        ]
        for job in jobs
    ]
    names = ["job", "model", "name", "submitted (UTC)", "state", "versions", "AUC", "recall"]
    print_table([*names, "table", "outcome"], rows)


def _list_figures(job: Job) -> list[str]:
    if result := job.evaluation:
        return [
            f"{job.evaluated_version}",
            f"{result.auc:.4f}",
            f"{result.recall_at_0_1_percent:.3f}",
        ]
    if job.last_version == job.start_version:
        return [""] * 3
    versions = f"{job.start_version + 1}-{job.last_version}"
    if job.holdout_auc is None:
        return [versions, "", ""]
    return [versions, f"{job.holdout_auc:.4f}", f"{job.holdout_recall:.3f}"]


def _describe_outcome(job: Job) -> str:
    if job.is_trial and job.is_training:
        return "trial"
    return job.promotion.outcome if job.promotion else ""


def print_model_list(models: list[ModelSummary]) -> None:
    rows: list[list[object]] = [
        [
            model.name,
            model.member_count,
            model.version or "",
            model.promoted_version or "",
            model.running_job_id or "",
            ", ".join(map(str, model.queued_job_ids)),
        ]
        for model in models
    ]
    print_table(["model", "members", "version", "promoted", "running job", "queued jobs"], rows)
