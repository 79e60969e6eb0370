"""A chunk holds whole rows under every reading that the file does not contradict.

Readings nearly always agree, so a file is read once. Only if two differ in a chunk is the whole
file validated under them. The result therefore does not depend on the chunk size.
"""

import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple, get_args

import numpy as np

from fedauc.data.csv.layout import CsvLayout
from fedauc.data.csv.quoting import MAX_ROW_BYTES, Block, QuotingError, Rows
from fedauc.data.csv.settings import Escape
from fedauc.data.csv.text import open_text
from fedauc.data.errors import DataError

_TOTAL_ROW = re.compile(
    r"\W*(grand total|totals?|total g[eé]n[eé]ral|totaal|totale|totalt|sum|summe|summa|suma|somme"
    r"|gesamt(summe|ergebnis)?|ergebnis)(?![ .-]?\w)[\W\d]*",
    re.IGNORECASE,
)
TOTAL_REASON = (
    "the last row may be a total; set csv.footer_row_count to 1 to skip it, or to 0 if it is data"
)


class Chunk(NamedTuple):
    first_row: int  # The row number, from 1.
    readings: list[Rows]  # Those that may differ.


def read_chunks(path: str, layout: CsvLayout, chunk_bytes: int) -> Iterator[Chunk]:
    escape = "none" if layout.settings.quoting is False else layout.settings.escape
    escapes = [item for item in get_args(Escape) if escape in (None, item)]
    last_row, last_text, blank_bytes = 0, b"", list_blank_bytes(layout)
    for chunk, is_final in _split_chunks(path, layout, chunk_bytes, escapes):
        rows = chunk.readings[0]
        for index in reversed(range(rows.row_count)):
            if text := rows.get_row(index).strip(blank_bytes):
                last_row, last_text = chunk.first_row + index, text
                break
        may_have_total = is_final and layout.settings.footer_row_count is None
        if may_have_total and _TOTAL_ROW.fullmatch(last_text.decode(errors="replace")):
            raise DataError(TOTAL_REASON, path, row=last_row)
        if any(reading.row_count for reading in chunk.readings):
            yield chunk


def list_blank_bytes(layout: CsvLayout) -> bytes:
    """Return the bytes of which an empty row consists."""
    return layout.delimiter.encode() + b'" \t\r\n'


def _split_chunks(
    path: str, layout: CsvLayout, chunk_bytes: int, escapes: Sequence[Escape]
) -> Iterator[tuple[Chunk, bool]]:
    """Yield each chunk, and whether it is the last."""
    first_row, partial_row, unvalidated = layout.header_row + 1, b"", list(escapes)
    for lines, is_final in _read_lines(path, layout, chunk_bytes):
        block = Block(data := partial_row + lines, layout, is_final)
        readings, errors = {}, []
        for escape in escapes:
            try:
                readings[escape] = block.read_rows(escape)
            except QuotingError as error:
                errors.append((first_row + error.row_index, str(error)))
        if not readings:
            row, reason = max(errors, key=lambda item: item[0])
            raise DataError(reason, path, row=row)
        while len(distinct := {id(rows): rows for rows in readings.values()}) > 1 and unvalidated:
            escape = unvalidated.pop(0)
            if escape in readings and not _is_valid_reading(path, layout, chunk_bytes, escape):
                del readings[escape]
        chunk, escapes = Chunk(first_row, list(distinct.values())), list(readings)
        yield chunk, is_final
        first_row += chunk.readings[0].row_count
        partial_row = data[chunk.readings[0].source_byte_count :]


def _is_valid_reading(path: str, layout: CsvLayout, chunk_bytes: int, escape: Escape) -> bool:
    try:
        for (_, (rows,)), _ in _split_chunks(path, layout, chunk_bytes, [escape]):
            cell_counts = Block(rows.data, layout, is_final=True).count_cells()
            indexes = np.flatnonzero(cell_counts != len(layout.column_names)).tolist()
            if any(rows.get_row(index).strip(list_blank_bytes(layout)) for index in indexes):
                return False
    except DataError:
        return False
    return True


def _read_lines(path: str, layout: CsvLayout, chunk_bytes: int) -> Iterator[tuple[bytes, bool]]:
    """Yield whole lines between the header and the footer, and whether they are the last."""
    with open_text(layout.file, layout.settings) as file:
        file.read(layout.data_offset)
        remainder, data = b"", file.read(chunk_bytes)
        while next_data := file.read(chunk_bytes):
            limit = len(data)
            if layout.settings.footer_row_count:
                remainder, data = b"", remainder + data
                limit = _find_footer(data, layout)
            # A final CR may be the first half of CRLF.
            end = data.rfind(b"\n", 0, limit) + 1
            if end := data.rfind(b"\r", end, min(limit, len(data) - 1)) + 1 or end:
                yield b"".join([remainder, memoryview(data)[:end]]), False
                remainder = b""
            remainder, data = remainder + data[end:], next_data
            if len(remainder) > MAX_ROW_BYTES:
                reason = f"a line exceeds {MAX_ROW_BYTES:,} bytes; the file may be damaged"
                raise DataError(reason, path)
    data = remainder + data
    data = data[: _find_footer(data, layout)]
    yield data if data.endswith((b"\n", b"\r")) else data + b"\n", True


def _find_footer(data: bytes, layout: CsvLayout) -> int:
    """Return the offset of the last `footer_row_count` lines that are not empty."""
    for _ in range(layout.settings.footer_row_count or 0):
        data = data.rstrip(list_blank_bytes(layout))
        data = data[: max(data.rfind(b"\n"), data.rfind(b"\r")) + 1]
    return len(data)
