"""`fedauc audit`."""

from datetime import datetime
from typing import Annotated

from fedauc.cli.options import (
    JsonOutput,
    OperatorDirectory,
    create_date_option,
    format_time,
    open_cluster,
    print_json,
    print_table,
)


def show_audit(
    operator: OperatorDirectory,
    since: Annotated[datetime | None, create_date_option("Omit earlier events.")] = None,
    is_json_output: JsonOutput = False,
) -> None:
    """List who made each enrollment, revocation, submission, cancellation, promotion or erasure."""
    from fedauc.rounds.policy.quorum import join_names

    with open_cluster(operator) as cluster:
        events = cluster.list_audit_events(since)
    if is_json_output:
        print_json(events)
        return
    rows: list[list[object]] = [
        [
            event.log_index,
            format_time(event.time),
            f"{event.role} {event.name}" if event.name else "not recorded",
            event.action,
            join_names(event.subjects),
        ]
        for event in events
    ]
    print_table(["entry", "time (UTC)", "author", "action", "subjects"], rows)
