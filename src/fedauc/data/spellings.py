"""Decides which cell texts are spellings of one category.

Two texts match if their keys are equal. A key ignores letter case, Unicode compatibility forms,
typographic quotes and dashes, and surrounding space, quotes and sentence punctuation. Signs and a
leading point are significant: `A+` is not `A-`, and `.5` is not `5`. The key of a number has no
padding, trailing zeros, digit groups or exponent: `00742`, `742.00` and `7.42e+2` are `742`.

ONNX cannot normalize text, but it can match a regular expression. So any other key maps each
character to one character, which lets `build_pattern` accept exactly the texts that have a key.
"""

import re
import unicodedata
from collections import Counter
from collections.abc import Mapping, Sequence
from decimal import Decimal
from functools import cache, cached_property, lru_cache

MISSING_CATEGORY = ""
MISSING_SPELLINGS = ("", "na", "n/a", "#n/a", "nan", "null", "none", "\\n", "-", "?")
TRUE_SPELLINGS = ("true", "t", "yes", "y")
FALSE_SPELLINGS = ("false", "f", "no", "n")
LEADING_CHARACTERS = " \t\r\n\u200b\ufeff'\"\u00ab\u00bb*"
TRAILING_CHARACTERS = LEADING_CHARACTERS + "\0.,;:!\u3001\u3002"
PLAIN_PUNCTUATION = {
    **dict.fromkeys("\u2018\u2019\u02bc", "'"),
    **dict.fromkeys("\u201c\u201d\u201e", '"'),
    **dict.fromkeys("\u2010\u2013\u2014\u2212", "-"),
}
_FOLDED_CODE_POINTS = range(0x30000)  # No later character has a case or a compatibility form.
# A comma before exactly three digits separates groups, and any other comma is a decimal mark.
POINT_NUMBER = r"-?(?:\d+|[1-9]\d{0,2}(?:[,' ]\d{3})+)(?:\.\d+)?"
COMMA_NUMBER = r"-?\d+,\d+"
CODE_NUMBER = r"-?0*\d{1,30}"
_CODE = re.compile(CODE_NUMBER, re.ASCII)
_NUMBER = re.compile(
    rf"{POINT_NUMBER}|(?P<comma>{COMMA_NUMBER})|-?(?:[1-9](?:\.\d+)?|0)e[+-]0*\d\d?",
    re.ASCII,
)
# Java writes a double from 1e7 on as `1.0082099E7`. Only integers of up to 15 digits match.
JAVA_CODE = "|".join(rf"-?[1-9]\.\d{{1,{exponent}}}E{exponent}" for exponent in range(7, 15))
_JAVA_CODE = re.compile(JAVA_CODE, re.ASCII)


class CategoryMatcher:
    """Finds the category that a text equals, or else the first one that has the text's key."""

    def __init__(self, values: Sequence[object]) -> None:
        self._indexes = {v: index for index, v in enumerate(values) if isinstance(v, str)}
        self._value_count = len(values)

    def __contains__(self, text: str) -> bool:
        return text in self._indexes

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


def parse_code(text: str) -> float:
    """Return the integer that `text` spells, or NaN."""
    key = compute_key(text)
    return float(key) if _CODE.fullmatch(key) else float("nan")


def compute_canonical_key(text: str) -> str:
    """Return one key for the spellings of all lengths, such as `Straße` and `STRASSE`."""
    return compute_key(text if text.isascii() else unicodedata.normalize("NFKC", text.upper()))


def merge_spellings(spelling_counts: Mapping[str, int]) -> Counter[str]:
    """Return the row count of each category, under the spelling that matches most of its rows."""
    groups: dict[str, Counter[str]] = {}
    for text, count in spelling_counts.items():
        key, spelling = compute_canonical_key(text), text
        if key in MISSING_SPELLINGS and key not in ("na", "none"):
            # Punctuation alone, such as `*`, can be a category.
            key = spelling = text if text.strip() and not key else MISSING_CATEGORY
        elif _NUMBER.fullmatch(key):
            key = fold_text(text) if "." in key else key  # Version 1.10 is not 1.1.
            spelling = key if text == text.strip() else text  # ONNX cannot trim a lookup value.
        groups.setdefault(key, Counter())[spelling] += count
    # R and Python write a missing value as `NA` and `None`. Either is a category (North America)
    # only if the column also spells a missing value in another way.
    keys = groups.keys() & {"na", "none", MISSING_CATEGORY}
    if len(keys) == 1 and groups[key := keys.pop()].keys() & {"NA", "None"}:
        groups[MISSING_CATEGORY] = Counter({MISSING_CATEGORY: groups.pop(key).total()})
    return Counter({_select_spelling(group): group.total() for group in groups.values()})


def build_pattern(keys: list[str]) -> str:
    """Return an RE2 expression that fully matches the texts whose key is one of `keys`."""
    if not keys:
        return r"[^\s\S]"  # Matches nothing.
    alternatives = "|".join(
        _build_number_pattern(key) if _NUMBER.fullmatch(key) else _build_text_pattern(key)
        for key in keys
    )
    return build_padded_pattern(alternatives)


def build_padded_pattern(pattern: str) -> str:
    """Extend `pattern` by the surrounding characters that a key ignores."""
    leading, trailing = map(_build_character_class, (LEADING_CHARACTERS, TRAILING_CHARACTERS))
    return f"{leading}*(?:{pattern}){trailing}*"


def _select_spelling(counts: Counter[str]) -> str:
    def count_matches(spelling: str) -> tuple[int, int, str]:
        keys = list_keys(spelling)
        match_count = sum(counts[text] for text in counts if compute_key(text) in keys)
        return match_count, counts[spelling], spelling

    candidates = sorted(counts, key=lambda text: (-counts[text], text))[:8]
    return max(candidates, key=count_matches) if len(candidates) > 1 else candidates[0]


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


def _build_number_pattern(key: str) -> str:
    """Mirror `_NUMBER` for one value."""
    build = _build_text_pattern
    zero, point, comma = map(build, "0.,")
    integer, _, fraction = key.removeprefix("-").partition(".")
    groups = [integer[max(end - 3, 0) : end] for end in range(len(integer), 0, -3)][::-1]
    grouped = _build_character_class(",' ").join(map(build, groups))

    def build_fraction(digits: str) -> str:
        return f"{point}{build(digits)}{zero}*" if digits else f"(?:{point}{zero}+)?"

    padding = 3 - len(fraction)  # The count of zeros that would make the comma a group separator.
    paddings = [f"{zero}{{{max(padding + 1, 0)},}}", *(zero * count for count in range(padding))]
    forms = [
        f"(?:{zero}*{build(integer)}|{grouped}){build_fraction(fraction)}",
        f"{zero}*{build(integer)}{comma}{build(fraction)}(?:{'|'.join(paddings)})",
    ]
    if padding >= 0:  # Digit groups cannot start with a zero or with four digits.
        zeros = zero + ("+" if len(groups) == 1 and integer != "0" else "*")
        forms.append(zeros + build(f"{integer},{fraction:0<3}"))
    digits, exponent = (integer + fraction).strip("0"), Decimal(key).adjusted()
    sign = _build_character_class("+" * (exponent >= 0) + "-" * (exponent <= 0))
    if not digits:
        forms.append(f"{build('0e')}{sign}{zero}*{_build_character_class('0123456789')}{{1,2}}")
    elif abs(exponent) < 100:
        mantissa = build(digits[0]) + build_fraction(digits[1:])
        forms.append(f"{mantissa}{build('e')}{sign}{zero}*{build(str(abs(exponent)))}")
    return f"{build('-' * key.startswith('-'))}(?:{'|'.join(forms)})"


def _build_text_pattern(key: str) -> str:
    return "".join(map(_build_character_class, key))


def fold_text(text: str) -> str:
    folded = text.lower() if text.isascii() else "".join(map(_fold_character, text))
    return folded.lstrip(LEADING_CHARACTERS).rstrip(TRAILING_CHARACTERS)


def _fold_character(character: str) -> str:
    normalized = unicodedata.normalize("NFKC", character)
    character = normalized if len(normalized) == 1 else character
    folded = character.casefold()
    return PLAIN_PUNCTUATION.get(folded, folded) if len(folded) == 1 else character


def _build_character_class(folded_characters: str) -> str:
    return f"[{escape_characters(list_sources(folded_characters))}]"


def escape_characters(text: str) -> str:
    """Return a pattern for `text`, or for a character class. RE2 and Python's `re` accept it."""
    return "".join(f"\\x{ord(c):02x}" if c.isascii() else c for c in text)


def list_sources(folded_characters: str) -> str:
    """Return all characters that fold to one of `folded_characters`."""
    sources = invert_folding()
    return "".join(sources.get(folded, folded) for folded in folded_characters)


@cache
def invert_folding() -> dict[str, str]:
    """Map each folded character to all characters that fold to it, unless that is only itself."""
    sources: dict[str, str] = {}
    for character in map(chr, _FOLDED_CODE_POINTS):
        if (folded := _fold_character(character)) != character:
            own_source = folded if _fold_character(folded) == folded else ""
            sources[folded] = sources.get(folded, own_source) + character
    return sources
