"""`fedauc reconfigure`"""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.errors import escape_text

if TYPE_CHECKING:
    from fedauc.replication.contract.generation import Generation

DEFAULT_TIMEOUT_SECONDS = 30.0


def reconfigure_replicas(
    directory: Annotated[Path, typer.Argument(help="The directory that `fedauc init` created.")],
    force: Annotated[
        bool,
        typer.Option(
            "--force",
            help="Without a leader: continue from the archive or the newest sealed replica. "
            "Can lose versions.",
        ),
    ] = False,
    archive: Annotated[
        str | None,
        typer.Option(
            metavar="URL",
            help="file:///DIRECTORY, s3://BUCKET/PREFIX or `none`. The default is the current one.",
        ),
    ] = None,
    discard: Annotated[
        list[str] | None,
        typer.Option(metavar="DIGEST", help="Give up the versions of this generation."),
    ] = None,
    cancel: Annotated[
        bool,
        typer.Option("--cancel", help="Drop the replicas' pending enrollments and removals."),
    ] = False,
    timeout_seconds: Annotated[
        float,
        typer.Option(
            "--timeout", metavar="SECONDS", min=1, help="Of each wait for a replica's progress."
        ),
    ] = DEFAULT_TIMEOUT_SECONDS,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
) -> None:
    """Start a generation with the enrolled replicas and the archive. Safe to repeat."""
    from fedauc.client.operator.key_changes import publish_enrollments, publish_revocations
    from fedauc.client.reconfiguration.change import ChangeRequest, apply_change
    from fedauc.client.reconfiguration.forced import ForcedChange
    from fedauc.client.reconfiguration.planned import PlannedChange
    from fedauc.deployment.archive_store import normalize_archive_url
    from fedauc.deployment.authority_directory import load_authority_config
    from fedauc.deployment.replica_changes import cancel_changes

    def report_step(text: str) -> None:
        print(escape_text(text), flush=True)

    def confirm_step(question: str) -> None:
        if not yes:
            typer.confirm(question, abort=True)

    if archive is not None:
        archive = "" if archive == "none" else normalize_archive_url(archive)
    operator_directory = load_authority_config(directory / "operator").directory
    if cancel:
        cancel_changes(operator_directory)
    request = ChangeRequest(archive, discard or [], timeout_seconds, report_step, confirm_step)
    generation = apply_change(operator_directory, ForcedChange if force else PlannedChange, request)
    if force:
        publish_revocations(operator_directory)  # The roster may have gained some meanwhile.
        publish_enrollments(operator_directory)  # It can have a member that has left a model.
    print(describe_generation(generation))


def describe_generation(generation: "Generation") -> str:
    if not generation.number:
        return "generation 0: no archive; run `fedauc reconfigure` to pin the replicas' keys"
    replica_ids = ", ".join(map(str, generation.replica_ids))
    archive = f"archive {generation.archive_url}" if generation.archive_url else "no archive"
    return (
        f"generation {generation.number} ({generation.digest}): replicas {replica_ids}; {archive}"
    )
