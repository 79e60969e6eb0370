"""`fedauc members`."""

from fedauc.cli.options import (
    JsonOutput,
    OperatorDirectory,
    format_time,
    open_cluster,
    print_json,
    print_table,
)
from fedauc.cli.status import describe_served_model
from fedauc.pki.identity import DEFAULT_MODEL


def show_members(operator: OperatorDirectory, is_json_output: JsonOutput = False) -> None:
    """Show each member's release, model in use, last connection, expiry and refusal."""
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
            "; ".join(
                f"{name}: " * has_named_models + describe_served_model(served)
                for name, served in member.served_models.items()
            ),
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
        "serves",
        "connected (UTC)",
        "expires (UTC)",
        "detail",
    ]
    print_table(names, rows)
