"""Handles the quotes of CSV files that do not follow RFC 4180.

An export that does not escape quotes may start a cell with one, as in `"Blue Door Ca`. The parser
then reads up to the next quote as one cell. If that quote is in the same column of a later row,
the joined row has the expected length, and the rows between are lost without an error.
"""

import csv
import re

_NUMBER = re.compile(rb"[-+]?\d[\d.,]*")


def convert_backslash_escapes(data: bytes, delimiter: bytes, column_count: int) -> bytes:
    """Double the quotes in each cell that escapes them with a backslash, as Spark does.

    Such a cell has one reading: under RFC 4180, text would follow its closing quote, or the rest
    of its row would be invalid.
    """
    if b"\\" not in data or b'\\"' not in data:  # The search for one byte is much faster.
        return data
    parts = {b"delimiter": re.escape(delimiter), b"ends": re.escape(delimiter) + b"\r\n"}
    parts[b"text"] = rb'(?:[^"\\\r\n]|\\[^\r\n])*+'
    parts[b"prefix"] = rb'(?:[^"\\\r\n]|\\[^"\r\n])*+\\"'  # Up to the first escaped quote.
    row_end = rb'(?:%(delimiter)b(?:"TEXT"|[^"%(ends)b]*+))*+[\r\n]' % parts
    parts[b"escaped_row_end"] = row_end.replace(b"TEXT", parts[b"text"])
    parts[b"standard_row_end"] = row_end.replace(b"TEXT", rb'(?:[^"]|"")*+')
    pattern = (
        rb'"(?<![^%(ends)b]")(?:'
        rb'(?=%(prefix)b(?:[^%(ends)b"]|(?P<ambiguous>)))'
        rb'(?(ambiguous)(?!(?:[^"]|"")*+"%(standard_row_end)b))'
        rb'(?P<text>%(text)b)"(?=(?(ambiguous)%(escaped_row_end)b|[%(ends)b]))'
        rb'|[^"]*(?:""[^"]*)*")'
    ) % parts

    lines = data.replace(b"\r", b"\n")

    def is_in_complete_row(offset: int) -> bool:
        """Unlike `pattern`, this accepts a quote inside an unquoted cell, as the parser does."""
        line = lines[lines.rfind(b"\n", 0, offset) + 1 : lines.find(b"\n", offset)].decode()
        try:
            cells = next(csv.reader([line], delimiter=delimiter.decode(), strict=True))
        except csv.Error:
            return False
        return len(cells) == column_count

    def convert_cell(match: re.Match[bytes]) -> bytes:
        if match["text"] is None or is_in_complete_row(match.start()):
            return match[0]
        return b'"%b"' % re.sub(rb'\\(["\\])', rb"\1", match["text"]).replace(b'"', b'""')

    return re.sub(pattern, convert_cell, data)


def find_stray_quote(data: bytes, delimiter: bytes, column_count: int) -> int | None:
    """Return the index of the first row with a stray quote. `data` holds whole rows."""
    data = data.replace(b"\r\n", b"\n").replace(b"\r", b"\n")
    boundaries = re.escape(delimiter) + b"\n"
    quoted_cell = rb'"(?<![^%b]")[^"]*(?:""[^"]*)*"([^%b]*)' % (boundaries, boundaries)
    joined_line_count = 0
    for match in re.finditer(quoted_cell, data):
        if (line_count := len(match[0].splitlines())) == 1:
            continue
        start = data.rfind(b"\n", 0, match.start()) + 1
        lines = data[start : data.find(b"\n", match.end())].splitlines()
        rows = [line.split(delimiter) for line in lines if line.strip()]
        # A writer that escapes quotes never puts text after a closing quote.
        if match[1].strip() or _are_data_rows(rows, column_count):
            return len(data[: match.start() + 1].splitlines()) - 1 - joined_line_count
        joined_line_count += line_count - 1
    return None


def _are_data_rows(rows: list[list[bytes]], column_count: int) -> bool:
    return all(len(row) == column_count for row in rows) and any(
        all(map(_NUMBER.fullmatch, column)) for column in zip(*rows, strict=True)
    )
