"""A chunk's cells are returned only if all its readings give the same cells in the read columns.

Arrow's streaming reader parses on one thread, so each chunk is a call of its own, in a thread pool.
"""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import zip_longest

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from fedauc.data.csv.chunks import Chunk, list_blank_bytes, read_chunks
from fedauc.data.csv.layout import CsvLayout
from fedauc.data.csv.quoting import Rows
from fedauc.data.csv.text import find_invalid_byte
from fedauc.data.errors import DataError
from fedauc.data.threads import map_on_threads, prefetch_items

CHUNK_BYTES = 1 << 22
# Arrow converts a block column by column, which is twice as fast if it stays in the L2 cache.
BLOCK_BYTES = 1 << 19
_ESCAPE_REASON = (
    'a backslash may be text or an escape; set csv.escape to "none" if it is text, to "quoted" '
    'for an export of Spark, or to "all" for one of pandas with an escapechar'
)
_JOINED_ROWS_REASON = (
    "a cell starts with a quote and spans lines that are complete rows; set csv.quoting to true "
    "if they are one row, or to false if quotes are text"
)

_ParsedCells = tuple[pa.RecordBatch, list[pyarrow.csv.InvalidRow]]
NumberedCells = tuple[pa.RecordBatch, NDArray[np.int64]]


@dataclass(frozen=True)
class CsvParser:
    path: str
    layout: CsvLayout
    indexes: Sequence[int]  # Of the columns to read.
    decimal_mark: str = "."
    # These columns are float64 in each chunk where they all hold plain numbers, which saves
    # building their text. Every other column is text.
    number_indexes: Collection[int] = ()

    def parse_rows(
        self, thread_count: int = 1, max_chunk_bytes: int = CHUNK_BYTES
    ) -> Iterator[NumberedCells]:
        """Yield cells with row numbers. Empty rows are skipped."""
        chunks = read_chunks(self.path, self.layout, min(max_chunk_bytes, CHUNK_BYTES))
        if thread_count > 1:  # Finding the rows takes as long as sampling them.
            chunks = prefetch_items(chunks)
        for _, cells in map_on_threads(self._parse_chunk, chunks, thread_count):
            yield cells

    def _parse_chunk(self, chunk: Chunk) -> NumberedCells:
        rows, first_row, layout = chunk.readings[0], chunk.first_row, self.layout
        if invalid := find_invalid_byte(rows.data, layout.delimiter, layout.settings.nul_padding):
            index = int(rows.offsets.searchsorted(invalid[0], "right")) - 1
            raise DataError(invalid[1], self.path, row=first_row + index)
        for other_rows in chunk.readings[1:]:
            if (row := self._find_differing_row(rows, other_rows, first_row)) is not None:
                raise DataError(_ESCAPE_REASON, self.path, row=row)
        if layout.settings.quoting is None:
            self._refuse_joined_rows(rows, first_row)
        return self._parse_filled_rows(rows, first_row)

    def _find_differing_row(self, first: Rows, second: Rows, first_row: int) -> int | None:
        """Return the number of the first row whose read cells depend on the reading."""
        if (first.row_count, first.source_byte_count) != (
            second.row_count,
            second.source_byte_count,
        ):
            count = min(first.row_count, second.row_count)
            indexes = (i for i in range(count) if first.get_row(i) != second.get_row(i))
            return first_row + next(indexes, count)
        parser = replace(self, number_indexes=())
        results = [parser._parse_cells(rows.data, self.indexes, True) for rows in (first, second)]
        if results[0][0].equals(results[1][0]):
            return None
        row_lists = [cells.to_pylist() for cells, _ in results]
        for row_list, (_, invalid_rows) in zip(row_lists, results, strict=True):
            for row in invalid_rows:
                row_list.insert(row.number - 1, None)
        return first_row + [left == right for left, right in zip_longest(*row_lists)].index(False)

    def _refuse_joined_rows(self, rows: Rows, first_row: int) -> None:
        """In an export without quoting, `"Blue` and a later `5"` would enclose the rows between."""
        delimiter, count = self.layout.delimiter.encode(), len(self.layout.column_names) - 1
        for index in rows.multiline_indexes.tolist():
            lines = list(filter(bytes.strip, rows.get_row(index).splitlines()))
            if all(line.count(delimiter) == count for line in lines):
                raise DataError(_JOINED_ROWS_REASON, self.path, row=first_row + index)

    def _parse_filled_rows(self, rows: Rows, first_row: int) -> NumberedCells:
        blank_bytes, is_multiline = list_blank_bytes(self.layout), len(rows.multiline_indexes) > 0
        cells, invalid_rows = self._parse_cells(rows.data, self.indexes, is_multiline)
        for row in invalid_rows:
            if row.text.encode().strip(blank_bytes):
                reason = (
                    f"expected {row.expected_columns} cells, found {row.actual_columns}; correct "
                    "the row, or set csv.footer_row_count if it is a footer, or csv.escape if a "
                    "backslash escapes delimiters"
                )
                number = first_row + row.number - 1
                raise DataError(reason, self.path, row=number, detail=f"{row.text!r:.80}")
        indexes = np.delete(np.arange(rows.row_count), [row.number - 1 for row in invalid_rows])
        if all(column.null_count for column in cells.columns):
            is_filled = np.any([np.asarray(column.is_valid()) for column in cells.columns], axis=0)
            texts = map(rows.get_row, indexes[~is_filled].tolist())  # With the unread columns.
            is_filled[~is_filled] = [bool(text.strip(blank_bytes)) for text in texts]
            cells, indexes = cells.filter(is_filled), indexes[is_filled]
        return cells, first_row + indexes

    def _parse_cells(self, data: bytes, indexes: Sequence[int], is_multiline: bool) -> _ParsedCells:
        try:
            return self._run_arrow_parser(data, indexes, is_multiline, BLOCK_BYTES)
        except pa.ArrowInvalid:
            # A row is longer than a block, or a number has a form that only `Batch` converts.
            parser = replace(self, number_indexes=())
            return parser._run_arrow_parser(data, indexes, is_multiline, len(data))

    def _run_arrow_parser(
        self, data: bytes, indexes: Sequence[int], is_multiline: bool, block_bytes: int
    ) -> _ParsedCells:
        invalid_rows: list[pyarrow.csv.InvalidRow] = []

        def skip_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
            invalid_rows.append(row)
            return "skip"

        names = [str(index) for index in range(len(self.layout.column_names))]
        number_types = {names[index]: pa.float64() for index in self.number_indexes}
        cells = pyarrow.csv.read_csv(
            pa.BufferReader(data),
            pyarrow.csv.ReadOptions(use_threads=False, block_size=block_bytes, column_names=names),
            pyarrow.csv.ParseOptions(
                delimiter=self.layout.delimiter,
                quote_char=self.layout.settings.quoting is not False and '"',
                newlines_in_values=is_multiline,  # If set, Arrow scans each block twice.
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
            # With glibc's allocator, the parser's temporary buffers fragment the heap, which then
            # grows with the file. `combine_chunks` copies the cells to the default pool.
            memory_pool=pa.mimalloc_memory_pool(),
        )
        # One call releases the GIL once, and the others then find single chunks.
        columns = [
            x.chunk(0) if x.num_chunks else x.combine_chunks() for x in cells.combine_chunks()
        ]
        return pa.record_batch(columns, cells.column_names), invalid_rows
