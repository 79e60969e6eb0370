"""`fedauc predict`."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated

import typer

from fedauc.cli.csv_option import CsvOptions, parse_csv_options
from fedauc.cli.model_options import (
    AllowedModules,
    AmountColumn,
    FalsePositiveRate,
    FraudRate,
    ModelFile,
)


def predict_scores(
    model: ModelFile,
    table: Annotated[str, typer.Argument(help="A file, directory, glob or URL; needs no label.")],
    output: Annotated[str, typer.Option(help="The .parquet or .csv file or s3:// URL to write.")],
    keep_column: Annotated[
        list[str] | None,
        typer.Option(help="Copy this column, such as a transaction ID, to the output. Repeatable."),
    ] = None,
    false_positive_rate: FalsePositiveRate = None,
    fraud_rate: FraudRate = None,
    amount_column: AmountColumn = None,
    explain: Annotated[
        int,
        typer.Option(min=0, metavar="N", help="Add the N columns that raise each score the most."),
    ] = 0,
    allow_module: AllowedModules = None,
    csv: CsvOptions = None,
) -> None:
    """Write the column `score` for the rows of TABLE, in input order."""
    import logging

    from fedauc.client.model_file import load_model
    from fedauc.client.prediction import Predictor

    logging.basicConfig(format="warning: %(message)s")
    predictor = Predictor(
        load_model(model),
        allow_module or (),
        false_positive_rate=false_positive_rate,
        fraud_rate=fraud_rate,
        amount_column=amount_column,
        reason_count=explain,
        may_fork=True,
        csv=parse_csv_options(csv),
    )
    with _interrupt_once():
        row_count = predictor.write_scores(table, output, keep_column or ())
    print(f"Wrote {row_count:,} scores to {output}")


@contextmanager
def _interrupt_once() -> Iterator[None]:
    """Raise at the first SIGINT or SIGTERM. A second one would leave the partial output behind."""
    handlers = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)}

    def raise_interrupt(*_: object) -> None:
        for number in handlers:
            signal.signal(number, signal.SIG_IGN)
            handlers[number] = signal.SIG_IGN
        raise KeyboardInterrupt

    for number, handler in handlers.items():
        if handler != signal.SIG_IGN:
            signal.signal(number, raise_interrupt)
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
