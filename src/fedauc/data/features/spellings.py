"""Decides which cell texts are spellings of one category.

Two texts match if their keys are equal. A key ignores letter case, Unicode compatibility forms,
typographic quotes and dashes, and surrounding space, quotes and sentence punctuation. Signs and a
leading point are significant: `A+` is not `A-`, and `.5` is not `5`. The key of a number has no
padding, trailing zeros, digit groups or exponent: `00742`, `742.00` and `7.42e+2` are `742`.

Any other key maps each character to one character, so an ONNX graph can compute it from a table.
"""

import re
import unicodedata
from collections import Counter
from collections.abc import Mapping, Sequence
from decimal import Decimal
from functools import cache, cached_property, lru_cache

MISSING_CATEGORY = ""
MISSING_SPELLINGS = ("", "na", "n/a", "#n/a", "nan", "null", "none", "\\n", "-", "?")
_MISSING_KEYS = frozenset(MISSING_SPELLINGS) - {"na", "none"}  # Those two can be categories.
TRUE_SPELLINGS = ("true", "t", "yes", "y")
FALSE_SPELLINGS = ("false", "f", "no", "n")
BOOLEAN_DIGITS = dict.fromkeys(TRUE_SPELLINGS, "1") | dict.fromkeys(FALSE_SPELLINGS, "0")
LEADING_CHARACTERS = " \t\r\n\u200b\ufeff'\"\u00ab\u00bb*"
TRAILING_CHARACTERS = LEADING_CHARACTERS + "\0.,;:!\u3001\u3002"
PLAIN_PUNCTUATION = {
    **dict.fromkeys("\u2018\u2019\u02bc", "'"),
    **dict.fromkeys("\u201c\u201d\u201e", '"'),
    **dict.fromkeys("\u2010\u2013\u2014\u2212", "-"),
}
FOLDED_CODE_POINTS = range(0x30000)  # No later character has a case or a compatibility form.
# A comma before exactly three digits separates groups, and any other comma is a decimal mark.
POINT_NUMBER = r"-?(?:\d+|[1-9]\d{0,2}(?:[,' ]\d{3})+)(?:\.\d+)?"
COMMA_NUMBER = r"-?\d+,\d+"
MAX_CODE_DIGITS = 30
_CODE = re.compile(rf"-?\d{{1,{MAX_CODE_DIGITS}}}", re.ASCII)
_NUMBER = re.compile(
    rf"{POINT_NUMBER}|(?P<comma>{COMMA_NUMBER})|-?(?:[1-9](?:\.\d+)?|0)e[+-]0*\d\d?",
    re.ASCII,
)
# Java writes a double from 1e7 on as `1.0082099E7`. Only integers of up to 15 digits match.
JAVA_CODE = "|".join(rf"-?[1-9]\.\d{{1,{exponent}}}E{exponent}" for exponent in range(7, 15))
_JAVA_CODE = re.compile(JAVA_CODE, re.ASCII)
# Most identifiers: an integer, or ASCII that is no number and has nothing to strip. Every kind of
# key of such a text is its lower case.
PLAIN_TEXT = re.compile(
    r"[1-9][0-9]*|(?:[A-Za-z]|[0-9][-0-9Ee]*[A-DF-Za-df-z])(?:[ -~]*[A-Za-z0-9])?"
)


class CategoryMatcher:
    """Finds the category that a text equals, or else the first one that has the text's key."""

    def __init__(self, values: Sequence[object]) -> None:
        self._indexes = {v: index for index, v in enumerate(values) if isinstance(v, str)}
        self._value_count = len(values)

    @cached_property
    def indexes_by_key(self) -> dict[str, int]:
        indexes: dict[str, int] = {}
        # A category such as `None` has priority over that spelling of a missing value.
        for category in sorted(self._indexes, key=lambda text: text == MISSING_CATEGORY):
            for key in list_keys(category):
                indexes.setdefault(key, self._indexes[category])
        # A boolean column is `true` in one file and `1` in the next.
        classes = ("1", *TRUE_SPELLINGS), ("0", *FALSE_SPELLINGS)
        keys = indexes.keys() - set(MISSING_SPELLINGS)
        is_boolean = len(keys) == 2 and all(keys & set(spellings) for spellings in classes)
        if is_boolean and len(self._indexes) == self._value_count:
            for spellings in classes:
                indexes |= dict.fromkeys(spellings, indexes[min(keys & set(spellings))])
        return indexes

    def find_index(self, text: str) -> int:
        """Return -1 if no category matches."""
        index = self._indexes.get(text)
        return self.indexes_by_key.get(compute_key(text), -1) if index is None else index


@lru_cache(maxsize=1 << 16)  # Each batch has most of the merchants again.
def compute_key(text: str) -> str:
    key = fold_text(text)
    if (match := _NUMBER.fullmatch(key)) is None:
        return key
    key = format(Decimal(re.sub("[,' ]", "." if match["comma"] else "", key)), "f")
    return key.rstrip("0").rstrip(".") if "." in key else key


def expand_java_code(text: str) -> str:
    """This is not part of `compute_key`, because stored digests and splits depend on the keys."""
    is_code = "E" in text and _JAVA_CODE.fullmatch(text.strip(" \t\r\n"))
    return str(int(Decimal(text))) if is_code else text


def parse_code(key: str) -> float:
    """Return NaN unless `key` is that of an integer."""
    return float(key) if _CODE.fullmatch(key) else float("nan")


def compute_canonical_key(text: str) -> str:
    """Return one key for the spellings of all lengths, such as `Straße` and `STRASSE`."""
    if PLAIN_TEXT.fullmatch(text):
        return text.lower()
    return compute_key(text if text.isascii() else unicodedata.normalize("NFKC", text.upper()))


def merge_spellings(spelling_counts: Mapping[str, int]) -> Counter[str]:
    """Return the row count of each category, under the spelling that matches most of its rows."""
    # Most identifiers are the only spelling of their key, and need no group.
    keys, spellings = list(map(str.lower, spelling_counts)), list(spelling_counts)
    is_plain = list(map(bool, map(PLAIN_TEXT.fullmatch, spellings)))
    for index, key in enumerate(keys):
        if not is_plain[index] or key in _MISSING_KEYS:
            keys[index], spellings[index] = _compute_group_key(spellings[index])
    merged = dict(zip(keys, zip(spellings, spelling_counts.values(), strict=True), strict=True))
    grouped_keys = merged.keys() & {"na", "none", MISSING_CATEGORY}
    missing_keys = set(grouped_keys)
    if len(merged) < len(keys):
        grouped_keys.update(key for key, count in Counter(keys).items() if count > 1)
    groups = {key: Counter[str]() for key in grouped_keys}
    for key, spelling, count in zip(keys, spellings, spelling_counts.values(), strict=True):
        if key in groups:
            groups[key][spelling] += count
    # R and Python write a missing value as `NA` and `None`. Either is a category (North America)
    # only if the column also spells a missing value in another way.
    if len(missing_keys) == 1 and groups[key := missing_keys.pop()].keys() & {"NA", "None"}:
        del merged[key]
        merged[MISSING_CATEGORY] = MISSING_CATEGORY, groups.pop(key).total()
    merged |= {key: (_select_spelling(group), group.total()) for key, group in groups.items()}
    return Counter(dict(merged.values()))


def _compute_group_key(text: str) -> tuple[str, str]:
    """Also return the spelling under which `text` counts in its group."""
    key = compute_canonical_key(text)
    if key in _MISSING_KEYS:  # Punctuation alone, such as `*`, can be a category.
        return (text, text) if text.strip() and not key else (MISSING_CATEGORY, MISSING_CATEGORY)
    if _NUMBER.fullmatch(key):
        key = fold_text(text) if "." in key else key  # Version 1.10 is not 1.1.
        return key, key if text == text.strip() else text  # ONNX cannot trim a lookup value.
    return key, text


def _select_spelling(counts: dict[str, int]) -> str:
    if len(counts) == 1:
        return next(iter(counts))

    def count_matches(spelling: str) -> tuple[int, int, str]:
        keys = list_keys(spelling)
        match_count = sum(counts[text] for text in counts if compute_key(text) in keys)
        return match_count, counts[spelling], spelling

    return max(sorted(counts, key=lambda text: (-counts[text], text))[:8], key=count_matches)


def list_keys(category: str) -> list[str]:
    """Return the keys of `category` and of its spellings that have other lengths."""
    key = compute_key(category)
    if key == MISSING_CATEGORY:
        return list(MISSING_SPELLINGS) if category == MISSING_CATEGORY else []
    if category.isascii():
        return [key]
    return [
        compute_key(unicodedata.normalize(form, spelling))
        for spelling in (category, category.upper())
        for form in ("NFC", "NFD", "NFKC", "NFKD")
    ]


def fold_text(text: str) -> str:
    folded = text.lower() if text.isascii() else "".join(map(_fold_character, text))
    return folded.lstrip(LEADING_CHARACTERS).rstrip(TRAILING_CHARACTERS)


def _fold_character(character: str) -> str:
    normalized = unicodedata.normalize("NFKC", character)
    character = normalized if len(normalized) == 1 else character
    folded = character.casefold()
    return PLAIN_PUNCTUATION.get(folded, folded) if len(folded) == 1 else character


@cache
def map_folded_characters() -> dict[str, str]:
    """Map each character that `fold_text` changes to its replacement."""
    pairs = ((character, _fold_character(character)) for character in map(chr, FOLDED_CODE_POINTS))
    return {character: folded for character, folded in pairs if folded != character}
