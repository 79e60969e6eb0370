"""`fedauc revoke`"""

from pathlib import Path
from typing import Annotated

import typer

from fedauc.errors import FedaucError
from fedauc.pki.identity import Role

ONLY_REPLICA_ADVICE = (
    "the only replica serves nobody until it has a new key from `fedauc enroll --role replica`"
)


def revoke_identity(
    directory: Annotated[Path, typer.Argument(help="The directory that `fedauc init` created.")],
    name: Annotated[
        str, typer.Argument(help="A name, a replica's id, or REPLICA_ID.LABEL for a worker host.")
    ],
    role: Role = "member",
) -> None:
    """Revoke every certificate issued to NAME and close its connections. Safe to repeat."""
    from fedauc.client.cluster import Cluster
    from fedauc.deployment.config import load_operator_config
    from fedauc.deployment.roster import mark_revoked
    from fedauc.transport.endpoints import CredentialsRejectedError

    config = load_operator_config(directory / "operator")
    is_only_replica = role == "replica" and len(config.replicas) == 1
    # The client reads the roster before its change, so that it still informs a revoked replica.
    with Cluster(config.directory) as cluster:
        serials = mark_revoked(config.directory, role, name)
        try:
            cluster.revoke(serials)
            # A roster from a backup lacks the certificates that were issued after it.
            if unknown_serials := sorted(set(cluster.list_serials(role, name)) - set(serials)):
                cluster.revoke(unknown_serials)
                serials += unknown_serials
        except FedaucError as error:
            is_refused = isinstance(error, CredentialsRejectedError) and "is revoked" in str(error)
            # An operator who repeats its own revocation is confirmed by the refusal.
            if not (is_refused and serials[-1] == config.credentials.identity.serial):
                advice = ONLY_REPLICA_ADVICE if is_only_replica else "repeat the command"
                raise FedaucError(f"the revocation is not confirmed; {advice}: {error}") from error
    print(f"revoked {role} {name}: {len(serials)} certificate(s)")
    if is_only_replica:
        print(ONLY_REPLICA_ADVICE)
