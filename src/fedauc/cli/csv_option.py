"""The `--csv` option of the commands that read a table."""

from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from fedauc.data.csv.settings import CsvSettings

CsvOptions = Annotated[
    list[str] | None,
    typer.Option(
        "--csv",
        metavar="KEY=VALUE",
        help="Declare a key of the CSV dialect, such as header_row=3. Repeatable.",
    ),
]


def parse_csv_options(options: list[str] | None) -> "CsvSettings":
    import msgspec

    from fedauc.data.csv.settings import CsvSettings

    fields = dict(option.partition("=")[::2] for option in options or ())
    for key in fields.keys() - CsvSettings.__struct_fields__:
        message = f"unknown key {key!r}; expected one of {', '.join(CsvSettings.__struct_fields__)}"
        raise typer.BadParameter(message, param_hint="--csv")
    if fields.get("delimiter") == r"\t":
        fields["delimiter"] = "\t"
    try:
        return msgspec.convert(fields, CsvSettings, strict=False)
    except msgspec.ValidationError as error:
        raise typer.BadParameter(str(error), param_hint="--csv") from error
