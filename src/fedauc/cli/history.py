"""`fedauc history`."""

from typing import Annotated

import typer

from fedauc.cli.options import JsonOutput, OperatorDirectory, open_cluster, print_json, print_table
from fedauc.errors import FedaucError


def show_history(
    operator: OperatorDirectory,
    job: Annotated[int | None, typer.Option(help="Default: the newest job.")] = None,
    model: Annotated[str | None, typer.Option(help="Select this model's newest job.")] = None,
    is_json_output: JsonOutput = False,
) -> None:
    """List a job's committed versions with their held-out metrics."""
    with open_cluster(operator) as cluster:
        if model is not None:
            jobs = [item for item in cluster.list_jobs(model) if job in (None, item.job_id)]
            if not jobs:
                raise FedaucError(f"model {model!r} has no job{'' if job is None else f' {job}'}")
            job = max(jobs, key=lambda item: (item.has_started, item.start_index)).job_id
        versions = cluster.list_versions(job)
    if is_json_output:
        print_json(versions)
        return
    rows: list[list[object]] = [
        [
            summary.version,
            f"{summary.metrics.auc:.4f}",
            f"{summary.metrics.recall_at_0_1_percent:.3f}",
            f"{summary.metrics.recall_at_1_percent:.3f}",
            f"{summary.participant_count}/{summary.member_count}",
            sum(finding.action == "excluded" for finding in summary.findings),
            summary.digest[:12],
            f"{summary.rule_count:,}" if summary.stage == "boosting" else "-",
        ]
        for summary in versions
    ]
    headings = ["version", "AUC", "recall@0.1%", "recall@1%", "members", "excluded", "digest"]
    print_table([*headings, "rules"], rows)
