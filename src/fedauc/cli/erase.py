"""`fedauc erase`."""

import time
from datetime import datetime
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli.options import (
    OperatorDirectory,
    create_date_option,
    format_time,
    open_cluster,
    print_table,
)
from fedauc.errors import FedaucError

if TYPE_CHECKING:
    from fedauc.client.operator.cluster import Cluster
    from fedauc.protocol.operator_messages import ReplicaStatus

POLL_SECONDS = 0.2


def erase_tables(
    operator: OperatorDirectory,
    before: Annotated[
        datetime | None, create_date_option("Erase the tables that were uploaded earlier.")
    ] = None,
    retention_days: Annotated[
        str | None,
        typer.Option(
            metavar="DAYS", help="From now on, erase each table at this age. `none` ends that."
        ),
    ] = None,
    copies_deleted: Annotated[
        bool,
        typer.Option(
            "--copies-deleted",
            help="With --before: you have deleted the copies of an unfinished `reconfigure`.",
        ),
    ] = False,
    timeout: Annotated[
        float, typer.Option(min=0, help="Seconds to wait for a replica that makes no progress.")
    ] = 30.0,
) -> None:
    """Erase held-out tables from every replica and the archive. Every version stays usable.

    Without options, it shows the progress. Exits with 1 while an erasure is incomplete.
    """
    from fedauc.deployment.pending_copies import PendingCopies

    if copies_deleted and not before:
        raise FedaucError("--copies-deleted requires --before")
    with open_cluster(operator) as cluster:
        if retention_days is not None:
            cluster.set_retention(_parse_days(retention_days))
        erasure = cluster.erase_tables(before, copies_deleted) if before else cluster.get_erasure()
        days = erasure.retention_days
        print(f"retention period: {f'{days:g} days' if days else 'none'}")
        if not erasure.before:
            print("no held-out table has been erased")
            return
        details = _wait_for_replicas(cluster, erasure.record_index, timeout)
        copies = PendingCopies(operator, cluster.get_generation())
    print_table(
        ["replica", "erasure"], [[key, item or "complete"] for key, item in details.items()]
    )
    subject = f"held-out tables from before {format_time(erasure.before)} UTC"
    if any(details.values()):
        raise FedaucError(
            f"the {subject} are not erased everywhere yet. The erasure is committed, and each "
            "replica continues it without a command; run `fedauc erase` to check it"
        )
    if remainder := copies.describe_copies():
        raise FedaucError(f"the {subject} are not erased everywhere yet: {remainder}")
    print(f"the {subject} are erased from every replica and any archive")


def _parse_days(text: str) -> float | None:
    try:
        return None if text == "none" else float(text)
    except ValueError:
        raise FedaucError(f"--retention-days must be a number or none, got {text!r}") from None


def _wait_for_replicas(
    cluster: "Cluster", record_index: int, timeout_seconds: float
) -> dict[int, str]:
    """Return what each replica still has to do, by replica ID."""
    deadline, previous_indexes = 0.0, None
    while True:
        statuses = cluster.get_replica_statuses()
        answers = [item for item in statuses if not isinstance(item, str)]
        has_leader = any(item.is_serving for item in answers)
        indexes = [
            (item.erasure.erased_index, item.log.unerased_count, item.log.archive_unerased_count)
            for item in answers
        ]
        if indexes != previous_indexes:
            deadline, previous_indexes = time.monotonic() + timeout_seconds, indexes
        default = "" if has_leader else "waiting for a leader, which confirms the archive"
        details = [_describe_remainder(item, record_index) or default for item in statuses]
        if not any(details) or time.monotonic() >= deadline:
            return dict(zip(cluster.get_generation().replica_ids, details, strict=True))
        time.sleep(POLL_SECONDS)


def _describe_remainder(status: "ReplicaStatus | str", record_index: int) -> str:
    if isinstance(status, str):
        return f"unreachable, and erases when it returns: {status}"
    if status.erasure.record_index < record_index:
        return status.log.detail or "catching up"
    return status.erasure.detail
