"""The header is the row with the most expected column names, and no row above it may be data."""

import csv
import io
import re
from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.csv.text import find_invalid_byte, open_text
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.features.spellings import MISSING_SPELLINGS
from fedauc.data.storage.base import SourceFile

DELIMITERS = ",;\t|"
MAX_TITLE_ROW_COUNT = 50
SAMPLE_BYTES = 1 << 20
_DATA_ROW_COUNT = 10  # The rows below the header with which a title row is compared.
_MAX_EXTRA_LINE_COUNT = 200  # For those rows, and for cells with line ends.
_NUMBER = re.compile(r"\W*\d+([.,' ]\d{3})*([.,]\d+)?([eE][-+]?\d+)?\W*")  # Not a date.


class CsvLayout(NamedTuple):
    file: SourceFile
    delimiter: str
    header_row: int  # From 1.
    data_offset: int  # In bytes of UTF-8.
    column_names: list[str]
    settings: CsvSettings


class _Row(NamedTuple):
    delimiter: str
    number: int  # From 1.
    last_line: int
    cells: list[str]


def detect_layout(
    file: SourceFile, expected_columns: Collection[str], settings: CsvSettings = UNDECLARED
) -> CsvLayout | None:
    """Return None if the file holds only whitespace."""
    with open_text(file, settings) as stream:
        sample = stream.read(SAMPLE_BYTES)
    if not (text := sample.decode("utf-8-sig", "surrogateescape")).strip():
        return None
    first_row, last_row = settings.header_row or 1, settings.header_row or MAX_TITLE_ROW_COUNT + 1
    lines = list(islice(io.StringIO(text, newline=""), last_row + _MAX_EXTRA_LINE_COUNT))
    rows = {
        delimiter: _split_rows(lines, delimiter, settings, last_row + _DATA_ROW_COUNT)
        for delimiter in settings.delimiter or DELIMITERS
    }
    candidates = [
        row for part in rows.values() for row in part[first_row - 1 : last_row] if any(row.cells)
    ]
    if not candidates:
        reason = f"rows {first_row} to {last_row} have no CSV header; add one or set csv.header_row"
        raise DataError(reason, file.name)
    delimiter, header_row, line_count, names = _select_header(candidates, expected_columns)
    header_data = "".join(lines[:line_count]).encode(errors="surrogateescape")
    if invalid_byte := find_invalid_byte(header_data, delimiter, settings.nul_padding):
        offset, reason = invalid_byte
        reason += "; UTF-16 without a byte-order mark needs csv.encoding" * (b"\0" in sample[:2])
        raise DataError(reason, file.name, row=len(header_data[: offset + 1].splitlines()))
    if settings.escape is None and any(re.search(r'\\.*"', name) for name in names):
        reason = "a backslash in the header may be text or an escape; set csv.escape"
        raise DataError(reason, file.name, row=header_row)
    for title in rows[delimiter][first_row - 1 : header_row - 1]:
        if _may_be_data(title.cells, len(names), rows[delimiter][header_row:]):
            reason = (
                f"this row may be data, but precedes the header in row {header_row}, which best "
                "matches the expected column names; put the CSV header first, or set csv.header_row"
            )
            raise DataError(reason, file.name, row=title.number)
    data_offset = sample.index(header_data) + len(header_data)  # After any byte-order mark.
    return CsvLayout(file, delimiter, header_row, data_offset, names, settings)


def _split_rows(
    lines: list[str], delimiter: str, settings: CsvSettings, max_row_count: int
) -> list[_Row]:
    reader = csv.reader(
        lines,
        delimiter=delimiter,
        skipinitialspace=delimiter != " ",
        escapechar="\\" if settings.escape in ("quoted", "all") else None,
        quoting=csv.QUOTE_NONE if settings.quoting is False else csv.QUOTE_MINIMAL,
    )
    rows = []
    with suppress(csv.Error):  # A cell above `csv.field_size_limit` is in a data row.
        for number, cells in enumerate(islice(reader, max_row_count), start=1):
            rows.append(_Row(delimiter, number, reader.line_num, list(map(str.strip, cells))))
    return rows


def _select_header(candidates: list[_Row], expected_columns: Collection[str]) -> _Row:
    """A title may hold an expected name too, so ties go to more words, then to the earlier row."""
    expected_keys = set(map(normalize_column_name, expected_columns))

    def compute_rank(row: _Row) -> tuple[int, int, int, int]:
        match_count = len(expected_keys.intersection(map(normalize_column_name, row.cells)))
        return match_count, sum(map(_is_word, row.cells)), -row.number, len(row.cells)

    # Ranking is slow, so skip the rows that have too few cells to outrank the best one.
    best_row, best_rank = candidates[0], compute_rank(candidates[0])
    for row in candidates[1:]:
        upper_bound = min(len(expected_keys), len(row.cells)), len(row.cells), -row.number
        if upper_bound >= best_rank[:3] and (rank := compute_rank(row)) > best_rank:
            best_row, best_rank = row, rank
    return best_row


def _may_be_data(title: Sequence[str], column_count: int, data_rows: Sequence[_Row]) -> bool:
    """A title is half empty, is a name and a value, or has no number and text above a number."""
    cells = list(filter(None, title))
    if 2 * len(cells) <= column_count or (len(cells) <= 2 and not _NUMBER.fullmatch(cells[0])):
        return False
    return any(map(_NUMBER.fullmatch, cells)) or not any(
        cell.lower() not in MISSING_SPELLINGS and _NUMBER.fullmatch(data_cell)
        for row in data_rows
        for cell, data_cell in zip(title, row.cells, strict=False)
    )


def _is_word(cell: str) -> bool:
    return cell.lstrip("_")[:1].isalpha()
