"""`fedauc revoke`"""

from pathlib import Path
from typing import Annotated

import typer

from fedauc.cli.reconfigure import reconfigure_replicas
from fedauc.errors import FedaucError
from fedauc.pki.identity import Role


def revoke_identity(
    directory: Annotated[Path, typer.Argument(help="The directory that `fedauc init` created.")],
    name: Annotated[
        str, typer.Argument(help="A name, a replica's id, or REPLICA_ID.LABEL for a worker host.")
    ],
    role: Role = "member",
) -> None:
    """Revoke every certificate issued to NAME and close its connections. Safe to repeat."""
    if role == "replica":
        from fedauc.deployment.authority_directory import load_authority_config
        from fedauc.deployment.replica_changes import record_removal

        record_removal(load_authority_config(directory / "operator"), name)
        try:
            reconfigure_replicas(directory)
            # With an outdated pin, an earlier removal of this ID passes for the requested one.
            if load_authority_config(directory / "operator").get_generation().get_voter(int(name)):
                raise FedaucError("it was added again after this directory's backup; repeat this")
        except FedaucError as error:
            raise FedaucError(f"the removal of replica {name} is not confirmed: {error}") from error
    else:
        _revoke_keys(directory / "operator", role, name)


def _revoke_keys(operator_directory: Path, role: Role, name: str) -> None:
    from fedauc.client.operator import key_changes
    from fedauc.deployment.authority_directory import load_authority_config
    from fedauc.deployment.roster import (
        ROSTER_FILE,
        RosterError,
        clear_pending_revocations,
        load_roster,
        mark_revoked,
    )

    load_authority_config(operator_directory)  # A wrong directory fails before any change.
    roster = load_roster(operator_directory)
    if serials := roster.list_superseded_pending_serials(role, name):
        # This may repeat the unconfirmed command, or aim at the new key. The operator decides.
        try:
            key_changes.publish_revocations(operator_directory)
            outcome = "is now confirmed"
        except FedaucError as error:
            outcome = f"is still not confirmed ({error})"
        clear_pending_revocations(operator_directory, serials)
        raise FedaucError(
            f"the earlier revocation of {role} {name} {outcome}. The certificate that was "
            "enrolled after it is NOT revoked; run the command again only to revoke that too"
        )
    if not roster.list_certificates(role, name) and not (
        role == "member" and name in key_changes.fetch_members(operator_directory)
    ):
        raise RosterError(f"{operator_directory / ROSTER_FILE} has no {role} named {name!r}")
    serials = mark_revoked(operator_directory, role, name)
    try:
        key_changes.publish_revocations(operator_directory)
    except FedaucError as error:
        raise FedaucError(
            f"the revocation is not confirmed; repeat the command: {error}"
        ) from error
    clear_pending_revocations(operator_directory, serials)
    print(f"revoked {role} {name}: every certificate issued so far")
