"""Short digests that replace rare text values in a feature spec.

A spec goes to every member, and a rare value may name a person. A full hash would not hide it,
because anyone can hash a list of names. So a column's digests are only long enough that about one
in `CHANCE_MATCH_RATIO` of all texts matches one of them. See journal/hidden-values.md.

Stored models depend on `hash_value`, and `client/onnx_digests.py` builds it as a graph.
"""

import operator
import unicodedata
from collections import Counter
from collections.abc import Collection, Sequence
from functools import cache, lru_cache

import mmh3

from fedauc.data.spellings import (
    MISSING_SPELLINGS,
    CategoryMatcher,
    compute_key,
    expand_java_code,
    fold_text,
)

CHANCE_MATCH_RATIO = 64
MAX_SHARP_S_COUNT = 4  # An ONNX graph needs nodes for each one that it replaces in a text.
HASH_MODULUS = 2**31 - 1
POSITION_FACTORS = tuple(mmh3.hash(str(index), signed=False) % HASH_MODULUS for index in range(256))

Value = str | int  # A listed text, or the digest of a hidden one.


class ValueMatcher:
    """Finds the listed value that a text spells, or else the hidden one with its digest."""

    def __init__(
        self, values: Sequence[Value], has_long_codes: bool = False, folds_sharp_s: bool = False
    ) -> None:
        self._folds_sharp_s = folds_sharp_s
        self.listed = CategoryMatcher(values)
        self.indexes_by_digest = {v: index for index, v in enumerate(values) if isinstance(v, int)}
        self._bit_counts = list_bit_counts(self.indexes_by_digest)
        # A spec of an earlier release may hold `1.0082099E7` as text, or as that text's digest.
        self.expands_java_codes = has_long_codes or all(
            isinstance(value, str) and expand_java_code(value) == value for value in values
        )

    def expand_code(self, text: str) -> str:
        return expand_java_code(text) if self.expands_java_codes else text

    def find_index(self, text: str) -> int:
        """Return -1 if no value matches."""
        text = self.expand_code(text)
        index = self.listed.find_index(text)
        if index < 0 and self._bit_counts and (digest := self.find_digest(text)):
            return self.indexes_by_digest[digest]
        return index

    def find_digest(self, value: Value) -> int | None:
        """Return the digest that matches a text, or every text of an equal or longer digest."""
        if isinstance(value, int):
            value_hash, max_bit_count = value, value.bit_length() - 1
        elif (text_hash := hash_value(value, self._folds_sharp_s)) is not None:
            value_hash, max_bit_count = text_hash, max(self._bit_counts, default=0)
        else:
            return None
        digests = (truncate_hash(value_hash, n) for n in self._bit_counts if n <= max_bit_count)
        return next((digest for digest in digests if digest in self.indexes_by_digest), None)


@cache
def hash_character(character: str) -> int:
    return mmh3.hash(character, signed=False)


@lru_cache(maxsize=1 << 16)  # Each batch has most of the merchants again.
def hash_value(text: str, folds_sharp_s: bool = False) -> int | None:
    """Return a hash of the text's key, or None for a missing value."""
    if folds_sharp_s:
        text = text.replace("ß", "ss", MAX_SHARP_S_COUNT)
    key = fold_text(unicodedata.normalize("NFC", text))
    if key in MISSING_SPELLINGS:
        return None
    # `3E07` is an alphanumeric code, and `3E+07` and `0E-10` are numbers.
    if "e" not in key or "e+" in key or compute_key(key) == "0":
        key = compute_key(key)
    return int(sum(map(operator.mul, map(hash_character, key), POSITION_FACTORS))) % HASH_MODULUS


def truncate_hash(value_hash: int, bit_count: int) -> int:
    """Return a digest: the hash's lowest `bit_count` bits, after a leading 1."""
    return value_hash % (1 << bit_count) + (1 << bit_count)


def list_bit_counts(digests: Collection[int]) -> list[int]:
    """Return the digests' lengths in matching order: the longest match wins."""
    return sorted({digest.bit_length() - 1 for digest in digests}, reverse=True)


def assign_digests(
    new_hashes: set[int], known_hashes: set[int], used_digests: Collection[int]
) -> dict[int, int]:
    """Give each of `new_hashes` an unused digest that no other of `known_hashes` matches."""
    digests: dict[int, int] = {}
    bit_count = (CHANCE_MATCH_RATIO * (len(new_hashes) + len(used_digests)) - 1).bit_length()
    while pending_hashes := new_hashes - digests.keys():
        match_counts = Counter(truncate_hash(h, bit_count) for h in new_hashes | known_hashes)
        for value_hash in pending_hashes:
            digest = truncate_hash(value_hash, bit_count)
            if match_counts[digest] == 1 and digest not in used_digests:
                digests[value_hash] = digest
        bit_count += 1
    return digests
