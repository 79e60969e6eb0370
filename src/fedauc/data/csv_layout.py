"""Finds the delimiter and the header row of a CSV file from its first bytes.

The caller knows some column names, so the header is the row that holds the most of them. This is
what skips title rows; no guess from the shape of the data is needed.
"""

import codecs
import csv
import io
from collections.abc import Collection
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from fedauc.data.errors import DataError
from fedauc.data.sources import open_stream
from fedauc.data.spec import normalize_column_name

DELIMITERS = ",;\t|"
MAX_TITLE_ROW_COUNT = 50
SAMPLE_BYTES = 1 << 20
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
    lines = list(islice(io.StringIO(text, newline=""), MAX_TITLE_ROW_COUNT + 1))
    expected_keys = set(map(normalize_column_name, expected_columns))
    if (header := _find_header(lines, expected_keys)) is None:
        raise DataError("the file has no CSV header", path)
    delimiter, header_row, line_count, names = header
    data_offset = len("".join(lines[:line_count]).encode())
    data_offset += len(codecs.BOM_UTF8) * sample.startswith(codecs.BOM_UTF8)
    names = [name.strip() for name in names]
    return CsvLayout(delimiter, header_row, data_offset, names)


def _find_header(
    lines: list[str], expected_keys: set[str]
) -> tuple[str, int, int, list[str]] | None:
    """Return the delimiter, and the header's row number, last line number and cells."""
    candidates = []
    for delimiter in DELIMITERS:
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
        with suppress(csv.Error):  # A cell above `csv.field_size_limit` is in a data row.
            for row, cells in enumerate(reader, start=1):
                keys = {normalize_column_name(cell) for cell in cells} - {""}
                header = (delimiter, row, reader.line_num, cells)
                if len(expected_keys) > 1 and expected_keys <= keys:
                    return header
                candidates.append(((len(expected_keys & keys), len(keys), -row), header))
    return max(candidates, key=lambda candidate: candidate[0])[1] if candidates else None
