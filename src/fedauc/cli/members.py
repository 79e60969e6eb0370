"""`fedauc members`."""

from fedauc.cli.options import (
    JsonOutput,
    OperatorDirectory,
    format_time,
    open_cluster,
    print_json,
    print_table,
)
from fedauc.pki.identity import DEFAULT_MODEL


def show_members(operator: OperatorDirectory, is_json_output: JsonOutput = False) -> None:
    """Show each member's release, last connection, certificate expiry and refusal."""
    with open_cluster(operator) as cluster:
        members = cluster.list_members()
    if is_json_output:
        print_json(members)
        return
    has_named_models = any(name != DEFAULT_MODEL for item in members for name in item.models)
    rows: list[list[object]] = [
        [
            member.name,
            *[", ".join(member.models)] * has_named_models,
            member.release,
            "now" if member.is_connected else format_time(member.last_connected_at) or "never",
            format_time(member.expires_at),
            member.refusal or (member.renewal and f"renewal {member.renewal}"),
        ]
        for member in members
    ]
    names = [
        "member",
        *["models"] * has_named_models,
        "release",
        "connected (UTC)",
        "expires (UTC)",
        "detail",
    ]
    print_table(names, rows)
