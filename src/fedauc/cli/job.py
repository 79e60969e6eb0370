"""`fedauc job check | stage | submit | evaluate | status | report | list | cancel`."""

import shlex
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli.job_selection import JobArgument, ModelOption, RequestIdOption, select_job_id
from fedauc.cli.options import JsonOutput, ModelName, OperatorDirectory, open_cluster, print_json
from fedauc.errors import escape_text
from fedauc.pki.identity import DEFAULT_MODEL

if TYPE_CHECKING:
    from fedauc.client.operator.cluster import Cluster
    from fedauc.protocol.operator_messages import JobStatus

EXIT_CODES = {"queued": 0, "running": 0, "finished": 0, "failed": 3, "cancelled": 4}

app = typer.Typer(help="Submit and follow training jobs.", no_args_is_help=True)


@app.command("check")
def check_job(
    job_file: Annotated[Path, typer.Argument(help="A TOML job file.")],
    operator: Annotated[
        Path | None,
        typer.Option(envvar="FEDAUC_OPERATOR", help="The operator directory, to read models."),
    ] = None,
    is_json_output: JsonOutput = False,
) -> None:
    """Show what a job would publish, without sending it. Exits with 1 for a faulty table."""
    from fedauc.cli.job_check import print_job_check
    from fedauc.client.jobs import check as job_check
    from fedauc.protocol.job import load_job_spec

    if operator is None:
        result = job_check.check_job(load_job_spec(job_file))
        note = "the job is checked as a cluster's first, with members that have no ceilings"
        typer.echo(f"note: without --operator, {note}", err=True)
    else:
        with open_cluster(operator) as cluster:
            result = cluster.check_job(job_file)
    if is_json_output:
        print_json(result)
    else:
        print_job_check(result)
    raise typer.Exit(int(result.has_fault))


@app.command("stage")
def stage_job(
    job_file: Annotated[Path, typer.Argument(help="A TOML job file.")],
    operator: OperatorDirectory,
    is_json_output: JsonOutput = False,
) -> None:
    """Upload a job's table and let the members read their rows. `job submit` then starts it."""
    with open_cluster(operator) as cluster:
        staged = cluster.stage_job(job_file)
    if is_json_output:
        print_json(staged)
        return
    expiry = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(staged.expires_at))
    print(f"staged for the model {staged.model_name!r} until {expiry}")
    print(f"`fedauc job submit {shlex.quote(str(job_file))}` starts it")


@app.command("submit")
def submit_job(
    job_file: Annotated[Path, typer.Argument(help="A TOML job file.")],
    operator: OperatorDirectory,
    wait: Annotated[bool, typer.Option(help="Show the progress until the job ends.")] = True,
    request_id: Annotated[
        str | None,
        typer.Option(
            help="Submitting the same ID again starts no second job, unless the first failed or "
            "was cancelled."
        ),
    ] = None,
    is_json_output: JsonOutput = False,
) -> None:
    """Start a job, or queue it if its model is busy. Exits with 3 if it fails, 4 if cancelled."""
    with open_cluster(operator) as cluster:
        job_id = cluster.submit_job(job_file, request_id).job_id
        with _report_confirmation(f"the submission of job {job_id}"):
            _report_job(cluster, job_id, wait, is_json_output)


@app.command("evaluate")
def evaluate_at_members(
    operator: OperatorDirectory,
    model: ModelName = DEFAULT_MODEL,
    version: Annotated[int | None, typer.Option(help="Default: the promoted version.")] = None,
    by: Annotated[str | None, typer.Option(help="Add a result per value of this column.")] = None,
    values: Annotated[
        list[str] | None,
        typer.Option("--value", help="One of those values. Default: those that the model lists."),
    ] = None,
    weight_column: Annotated[
        str | None, typer.Option(help="Weighs the fraud rows. Default: a feature `amount`.")
    ] = None,
    wait: Annotated[bool, typer.Option(help="Wait for the result.")] = True,
    is_json_output: JsonOutput = False,
) -> None:
    """Measure a version on the members' rows that did not train it. Exits with 3 if that fails."""
    with open_cluster(operator) as cluster:
        job_id = cluster.submit_evaluation(
            version, model, by=by, values=values or (), weight_column=weight_column
        ).job_id
        with _report_confirmation(f"the submission of job {job_id}"):
            _report_job(cluster, job_id, wait, is_json_output)


@app.command("status")
def show_job_status(
    operator: OperatorDirectory,
    job_id: JobArgument = None,
    model: ModelOption = None,
    request_id: RequestIdOption = None,
    wait: Annotated[bool, typer.Option(help="Show the progress until the job ends.")] = False,
    is_json_output: JsonOutput = False,
) -> None:
    """Show a job's state and what it waits for. Exits with 3 if it failed and 4 if cancelled."""
    with open_cluster(operator) as cluster:
        _report_job(
            cluster, select_job_id(cluster, job_id, model, request_id), wait, is_json_output
        )


@app.command("report")
def show_job_report(
    operator: OperatorDirectory,
    job_id: JobArgument = None,
    model: ModelOption = None,
    request_id: RequestIdOption = None,
    is_json_output: JsonOutput = False,
    output: Annotated[
        Path | None, typer.Option(help="Also write the job's dashboard to this HTML file.")
    ] = None,
) -> None:
    """Show a job's lineage, its promotion decision, and each member's data and outcome."""
    from fedauc.cli.job_report import print_job_report

    with open_cluster(operator) as cluster:
        report = cluster.get_job_report(select_job_id(cluster, job_id, model, request_id))
        if output:
            from fedauc.coordinator.dashboard.report import export_report_page

            export_report_page(output, cluster, report)
        if report.job.evaluated_version:
            _print_status(cluster, cluster.get_job_status(report.job.job_id), is_json_output)
            return
    if is_json_output:
        print_json(report)
    else:
        print_job_report(report)


@app.command("list")
def list_jobs(
    operator: OperatorDirectory,
    model: Annotated[str | None, typer.Option(help="List only this model's jobs.")] = None,
    is_json_output: JsonOutput = False,
) -> None:
    """List the jobs, with the held-out AUC and the recall at 0.1% of each one's last version."""
    with open_cluster(operator) as cluster:
        jobs = cluster.list_jobs(model)
        cluster.store_revocations()
    if is_json_output:
        print_json(jobs)
        return
    from fedauc.cli.job_list import print_job_list

    print_job_list(jobs)


@app.command("cancel")
def cancel_job(
    job_id: int, operator: OperatorDirectory, is_json_output: JsonOutput = False
) -> None:
    """End a queued or running job. Its committed versions remain."""
    with open_cluster(operator) as cluster:
        job_id = cluster.cancel_job(job_id).job_id
        with _report_confirmation(f"the request to cancel job {job_id}"):
            _print_status(cluster, cluster.get_job_status(job_id), is_json_output)


@contextmanager
def _report_confirmation(request_name: str) -> Iterator[None]:
    """Distinguish the timeout of a later read from that of the request itself."""
    from fedauc.protocol.operator_errors import UnavailableError

    try:
        yield
    except UnavailableError as error:
        message = f"{request_name} was confirmed, but the job's status could not be read: {error}"
        raise UnavailableError(message) from error


def _report_job(cluster: "Cluster", job_id: int, wait: bool, is_json_output: bool) -> None:
    from fedauc.cli.progress import JobProgress
    from fedauc.client.operator.cluster import JobError
    from fedauc.protocol.operator_errors import UnavailableError

    if wait:
        try:
            with JobProgress() as progress, suppress(JobError):
                cluster.wait_for_job(job_id, progress.show_progress)
        except (KeyboardInterrupt, UnavailableError):
            typer.echo(f"job {job_id} continues; `fedauc job cancel {job_id}` ends it", err=True)
            raise
    status = cluster.get_job_status(job_id)
    _print_status(cluster, status, is_json_output)
    raise typer.Exit(EXIT_CODES[status.job.state])


def _print_status(cluster: "Cluster", status: "JobStatus", is_json_output: bool) -> None:
    """Include the newest version, by which a reader or a scheduler decides whether to ship."""
    from msgspec.structs import asdict

    from fedauc.cli.job_report import describe_table_findings, summarize_member_problems
    from fedauc.cli.progress import (
        MAX_LISTED_MEMBERS,
        describe_job,
        describe_promotion,
        describe_version,
    )

    job, summary = status.job, None
    if job.evaluation:
        from fedauc.cli.job_evaluation import print_evaluation

        (print_json if is_json_output else print_evaluation)(cluster.get_evaluation(job.job_id))
        return
    if job.last_version > job.start_version:
        summary = cluster.get_version_summary(job.job_id, job.last_version)
    report = cluster.get_job_report(job.job_id)
    if is_json_output:
        problems = [member for member in report.members if member.needs_attention]
        print_json(
            {
                **asdict(status),
                "newest_version": summary,
                "member_problems": problems,
                "table_findings": report.table_findings,
                "margin": report.margin,
                "boosting": report.boosting,
                "certificate_warnings": report.certificate_warnings,
            }
        )
        return
    lines = [
        *describe_job(status),
        *describe_table_findings(report.table_findings)[:MAX_LISTED_MEMBERS],
        *summarize_member_problems(report.members, f"`fedauc job report {job.job_id}`"),
        *map(escape_text, report.certificate_warnings),
        *([report.boosting.description] if report.boosting else []),
        *([report.margin] if job.state == "finished" else []),
        *describe_promotion(job),
        *([describe_version(summary)] if summary else []),
    ]
    print(*dict.fromkeys(lines), sep="\n")  # A decline is in both the status and the report.
