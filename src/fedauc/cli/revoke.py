"""`fedauc revoke`"""

from pathlib import Path
from typing import Annotated

import typer

from fedauc.errors import FedaucError
from fedauc.pki.identity import Role

ONLY_REPLICA_ADVICE = (
    "the only replica serves nobody until it has a new key from `fedauc enroll --role replica`"
)
REPLICA_ADVICE = "repeat the command, or enroll and start the replacement, which delivers it"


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
    from fedauc.deployment.roster import (
        clear_pending_revocations,
        list_superseded_revocations,
        load_roster,
        mark_revoked,
        mark_unlisted_revoked,
    )
    from fedauc.transport.endpoints import CredentialsRejectedError

    config = load_operator_config(directory / "operator")
    is_only_replica = role == "replica" and len(config.replicas) == 1

    def revoke_unknown_serials(cluster: Cluster) -> list[int]:
        """Revoke the log's serials that the roster lacks, which does not depend on a clock."""
        if role != "member":
            return []
        # The roster is read last, so that it has a replacement that was enrolled meanwhile.
        serials = _select_certificate_serials(cluster.list_serials(role, name))
        if serials := mark_unlisted_revoked(config.directory, role, name, serials):
            cluster.revoke(serials)
        return serials

    # The client reads the roster before its change, so that it still informs a revoked replica.
    with Cluster(config.directory) as cluster:
        if serials := list_superseded_revocations(config.directory, role, name):
            # This may repeat the unconfirmed command, or aim at the new key. The operator decides.
            try:
                cluster.revoke(serials)
                revoke_unknown_serials(cluster)
                outcome = "is now confirmed"
            except FedaucError as error:
                outcome = f"is still not confirmed ({error})"
            clear_pending_revocations(config.directory, serials)
            raise FedaucError(
                f"the earlier revocation of {role} {name} {outcome}. The certificate that was "
                "enrolled after it is NOT revoked; run the command again only to revoke that too"
            )
        is_listed = bool(load_roster(config.directory).list_certificates(role, name))
        serials = [] if is_listed or role != "member" else cluster.list_serials(role, name)
        if _select_certificate_serials(serials):
            serials = mark_unlisted_revoked(config.directory, role, name, serials)
        else:
            serials = mark_revoked(config.directory, role, name)
        identity = config.credentials.identity
        try:
            cluster.revoke(serials)
            if is_listed:
                serials = serials + revoke_unknown_serials(cluster)
        except FedaucError as error:
            is_refused = isinstance(error, CredentialsRejectedError) and "is revoked" in str(error)
            # An operator who repeats its own revocation is confirmed by the refusal.
            if not (is_refused and _select_certificate_serials(serials)[-1:] == [identity.serial]):
                has_peers = role == "replica" and not is_only_replica
                advice = REPLICA_ADVICE if has_peers else "repeat the command"
                raise FedaucError(f"the revocation is not confirmed; {advice}: {error}") from error
    clear_pending_revocations(config.directory, serials)
    print(f"revoked {role} {name}: {len(_select_certificate_serials(serials))} certificate(s)")
    if is_only_replica:
        print(ONLY_REPLICA_ADVICE)


def _select_certificate_serials(serials: list[int]) -> list[int]:
    return [serial for serial in serials if serial > 0]  # A range serial is negative.
