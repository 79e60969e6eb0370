"""`fedauc adapt`."""

import logging
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli.csv_option import CsvOptions, parse_csv_options
from fedauc.cli.evaluate import LabelColumn, TableArgument, find_notes
from fedauc.cli.model_options import AllowedModules, ModelFile, TimeColumn
from fedauc.cli.options import JsonOutput, print_error, print_json
from fedauc.errors import FedaucError, escape_text

if TYPE_CHECKING:
    from fedauc.client.model_file import TrainedModel

POLL_SECONDS, RETRY_SECONDS = 2, 60


def write_adapted_model(
    model: ModelFile,
    table: TableArgument,
    output: Annotated[str, typer.Option(help="The .safetensors file or s3:// URL to write.")],
    private_column: Annotated[
        list[str] | None,
        typer.Option(help="Add only this column. Repeatable. Default: all that the job never saw."),
    ] = None,
    ignore_column: Annotated[
        list[str] | None, typer.Option(help="Do not add this column. Repeatable.")
    ] = None,
    amount_column: Annotated[
        str | None, typer.Option(help="Also fit thresholds for probability times this column.")
    ] = None,
    fraud_rate: Annotated[
        float | None, typer.Option(help="With --amount-column: the traffic's share of fraud.")
    ] = None,
    thresholds_only: Annotated[
        bool, typer.Option("--thresholds-only", help="Keep the shared score. Needs no LightGBM.")
    ] = False,
    watch: Annotated[
        bool, typer.Option("--watch", help="Keep running, and adapt again whenever MODEL changes.")
    ] = False,
    time_column: TimeColumn = None,
    label: LabelColumn = None,
    allow_module: AllowedModules = None,
    csv: CsvOptions = None,
    json_output: JsonOutput = False,
) -> None:
    """Train on top of MODEL with your own rows and columns, and fit your thresholds."""
    from fedauc.client.adaptation.fitting import adapt_model
    from fedauc.client.model_file import load_model, save_model
    from fedauc.data.storage.locations import parse_location
    from fedauc.member.trained_rows import TRAINED_DIRECTORY

    logging.basicConfig(format="warning: %(message)s")
    location, path = parse_location(output), Path(output)
    if location.path.suffix != ".safetensors":
        raise FedaucError(
            f"{output}: the name must end in .safetensors; `fedauc export` writes ONNX"
        )
    is_members = path.stem in ("model", "candidate") and (path.parent / TRAINED_DIRECTORY).is_dir()
    if is_members or location.is_same_file(parse_location(model).name):
        raise FedaucError(f"{output}: the output would replace a shared model")
    settings, previous = parse_csv_options(csv), None
    while True:
        try:
            if (shared := load_model(model)) != previous:
                adapted = adapt_model(
                    shared,
                    table,
                    allow_module or (),
                    label=label,
                    csv=settings,
                    time_column=time_column,
                    private_columns=private_column or (),
                    ignored_columns=ignore_column or (),
                    amount_column=amount_column,
                    fraud_rate=fraud_rate,
                    thresholds_only=thresholds_only,
                    may_fork=True,
                    notes=find_notes([model]),
                )
                save_model(adapted, output, allow_module or ())
                _print_adaptation(adapted, output, json_output)
                previous = shared
        except (FedaucError, OSError) as error:
            if not watch:
                raise
            print_error(error)
            time.sleep(RETRY_SECONDS)
        if not watch:
            return
        time.sleep(POLL_SECONDS)


def _print_adaptation(model: "TrainedModel", output: str, is_json: bool) -> None:
    assert model.adaptation
    if is_json:
        print_json(model.adaptation.report)
    else:
        for name, text in model.adaptation.report.list_facts().items():
            print(f"{name}: {escape_text(text)}")
        print(f"Wrote the adapted version {model.version} to {output}")
    sys.stdout.flush()
