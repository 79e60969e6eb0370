"""`fedauc status`."""

import typer

from fedauc.cli.options import JsonOutput, OperatorDirectory, print_json, print_table
from fedauc.errors import escape_text

JOB_TIMEOUT_SECONDS = 10.0


def show_status(operator: OperatorDirectory, is_json_output: JsonOutput = False) -> None:
    """Show each replica's health and the newest job. Exits with 1 if no replica leads."""
    from fedauc.cli.progress import describe_job, describe_two_replica_screening
    from fedauc.client.cluster import Cluster
    from fedauc.client.connection import UnavailableError

    job_status = newest = job_error = None
    with Cluster(operator, JOB_TIMEOUT_SECONDS) as cluster:
        replicas = cluster.get_replica_statuses()
        has_leader = any(not isinstance(status, str) and status.is_serving for status in replicas)
        try:
            job_status = cluster.get_job_status() if has_leader and cluster.list_jobs() else None
            if job_status and (job := job_status.job).last_version > job.start_version:
                newest = cluster.get_version_summary(job.job_id, job.last_version)
        except UnavailableError as error:
            job_error = f"the newest job's records cannot be read: {error}"
    if is_json_output:
        fields = {"replicas": replicas, "job": job_status, "newest_version": newest}
        print_json({**fields, "job_error": job_error})
    else:
        rows: list[list[object]] = [
            [replica_id, "unreachable", "", "", "", status]
            if isinstance(status, str)
            else [
                replica_id,
                status.log.role,
                status.log.term,
                status.version,
                status.connected_member_count if status.is_serving else "",
                status.log.detail,
            ]
            for replica_id, status in enumerate(replicas)
        ]
        print_table(["replica", "role", "term", "version", "members", "detail"], rows)
        host_rows: list[list[object]] = [
            [
                escape_text(host.name),
                host.address,
                host.worker_count,
                host.member_count,
                escape_text(f"down: {host.failure}") if host.failure else "serving",
            ]
            for status in replicas
            if not isinstance(status, str)
            for host in status.worker_hosts
        ]
        if host_rows:
            print()
            print_table(["worker host", "address", "workers", "members", "detail"], host_rows)
        if job_status:
            print("", *describe_job(job_status), sep="\n")
        if newest and newest.is_screened_by_helper:
            print(describe_two_replica_screening(newest))
        if job_error:
            print("", escape_text(job_error), sep="\n")
    raise typer.Exit(0 if has_leader else 1)
