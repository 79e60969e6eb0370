"""Options and output functions that several commands share."""

import io
import sys
from datetime import UTC, datetime
from itertools import zip_longest
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from fedauc.errors import describe_error, escape_text

if TYPE_CHECKING:
    from fedauc.client.operator.cluster import Cluster

MAX_FOLDED_ROW_COUNT = 1000  # `rich` takes 0.4 ms to fit each row to a terminal.

OperatorDirectory = Annotated[
    Path,
    typer.Option(
        "--operator", envvar="FEDAUC_OPERATOR", help="The operator directory from `fedauc init`."
    ),
]
ModelName = Annotated[str, typer.Option("--model", help="The named model.")]
MemberDirectory = Annotated[Path, typer.Argument(help="A member directory from `fedauc enroll`.")]
MemberModelName = Annotated[
    str | None, typer.Option(help="The named model. Required if member.toml has several.")
]
MemberData = Annotated[
    str | None, typer.Option(help="A file, directory, glob or URL. Overrides member.toml.")
]
JsonOutput = Annotated[bool, typer.Option("--json", help="Print JSON for programs.")]


def create_date_option(description: str) -> Any:
    help_text = f"{description} An ISO 8601 date or time: UTC, unless it has an offset."
    return typer.Option(parser=datetime.fromisoformat, metavar="DATE", help=help_text)


def open_cluster(operator_directory: Path) -> "Cluster":
    from fedauc.client.operator.cluster import Cluster

    return Cluster(operator_directory)


def format_time(timestamp: float | None) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M}" if timestamp else ""


def print_json(value: object) -> None:
    import msgspec

    if isinstance(sys.stdout, io.TextIOWrapper):  # JSON is UTF-8 in every locale.
        sys.stdout.reconfigure(encoding="utf-8", errors=sys.stdout.errors)
    print(msgspec.json.encode(value).decode())


def print_error(error: Exception) -> None:
    print(f"error: {escape_text(describe_error(error))}", file=sys.stderr)


def print_table(column_names: list[str], rows: list[list[object]]) -> None:
    from rich.cells import cell_len, set_cell_size
    from rich.console import Console
    from rich.table import Column, Table
    from rich.text import Text

    lines = [
        [escape_text(str(cell)) for cell in row] for row in [list[object](column_names), *rows]
    ]
    if not sys.stdout.isatty() or len(rows) > MAX_FOLDED_ROW_COUNT:  # Each row is one line.
        widths = [max(map(cell_len, column)) for column in zip_longest(*lines, fillvalue="")]
        print("\n".join("  ".join(map(set_cell_size, line, widths)).rstrip() for line in lines))
        return
    headers = (Column(Text(name), overflow="fold") for name in lines[0])
    table = Table(*headers, box=None, pad_edge=False)
    for line in lines[1:]:
        table.add_row(*map(Text, line))
    Console().print(table)
