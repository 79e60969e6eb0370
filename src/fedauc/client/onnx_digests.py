"""Matches hidden values in an ONNX graph, as `data/value_digests.py` does.

Standard ONNX cannot read the characters of a string, so this uses two of ONNX Runtime's operators.
"""

import unicodedata
from functools import cache

import numpy as np
from onnx import TensorProto

from fedauc.client.onnx_graph import RUNTIME_DOMAIN, GraphBuilder
from fedauc.data import spellings
from fedauc.data.value_digests import (
    HASH_MODULUS,
    POSITION_FACTORS,
    hash_character,
    list_bit_counts,
)

_MAX_MARK_COUNT = 3  # In the canonical decomposition of one character.
_PAIR_FACTOR = 1 << 30  # Combines two 32-bit character hashes into an int64.


def add_value_hashes(builder: GraphBuilder, columns: list[str]) -> dict[str, str]:
    """Return `hash_value` of each column's cells, with -1 for a missing value."""
    add_node, add_integers = builder.add_node, builder.add_integers
    # The added cell keeps both dimensions of the character matrix above 0.
    texts = add_node("Concat", *columns, builder.add_constant(["?"], object), axis=0)
    characters = _CharacterMatrix(builder, texts)
    codes, is_in_key = characters.compute_keys()
    positions = characters.count_preceding(is_in_key)
    positions = add_node("Mul", positions, builder.add_cast(is_in_key, TensorProto.INT32))
    last_position = builder.add_constant(len(POSITION_FACTORS) + 1, np.int32)
    positions = add_node("Min", positions, last_position)
    factors = add_node("Gather", add_integers([0, *POSITION_FACTORS, 0]), positions)
    terms = add_node("Mod", add_node("Mul", codes, factors), add_integers(HASH_MODULUS))
    hashes = add_node("ReduceSum", terms, add_integers([1]), keepdims=0)
    hashes = add_node("Mod", hashes, add_integers(HASH_MODULUS))
    pattern = spellings.build_pattern(list(spellings.MISSING_SPELLINGS))
    is_missing = add_node("RegexFullMatch", texts, pattern=pattern)
    hashes = add_node("Where", is_missing, add_integers(-1), hashes)
    hashes = add_node("Slice", hashes, add_integers([0]), add_integers([-1]))
    hashes = add_node("Reshape", hashes, add_integers([len(columns), -1]))
    return {name: add_node("Gather", hashes, add_integers(i)) for i, name in enumerate(columns)}


def add_digest_indexes(
    builder: GraphBuilder, indexes: str, hashes: str, indexes_by_digest: dict[int, int]
) -> str:
    """Replace each -1 in `indexes` by the index of the longest digest that matches."""
    matches = indexes
    for bit_count in list_bit_counts(indexes_by_digest):
        modulus = builder.add_integers(1 << bit_count)
        digests = builder.add_node("Add", builder.add_node("Mod", hashes, modulus), modulus)
        matches = builder.replace_negative(
            matches, builder.map_integers(digests, indexes_by_digest)
        )
    is_missing = builder.add_node("Less", hashes, builder.add_integers(0))
    return builder.add_node("Where", is_missing, indexes, matches)


@cache
def _map_compositions(mark_count: int) -> dict[int, int]:
    """Map pairs of hashes to the hash of the character with `mark_count` marks that they form."""
    compositions = {}
    for character in map(chr, range(0x20000)):
        parts = unicodedata.normalize("NFD", character)
        if len(parts) == 1 + mark_count and unicodedata.is_normalized("NFC", character):
            base = unicodedata.normalize("NFC", parts[:-1])
            pair = hash_character(base) * _PAIR_FACTOR + hash_character(parts[-1])
            compositions[pair] = hash_character(character)
    return compositions


def _compose_characters(builder: GraphBuilder, codes: str) -> tuple[str, str]:
    """Compose characters with the marks that follow them. Also return the mask of those marks."""
    add_node, add_integers = builder.add_node, builder.add_integers

    def shift_left(matrix: str, offset: int) -> str:
        padded = add_node("Pad", matrix, add_integers([0, max(-offset, 0), 0, max(offset, 0)]))
        bounds = (offset, 1 << 62) if offset > 0 else (0, offset)
        return add_node("Slice", padded, *(add_integers([value]) for value in (*bounds, 1)))

    composed = result = codes
    absorbed = []
    for offset in range(1, _MAX_MARK_COUNT + 1):
        pairs = add_node("Mul", composed, add_integers(_PAIR_FACTOR))
        pairs = add_node("Add", pairs, shift_left(codes, offset))
        composed = builder.map_integers(pairs, _map_compositions(offset))
        result = builder.replace_negative(composed, result)
        is_composed = add_node("GreaterOrEqual", composed, add_integers(0))
        absorbed.append(shift_left(builder.add_cast(is_composed), -offset))
    return result, builder.add_cast(add_node("Sum", *absorbed), TensorProto.BOOL)


class _CharacterMatrix:
    """The hashes of the folded characters: one row per text, padded with spaces."""

    def __init__(self, builder: GraphBuilder, texts: str) -> None:
        self._builder, self._add_node = builder, builder.add_node
        self._texts = builder.add_node("Unsqueeze", texts, builder.add_integers([1]))
        characters = builder.add_node(
            "Tokenizer",
            texts,
            domain=RUNTIME_DOMAIN,
            separators=[""],
            mark=0,
            mincharnum=1,
            pad_value=" ",
        )
        codes = builder.add_node("MurmurHash3", characters, domain=RUNTIME_DOMAIN, positive=1)
        codes = builder.add_cast(codes, TensorProto.INT64)
        codes, self._is_absorbed = _compose_characters(builder, codes)
        folding = {
            hash_character(source): hash_character(folded)
            for folded, sources in spellings.invert_folding().items()
            for source in sources
        }
        self._codes = builder.replace_negative(builder.map_integers(codes, folding), codes)

    def compute_keys(self) -> tuple[str, str]:
        """Return character hashes, and the mask of those that form `compute_key` of the text."""
        add_node = self._add_node
        has_point = self._match_texts(spellings.POINT_NUMBER)
        is_number = add_node("Or", has_point, self._match_texts(spellings.COMMA_NUMBER))
        is_point = add_node("And", has_point, self._match_characters("."))
        has_comma = add_node("Xor", is_number, has_point)
        is_mark = add_node("Or", is_point, add_node("And", has_comma, self._match_characters(",")))
        is_in_number = add_node("And", is_number, self._mask_number_keys(is_mark))
        is_in_text = add_node("And", add_node("Not", is_number), self._mask_text_keys())
        point = self._builder.add_integers(hash_character("."))
        codes = add_node("Where", is_mark, point, self._codes)
        return codes, add_node("Or", is_in_number, is_in_text)

    def count_preceding(self, mask: str, is_reversed: bool = False) -> str:
        """Count the marked characters from the start (or the end) of the text, inclusively."""
        counts, axis = (
            self._builder.add_cast(mask, TensorProto.INT32),
            self._builder.add_integers(1),
        )
        return self._add_node("CumSum", counts, axis, reverse=int(is_reversed))

    def _extend_mask(self, mask: str, is_reversed: bool = False) -> str:
        """Mark everything from the first marked character on, or up to the last one."""
        return self._builder.add_cast(self.count_preceding(mask, is_reversed), TensorProto.BOOL)

    def _mask_text_keys(self) -> str:
        starts, ends = (
            self._add_node("Not", self._match_characters(padding))
            for padding in (spellings.LEADING_CHARACTERS, spellings.TRAILING_CHARACTERS)
        )
        ends = self._extend_mask(ends, is_reversed=True)
        is_inside = self._add_node("And", self._extend_mask(starts), ends)
        return self._add_node("And", is_inside, self._add_node("Not", self._is_absorbed))

    def _mask_number_keys(self, is_mark: str) -> str:
        """Keep the sign, the integer without leading zeros, the fraction without trailing ones."""
        add_node = self._add_node
        is_nonzero, is_fraction = self._match_characters("123456789"), self._extend_mask(is_mark)
        is_digit = add_node("Or", is_nonzero, self._match_characters("0"))
        is_integer = add_node("And", is_digit, add_node("Not", is_fraction))
        remaining_counts = self.count_preceding(is_integer, is_reversed=True)
        is_last = add_node("Equal", remaining_counts, self._builder.add_constant(1, np.int32))
        is_significant = add_node("Or", is_last, self._extend_mask(is_nonzero))
        is_integer = add_node("And", is_integer, is_significant)
        is_fraction = add_node("And", is_fraction, self._extend_mask(is_nonzero, is_reversed=True))
        return add_node("Or", self._match_characters("-"), add_node("Or", is_integer, is_fraction))

    def _match_texts(self, pattern: str) -> str:
        pattern = spellings.build_padded_pattern(pattern)
        return self._add_node("RegexFullMatch", self._texts, pattern=pattern)

    def _match_characters(self, characters: str) -> str:
        marks = self._builder.map_integers(
            self._codes, dict.fromkeys(map(hash_character, characters), 1)
        )
        return self._add_node("Equal", marks, self._builder.add_integers(1))
