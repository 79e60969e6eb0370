"""Matches a cell to a value of a categorical feature.

Invariant: a cell that is not exactly a listed text is matched only by the hash of its key, which
`client/onnx/hashes.py` and `encoding/text_matching.py` compute from the same character tables.

A spec goes to every member, and a rare value may name a person. So a spec lists only frequent
values, and the hash assigns all others to buckets. See journal/decisions/rare-values.md.

Stored models depend on `ValueMatcher.hash_text`.
"""

import operator
import re
import unicodedata
from collections.abc import Sequence
from functools import cache, cached_property, lru_cache
from typing import Literal, NamedTuple

import mmh3

from fedauc.data.features.spellings import (
    MISSING_SPELLINGS,
    CategoryMatcher,
    compute_key,
    expand_java_code,
    fold_text,
    parse_code,
)

MAX_SHARP_S_COUNT = 4
HASH_MODULUS = 2**31 - 1
# A digit's hash is also a factor of seed 0, so with those factors `120` and `201` have one sum.
POSITION_FACTORS, HIGH_POSITION_FACTORS = (
    tuple(mmh3.hash(str(index), seed, signed=False) % HASH_MODULUS for index in range(256))
    for seed in (0, 1)
)
# A long hash has the second sum in these high bits. They select no bucket, and fit in a float64.
HIGH_HASH_UNIT, HIGH_HASH_MODULUS = 2**31, 2**22
_SMALL_NUMBER = re.compile(r"-?0\.0000\d+", re.ASCII)

# A listed text, or a digest: the lowest bits of a rare value's hash, after a leading 1. Only
# releases 0.3 and 0.4 created digests, and warm starts inherit them.
Value = str | int
KeyForm = Literal["NFC", "NFKC", "NFKD"]


class KeyRules(NamedTuple):
    """A fitted feature has each flag unless it descends from a release that lacked the rule."""

    expands_java_codes: bool = True
    folds_sharp_s: bool = True
    form: KeyForm = "NFC"  # With NFC, compatibility forms match only if they have equal lengths.
    has_long_hashes: bool = False


class ValueMatcher:
    """Its indexes are those of `values`, followed by one per bucket."""

    def __init__(self, values: Sequence[Value], bucket_count: int, rules: KeyRules) -> None:
        self.values, self.bucket_count, self.rules = values, bucket_count, rules
        self.indexes_by_text = {v: index for index, v in enumerate(values) if isinstance(v, str)}
        self.indexes_by_digest = {v: index for index, v in enumerate(values) if isinstance(v, int)}
        if rules.has_long_hashes:
            self._redirect_aliases()
        # In matching order: the longest digest wins.
        moduli = {1 << digest.bit_length() >> 1 for digest in self.indexes_by_digest}
        self.digest_moduli = sorted(moduli - {0}, reverse=True)

    def _redirect_aliases(self) -> None:
        """Release 0.6.0 could list an integer after another spelling. Its input is unused."""
        first_indexes: dict[str, int] = {}
        for text, index in self.indexes_by_text.items():
            first_index = first_indexes.setdefault(self.compute_hashed_key(text), index)
            if text.removeprefix("-").isdecimal() and text == self.compute_hashed_key(text):
                self.indexes_by_text[text] = first_index

    @cached_property
    def indexes_by_hash(self) -> dict[int, int]:
        """The spellings of the listed values. A missing value that is not listed maps to -1."""
        keys = CategoryMatcher(self.values).indexes_by_key
        # Python and pandas write a number below 0.0001 with an exponent.
        texts = {repr(float(k)): index for k, index in keys.items() if _SMALL_NUMBER.fullmatch(k)}
        texts = keys | self.indexes_by_text | texts
        pairs = [(_hash_key(key, self.rules), index) for key, index in keys.items()]
        pairs += [(self.hash_text(text), index) for text, index in texts.items() if fold_text(text)]
        pairs += [(_hash_key(key, self.rules), -1) for key in MISSING_SPELLINGS]
        return dict(reversed(pairs))

    def hash_text(self, text: str) -> int:
        return _hash_text(text, self.rules)

    def compute_hashed_key(self, text: str) -> str:
        """Different keys can have one hash: `120` and `201` do, unless the hash is long."""
        return _compute_hashed_key(text, self.rules)

    def parse_code(self, text: str) -> float:
        """Return the integer that `text` spells, or NaN."""
        return parse_code(_compute_hashed_key(text, self.rules._replace(form="NFC")))

    def find_index(self, value: Value) -> int:
        """Return -1 if `value` matches none of `values`, and has no bucket."""
        if isinstance(value, int):
            return self.indexes_by_digest.get(value, -1)
        if (index := self.indexes_by_text.get(value)) is not None:
            return index
        text_hash = self.hash_text(value)
        if (index := self.indexes_by_hash.get(text_hash)) is not None:
            return index
        for modulus in self.digest_moduli:
            if (index := self.indexes_by_digest.get(modulus + text_hash % modulus)) is not None:
                return index
        return len(self.values) + text_hash % self.bucket_count if self.bucket_count else -1

    def find_value(self, value: Value) -> Value | None:
        index = self.find_index(value)
        return self.values[index] if 0 <= index < len(self.values) else None

    def is_listed(self, text: str) -> bool:
        """Return whether `text` spells a value that the spec has as text."""
        return (
            text in self.indexes_by_text or self.indexes_by_hash.get(self.hash_text(text), -1) >= 0
        )

    def find_bucket(self, value: Value) -> int | None:
        """A listed text keeps its bucket, so listing a text changes no score."""
        if isinstance(value, int) or not self.bucket_count or fold_text(value) in MISSING_SPELLINGS:
            return None
        return self.hash_text(value) % self.bucket_count


@cache
def hash_character(character: str) -> int:
    return mmh3.hash(character, signed=False)


@lru_cache(maxsize=1 << 16)  # Each batch has most of the merchants again.
def _hash_text(text: str, rules: KeyRules) -> int:
    return _hash_key(_compute_hashed_key(text, rules), rules)


def _hash_key(key: str, rules: KeyRules) -> int:
    codes = list(map(hash_character, key[: len(POSITION_FACTORS)]))
    key_hash: int = sum(map(operator.mul, codes, POSITION_FACTORS)) % HASH_MODULUS
    if rules.has_long_hashes:
        high_hash = sum(map(operator.mul, codes, HIGH_POSITION_FACTORS)) % HASH_MODULUS
        key_hash += high_hash % HIGH_HASH_MODULUS * HIGH_HASH_UNIT
    return key_hash


def normalize_text(text: str, form: KeyForm) -> str:
    text = unicodedata.normalize(form, text)
    return text if form == "NFC" else text.replace("\u1e9e", "ß")


def _fold_form(text: str, form: KeyForm, rules: KeyRules) -> str:
    text = normalize_text(text, form)
    return fold_text(text.replace("ß", "ss", MAX_SHARP_S_COUNT) if rules.folds_sharp_s else text)


def _compute_hashed_key(text: str, rules: KeyRules) -> str:
    if rules.expands_java_codes:
        text = expand_java_code(text)
    key = _fold_form(text, "NFC", rules)
    if rules.form != "NFC" and not key.isascii():
        return _fold_form(text, rules.form, rules)  # An ONNX graph reads no number in `½`.
    # `3E-07` is an alphanumeric code, and `3E+07` and `0E-10` are numbers.
    number_key = compute_key(key)
    return number_key if "e-" not in key or number_key == "0" else key
