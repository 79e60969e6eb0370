"""A column of numbers with null markers or units is refused, because it may not be categorical."""

import re
from collections.abc import Iterable

from fedauc.data.features.spellings import MISSING_SPELLINGS

_MAX_SUFFIXED_CODE_COUNT = 12  # `3G` and `4G` are codes; `1ms` to `90ms` are quantities.
_NUMBER = r"(?P<number>\d+([.,'\s]\d{3})*(?P<decimals>[.,]\d+)?([eE][-+]\d+)?|[.,]\d+)"
_SIGN = r"[-+(\u2212]?"
_SYMBOL = r"[A-Z]{0,2}[$¢£¥\u20a0-\u20c0%‰°][CF]?|EUR|USD|GBP|CHF|JPY|CAD|AUD|kr\.?|zł|Kč"
_CELL = re.compile(
    rf"{_SIGN}(?P<prefix>{_SYMBOL}|[A-Z]{{3}}(?=\s.*[.,]\d\d$))?\s?{_SIGN}{_NUMBER}"
    rf"(\s?(?P<symbol>{_SYMBOL})|(?P<unit>\s?[^\W\d_]+(/[^\W\d_]+)?\.?))?[-)]?"
)
_MARKER = re.compile(r"\D*|[#<>].*|Err:\d+", re.DOTALL)  # Such as `unknown`, `.` or `#DIV/0!`.


def are_annotated_numbers(spellings: Iterable[str]) -> bool:
    """Return whether distinct cells are numbers, apart from their units and a few null markers.

    Row counts are irrelevant: a null marker may fill most of a column.
    """
    cells = {cell for cell in map(str.strip, spellings) if cell.lower() not in MISSING_SPELLINGS}
    matches = list(filter(None, map(_CELL.fullmatch, cells)))
    words = cells.difference(match[0] for match in matches)
    numbers = {match["number"] for match in matches}
    if len(numbers) <= max(len(words), 1) or any(re.match(r"0\d", text) for text in numbers):
        return False
    has_decimals = any(match["decimals"] for match in matches)
    if not has_decimals and not all(map(_MARKER.fullmatch, words)):
        return False  # Codes such as `V57` beside `250`.
    units = {match["unit"] for match in matches if match["unit"]}
    if has_decimals or all(unit[0].isspace() for unit in units):
        return len(numbers) > 2 * len(units)  # Two values lose nothing as categories.
    return len(units) == 1 and len(numbers) > _MAX_SUFFIXED_CODE_COUNT
