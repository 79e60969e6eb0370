"""Handles the quotes of CSV files that do not follow RFC 4180.

An export that does not escape quotes may start a cell with one, as in `"Blue Door Ca`. The parser
then reads up to the next quote as one cell. If that quote is in the same column of a later row,
the joined row has the expected length, and the rows between are lost without an error.
"""

import re
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

_NUMBER = re.compile(rb"[-+]?\d[\d.,]*")
_ESCAPED_READINGS = ("escaped", "lenient_escaped")
UNQUOTED_ESCAPE_REASON = (
    'quoted cells escape a quote as \\", and \\" in an unquoted cell may be an escape or text; '
    'export with quoting, which writes a quote inside a cell as ""'
)


class EscapeEvidence(NamedTuple):
    """A file with both is ambiguous: pandas escapes quotes in unquoted cells, and Spark never."""

    has_escaped_row: bool = False
    unquoted_escape_row: bytes = b""  # The first with a backslash before each unquoted quote.
    row_number: int = 0  # Of `unquoted_escape_row`, from 1.

    def merge_evidence(self, later: "EscapeEvidence", row_offset: int) -> "EscapeEvidence":
        """`row_offset` rows precede those of `later`."""
        return EscapeEvidence(
            self.has_escaped_row or later.has_escaped_row,
            self.unquoted_escape_row or later.unquoted_escape_row,
            self.row_number if self.unquoted_escape_row else row_offset + later.row_number,
        )


class _Patterns(NamedTuple):
    row: re.Pattern[bytes]
    escaped_row: re.Pattern[bytes]  # Only the readings of `row` that have backslash escapes.
    escaped_cell: re.Pattern[bytes]


class ConvertedRows(NamedTuple):
    rows: bytes
    partial_row: bytes = b""
    escape_evidence: EscapeEvidence = EscapeEvidence()


def convert_backslash_escapes(
    data: bytes, delimiter: bytes, column_count: int, is_final: bool
) -> ConvertedRows:
    """Double the quotes in each cell that escapes them with a backslash, as Spark does.

    `data` holds whole lines, from the start of a row. Return the converted rows, and the rest, in
    which a quoted cell is open. `is_final` means that no later line can close a cell.
    """
    row_pattern, _, cell_pattern = _compile_patterns(delimiter, column_count, is_final)

    def convert_cell(match: re.Match[bytes]) -> bytes:
        if b'\\"' not in (text := match["text"] or b"").replace(b"\\\\", b""):
            return match[0]
        return b'"%b"' % re.sub(rb'\\(["\\])', rb"\1", text).replace(b'"', b'""')

    rows: list[bytes] = []
    offset, has_escaped_row, unquoted_escape_row, row_number = 0, False, b"", 0
    while (match := row_pattern.match(data, offset)) and "open" not in (match.lastgroup or ""):
        is_escaped = match.lastgroup in _ESCAPED_READINGS
        has_escaped_row |= is_escaped
        if not unquoted_escape_row and "lenient" in (match.lastgroup or ""):
            unquoted_text = cell_pattern.sub(b"", match[0])
            if unquoted_text.count(b'"') == unquoted_text.count(b'\\"') > 0:
                unquoted_escape_row = match[0]
                row_number = 1 + sum(1 if b'"' in row else len(row.splitlines()) for row in rows)
        rows.append(cell_pattern.sub(convert_cell, match[0]) if is_escaped else match[0])
        offset = match.end()
    evidence = EscapeEvidence(has_escaped_row, unquoted_escape_row, row_number)
    return ConvertedRows(b"".join(rows), data[offset:], evidence)


@lru_cache(maxsize=32)
def _compile_patterns(delimiter: bytes, column_count: int, is_final: bool) -> _Patterns:
    """Return the patterns of a row, and of a cell of a row with backslash escapes.

    A row has the first of these readings that gives `column_count` cells: RFC 4180, backslash
    escapes, and then each of them with quotes inside unquoted cells, which neither allows.
    """
    delimiter = re.escape(delimiter)
    ends, line_end = delimiter + rb"\r\n", rb"(?:\r\n?+|\n)"
    standard_text, escaped_text = rb'(?:[^"]++|"")*+', rb'(?:[^"\\]++|\\.)*+'
    unquoted, lenient_unquoted = rb'[^"%b]*+' % ends, rb'(?!")[^%b]*+' % ends

    def format_row(name: bytes, texts: list[bytes], unquoted_cell: bytes) -> bytes:
        quoted_cell = b"|".join(b'"%b"(?=[%b])' % (text, ends) for text in texts)
        cell, count = b"(?>%b|%b)" % (quoted_cell, unquoted_cell), column_count - 1
        row = b"(?P<%b>%b(?:%b%b){%d}%b)" % (name, cell, delimiter, cell, count, line_end)
        open_row = rb'(?P<open_%b>(?:%b%b){,%d}"%b\Z)' % (name, cell, delimiter, count, texts[0])
        return row if is_final else row + b"|" + open_row

    any_cell = b'(?>"%b"[^%b]*+|%b)' % (standard_text, ends, lenient_unquoted)
    escaped_row = format_row(b"escaped", [escaped_text], unquoted)
    lenient_row = format_row(b"lenient_escaped", [escaped_text, standard_text], lenient_unquoted)
    rows = [
        rb'[^"]*[\r\n]',  # Rows without a quote.
        format_row(b"standard", [standard_text], unquoted),
        escaped_row,
        format_row(b"lenient_standard", [standard_text], lenient_unquoted),
        lenient_row,
        b"%b(?:%b%b)*%b" % (any_cell, delimiter, any_cell, line_end),  # As the parser splits it.
    ]
    cell = b'"(?<![^%b]")(?:(?P<text>%b)"(?=[%b])|%b")' % (ends, escaped_text, ends, standard_text)
    patterns = b"|".join(rows), escaped_row + b"|" + lenient_row, cell
    return _Patterns(*(re.compile(pattern, re.DOTALL) for pattern in patterns))


def find_stray_quote(data: bytes, delimiter: bytes, column_count: int) -> int | None:
    """Return the index of the first row with a stray quote. `data` holds whole rows."""
    data = data.replace(b"\r\n", b"\n").replace(b"\r", b"\n")
    boundaries = re.escape(delimiter) + b"\n"
    quoted_cell = rb'"(?<![^%b]")[^"]*(?:""[^"]*)*"([^%b]*)' % (boundaries, boundaries)
    joined_line_count, row_start, previous_end = 0, 0, 0
    for match in re.finditer(quoted_cell, data):
        if (line_count := len(match[0].splitlines())) == 1:
            continue
        start = data.rfind(b"\n", 0, match.start()) + 1
        if start >= previous_end:  # Otherwise the previous multi-line cell is in the same row.
            row_start = start
        end, previous_end = data.find(b"\n", match.end()), match.end()
        rows = [line.split(delimiter) for line in data[start:end].splitlines() if line.strip()]
        # A writer that escapes quotes never puts text after a closing quote.
        if (
            match[1].strip()
            or _are_data_rows(rows, column_count)
            or _starts_with_escaped_row(data[row_start:end], delimiter, column_count)
        ):
            return len(data[: match.start() + 1].splitlines()) - 1 - joined_line_count
        joined_line_count += line_count - 1
    return None


def _starts_with_escaped_row(data: bytes, delimiter: bytes, column_count: int) -> bool:
    """Return whether `data` has a row with backslash escapes, and then the lines of more rows.

    Two lines of the header's length may be one valid row, so they also need a column of numbers.
    """
    if b'\\"' not in data:
        return False
    _, row_pattern, cell_pattern = _compile_patterns(delimiter, column_count, True)
    if not (match := row_pattern.match(data)):
        return False
    lines = [match[0][:-1], *data[match.end() :].splitlines()]
    first_lines = islice(filter(bytes.strip, lines), 3)
    rows = [cell_pattern.sub(b"", line + b"\n")[:-1].split(delimiter) for line in first_lines]
    return list(map(len, rows)) == [column_count] * 3 or _are_data_rows(rows[:2], column_count)


def _are_data_rows(rows: list[list[bytes]], column_count: int) -> bool:
    return all(len(row) == column_count for row in rows) and any(
        all(map(_NUMBER.fullmatch, column)) for column in zip(*rows, strict=True)
    )
