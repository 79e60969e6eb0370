"""`fedauc history`."""

from typing import Annotated

import typer

from fedauc.cli.job_selection import ModelOption, RequestIdOption, select_job_id
from fedauc.cli.options import JsonOutput, OperatorDirectory, open_cluster, print_json, print_table


def show_history(
    operator: OperatorDirectory,
    job: Annotated[int | None, typer.Option(help="Default: the model's newest job.")] = None,
    model: ModelOption = None,
    request_id: RequestIdOption = None,
    is_json_output: JsonOutput = False,
) -> None:
    """List a job's committed versions with their held-out metrics."""
    with open_cluster(operator) as cluster:
        job_id = select_job_id(cluster, job, model, request_id, prefers_started=True)
        versions = cluster.list_versions(job_id)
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
