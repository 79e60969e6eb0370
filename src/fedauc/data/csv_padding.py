"""Tells the NUL padding of a fixed-width column from the zeroed blocks of a damaged CSV file.

A zeroed block that starts and ends in one column joins rows into a row of the expected length. So
a run of NUL bytes that fills a sector or ends the file is padding only if it ends its cell, and
another padded cell of that column has the same width. The share of padded cells is irrelevant.
Two joined cells may have the same width too, but each exceeds twice the column's width, which is
the first width that repeats in the file.
"""

import re
from collections import Counter
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

ZEROED_SECTOR = bytes(512)
DAMAGED_REASON = (
    f"NUL bytes fill {len(ZEROED_SECTOR)} consecutive bytes or end the file, and do not pad a cell "
    "to the fixed width of its column, so rows may be lost; export the file again, "
    "without NUL padding"
)

# The column's index, the unit and the width. Writers count bytes, characters or UTF-16 code units.
_Width = tuple[int, str, int]


def has_zeroed_sector_before_text(data: bytes, delimiter: str) -> bool:
    parts = re.escape(delimiter.encode()), len(ZEROED_SECTOR)
    return ZEROED_SECTOR in data and bool(re.search(rb'\0[^\0"\r\n%b](?<=\0{%d}.)' % parts, data))


class PaddingCheck:
    """`file_batches` are the whole file's cells as text. They are read only as far as needed."""

    def __init__(self, file_batches: Iterator[pa.RecordBatch]) -> None:
        self._file_batches = file_batches
        self._width_counts: Counter[_Width] = Counter()
        self._column_widths: dict[int, int] = {}

    def find_damaged_row(self, cells: pa.RecordBatch, has_nul_tail: bool) -> int | None:
        """Return its index. `has_nul_tail` means that the last cell's NUL bytes end the file."""
        last_position, sector = (cells.num_rows - 1, cells.num_columns - 1), ZEROED_SECTOR.decode()
        damaged_indexes = (
            row_index
            for row_index, column_index, cell in _select_nul_cells(cells)
            if (sector in cell or (has_nul_tail and (row_index, column_index) == last_position))
            and not self._is_padded(column_index, cell)
        )
        return min(damaged_indexes, default=None)

    def _is_padded(self, column_index: int, cell: str) -> bool:
        is_repeated = self._is_repeated(_list_padded_widths(column_index, cell))
        return is_repeated and len(cell) <= 2 * self._column_widths[column_index]

    def _is_repeated(self, widths: list[_Width]) -> bool:
        while not any(self._width_counts[width] > 1 for width in widths):
            if not widths or (cells := next(self._file_batches, None)) is None:
                return False
            for _, column_index, cell in _select_nul_cells(cells):
                self._count_widths(column_index, cell)
        return True

    def _count_widths(self, column_index: int, cell: str) -> None:
        widths = _list_padded_widths(column_index, cell)
        self._width_counts.update(widths)
        if repeated_widths := [width[2] for width in widths if self._width_counts[width] > 1]:
            self._column_widths.setdefault(column_index, max(repeated_widths))


def _select_nul_cells(cells: pa.RecordBatch) -> Iterator[tuple[int, int, str]]:
    """Yield the row's index, the column's index and the text of each cell with a NUL byte."""
    for column_index, column in enumerate(cells.columns):
        if pa.types.is_string(column.type):
            row_indexes = pc.indices_nonzero(pc.match_substring(column, "\0"))
            texts = column.take(row_indexes).to_pylist()
            for row_index, cell in zip(row_indexes.to_pylist(), texts, strict=True):
                yield row_index, column_index, cell


def _list_padded_widths(column_index: int, cell: str) -> list[_Width]:
    if not cell.endswith("\0"):
        return []
    return [
        (column_index, "bytes", len(cell.encode())),
        (column_index, "characters", len(cell)),
        (column_index, "code units", len(cell.encode("utf-16-le")) // 2),
    ]
