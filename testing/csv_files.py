"""Writes CSV text as common exporters do, and reads it back."""

import csv
import io
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from fedauc.data.batches.selection import Selection
from fedauc.data.csv.settings import CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.storage.local import LocalFile
from fedauc.data.tables.reading import open_table

COLUMNS = ("id", "amount", "product", "address", "note")
# The value of `csv.escape` for each writer. A lenient one does not quote a cell for an inner quote.
WRITER_ESCAPES = {
    "minimal": "none",
    "quote_all": "none",
    "lenient": "none",
    "spark": "quoted",
    "lenient_escapes": "quoted",
    "pandas_escapes": "all",  # `to_csv` with `doublequote=False` and a backslash as `escapechar`.
}
_WRITER_OPTIONS: dict[str, dict[str, Any]] = {
    "minimal": {},
    "quote_all": {"quoting": csv.QUOTE_ALL},
    "pandas_escapes": {"doublequote": False, "escapechar": "\\"},
}


def format_rows(
    rows: Sequence[Sequence[str]],
    writer: str = "minimal",
    delimiter: str = ",",
    line_end: str = "\n",
) -> str:
    def format_cell(cell: str) -> str:
        has_quote = '"' in (cell if writer == "spark" else cell[:1])
        if not (has_quote or set(cell) & {delimiter, "\r", "\n"}):
            return cell
        if writer == "lenient":
            return '"' + cell.replace('"', '""') + '"'
        return '"' + cell.replace("\\", "\\\\").replace('"', '\\"') + '"'

    def format_row(row: Sequence[str]) -> str:
        if writer not in _WRITER_OPTIONS:
            return delimiter.join(map(format_cell, row))
        output = io.StringIO()
        csv.writer(output, delimiter=delimiter, **_WRITER_OPTIONS[writer]).writerow(row)
        return output.getvalue().removesuffix("\r\n")

    return "".join(format_row(row) + line_end for row in rows)


def read_rows(
    directory: Path,
    content: str | bytes,
    columns: Sequence[str] = COLUMNS,
    **settings: Any,
) -> list[list[str]] | str:
    """Return the cells of a file with `content`, or the summary of its error."""
    path = directory / "rows.csv"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    try:
        table = open_table(LocalFile.from_path(path), columns, CsvSettings(**settings))
        return [
            [cell or "" for cell in row.values()]
            for batch in table.read_batches(Selection(columns))
            for row in batch.cells.select(columns).to_pylist()
        ]
    except DataError as error:
        return error.summary
