"""`fedauc enroll`"""

from datetime import timedelta
from pathlib import Path
from typing import Annotated

import typer

from fedauc.errors import FedaucError
from fedauc.pki.identity import Role

OFFLINE_NOTE = (
    "no leader answered, so this uses the revocations in roster.json; if the cluster refuses a "
    "certificate as revoked, enroll its name again while the cluster is reachable"
)
UNPUBLISHED_NOTE = (
    "the cluster learns the member's models and ceilings at the next `fedauc job submit`"
)
UNKNOWN_KEY_NOTE = (
    "uses a valid key that is newer than roster.json, so it keeps its certificate; if it needs "
    "another, enroll it with --request or --output"
)


def enroll_identity(
    directory: Annotated[Path, typer.Argument(help="The directory that `fedauc init` created.")],
    name: Annotated[
        str | None,
        typer.Argument(help="A name, a replica's id, or REPLICA_ID.LABEL for a worker host."),
    ] = None,
    role: Role = "member",
    address: Annotated[
        str | None,
        typer.Option(
            metavar="HOST[:PORT]", help="Of a new worker host, or a new or moved replica."
        ),
    ] = None,
    roster: Annotated[
        Path | None,
        typer.Option(help="Instead of NAME: a CSV of name, max_fraud_rows, max_legitimate_rows."),
    ] = None,
    max_fraud_rows: Annotated[
        int | None, typer.Option(min=0, help="The most fraud rows that the member may declare.")
    ] = None,
    max_legitimate_rows: Annotated[
        int | None, typer.Option(min=0, help="The most legitimate rows that it may declare.")
    ] = None,
    request: Annotated[
        Path | None, typer.Option(help="Certify the key of this signing request.")
    ] = None,
    new_key: Annotated[
        bool,
        typer.Option("--new-key", help="Confirm that --request was created after a revocation."),
    ] = False,
    output: Annotated[
        Path | None,
        typer.Option(help="Write a new directory with a new key here, for a replaced machine."),
    ] = None,
    model: Annotated[
        str | None,
        typer.Option(help="Enroll the member for this named model too. The ceilings apply to it."),
    ] = None,
    leave_model: Annotated[
        str | None, typer.Option(help="Remove the member from this named model.")
    ] = None,
    days: Annotated[int, typer.Option(min=1, max=3650, help="The certificate's lifetime.")] = 365,
    create_request: Annotated[
        bool,
        typer.Option(
            "--create-request",
            help="On the member's machine: write a key and a signing request into DIRECTORY.",
        ),
    ] = False,
) -> None:
    """Issue a certificate, or renew it if the name is already enrolled. Works offline."""
    from msgspec.structs import replace

    from fedauc.deployment import provisioning
    from fedauc.deployment.applicants import Applicant, get_output_directory
    from fedauc.deployment.arguments import (
        combine_ceilings,
        parse_replica_address,
        parse_worker_host_address,
        read_roster_file,
    )
    from fedauc.deployment.roster import load_roster
    from fedauc.pki.authority import verify_signing_request

    ceilings = combine_ceilings(max_fraud_rows, max_legitimate_rows)
    if (name is not None) + (roster is not None) + create_request != 1:
        raise FedaucError("give exactly one of NAME, --roster and --create-request")
    if name is None and (ceilings or request or output or role != "member"):
        raise FedaucError("--role, --request, --output and the row ceilings require NAME")
    if new_key and not request:
        raise FedaucError("--new-key requires --request")
    if ceilings and role != "member":
        raise FedaucError(f"row ceilings apply to members, not to --role {role}")
    changes_models = (model, leave_model) != (None, None)
    if changes_models and (role != "member" or create_request):
        raise FedaucError("--model and --leave-model apply to the enrollment of members")
    if address is not None and role not in ("worker", "replica"):
        raise FedaucError("--address requires --role worker or --role replica")

    def enroll_applicants(applicants: list[Applicant]) -> int:
        """Return the number of new certificates."""
        allowlist = members = None
        applicants = [
            replace(item, model_name=model, former_model_name=leave_model) for item in applicants
        ]
        if is_renewal := provisioning.has_earlier_enrollment(directory, applicants):
            from fedauc.client.operator import key_changes

            allowlist = key_changes.fetch_allowlist(directory / "operator")
            if allowlist is None and role != "replica":
                print(OFFLINE_NOTE)
            if allowlist is not None and role == "member":
                members = key_changes.fetch_members(directory / "operator")
        rekeyed_applicants = provisioning.enroll_applicants(
            directory, applicants, timedelta(days=days), allowlist, members
        )
        for item in rekeyed_applicants:
            print(
                f"{get_output_directory(directory, item)}: the key of {item.role} "
                f"{item.name} was revoked, so it has a new key; install key.pem too"
            )
        enrolled = load_roster(directory / "operator")
        names = [item.name for item in applicants if item.role == "member"]
        uncertified_names = [item for item in names if not enrolled.is_certified(item)]
        for member_name in uncertified_names:
            print(f"member {member_name} {UNKNOWN_KEY_NOTE}")
        if members is None:
            if changes_models or (is_renewal and any(item.row_ceilings for item in applicants)):
                print(UNPUBLISHED_NOTE)
        elif changes_models or any(
            members[item].list_models() != enrolled.members[item].list_models()
            for item in members.keys() & names
        ):
            key_changes.publish_revocations(directory / "operator")
            key_changes.publish_enrollments(directory / "operator")
        if model and is_renewal:
            print(f"an existing member.toml joins the model with a table [models.{model}]")
        return len(applicants) - len(uncertified_names)

    if name is not None:
        endpoint = replica_address = None
        if address is not None and role == "replica":
            replica_address = parse_replica_address(address)
        elif address is not None:
            endpoint = parse_worker_host_address(address)
        public_key = verify_signing_request(request.read_bytes()) if request else None
        applicant = Applicant(
            role, name, ceilings, public_key, output, endpoint, replica_address, new_key
        )
        if enroll_applicants([applicant]):
            output_directory = get_output_directory(directory, applicant)
            print(f"{output_directory}: {role} {name}, valid for {days} days")
        elif not (ceilings or changes_models):
            raise FedaucError(f"the certificate of member {name!r} was not renewed")
        if role == "replica" and int(name) in load_roster(directory / "operator").replica_changes:
            print(f"start it, then run `fedauc reconfigure {directory}`")
    elif roster is not None:
        member_count = enroll_applicants(read_roster_file(roster))
        print(f"{directory / 'members'}: {member_count} members, valid for {days} days")
    else:
        print(f"{provisioning.create_request(directory)}: send this file to the operator")
