"""`fedauc promote`."""

from typing import Annotated

import typer

from fedauc.cli.options import ModelName, OperatorDirectory, open_cluster
from fedauc.pki.identity import DEFAULT_MODEL


def promote_version(
    version: Annotated[
        int, typer.Argument(help="A finished job's last version, or one that was promoted.")
    ],
    operator: OperatorDirectory,
    model_name: ModelName = DEFAULT_MODEL,
    force: Annotated[
        bool, typer.Option("--force", help="Promote it even if it is unfinished or clearly worse.")
    ] = False,
) -> None:
    """Select the version that `export` writes and members receive, for example to roll back."""
    with open_cluster(operator) as cluster:
        previous_version = cluster.promote_version(version, model_name, force=force)
    suffix = (
        f" in place of version {previous_version}"
        if previous_version not in (None, version)
        else ""
    )
    print(f"version {version} is promoted{suffix}")
