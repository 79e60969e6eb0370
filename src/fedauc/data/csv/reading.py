"""Reads the selected columns of a CSV file, and finds the decimal mark of their numbers."""

import logging
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedauc.data.batches.batch import AMBIGUOUS_NUMBER, Batch, DecimalMark
from fedauc.data.batches.selection import Selection
from fedauc.data.csv.layout import CsvLayout
from fedauc.data.csv.parsing import CsvParser
from fedauc.data.features.spellings import MISSING_SPELLINGS

logger = logging.getLogger(__name__)

MAX_THREAD_COUNT = 8
_SAMPLE_CHUNK_BYTES = 1 << 16
_MAX_SAMPLE_CHUNK_COUNT = 16
_MIN_DECIMAL_EVIDENCE = 200  # Cells; the search for the decimal mark stops when it has this many.
_BACKSLASH_WARNING = (
    "%s: column %r has doubled backslashes, and both are kept; set csv.escape to "
    '"none" if they are text, or to "all" if the export has an escapechar'
)


def read_csv_batches(path: str, layout: CsvLayout, selection: Selection) -> Iterator[Batch]:
    """Yield a cell as text or a number, or as null if it is empty. Skip rows of empty cells."""
    indexes = list(map(layout.column_names.index, selection.columns))
    number_indexes = list(map(layout.column_names.index, selection.number_columns))
    mark, plain_indexes = sample_numbers(path, layout, number_indexes)
    plain_indexes -= set(map(layout.column_names.index, selection.copied_columns))
    typed_indexes = plain_indexes if mark and selection.converts_all_rows else ()
    columns = list(selection.columns)
    parser = CsvParser(path, layout, indexes, mark or ".", typed_indexes)
    may_warn = layout.settings.escape is None and layout.settings.quoting is not False
    for cells, row_numbers in parser.parse_rows(min(pa.cpu_count(), MAX_THREAD_COUNT)):
        cells = cells.rename_columns(columns)
        if may_warn and (column := _find_doubled_backslashes(cells)) is not None:
            logger.warning(_BACKSLASH_WARNING, path, column)
            may_warn = False
        yield Batch(path, cells, row_numbers, mark, columns)


def _find_doubled_backslashes(cells: pa.RecordBatch) -> str | None:
    """Return the first column that has backslashes, and has them only in pairs."""
    for name, texts in zip(cells.column_names, cells.columns, strict=True):
        data = texts.buffers()[2] if texts.type == pa.string() else None
        if data and (np.frombuffer(data, np.uint8) == ord("\\")).any():
            count, pair_count = (
                pc.sum(pc.count_substring(texts, "\\" * n)).as_py() for n in (1, 2)
            )
            if count and count == 2 * pair_count:
                return str(name)
    return None


def sample_numbers(
    path: str, layout: CsvLayout, indexes: Sequence[int]
) -> tuple[DecimalMark | None, set[int]]:
    """Return the decimal mark, and the columns whose first cells are unformatted or empty.

    An undeclared mark is that of most numbers that have one reading, such as `0,125` or `1,234.50`.
    """
    point_count = comma_count = 0
    plain_indexes = set(indexes)
    chunks = (
        CsvParser(path, layout, indexes).parse_rows(max_chunk_bytes=_SAMPLE_CHUNK_BYTES)
        if indexes
        else ()
    )
    for chunk_index, cells in enumerate((cells for cells, _ in chunks if len(cells)), start=1):
        text = pa.concat_arrays(cells.columns).fill_null("")
        is_plain = _match_cells(text, r"([-+]?[0-9.,][-+0-9eE.,]*)?", len(indexes)).all(axis=1)
        plain_indexes -= set(np.compress(~is_plain, indexes).tolist())
        point_counts, comma_counts = _count_decimal_marks(text, len(indexes))
        point_count, comma_count = point_count + point_counts, comma_count + comma_counts
        if (
            point_count + comma_count >= _MIN_DECIMAL_EVIDENCE
            or chunk_index == _MAX_SAMPLE_CHUNK_COUNT
        ):
            break
    if layout.settings.decimal_mark:
        return layout.settings.decimal_mark, plain_indexes
    if comma_count > point_count:
        return ",", plain_indexes
    return "." if point_count or layout.delimiter == "," else None, plain_indexes


def _count_decimal_marks(text: pa.Array, column_count: int) -> tuple[int, int]:
    """Return the (point, comma) counts in the columns that mostly hold numbers."""
    text = pc.utf8_lower(pc.utf8_trim_whitespace(text))
    is_missing = pc.is_in(text, pa.array(MISSING_SPELLINGS))
    text = pc.utf8_trim(pc.if_else(is_missing, "", text), "()+-\u2212")
    number_counts = _match_cells(text, r"[\d.,' \pZ\x{2019}]+(e[-+]?\d+)?", column_count).sum(1)
    is_numeric = 2 * number_counts > _match_cells(text, r"(?s:.+)", column_count).sum(1)
    is_address = r"\d{1,3}(\.\d{1,3}){3}"  # An IPv4 address may look like a grouped number.
    is_evidence = ~_match_cells(text, f"{AMBIGUOUS_NUMBER}|{is_address}", column_count)
    is_evidence &= is_numeric[:, None]

    def count_mark(mark: str, separator: str) -> int:
        grouped = rf"\d{{1,3}}([{separator}' \pZ\x{{2019}}]\d{{3}})+"
        pattern = rf"({grouped}|\d*)[{mark}]\d+(e[-+]?\d+)?|\d{{1,3}}([{separator}]\d{{3}}){{2,}}"
        return int((_match_cells(text, pattern, column_count) & is_evidence).sum())

    return count_mark(".", ","), count_mark(",", ".")


def _match_cells(text: pa.Array, pattern: str, column_count: int) -> np.ndarray:
    """Return a [column_count, row_count] mask. `text` holds the columns one after the other."""
    is_match = pc.match_substring_regex(text, f"^(?:{pattern})$").to_numpy(zero_copy_only=False)
    return np.reshape(is_match, (column_count, len(text) // column_count))
