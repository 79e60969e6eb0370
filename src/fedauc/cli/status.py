"""`fedauc status`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

import typer

from fedauc.cli.options import JsonOutput, OperatorDirectory, print_json, print_table
from fedauc.cli.reconfigure import describe_generation
from fedauc.errors import escape_text
from fedauc.pki.identity import DEFAULT_MODEL

if TYPE_CHECKING:
    from fedauc.protocol.operator_messages import ReplicaStatus
    from fedauc.protocol.promoted_model import ServedModel
    from fedauc.replication.contract.generation import Generation

JOB_TIMEOUT_SECONDS = 10.0
GENERATION_FIELDS = "number", "digest", "replica_ids", "archive_url"


def show_status(operator: OperatorDirectory, is_json_output: JsonOutput = False) -> None:
    """Show the replicas, models, and newest and running jobs. Exits with 1 if no replica leads."""
    from fedauc.cli.job_list import print_model_list
    from fedauc.cli.progress import describe_job, describe_two_replica_screening
    from fedauc.client.operator.cluster import Cluster
    from fedauc.protocol.operator_errors import UnavailableError

    job_status = newest = job_error = None
    models, running_jobs = [], []
    with Cluster(operator, JOB_TIMEOUT_SECONDS) as cluster:
        replicas, generation = cluster.get_replica_statuses(), cluster.get_generation()
        has_leader = any(not isinstance(status, str) and status.is_serving for status in replicas)
        if not is_json_output:  # The reads below can wait, and this table says for what.
            _print_replicas(operator, generation, replicas)
            sys.stdout.flush()
        try:
            models = cluster.list_models() if has_leader else []
            running_ids = filter(None, (model.running_job_id for model in models))
            running_jobs = list(map(cluster.get_job_status, running_ids))
            if any(model.newest_job_id for model in models):
                job_status = cluster.get_job_status()
            if job_status and (job := job_status.job).last_version > job.start_version:
                newest = cluster.get_version_summary(job.job_id, job.last_version)
        except UnavailableError as error:
            job_error = f"the newest job's records cannot be read: {error}"
    if is_json_output:
        fields = {"replicas": replicas, "job": job_status, "newest_version": newest}
        summary = {name: getattr(generation, name) for name in GENERATION_FIELDS}
        model_fields = {"models": models, "running_jobs": running_jobs}
        print_json({**fields, "job_error": job_error, "generation": summary, **model_fields})
    else:
        if len(models) > 1 or any(model.queued_job_ids for model in models):
            print()
            print_model_list(models)
        for status in running_jobs:  # The newest job may be queued, or of another model.
            if not job_status or status.job.job_id != job_status.job.job_id:
                print("", *describe_job(status), sep="\n")
        if job_status:
            print("", *describe_job(job_status), sep="\n")
        if newest and newest.is_screened_by_helper:
            print(describe_two_replica_screening(newest))
        if job_error:
            print("", escape_text(job_error), sep="\n")
    raise typer.Exit(0 if has_leader else 1)


def _print_replicas(
    operator: Path, generation: "Generation", replicas: "list[ReplicaStatus | str]"
) -> None:
    rows: list[list[object]] = [
        [replica_id, "unreachable", "", "", "", status]
        if isinstance(status, str)
        else [
            replica_id,
            status.log.role,
            status.log.term,
            _describe_versions(status),
            status.connected_member_count if status.is_serving else "",
            "; ".join(filter(None, [status.log.detail, status.disk_warning])),
        ]
        for replica_id, status in zip(generation.replica_ids, replicas, strict=True)
    ]
    print_table(["replica", "role", "term", "version", "members", "detail"], rows)
    print("", *_describe_generations(operator, generation, replicas), sep="\n")
    statuses = [status for status in replicas if not isinstance(status, str)]
    if source := max(statuses, key=lambda status: status.is_serving, default=None):
        for warning in filter(None, (item.warning for item in source.certificate_expiries)):
            print(escape_text(warning))
        _print_serving_groups(source)
    host_rows: list[list[object]] = [
        [
            escape_text(host.name),
            host.address,
            host.worker_count,
            host.member_count,
            escape_text(f"down: {host.failure}") if host.failure else "serving",
        ]
        for status in statuses
        for host in status.worker_hosts
    ]
    if host_rows:
        print()
        print_table(["worker host", "address", "workers", "members", "detail"], host_rows)


def _print_serving_groups(status: "ReplicaStatus") -> None:
    rows: list[list[object]] = [
        [item.model_name, describe_served_model(item.served), item.member_count, item.member_names]
        for item in status.serving_groups
    ]
    if status.model_versions and rows:
        print()
        print_table(["model", "served version", "members", "names"], rows)


def describe_served_model(served: "ServedModel | None") -> str:
    if served is None:
        return "not reported"
    candidate = f", candidate {served.candidate_version}" if served.candidate_version else ""
    return f"{served.version or 'none'}{candidate}"


def _describe_versions(status: "ReplicaStatus") -> str:
    if status.model_versions.keys() <= {DEFAULT_MODEL}:
        return str(status.version)
    return ", ".join(f"{name}: {version}" for name, version in status.model_versions.items())


def _describe_generations(
    operator_directory: Path, generation: "Generation", replicas: "list[ReplicaStatus | str]"
) -> list[str]:
    import asyncio

    from fedauc.client.operator.event_loop import DaemonResolverLoop
    from fedauc.client.reconfiguration.applied_changes import list_applied_ids
    from fedauc.deployment.config import load_operator_config
    from fedauc.deployment.replica_changes import list_pending_changes
    from fedauc.deployment.roster import load_roster

    changes = list_pending_changes(load_roster(operator_directory), generation)
    if changes:
        with asyncio.Runner(loop_factory=DaemonResolverLoop) as runner:
            applied_ids = runner.run(list_applied_ids(load_operator_config(operator_directory)))
        changes = {key: voter for key, voter in changes.items() if key not in applied_ids}
    conflicts = {
        digest: number
        for status in replicas
        if not isinstance(status, str)
        for digest, number in status.conflicting_generations.items()
    }
    lines = [describe_generation(generation)]
    lines += [
        f"the {'enrollment' if voter else 'removal'} of replica {replica_id} is pending; "
        "`fedauc reconfigure` applies it"
        for replica_id, voter in changes.items()
    ]
    lines += [
        f"a machine of the conflicting generation {number} is refused; "
        f"`fedauc reconfigure --discard {digest}` gives up that generation's versions"
        for digest, number in conflicts.items()
    ]
    return list(map(escape_text, lines))
