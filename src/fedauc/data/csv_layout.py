"""Finds the delimiter and the header row of a CSV file from its first bytes."""

import codecs
import csv
import io
from collections.abc import Collection
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from fedauc.data.csv_header import find_data_row, select_header
from fedauc.data.csv_padding import DAMAGED_REASON, has_zeroed_sector_before_text
from fedauc.data.csv_quotes import convert_backslash_escapes
from fedauc.data.errors import DataError
from fedauc.data.sources import open_stream, parse_partitions
from fedauc.data.spec import normalize_column_name

DELIMITERS = ",;\t|"
MAX_TITLE_ROW_COUNT = 50
SAMPLE_BYTES = 1 << 20
SAMPLE_LINE_COUNT = 2 * MAX_TITLE_ROW_COUNT
NOT_UTF8_REASON = "the text is not UTF-8; export as CSV UTF-8"


class CsvLayout(NamedTuple):
    delimiter: str
    header_row: int  # From 1.
    data_offset: int  # In bytes.
    column_names: list[str]


def detect_layout(path: Path, expected_columns: Collection[str]) -> CsvLayout | None:
    """Return None if the file holds only whitespace."""
    with open_stream(path) as file:
        sample = file.read(SAMPLE_BYTES)
    try:
        text = codecs.getincrementaldecoder("utf-8-sig")().decode(sample)
    except UnicodeDecodeError as error:
        row = sample.count(b"\n", 0, error.start) + 1
        raise DataError(NOT_UTF8_REASON, path, row=row) from error
    if not text.strip():
        return None
    lines = list(islice(io.StringIO(text, newline=""), SAMPLE_LINE_COUNT))
    expected_keys = set(map(normalize_column_name, expected_columns))
    partition_keys = set(map(normalize_column_name, parse_partitions(path.parts[:-1])))
    if (header := _find_header(lines, expected_keys, expected_keys - partition_keys)) is None:
        raise DataError("the file has no CSV header; export it with a row of column names", path)
    delimiter, header_row, line_count, names = header
    header_data = "".join(lines[:line_count]).encode()
    if header_data.endswith(b"\0") or has_zeroed_sector_before_text(header_data, delimiter):
        raise DataError(DAMAGED_REASON, path)
    if header_row > 1:
        data = "".join(lines[line_count:]).encode()
        converted = convert_backslash_escapes(data, delimiter.encode(), len(names), is_final=True)
        parts = converted.rows, converted.partial_row
        sample_lines = io.StringIO(b"".join([header_data, *parts]).decode(), newline="")
        rows: list[list[str]] = []
        with suppress(csv.Error):
            rows.extend(csv.reader(sample_lines, delimiter=delimiter, skipinitialspace=True))
        if (index := find_data_row(rows[: header_row - 1], rows[header_row:])) is not None:
            reason = (
                f"this row looks like data, but precedes the header in row {header_row}; "
                "move the header to the first row, or delete the rows above it"
            )
            raise DataError(reason, path, row=index + 1)
    data_offset = len(header_data) + len(codecs.BOM_UTF8) * sample.startswith(codecs.BOM_UTF8)
    names = [name.strip() for name in names]
    return CsvLayout(delimiter, header_row, data_offset, names)


def _find_header(
    lines: list[str], expected_keys: set[str], required_keys: set[str]
) -> tuple[str, int, int, list[str]] | None:
    """Return the delimiter, and the header's row number, last line number and cells."""
    rows: dict[str, dict[int, list[str]]] = {}
    for delimiter in DELIMITERS:
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
        rows[delimiter] = {}
        with suppress(csv.Error):  # A cell above `csv.field_size_limit` is in a data row.
            for row, cells in enumerate(reader, start=1):
                rows[delimiter][reader.line_num] = cells
                if (
                    row <= MAX_TITLE_ROW_COUNT + 1
                    and 1 < len(required_keys) <= len(cells)
                    and required_keys <= set(map(normalize_column_name, cells))
                ):
                    return delimiter, row, reader.line_num, cells
    if (header := select_header(rows, expected_keys, MAX_TITLE_ROW_COUNT)) is None:
        return None
    delimiter, index = header
    return delimiter, index + 1, *list(rows[delimiter].items())[index]
