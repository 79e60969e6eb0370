"""`fedauc allow`."""

from typing import Annotated

import typer

from fedauc.cli.options import MemberDirectory, MemberModelName
from fedauc.errors import escape_text


def update_consent(
    directory: MemberDirectory,
    column: Annotated[
        list[str] | None, typer.Option(help="Let jobs use this column too. Repeatable.")
    ] = None,
    label: Annotated[str | None, typer.Option(help="Let jobs use this label column too.")] = None,
    finding: Annotated[
        list[str] | None,
        typer.Option(help="Use partitions despite this finding, as in `scale:amount`. Repeatable."),
    ] = None,
    model: MemberModelName = None,
) -> None:
    """Show or extend what a member consents to. A running member needs no restart."""
    from fedauc.member.consent import extend_consent

    consent = extend_consent(
        directory, label=label, columns=column or (), findings=finding or (), model_name=model
    )
    unpinned = "any; the next job pins it"
    columns = unpinned if consent.columns is None else ", ".join(consent.columns)
    labels = [unpinned if consent.label is None else consent.label, *consent.other_labels]
    print(escape_text(f"label: {', '.join(filter(None, labels)) or 'none'}"))
    print(escape_text(f"columns: {columns or 'none'}"))
    if consent.id_column:
        print(escape_text(f"id_column: {consent.id_column}"))
    print(escape_text(f"allowed findings: {', '.join(consent.allowed_findings) or 'none'}"))
