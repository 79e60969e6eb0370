"""Reads the characters of texts with standard operators, of which only a regex sees any.

Each bit of each character is one `RegexFullMatch`. So the graph reads a fixed count of positions,
and tells apart only the characters that a spelling of a listed value or of a number can have.
"""

import sys
import unicodedata
from collections.abc import Iterable
from functools import cache

from onnx import TensorProto

from fedauc.client.onnx.graph import GraphBuilder
from fedauc.data.features import spellings
from fedauc.data.features.value_matching import hash_character

MIN_POSITION_COUNT = 40  # A decimal(38) with its sign and point.
_OTHER_CHARACTER = chr(sys.maxunicode)  # A noncharacter, in place of any outside the alphabet.
_NUMBER_CHARACTERS = "0123456789-+e"


class CharacterReader:
    def __init__(self, builder: GraphBuilder, keys: Iterable[str]) -> None:
        """`keys` are the texts whose spellings the graph must read."""
        self._builder = builder
        keys = [_decompose_text(key) for key in (*keys, *spellings.MISSING_SPELLINGS)]
        self._position_count = max(MIN_POSITION_COUNT, *map(len, keys))
        self._alphabet = _list_alphabet(keys)

    def replace_long_texts(self, texts: str) -> str:
        """A text that has more positions between its surrounding characters matches no value."""
        rest = format_class(list_sources(spellings.TRAILING_CHARACTERS), is_negated=True)
        is_long = self._match_position(texts, self._position_count, f".*{rest}")
        replacement = self._builder.add_constant(_OTHER_CHARACTER, object)
        return self._builder.add_node("Where", is_long, replacement, texts)

    def read_characters(self, texts: str) -> str:
        """Return the character hashes after each text's leading characters, padded with spaces."""
        builder, bit_count = self._builder, (len(self._alphabet) + 1).bit_length()
        leading = list_sources(spellings.LEADING_CHARACTERS)
        # Index 0 is an absent character, and the highest index is any other character.
        characters = [" ", *self._alphabet]
        characters += [_OTHER_CHARACTER] * ((1 << bit_count) - len(characters))
        bits = []
        for bit in range(bit_count):
            excluded = [c for index, c in enumerate(self._alphabet, 1) if not index >> bit & 1]
            first, later = (
                format_class(x, is_negated=True) for x in (excluded + leading, excluded)
            )
            for position in range(self._position_count):
                bits.append(self._match_position(texts, position, later if position else first))
        apply = builder.apply_operator
        matrix = builder.add_cast(apply("Concat", *bits, axis=0), TensorProto.INT64)
        matrix = apply(
            "Reshape", matrix, builder.add_integers([bit_count, self._position_count, -1])
        )
        matrix = apply("Mul", matrix, builder.add_integers([[[1 << i]] for i in range(bit_count)]))
        indexes = apply("ReduceSum", matrix, builder.add_integers([0]), keepdims=0)
        hashes = builder.add_integers(list(map(hash_character, characters)))
        return apply("Gather", hashes, apply("Transpose", indexes, perm=[1, 0]))

    def _match_position(self, texts: str, position: int, pattern: str) -> str:
        leading = list_sources(spellings.LEADING_CHARACTERS)
        skipped = format_class(leading, is_negated=True) + "." * (position - 1) if position else ""
        pattern = f"(?s){format_class(leading)}*{skipped}{pattern}.*"
        return self._builder.add_node("RegexFullMatch", texts, pattern=pattern)


@cache
def list_sources(folded: str) -> list[str]:
    """Return the characters of `folded`, and those that `fold_text` replaces by one of them."""
    folding = spellings.map_folded_characters()
    return [*folded, *(source for source in folding if folding[source] in folded)]


def format_class(characters: Iterable[str], is_negated: bool = False) -> str:
    """Both RE2 and the `re` module, which ONNX's reference evaluator uses, can read the result."""
    items = (rf"\x{ord(c):02x}" if c.isascii() and not c.isalnum() else c for c in characters)
    return "[" + "^" * is_negated + "".join(items) + "]"


def _list_alphabet(decomposed_keys: list[str]) -> list[str]:
    text = " ".join([*decomposed_keys, _NUMBER_CHARACTERS, spellings.TRAILING_CHARACTERS])
    known = set(text)
    return sorted(
        known.union(
            character
            for character, parts in _map_decompositions().items()
            # A few Hangul letters would admit thousands of syllables.
            if (parts in text if "\uac00" <= character <= "\ud7a3" else known.issuperset(parts))
        )
    )


def _decompose_text(text: str) -> str:
    text = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", text).casefold())
    return text.translate(str.maketrans(spellings.PLAIN_PUNCTUATION))


@cache
def _map_decompositions() -> dict[str, str]:
    pairs = ((c, _decompose_text(c)) for c in map(chr, spellings.FOLDED_CODE_POINTS))
    return {character: parts for character, parts in pairs if parts != character}
