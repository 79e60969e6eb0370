"""Applies a `ValueMatcher` to an array of texts.

Invariant: the result equals `ValueMatcher.find_index` of each text. Only a text that does not match
`PLAIN_TEXT` becomes a Python object, so threads can match at the same time.
"""

from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedauc.data.features.spellings import PLAIN_TEXT
from fedauc.data.features.value_matching import (
    HASH_MODULUS,
    HIGH_HASH_MODULUS,
    HIGH_HASH_UNIT,
    HIGH_POSITION_FACTORS,
    POSITION_FACTORS,
    ValueMatcher,
    hash_character,
)

MIN_VECTOR_LENGTH = 256  # Fewer texts do not repay the calls of Arrow and NumPy.


class _MatcherArrays(NamedTuple):
    """The keys and values of `indexes_by_text` and of `indexes_by_hash`."""

    texts: pa.Array
    text_indexes: NDArray[np.intp]
    hashes: NDArray[np.int64]  # Ascending, and not empty.
    hash_indexes: NDArray[np.intp]


def find_indexes(matcher: ValueMatcher, texts: pa.Array) -> NDArray[np.intp]:
    """`texts` has the type `string`, and no nulls."""
    if len(texts) < MIN_VECTOR_LENGTH:
        return np.fromiter(map(matcher.find_index, texts.to_pylist()), np.intp, len(texts))
    is_plain, hashes = mark_plain_texts(texts), np.empty(len(texts), np.int64)
    hashes[is_plain] = _hash_plain_texts(texts.filter(is_plain), matcher.rules.has_long_hashes)
    hashes[~is_plain] = list(map(matcher.hash_text, texts.filter(~is_plain).to_pylist()))
    indexes = np.full(len(texts), -1, np.intp)  # Each later match has priority.
    if matcher.bucket_count:
        indexes[:] = len(matcher.values) + hashes % matcher.bucket_count
    for modulus in reversed(matcher.digest_moduli):
        digests = (modulus + text_hash % modulus for text_hash in hashes.tolist())
        indexes[:] = list(map(matcher.indexes_by_digest.get, digests, indexes.tolist()))
    listed = _create_arrays(matcher)
    positions = listed.hashes[:-1].searchsorted(hashes)
    np.copyto(indexes, listed.hash_indexes[positions], where=listed.hashes[positions] == hashes)
    matches = pc.index_in(texts, listed.texts)
    indexes[np.asarray(matches.is_valid())] = listed.text_indexes[matches.drop_null().to_numpy()]
    return indexes


def mark_plain_texts(texts: pa.Array) -> NDArray[np.bool_]:
    return np.asarray(pc.match_substring_regex(texts, f"^(?:{PLAIN_TEXT.pattern})$"))


@lru_cache(maxsize=256)
def _create_arrays(matcher: ValueMatcher) -> _MatcherArrays:
    hashes, hash_indexes = np.array(sorted(matcher.indexes_by_hash.items())).T.copy()
    texts, text_indexes = list(matcher.indexes_by_text), list(matcher.indexes_by_text.values())
    return _MatcherArrays(
        pa.array(texts, pa.string()), np.array(text_indexes, np.intp), hashes, hash_indexes
    )


def _hash_plain_texts(texts: pa.Array, is_long: bool) -> NDArray[np.int64]:
    """Return `ValueMatcher.hash_text` of each of `texts`, which match `PLAIN_TEXT`."""
    if not len(texts):
        return np.empty(0, np.int64)
    _, offset_buffer, data = texts.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(texts) + 1, 4 * texts.offset)
    characters = np.frombuffer(data, np.uint8)[offsets[0] : offsets[-1]]
    starts = offsets[:-1] - offsets[0]
    cells = np.arange(len(characters), dtype=np.int32) - starts.repeat(np.diff(offsets))
    np.minimum(cells, len(POSITION_FACTORS), out=cells)
    cells <<= 7
    cells += characters

    def sum_terms(factors: tuple[int, ...]) -> NDArray[np.int64]:
        return np.add.reduceat(_compute_ascii_terms(factors).take(cells), starts) % HASH_MODULUS

    hashes = sum_terms(POSITION_FACTORS)
    if is_long:
        hashes += sum_terms(HIGH_POSITION_FACTORS) % HIGH_HASH_MODULUS * HIGH_HASH_UNIT
    return hashes


@cache
def _compute_ascii_terms(factors: tuple[int, ...]) -> NDArray[np.int64]:
    """Return [position, character]. The last position stands for all that have no factor."""
    codes = [hash_character(chr(code).lower()) for code in range(128)]
    return np.outer([*factors, 0], codes) % HASH_MODULUS
