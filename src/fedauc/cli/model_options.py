"""Options of the commands that use a trained model."""

from typing import Annotated

import typer

AllowedModules = Annotated[
    list[str] | None, typer.Option(help="Allow the model to import this PyTorch `module:factory`.")
]
FalsePositiveRate = Annotated[
    float | None,
    typer.Option(help="Add `alert`, which is true for this share of legitimate rows, as in 0.001."),
]
FraudRate = Annotated[
    float | None,
    typer.Option(help="Add `probability`, calibrated for traffic with this share of fraud."),
]
AmountColumn = Annotated[
    str | None,
    typer.Option(help="Alert by `expected_loss`: the probability of fraud times this column."),
]
ModelFile = Annotated[str, typer.Argument(help="A safetensors model file.")]
TimeColumn = Annotated[
    str | None, typer.Option(help="The column of the payment's time. Default: found by its name.")
]
