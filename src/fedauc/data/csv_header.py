"""Tells the header row of a CSV file from title rows and from data rows.

Column names are published with a job, so a data row must not become the header, even if one of its
cells equals an expected name, as the label `fraud` can. The evidence for a header is a word above
a column of numbers, or the label's name above labels. A row without it is a candidate only if it
precedes the table's other rows and does not look like them. `csv_confirmation.py` checks the
result before a job publishes it.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import compress
from statistics import median_high
from typing import Literal, NamedTuple

from fedauc.data.spec import normalize_column_name
from fedauc.data.spellings import FALSE_SPELLINGS, MISSING_SPELLINGS, TRUE_SPELLINGS

_WIDTH_SAMPLE_ROW_COUNT = 9  # The last rows, because titles may outnumber a small table's rows.
_MIN_DATA_CELL_COUNT = 3  # A title such as `Exported,2024-01-31` has two.
_NUMBER = re.compile(r"\W*\d[\W\d]*(e[-+]?\d+)?")  # Also a date, or an amount with a symbol.
_DATE = re.compile(r"\d{1,4}([-./])\d\d?\1\d{1,4}\b")
_DIGITS = re.compile(r"\d+")
_DECIMAL = re.compile(r"-?\d+[.,]\d+")
_THREE_DIGITS = re.compile(r"(\d\D*){3}")
_YEAR = re.compile(r"(19|20)\d\d")
_BOOLEAN_SPELLINGS = {*TRUE_SPELLINGS, *FALSE_SPELLINGS}
_LABEL_NAMES = {"label", "class", "is_fraud", "isfraud"}  # Unlike `fraud`, they are never a label.

_CellKind = Literal["word", "number", "date"]


class _HeaderRank(NamedTuple):
    """The candidate with the highest rank is the header."""

    match_count: int  # Of the expected names.
    is_full: bool
    name_count: int
    cell_count: int


class _RowEvidence(NamedTuple):
    names: set[str]  # The row's words above columns of numbers.
    number_count: int
    repeated_cells: set[str]  # Those that occur again in their columns.
    value_count: int  # Of cells, except years, that differ only in digits from a cell below them.
    label_names: set[str]
    has_decimal_names: bool  # A word is above decimals, and no cell has decimals or 3 digits.


def select_header(
    rows: Mapping[str, Mapping[int, Sequence[str]]], expected_keys: set[str], max_index: int
) -> tuple[str, int] | None:
    """Return the delimiter and the header's index. `rows` is by delimiter and last line number."""
    widths = {delimiter: _find_table_width(rows[delimiter].values()) for delimiter in rows}
    table_lines = {
        delimiter: {line for line, row in rows[delimiter].items() if len(row) == width > 1}
        for delimiter, width in widths.items()
    }
    sizes = {delimiter: widths[delimiter] * len(table_lines[delimiter]) for delimiter in rows}
    candidates = []
    for delimiter in rows:
        lines = list(rows[delimiter])
        for index, rank in _rank_candidates(list(rows[delimiter].values()), expected_keys):
            # A wrong delimiter can split a data row's text so that a part is an expected name.
            has_other_delimiter = any(
                sizes[other] > sizes[delimiter] or not rank.name_count
                for other in rows.keys() - {delimiter}
                if lines[index] in table_lines[other]
            )
            is_split = rank.cell_count > 1 or delimiter == ","
            if index <= max_index and is_split and not has_other_delimiter:
                candidates.append((rank, index, delimiter))
    confirmed = {delimiter for rank, _, delimiter in candidates if rank.name_count and rank.is_full}
    if not (candidates := [item for item in candidates if item[2] in (confirmed or rows)]):
        return None
    _, index, delimiter = max(candidates, key=lambda item: (item[0], -item[1]))
    return delimiter, index


def find_data_row(title_rows: Sequence[Sequence[str]], rows: Sequence[Sequence[str]]) -> int | None:
    """Return the index of the first title that has the numbers and words of one of `rows`.

    It may lack a quarter of that row's cells, as a row of an older export does. A row with more
    empty cells than usual is like many titles, so a title must also have its empty cells. If its
    only numbers are dates, as in `From,2024-01-01,To,2024-01-31`, they match no other numbers.
    """
    row_kinds = {(_list_cell_kinds(row), _list_filled_cells(row)) for row in rows}
    usual_count = median_high([len(_list_cell_kinds(row)) for row in rows if any(row)] or [0])
    for index, title in enumerate(title_rows):
        kinds, cells = _list_cell_kinds(title), list(filter(None, title))
        is_numbering = any(cells == [str(start + n) for n in range(len(cells))] for start in (0, 1))
        if len(kinds) >= _MIN_DATA_CELL_COUNT and set(kinds) != {"word"} and not is_numbering:
            filled_cells = _list_filled_cells(title)
            for pattern, row_filled_cells in row_kinds:
                if 4 * len(kinds) < 3 * usual_count and filled_cells != row_filled_cells:
                    continue
                if 4 * len(kinds) >= 3 * len(pattern) and _is_subsequence(kinds, pattern):
                    return index
                # The title may also have values in columns that are empty in a usual row.
                shared_kinds = _list_cell_kinds(list(compress(title, row_filled_cells)))
                if (
                    len(title) == len(row_filled_cells)
                    and len(pattern) >= max(usual_count, _MIN_DATA_CELL_COUNT)
                    and "number" in pattern
                    and shared_kinds == pattern
                ):
                    return index
    return None


def _is_subsequence(kinds: Sequence[_CellKind], row_kinds: Sequence[_CellKind]) -> bool:
    if "number" in kinds:  # An older export may write its dates as plain numbers, or the reverse.
        kinds = ["number" if kind == "date" else kind for kind in kinds]
        row_kinds = ["number" if kind == "date" else kind for kind in row_kinds]
    remaining = iter(row_kinds)
    return all(kind in remaining for kind in kinds)


def _list_filled_cells(row: Sequence[str]) -> tuple[bool, ...]:
    return tuple(bool(_normalize_cell(cell)) for cell in row)


def _list_cell_kinds(row: Sequence[str]) -> tuple[_CellKind, ...]:
    """Return the kind of each non-empty cell."""
    return tuple(_classify_cell(cell) for cell in map(_normalize_cell, row) if cell)


def _classify_cell(cell: str) -> _CellKind:
    if not _NUMBER.fullmatch(cell):
        return "word"
    return "date" if _DATE.match(cell) else "number"


def _find_table_width(rows: Iterable[Sequence[str]]) -> int:
    counts = Counter([len(row) for row in rows if any(row)][-_WIDTH_SAMPLE_ROW_COUNT:])
    return max(counts, key=lambda width: width * counts[width], default=0)


def _rank_candidates(
    rows: Sequence[Sequence[str]], expected_keys: set[str]
) -> Iterator[tuple[int, _HeaderRank]]:
    """Yield the index and the rank of each row that may be the header."""
    rows = [[_normalize_cell(cell) for cell in row] for row in rows]
    table_width = _find_table_width(rows)
    filled_counts = [sum(map(bool, row)) * (len(row) == table_width) for row in rows]
    is_in_table = follows_data = has_data = False
    max_cell_count = 0
    for index, (row, evidence) in enumerate(zip(rows, _collect_evidence(rows), strict=True)):
        names, is_full = evidence.names, 2 * filled_counts[index] > max(filled_counts)
        # In a file without rows, the titles look like a narrower table.
        is_below_titles = index == len(rows) - 1 and len(row) > table_width
        may_be_header = not has_data or (is_below_titles and not evidence.number_count)
        if (cell_count := sum(map(bool, row))) > max_cell_count and may_be_header:
            names = names | (_compute_keys(evidence.label_names) & expected_keys)
            if evidence.has_decimal_names:
                names |= _compute_keys(set(row)) & expected_keys
        has_expected_name = bool(_compute_keys(names) & expected_keys)
        is_data = not has_expected_name and _is_data_row(evidence, expected_keys)
        if (
            has_expected_name
            or (len(names) > evidence.number_count and not follows_data and not is_data)
            or (any(row) and not is_in_table and not is_data)
        ):
            match_count = len(_compute_keys(set(row)) & expected_keys)
            yield index, _HeaderRank(match_count, is_full, len(names), len(row))
        is_in_table, follows_data = is_in_table or is_full, is_full and is_data
        has_data, max_cell_count = has_data or follows_data, max(max_cell_count, cell_count)


def _is_data_row(evidence: _RowEvidence, expected_keys: set[str]) -> bool:
    """A data row can also have words above numbers, such as a foreign postal code."""
    repeated_count = len(_compute_keys(evidence.repeated_cells) - expected_keys)
    if not evidence.names:
        return bool(evidence.number_count or repeated_count)
    has_values = evidence.value_count > 0 or repeated_count > 1
    return has_values and evidence.value_count + len(evidence.repeated_cells) >= len(evidence.names)


def _collect_evidence(rows: Sequence[Sequence[str]]) -> list[_RowEvidence]:
    """Compare each row with the later rows of the same length."""
    later_cells: defaultdict[tuple[int, int], set[str]] = defaultdict(set)
    number_surpluses: defaultdict[tuple[int, int], int] = defaultdict(int)  # Numbers minus words.
    later_patterns: defaultdict[tuple[int, int], set[str]] = defaultdict(set)
    evidence, decimal_columns = [], set[tuple[int, int]]()
    for row in reversed(rows):
        names, numbers, repeated_cells, label_names, value_count = set(), [], set(), set(), 0
        for index, cell in enumerate(row):
            if not cell:
                continue
            column = len(row), index
            if is_number := bool(_NUMBER.fullmatch(cell)):
                numbers.append(cell)
            elif number_surpluses[column] > 0:
                names.add(cell)
            elif cell in later_cells[column]:
                repeated_cells.add(cell)
            elif cell in _LABEL_NAMES or _is_above_booleans(cell, later_cells[column]):
                label_names.add(cell)
            if "0" in (pattern := _DIGITS.sub("0", cell)):
                value_count += pattern in later_patterns[column] and not _YEAR.fullmatch(cell)
                later_patterns[column].add(pattern)
            later_cells[column].add(cell)
            number_surpluses[column] += 1 if is_number else -1
        decimals = {(len(row), index) for index, cell in enumerate(row) if _DECIMAL.fullmatch(cell)}
        has_decimal_names = not (decimals or any(map(_THREE_DIGITS.search, row))) and any(
            cell in names and (len(row), index) in decimal_columns for index, cell in enumerate(row)
        )
        decimal_columns |= decimals
        evidence.append(
            _RowEvidence(
                names, len(numbers), repeated_cells, value_count, label_names, has_decimal_names
            )
        )
    # pandas names the columns of an array 0, 1, 2 and so on, in the file's first row.
    if rows and len(numbers) > 2 and numbers == list(map(str, range(len(numbers)))):
        evidence[-1] = evidence[-1]._replace(number_count=0, value_count=0)
    return evidence[::-1]


def _is_above_booleans(cell: str, later_cells: set[str]) -> bool:
    """`no` alone is no evidence: the other label may be `fraud`."""
    is_boolean = later_cells <= _BOOLEAN_SPELLINGS and cell not in _BOOLEAN_SPELLINGS
    return is_boolean and (len(later_cells) > 1 or bool(later_cells & {"true", "false"}))


def _normalize_cell(cell: str) -> str:
    """Return empty text for a missing value, and for punctuation alone."""
    cell = cell.strip().lower()
    return cell if cell not in MISSING_SPELLINGS and any(map(str.isalnum, cell)) else ""


def _compute_keys(cells: set[str]) -> set[str]:
    return set(map(normalize_column_name, cells))
