"""Splits the data rows of a CSV file into cells, on several threads.

Arrow's streaming reader parses on one thread, so the file is cut into chunks at line ends and the
chunks are parsed concurrently. A line end may be inside a quoted cell, so that is speculative:

- A sentinel row follows each chunk. If the chunk ends inside a quoted cell, the sentinel becomes
  part of that row, and the parser reports the row's text.
- The next chunk's result is then discarded, and that chunk is parsed again after the partial row.

The values and the errors therefore do not depend on the chunk size or the thread count.
"""

from collections.abc import Collection, Generator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from fedauc.data.batch import UNPARSED_COLUMN
from fedauc.data.csv_layout import NOT_UTF8_REASON, CsvLayout
from fedauc.data.csv_padding import (
    DAMAGED_REASON,
    ZEROED_SECTOR,
    PaddingCheck,
    has_zeroed_sector_before_text,
)
from fedauc.data.csv_quotes import (
    UNQUOTED_ESCAPE_REASON,
    ConvertedRows,
    EscapeEvidence,
    convert_backslash_escapes,
    find_stray_quote,
)
from fedauc.data.errors import DataError
from fedauc.data.read_ahead import submit_ahead
from fedauc.data.sources import open_stream

CHUNK_BYTES = 1 << 22
# Arrow converts a block column by column, which is twice as fast if it stays in the L2 cache.
BLOCK_BYTES = 1 << 19
MAX_QUOTED_ROW_BYTES = 1 << 22

_ParsedCells = tuple[pa.RecordBatch, list[pyarrow.csv.InvalidRow]]


class _ParsedChunk(NamedTuple):
    cells: pa.RecordBatch
    invalid_rows: list[pyarrow.csv.InvalidRow]  # Of the wrong length; numbered from 1 per chunk.
    partial_row: bytes  # The last row, if the chunk ends inside one of its quoted cells.
    stray_quote_index: int | None  # Of the first row that joins several rows of the export.
    escape_evidence: EscapeEvidence
    has_zeroed_sector: bool = False
    has_nul_tail: bool = False  # The file ends with this chunk, in a NUL byte.


@dataclass(frozen=True)
class CsvParser:
    path: str
    layout: CsvLayout
    decimal_mark: str = "."
    # These columns are float64 in each chunk where they all hold plain numbers, which saves
    # building their text. Every other column is text.
    number_indexes: Collection[int] = ()
    # If set, a chunk may have only this column and UNPARSED_COLUMN, which holds each row's line.
    # That takes half the time, and still checks the length of every row.
    eager_index: int | None = None

    def parse_rows(
        self, thread_count: int = 1, max_chunk_bytes: int = CHUNK_BYTES
    ) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
        """Yield cells with row numbers. Blank rows of the wrong length are skipped."""
        last_row, partial_row = self.layout.header_row, b""
        chunk_bytes = min(max_chunk_bytes, CHUNK_BYTES)
        text_batches = self._read_text_batches(chunk_bytes)
        padding_check, evidence = PaddingCheck(text_batches), EscapeEvidence()
        try:
            for chunk in self._parse_chunks(thread_count, chunk_bytes):
                self._check_rows(chunk, last_row)
                evidence = evidence.merge_evidence(chunk.escape_evidence, last_row)
                if evidence.has_escaped_row and evidence.unquoted_escape_row:
                    detail = f"{evidence.unquoted_escape_row.decode()!r:.80}"
                    raise DataError(
                        UNQUOTED_ESCAPE_REASON, self.path, row=evidence.row_number, detail=detail
                    )
                row_count = chunk.cells.num_rows + len(chunk.invalid_rows)
                row_numbers = np.arange(last_row + 1, last_row + 1 + row_count)
                skipped_indexes = [row.number - 1 for row in chunk.invalid_rows]
                row_numbers = np.delete(row_numbers, skipped_indexes)
                if chunk.has_zeroed_sector or chunk.has_nul_tail:
                    index = padding_check.find_damaged_row(chunk.cells, chunk.has_nul_tail)
                    if index is not None:
                        raise DataError(DAMAGED_REASON, self.path, row=int(row_numbers[index]))
                yield chunk.cells, row_numbers
                last_row, partial_row = last_row + row_count, chunk.partial_row
        except UnicodeDecodeError as error:
            row_number = last_row + 1 + error.object.count(b"\n", 0, error.start)
            raise DataError(NOT_UTF8_REASON, self.path, row=row_number) from error
        finally:
            text_batches.close()
        if ZEROED_SECTOR in partial_row:
            raise DataError(DAMAGED_REASON, self.path, row=last_row + 1)
        if partial_row:
            reason, detail = "a quoted cell has no closing quote", f"{partial_row.decode()!r:.80}"
            raise DataError(reason, self.path, row=last_row + 1, detail=detail)

    def parse_lines(self, lines: pa.Array) -> pa.RecordBatch:
        """Return all columns of the rows whose cells of UNPARSED_COLUMN are `lines`."""
        return self._parse_cells(b"".join(lines.to_pylist()))[0]

    @property
    def _sentinel(self) -> str:
        # The quote is literal in a row of its own, and otherwise closes the open cell. In both
        # cases the last row has too many cells.
        return 'x"' + self.layout.delimiter * len(self.layout.column_names)

    def _read_text_batches(self, chunk_bytes: int) -> Generator[pa.RecordBatch, None, None]:
        for chunk in CsvParser(self.path, self.layout)._parse_chunks(1, chunk_bytes):
            yield chunk.cells

    def _parse_chunks(self, thread_count: int, chunk_bytes: int) -> Iterator[_ParsedChunk]:
        partial_row, has_nul_tail = b"", False
        with ThreadPoolExecutor(thread_count) as executor:
            chunks = self._read_chunks(chunk_bytes)
            for data, future in submit_ahead(executor, self._parse_chunk, chunks, thread_count):
                chunk = self._parse_chunk(partial_row + data) if partial_row else future.result()
                has_nul_tail = chunk.has_nul_tail
                yield chunk._replace(has_nul_tail=has_nul_tail and not chunk.partial_row)
                if len(chunk.partial_row) > MAX_QUOTED_ROW_BYTES:
                    yield (chunk := self._parse_unclosed_row(chunk.partial_row, has_nul_tail))
                if len(partial_row := chunk.partial_row) > MAX_QUOTED_ROW_BYTES:
                    return
        if partial_row:
            yield self._parse_unclosed_row(partial_row, has_nul_tail)

    def _parse_unclosed_row(self, data: bytes, has_nul_tail: bool) -> _ParsedChunk:
        """No quote closes the cell under RFC 4180, so it may end in a quote that Spark escaped."""
        chunk = self._parse_chunk(data + f"{self._sentinel}\n".encode(), is_final=True)
        return chunk._replace(has_nul_tail=has_nul_tail)

    def _convert_escapes(self, data: bytes, is_final: bool) -> ConvertedRows:
        """Return the rows and the sentinel row, and the partial row that was removed, if any."""
        if b"\\" not in data or b'\\"' not in data:  # The search for one byte is much faster.
            return ConvertedRows(data)
        layout, suffix = self.layout, f"{self._sentinel}\n".encode()
        converted = convert_backslash_escapes(
            data.removesuffix(suffix), layout.delimiter.encode(), len(layout.column_names), is_final
        )
        return converted._replace(rows=converted.rows + suffix)

    def _read_chunks(self, chunk_bytes: int) -> Iterator[bytes]:
        """Yield whole lines followed by the sentinel row, and last any line without a line end."""
        remainder, suffix = b"", f"{self._sentinel}\n".encode()
        with open_stream(Path(self.path)) as file:
            file.read(self.layout.data_offset)
            while data := file.read(chunk_bytes):
                # A final CR may be the first half of CRLF.
                if end := data.rfind(b"\n") + 1 or data.rfind(b"\r", 0, -1) + 1:
                    yield b"".join([remainder, memoryview(data)[:end], suffix])
                    remainder = b""
                remainder += data[end:]
        if remainder:
            yield remainder

    def _check_rows(self, chunk: _ParsedChunk, last_row: int) -> None:
        if chunk.stray_quote_index is not None:
            reason = (
                "a cell starts with a quote that only a later row closes; "
                'export with quoting, which writes a quote inside a cell as ""'
            )
            raise DataError(reason, self.path, row=last_row + 1 + chunk.stray_quote_index)
        for row in chunk.invalid_rows:
            if ZEROED_SECTOR.decode() in row.text or (chunk.has_nul_tail and row.text[-1:] == "\0"):
                raise DataError(DAMAGED_REASON, self.path, row=last_row + row.number)
            if row.text.replace(self.layout.delimiter, "").strip():
                reason = f"expected {row.expected_columns} cells, found {row.actual_columns}"
                detail = f"{row.text!r:.80}"
                raise DataError(reason, self.path, row=last_row + row.number, detail=detail)

    def _parse_chunk(self, data: bytes, is_final: bool = False) -> _ParsedChunk:
        has_nul_tail = data.endswith(b"\0")
        if not data.endswith(b"\n"):  # The end of the file.
            data += f"\n{self._sentinel}\n".encode()
        has_zeroed_sector = b"\0" in data and ZEROED_SECTOR in data  # One byte is found faster.
        if has_zeroed_sector and has_zeroed_sector_before_text(data, self.layout.delimiter):
            raise DataError(DAMAGED_REASON, self.path)
        if not data.isascii():
            data.decode()  # Validates UTF-8, and reports the position of an invalid byte.
        data, removed_row, evidence = self._convert_escapes(data, is_final)
        offsets = _find_line_starts(data)
        line_count = len(offsets) - 1  # The last line is the sentinel.
        needs_all_columns = has_zeroed_sector or has_nul_tail or is_final  # For `PaddingCheck`.
        # Most rows of a small file are sampled, and would be parsed twice.
        if self.eager_index is not None and 4 * len(data) > CHUNK_BYTES and not needs_all_columns:
            (column,) = self._parse_cells(data, [self.eager_index])[0].columns
            if len(column) - column.null_count == line_count:  # Each line is a non-empty row.
                buffers = [None, pa.py_buffer(offsets), pa.py_buffer(data)]
                lines = pa.Array.from_buffers(pa.large_binary(), line_count, buffers)
                cells = pa.record_batch([column, lines], ["", UNPARSED_COLUMN])
                return _ParsedChunk(cells, [], removed_row, None, evidence)
        cells, invalid_rows = self._parse_cells(data)
        partial_row = invalid_rows.pop().text.removesuffix(self._sentinel).encode()
        stray_quote_index = None
        if line_count > len(cells) + len(invalid_rows):
            rows, delimiter = data[: offsets[-1] - len(partial_row)], self.layout.delimiter.encode()
            stray_quote_index = find_stray_quote(rows, delimiter, len(self.layout.column_names))
        partial_row += removed_row
        return _ParsedChunk(
            cells,
            invalid_rows,
            partial_row,
            stray_quote_index,
            evidence,
            has_zeroed_sector,
            has_nul_tail,
        )

    def _parse_cells(self, data: bytes, indexes: Sequence[int] = ()) -> _ParsedCells:
        """Return the columns `indexes`, or all columns."""
        try:
            return self._run_arrow_parser(data, indexes, self.number_indexes, BLOCK_BYTES)
        except pa.ArrowInvalid:
            # A row is longer than a block, or a number has a form that only `Batch` converts.
            return self._run_arrow_parser(data, indexes, (), len(data))

    def _run_arrow_parser(
        self, data: bytes, indexes: Sequence[int], number_indexes: Collection[int], block_bytes: int
    ) -> _ParsedCells:
        invalid_rows: list[pyarrow.csv.InvalidRow] = []

        def skip_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
            invalid_rows.append(row)
            return "skip"

        names = [str(index) for index in range(len(self.layout.column_names))]
        number_types = {names[index]: pa.float64() for index in number_indexes}
        cells = pyarrow.csv.read_csv(
            pa.BufferReader(data),
            pyarrow.csv.ReadOptions(use_threads=False, block_size=block_bytes, column_names=names),
            pyarrow.csv.ParseOptions(
                delimiter=self.layout.delimiter,
                newlines_in_values=True,
                ignore_empty_lines=False,  # They count in row numbers.
                invalid_row_handler=skip_invalid_row,
            ),
            pyarrow.csv.ConvertOptions(
                check_utf8=False,
                column_types=dict.fromkeys(names, pa.string()) | number_types,
                decimal_point=self.decimal_mark,
                include_columns=[names[index] for index in indexes],
                null_values=[""],
                strings_can_be_null=True,
            ),
        )
        columns = [column.combine_chunks() for column in cells]
        return pa.record_batch(columns, cells.column_names), invalid_rows


def _find_line_starts(data: bytes) -> NDArray[np.int64]:
    characters = np.frombuffer(data, np.uint8)
    is_start = np.ones(len(characters), np.bool_)
    np.equal(characters[:-1], ord("\n"), out=is_start[1:])
    if b"\r" in data:
        is_start[1:] |= (characters[:-1] == ord("\r")) & (characters[1:] != ord("\n"))
    return np.flatnonzero(is_start)
