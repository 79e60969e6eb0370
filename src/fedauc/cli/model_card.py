"""`fedauc model card`."""

import logging
from typing import Annotated

import typer

from fedauc.cli.csv_option import CsvOptions, parse_csv_options
from fedauc.cli.evaluate import LabelColumn, find_notes
from fedauc.cli.model_options import AllowedModules, ModelFile, TimeColumn
from fedauc.cli.options import JsonOutput, print_json
from fedauc.errors import FedaucError

app = typer.Typer(help="Inspect a model file.", no_args_is_help=True)


@app.command("card")
def write_model_card(
    model: ModelFile,
    table: Annotated[str, typer.Option(help="Labelled rows: a file, directory, glob or URL.")],
    output: Annotated[
        str | None, typer.Option(help="The .html file or s3:// URL to write.")
    ] = None,
    time_column: TimeColumn = None,
    label: LabelColumn = None,
    allow_module: AllowedModules = None,
    csv: CsvOptions = None,
    json_output: JsonOutput = False,
) -> None:
    """Write one offline page for a validator: lineage, evidence, privacy and figures on TABLE."""
    from fedauc.client.card import create_model_card
    from fedauc.client.model_file import load_model, write_model_file
    from fedauc.coordinator.dashboard.page import render_document

    logging.basicConfig(format="warning: %(message)s")
    if not (output.lower().endswith((".html", ".htm")) if output else json_output):
        raise FedaucError("pass --output with a name that ends in .html, or --json")
    card = create_model_card(
        load_model(model),
        table,
        allow_module or (),
        label=label,
        csv=parse_csv_options(csv),
        time_column=time_column,
        may_fork=True,
        notes=find_notes([model]),
    )
    if output:
        data = card, card.adaptation.list_facts() if card.adaptation else {}
        page = render_document("card.html", ("dom.js", "charts.js", "card.js"), data)
        write_model_file(output, page.encode())
    if json_output:
        print_json(card)
    else:
        print(f"Wrote the card of version {card.version} to {output}")
