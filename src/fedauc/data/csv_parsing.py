"""Splits the data rows of a CSV file into cells, on several threads.

Arrow's streaming reader parses on one thread, so the file is cut into chunks at line ends and the
chunks are parsed concurrently. A line end may be inside a quoted cell, so that is speculative:

- A sentinel row follows each chunk. If the chunk ends inside a quoted cell, the sentinel becomes
  part of that row, and the parser reports the row's text.
- The next chunk's result is then discarded, and that chunk is parsed again after the partial row.

The values and the errors therefore do not depend on the chunk size or the thread count.
"""

from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from fedauc.data.csv_layout import NOT_UTF8_REASON, CsvLayout
from fedauc.data.csv_quotes import find_stray_quote
from fedauc.data.errors import DataError
from fedauc.data.read_ahead import submit_ahead
from fedauc.data.sources import open_stream

CHUNK_BYTES = 1 << 22
# Arrow converts a block column by column, which is twice as fast if it stays in the L2 cache.
BLOCK_BYTES = 1 << 19
MAX_QUOTED_ROW_BYTES = 1 << 22


class _ParsedChunk(NamedTuple):
    cells: pa.RecordBatch
    invalid_rows: list[pyarrow.csv.InvalidRow]  # Of the wrong length; numbered from 1 per chunk.
    partial_row: bytes  # The last row, if the chunk ends inside one of its quoted cells.
    stray_quote_index: int | None  # Of the first row that joins several rows of the export.


def parse_rows(
    path: str,
    layout: CsvLayout,
    thread_count: int = 1,
    number_indexes: Collection[int] = (),
    decimal_mark: str = ".",
    max_chunk_bytes: int = CHUNK_BYTES,
) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
    """Yield all columns, with row numbers. Blank rows of the wrong length are skipped.

    The columns `number_indexes` are float64 in each chunk where they all hold plain numbers, which
    saves building their text. Every other column is text.
    """
    parse_chunk = partial(
        _parse_chunk, layout=layout, number_indexes=number_indexes, decimal_mark=decimal_mark
    )
    last_row, partial_row = layout.header_row, b""
    with ThreadPoolExecutor(thread_count) as executor:
        chunks = _read_chunks(path, layout.data_offset, min(max_chunk_bytes, CHUNK_BYTES))
        for data, future in submit_ahead(executor, parse_chunk, chunks, thread_count):
            try:
                chunk = parse_chunk(partial_row + data) if partial_row else future.result()
            except UnicodeDecodeError as error:
                row_number = last_row + 1 + error.object.count(b"\n", 0, error.start)
                raise DataError(NOT_UTF8_REASON, path, row=row_number) from error
            if chunk.stray_quote_index is not None:
                reason = (
                    "a cell starts with a quote that only a later row closes; "
                    'export with quoting, which writes a quote inside a cell as ""'
                )
                raise DataError(reason, path, row=last_row + 1 + chunk.stray_quote_index)
            for row in chunk.invalid_rows:
                if row.text.replace(layout.delimiter, "").strip():
                    reason = f"expected {row.expected_columns} cells, found {row.actual_columns}"
                    detail = f"{row.text!r:.80}"
                    raise DataError(reason, path, row=last_row + row.number, detail=detail)
            row_count = chunk.cells.num_rows + len(chunk.invalid_rows)
            row_numbers = np.arange(last_row + 1, last_row + 1 + row_count)
            skipped_indexes = [row.number - 1 for row in chunk.invalid_rows]
            yield chunk.cells, np.delete(row_numbers, skipped_indexes)
            last_row, partial_row = last_row + row_count, chunk.partial_row
            if len(partial_row) > MAX_QUOTED_ROW_BYTES:
                break
    if partial_row:
        detail = f"{partial_row.decode()!r:.80}"
        raise DataError("a quoted cell has no closing quote", path, row=last_row + 1, detail=detail)


def _read_chunks(path: str, offset: int, chunk_bytes: int) -> Iterator[bytes]:
    """Yield consecutive chunks that end with a line end."""
    remainder = b""
    with open_stream(Path(path)) as file:
        file.read(offset)
        while data := file.read(chunk_bytes):
            # A final CR may be the first half of CRLF.
            if end := data.rfind(b"\n") + 1 or data.rfind(b"\r", 0, -1) + 1:
                yield remainder + memoryview(data)[:end]
                remainder = b""
            remainder += data[end:]
    if remainder:
        yield remainder + b"\n"


def _parse_chunk(
    data: bytes, layout: CsvLayout, number_indexes: Collection[int], decimal_mark: str
) -> _ParsedChunk:
    if not data.isascii():
        data.decode()  # Validates UTF-8, and reports the position of an invalid byte.
    # The quote is literal in a row of its own, and otherwise closes the open cell. In both cases
    # the last row has too many cells.
    sentinel = 'x"' + layout.delimiter * len(layout.column_names)
    data += f"{sentinel}\n".encode()
    try:
        cells, invalid_rows = _parse_cells(data, layout, number_indexes, decimal_mark, BLOCK_BYTES)
    except pa.ArrowInvalid:
        # A row is longer than a block, or a number has a form that only `Batch` converts.
        cells, invalid_rows = _parse_cells(data, layout, (), decimal_mark, len(data))
    partial_row = invalid_rows.pop().text.removesuffix(sentinel).encode()
    size = len(data) - len(sentinel) - 1 - len(partial_row)
    stray_quote_index = None
    if data.find(b'"', 0, size) >= 0 and _count_lines(data, size) > len(cells) + len(invalid_rows):
        delimiter = layout.delimiter.encode()
        stray_quote_index = find_stray_quote(data[:size], delimiter, len(layout.column_names))
    return _ParsedChunk(cells, invalid_rows, partial_row, stray_quote_index)


def _count_lines(data: bytes, size: int) -> int:
    """Count the line ends in `data[:size]`, which is not all of `data`."""
    characters = np.frombuffer(data, np.uint8, size + 1)
    is_line_end = characters == ord("\n")
    if b"\r" in data:
        is_line_end[:-1] |= (characters[:-1] == ord("\r")) & ~is_line_end[1:]
    return int(np.count_nonzero(is_line_end[:-1]))


def _parse_cells(
    data: bytes,
    layout: CsvLayout,
    number_indexes: Collection[int],
    decimal_mark: str,
    block_bytes: int,
) -> tuple[pa.RecordBatch, list[pyarrow.csv.InvalidRow]]:
    invalid_rows: list[pyarrow.csv.InvalidRow] = []

    def skip_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
        invalid_rows.append(row)
        return "skip"

    names = [str(index) for index in range(len(layout.column_names))]
    number_types = {names[index]: pa.float64() for index in number_indexes}
    cells = pyarrow.csv.read_csv(
        pa.BufferReader(data),
        pyarrow.csv.ReadOptions(use_threads=False, block_size=block_bytes, column_names=names),
        pyarrow.csv.ParseOptions(
            delimiter=layout.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,  # They count in row numbers.
            invalid_row_handler=skip_invalid_row,
        ),
        pyarrow.csv.ConvertOptions(
            check_utf8=False,
            column_types=dict.fromkeys(names, pa.string()) | number_types,
            decimal_point=decimal_mark,
            null_values=[""],
            strings_can_be_null=True,
        ),
    )
    return pa.record_batch([column.combine_chunks() for column in cells], names), invalid_rows
