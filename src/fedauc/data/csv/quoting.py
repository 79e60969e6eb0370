"""Arrow receives only whole rows of RFC 4180, because it accepts any quoting without an error.

A *reading* is a value of `csv.escape`. `Block.read_rows` validates a block's quotes under one
reading, finds the ends of its rows, and rewrites its backslash escapes.
"""

import re
from functools import cached_property, partial
from itertools import takewhile
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.csv.bitmaps import (
    NO_OFFSETS,
    Bitmap,
    Offsets,
    compute_prefix_parity,
    get_bits,
    list_offsets,
    match_bytes,
    shift_forward,
)
from fedauc.data.csv.layout import CsvLayout
from fedauc.data.csv.settings import Escape

MAX_ROW_BYTES = 1 << 24
_QUOTE, _BACKSLASH, _CR, _LF, _LETTER = b'"\\\r\nx'
_REMEDY = (
    '; export with a quote inside a cell written as "", or set csv.quoting = false if quotes are '
    "text, or csv.escape if a backslash escapes them"
)


class QuotingError(Exception):
    def __init__(self, reason: str, row_index: int) -> None:
        super().__init__(reason + _REMEDY)
        self.row_index = row_index


class Rows(NamedTuple):
    data: bytes  # RFC 4180.
    offsets: Offsets  # Of each row, and last the length of `data`.
    multiline_indexes: Offsets  # Of the rows with a line end in a quoted cell.
    source_byte_count: int  # The block's other bytes start a row that a later block ends.

    @property
    def row_count(self) -> int:
        return len(self.offsets) - 1

    def get_row(self, index: int) -> bytes:
        return self.data[self.offsets[index] : self.offsets[index + 1]]


class _Tokens(NamedTuple):
    row_offsets: Offsets
    quoted_bytes: Bitmap
    quoted_line_ends: Offsets = NO_OFFSETS
    doubled_quotes: Offsets = NO_OFFSETS
    literal_quotes: Offsets = NO_OFFSETS  # Inside unquoted cells.
    trailing_text: Offsets = NO_OFFSETS  # After the closing quote of its cell.

    def is_quoted(self, offsets: Offsets) -> NDArray[np.bool_]:
        return get_bits(self.quoted_bytes, offsets)

    def find_rows(self, offsets: Offsets) -> Offsets:
        return np.unique(self.row_offsets.searchsorted(offsets, "right") - 1)


class Block:
    """Whole lines, from the start of a row. The readings share the work that is equal for them."""

    def __init__(self, data: bytes, layout: CsvLayout, is_final: bool) -> None:
        self._data, self._settings, self._is_final = data, layout.settings, is_final
        self._characters = np.frombuffer(data, np.uint8)
        self._separators = layout.delimiter.encode() + b"\r\n"
        self._escapable = b'"\\' + self._separators * (layout.settings.escape == "all")
        self._rows_by_escape_count: dict[int, Rows] = {}

    def read_rows(self, escape: Escape) -> Rows:
        """Readings that have the same escapes in this block return the same object."""
        escapes = NO_OFFSETS if escape == "none" else self._escapes
        tokens = self._escaped_tokens if len(escapes) else self._plain_tokens
        self._validate_quotes(tokens, escape)
        if escape == "quoted":
            escapes = escapes[tokens.is_quoted(escapes)]
        if len(escapes) not in self._rows_by_escape_count:
            end = int(tokens.row_offsets[-1])
            indexes = tokens.find_rows(tokens.quoted_line_ends[tokens.quoted_line_ends < end])
            rows = Rows(self._data[:end], tokens.row_offsets, indexes, end)
            if len(escapes):
                rows = self._rewrite_rows(rows, escapes[escapes < end])
            self._rows_by_escape_count[len(escapes)] = rows
        return self._rows_by_escape_count[len(escapes)]

    def count_cells(self) -> Offsets:
        """Return the cell count of each row under RFC 4180."""
        tokens = self._plain_tokens
        delimiters = self._find_byte(self._characters, self._separators[0])
        delimiters = delimiters[~tokens.is_quoted(delimiters)]
        return np.diff(delimiters.searchsorted(tokens.row_offsets)) + 1

    def _validate_quotes(self, tokens: _Tokens, escape: Escape) -> None:
        def refuse_offsets(offsets: Offsets, reason: str) -> None:
            if len(offsets):
                raise QuotingError(reason, int(tokens.find_rows(offsets[:1])[0]))

        reason = "a cell starts with a quote, but has text after the closing quote"
        refuse_offsets(tokens.trailing_text, reason)
        reason = "only some quotes and backslashes are escaped"
        if escape == "all":
            refuse_offsets(tokens.literal_quotes, reason)
        if escape != "none" and self._settings.escape is None:
            # A writer that escapes with backslashes escapes every quote and backslash so.
            refuse_offsets(tokens.doubled_quotes, reason)
            backslashes = self._unescaped_backslashes
            refuse_offsets(backslashes[tokens.is_quoted(backslashes) | (escape == "all")], reason)
        if len(self._data) - tokens.row_offsets[-1] > (0 if self._is_final else MAX_ROW_BYTES):
            refuse_offsets(tokens.row_offsets[-1:], "a quoted cell has no closing quote")

    @cached_property
    def _escapes(self) -> Offsets:
        """The first, third and so on of consecutive backslashes, if an escapable byte follows."""
        if not len(backslashes := self._find_byte(self._characters, _BACKSLASH)):
            return NO_OFFSETS
        is_first = np.diff(backslashes, prepend=-2) > 1
        run_starts = np.maximum.accumulate(np.where(is_first, backslashes, 0))
        offsets: Offsets = backslashes[(backslashes - run_starts) & 1 == 0]
        return offsets[np.isin(self._characters[offsets + 1], list(self._escapable))]

    @cached_property
    def _masked_characters(self) -> NDArray[np.uint8]:
        """The block with two letters in place of each escape sequence."""
        if not len(self._escapes):
            return self._characters
        characters = self._characters.copy()
        characters[self._escapes] = characters[self._escapes + 1] = _LETTER
        return characters

    @cached_property
    def _unescaped_backslashes(self) -> Offsets:
        return self._find_byte(self._masked_characters, _BACKSLASH)

    @cached_property
    def _plain_tokens(self) -> _Tokens:
        return self._find_tokens(self._characters)

    @cached_property
    def _escaped_tokens(self) -> _Tokens:
        return self._find_tokens(self._masked_characters)

    def _find_byte(self, characters: NDArray[np.uint8], byte: int) -> Offsets:
        return np.flatnonzero(characters == byte) if byte in self._data else NO_OFFSETS

    def _find_tokens(self, characters: NDArray[np.uint8]) -> _Tokens:
        has_quotes = _QUOTE in self._data and self._settings.quoting is not False
        line_end_bytes = b"\r\n" if _CR in self._data else b"\n"
        other_bytes = self._separators[:1] + b'"' if has_quotes else b""
        bitmaps = match_bytes(characters, line_end_bytes + other_bytes)
        ends = list_offsets(line_ends := np.bitwise_or.reduce(bitmaps[: len(line_end_bytes)]))
        if _CR in line_end_bytes:  # CRLF is one line end.
            ends = ends[(characters[ends] == _LF) | (characters.take(ends + 1, mode="clip") != _LF)]
        if not has_quotes:
            return _Tokens(np.append(0, ends + 1), np.zeros_like(line_ends))
        text, quotes = ~(line_ends | bitmaps[-2]), bitmaps[-1]
        follows_text, literal_quotes = shift_forward(text), NO_OFFSETS
        quoted = compute_prefix_parity(quotes)  # `""` in a cell closes and opens it.
        if (quotes & quoted & follows_text & ~shift_forward(quotes)).any():
            offsets = list_offsets(quotes)
            starts_cell = ~get_bits(follows_text, offsets)
            literal_quotes = offsets[_list_literal_quotes(offsets.tolist(), starts_cell.tolist())]
            characters = characters.copy()
            characters[literal_quotes] = _LETTER
            quoted = compute_prefix_parity(quotes := match_bytes(characters, b'"')[0])
        follows_closing_quote = shift_forward(quotes & ~quoted)
        if len(trailing_text := list_offsets(follows_closing_quote & text & ~quotes)):
            padding = re.compile(rb" +[%b]" % re.escape(self._separators))
            is_padding = partial(padding.match, self._data)
            trailing_text = trailing_text[len(list(takewhile(is_padding, trailing_text))) :]
        is_quoted, doubled = get_bits(quoted, ends), list_offsets(follows_closing_quote & quotes)
        row_offsets = np.append(0, ends[~is_quoted] + 1)
        return _Tokens(row_offsets, quoted, ends[is_quoted], doubled, literal_quotes, trailing_text)

    def _rewrite_rows(self, rows: Rows, escapes: Offsets) -> Rows:
        """Double each escaped quote, drop the other escapes, and quote the cells that had one."""
        characters, offsets = np.frombuffer(rows.data, np.uint8).copy(), rows.offsets
        precedes_quote = characters[escapes + 1] == _QUOTE
        characters[escapes[precedes_quote]] = _QUOTE
        if len(deleted := escapes[~precedes_quote]):
            characters = np.delete(characters, deleted)
            offsets = offsets - deleted.searchsorted(offsets)
        if len(unquoted := escapes[~self._escaped_tokens.is_quoted(escapes)]):
            is_separator = np.isin(self._masked_characters, list(self._separators))
            bounds = np.append(-1, np.flatnonzero(is_separator))
            indexes = np.unique(bounds.searchsorted(unquoted))
            inserted = np.c_[bounds[indexes - 1] + 1, bounds[indexes]].ravel()
            inserted -= deleted.searchsorted(inserted)
            characters = np.insert(characters, inserted, _QUOTE)
            offsets = offsets + inserted.searchsorted(offsets)
        return rows._replace(data=characters.tobytes(), offsets=offsets)


def _list_literal_quotes(offsets: list[int], starts_cell: list[bool]) -> list[int]:
    """Return the indexes of the quotes inside unquoted cells, as in `12" pizza`."""
    indexes, is_open, previous_offset = [], False, -2
    for index, offset in enumerate(offsets):
        if is_open or starts_cell[index] or offset == previous_offset + 1:
            is_open, previous_offset = not is_open, offset
        else:
            indexes.append(index)
    return indexes
