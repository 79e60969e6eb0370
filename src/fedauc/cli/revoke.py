"""`fedauc revoke`"""

from pathlib import Path
from typing import Annotated

import typer

from fedauc.errors import FedaucError
from fedauc.pki.identity import Role


def revoke_identity(
    directory: Annotated[Path, typer.Argument(help="The directory that `fedauc init` created.")],
    name: Annotated[str, typer.Argument(help="A name, or a replica's id.")],
    role: Role = "member",
) -> None:
    """Revoke every certificate issued to NAME and close its connections. Safe to repeat."""
    from fedauc.client.cluster import Cluster
    from fedauc.deployment.config import load_operator_config
    from fedauc.deployment.roster import mark_revoked

    operator_directory = load_operator_config(directory / "operator").directory
    serials = mark_revoked(operator_directory, role, name)
    try:
        with Cluster(operator_directory) as cluster:
            cluster.revoke(serials)
    except FedaucError as error:
        raise FedaucError(
            f"the revocation is not confirmed; repeat the command: {error}"
        ) from error
    print(f"revoked {role} {name}: {len(serials)} certificate(s)")
