"""Computes `ValueMatcher.hash_text` and `parse_code` in an ONNX graph.

Two of ONNX Runtime's operators read the characters of a text, or else `characters.py` does.
Texts become a matrix of character hashes, with one row per text, padded with spaces. Each
matrix has texts of similar lengths, so that memory follows the sum of the lengths.
"""

import re
from collections.abc import Callable

import numpy as np
from onnx import TensorProto

from fedauc.client.onnx.characters import CharacterReader, format_class, list_sources
from fedauc.client.onnx.graph import RUNTIME_DOMAIN, GraphBuilder
from fedauc.client.onnx.normalization import add_normalization
from fedauc.data.features import spellings
from fedauc.data.features.value_matching import (
    HASH_MODULUS,
    HIGH_HASH_MODULUS,
    HIGH_HASH_UNIT,
    HIGH_POSITION_FACTORS,
    MAX_SHARP_S_COUNT,
    POSITION_FACTORS,
    KeyForm,
    KeyRules,
    hash_character,
)

_EXPONENT_NUMBER = r"-?(?:[123456789](?:\.\d+)?|0)e\+0*\d\d?|0e-0*\d\d?"
_MAX_GROUP_LENGTHS = 48, 192, 768  # A longer text is a group of its own.
# By position from 1. Any other position has 0.
_FACTORS, _HIGH_FACTORS = (np.array([0, *x, 0]) for x in (POSITION_FACTORS, HIGH_POSITION_FACTORS))

_HashFunction = Callable[[np.ndarray], str]  # Adds the nodes of the sums for a table of factors.


def add_hashes(builder: GraphBuilder, texts: str, rules: KeyRules) -> tuple[str, str]:
    """Return the int64 hash and the float32 code of each of `texts`, which starts with `?`."""
    apply, groups = builder.apply_operator, _group_texts(builder, texts)
    size = apply("Shape", texts)
    positions = apply("Range", 0, apply("Squeeze", size), 1)

    def add_group(hashes: str, codes: str, group: str) -> list[str]:
        indexes = apply("Compress", positions, apply("Equal", groups, group), axis=0)
        group_texts = apply("Gather", texts, indexes)
        results = _hash_group(builder, group_texts, _read_characters(builder, group_texts), rules)
        return [
            apply("ScatterElements", state, indexes, builder.add_cast(result, TensorProto.DOUBLE))
            for state, result in zip((hashes, codes), results, strict=True)
        ]

    zeros = apply("Expand", builder.add_constant(0.0), size)
    hashes, codes = builder.fold_values(add_group, [zeros, zeros], apply("Unique", groups))
    return builder.add_cast(hashes, TensorProto.INT64), builder.add_cast(codes)


def add_standard_hashes(
    builder: GraphBuilder, texts: str, rules: KeyRules, reader: CharacterReader
) -> tuple[str, str]:
    """Return what `add_hashes` does for the texts that `reader` can read."""
    texts, _, sources = builder.add_outputs("Unique", [texts], 3)
    texts = reader.replace_long_texts(texts)
    hashes, codes = _hash_group(builder, texts, reader.read_characters(texts), rules)
    codes = builder.add_cast(codes)
    return builder.add_node("Gather", hashes, sources), builder.add_node("Gather", codes, sources)


def _read_characters(builder: GraphBuilder, texts: str) -> str:
    options = {"separators": [""], "mark": 0, "mincharnum": 1, "pad_value": " "}
    characters = builder.add_node("Tokenizer", texts, domain=RUNTIME_DOMAIN, **options)
    codes = builder.add_node("MurmurHash3", characters, domain=RUNTIME_DOMAIN, positive=1)
    return builder.add_cast(codes, TensorProto.INT64)


def _group_texts(builder: GraphBuilder, texts: str) -> str:
    """Return an int64 ID of each text's group."""
    apply = builder.apply_operator
    matches = (
        builder.add_node("RegexFullMatch", texts, pattern=f"(?s).{{0,{length}}}")
        for length in _MAX_GROUP_LENGTHS
    )
    *others, is_longest = (builder.add_cast(apply("Not", m), TensorProto.INT64) for m in matches)
    groups = apply("Mul", apply("CumSum", is_longest, 0), is_longest)
    for is_longer in others:
        groups = apply("Add", groups, is_longer)
    return groups


def _hash_group(builder: GraphBuilder, texts: str, matrix: str, rules: KeyRules) -> tuple[str, str]:
    characters = _CharacterMatrix(builder, texts, matrix, rules.form)
    is_number, hash_numbers, codes = characters.read_numbers(rules)
    apply, hash_texts = builder.apply_operator, characters.read_texts(rules)

    def add_sums(table: np.ndarray) -> str:
        sums = apply("Where", is_number, hash_numbers(table), hash_texts(table))
        return apply("Mod", sums, HASH_MODULUS)

    hashes = add_sums(_FACTORS)
    if rules.has_long_hashes:
        high_hashes = apply("Mod", add_sums(_HIGH_FACTORS), HIGH_HASH_MODULUS)
        hashes = apply("Add", hashes, apply("Mul", high_hashes, HIGH_HASH_UNIT))
    shape = builder.add_integers([-1])
    return builder.add_node("Reshape", hashes, shape), builder.add_node("Reshape", codes, shape)


class _CharacterMatrix:
    """A value per text is a matrix of one column."""

    def __init__(self, builder: GraphBuilder, texts: str, codes: str, form: KeyForm) -> None:
        self._builder, self._apply_operator = builder, builder.apply_operator
        self._texts = builder.add_node("Unsqueeze", texts, builder.add_integers([1]))
        codes = add_normalization(builder, codes, form)
        self._unfolded_codes = codes
        folding = {
            hash_character(source): hash_character(folded)
            for source, folded in spellings.map_folded_characters().items()
        }
        self._codes = builder.replace_negative(builder.map_integers(codes, folding), codes)

    def read_texts(self, rules: KeyRules) -> _HashFunction:
        """Hash each text without its surrounding characters, as if it were no number."""
        apply, codes = self._apply_operator, self._codes
        starts = self._map_characters(dict.fromkeys(spellings.LEADING_CHARACTERS, 0), 1)
        ends = self._map_characters(dict.fromkeys(spellings.TRAILING_CHARACTERS, 0), 1)
        widths = apply(
            "Min",
            self._sum_preceding(starts),
            self._sum_preceding(ends, is_reversed=True),
            1,
        )
        # `ß` takes two positions, which both hold `s`.
        is_doubled = self._cast_to_integers(
            apply("Equal", self._unfolded_codes, hash_character("ß"))
        )
        limit = MAX_SHARP_S_COUNT * rules.folds_sharp_s
        is_over_limit = apply("Greater", self._sum_preceding(is_doubled), limit)
        is_doubled = apply("Where", is_over_limit, 0, is_doubled)
        changes = apply("Mul", is_doubled, hash_character("s") - hash_character("ß"))
        positions = self._sum_preceding(apply("Add", widths, is_doubled))
        added_positions = apply("Mul", apply("Sub", positions, 1), is_doubled)
        positions, codes = apply("Mul", positions, widths), apply("Add", codes, changes)

        def hash_texts(table: np.ndarray) -> str:
            factors = (self._gather_factors(item, table) for item in (positions, added_positions))
            return self._reduce_rows("Sum", self._multiply_hashes(codes, apply("Add", *factors)))

        return hash_texts

    def read_numbers(self, rules: KeyRules) -> tuple[str, _HashFunction, str]:
        """Return whether each text is a number, and then its hash and its code.

        The key of a number follows from its sign and the decimal power of each nonzero digit.
        """
        apply, builder = self._apply_operator, self._builder
        has_point = self._match_texts(
            _build_raw_pattern(f"{spellings.POINT_NUMBER}|{_EXPONENT_NUMBER}")
            + rf"|[ \t\r\n]*(?:{spellings.JAVA_CODE})[ \t\r\n]*" * rules.expands_java_codes
        )
        has_comma = self._match_texts(_build_raw_pattern(spellings.COMMA_NUMBER))
        is_number = apply("Or", has_point, has_comma)
        sign_widths, digits, powers = self._read_digits(has_point)
        top_powers = apply("Max", self._reduce_rows("Max", powers), 0)
        fraction_widths = apply("Max", apply("Neg", self._reduce_rows("Min", powers)), 0)
        point_widths = apply("Sign", fraction_widths)
        unit_positions = apply("Add", apply("Add", sign_widths, top_powers), 1)
        lengths = apply("Add", unit_positions, apply("Add", point_widths, fraction_widths))
        is_fraction = self._cast_to_integers(apply("Less", powers, 0))
        positions = apply("Add", apply("Sub", unit_positions, powers), is_fraction)

        # Start with the hash of a key of zeros, and replace the characters that differ from it.
        zero = hash_character("0")
        *changes, sign, point = ((hash_character(c) - zero) % HASH_MODULUS for c in "0123456789-.")
        terms = apply("Gather", builder.add_integers(changes), digits)
        point_positions = apply("Mul", point_widths, apply("Add", unit_positions, 1))

        def hash_numbers(table: np.ndarray) -> str:
            products = self._multiply_hashes(terms, self._gather_factors(positions, table))
            hashes = self._reduce_rows("Sum", products)
            for code, factors in (
                (zero, self._gather_factors(lengths, table.cumsum())),
                (sign, self._gather_factors(sign_widths, table)),
                (point, self._gather_factors(point_positions, table)),
            ):
                hashes = apply("Add", hashes, self._multiply_hashes(code, factors))
            return hashes

        scales = builder.add_constant(10.0 ** np.arange(spellings.MAX_CODE_DIGITS))
        scales = apply("Gather", scales, apply("Clip", powers, 0, spellings.MAX_CODE_DIGITS - 1))
        signed_digits = apply("Mul", digits, apply("Sub", 1, apply("Mul", sign_widths, 2)))
        codes = apply("Mul", builder.add_cast(signed_digits, TensorProto.DOUBLE), scales)
        is_code = apply("And", is_number, apply("Equal", fraction_widths, 0))
        is_code = apply("And", is_code, apply("Less", top_powers, spellings.MAX_CODE_DIGITS))
        codes = apply(
            "Where", is_code, self._reduce_rows("Sum", codes), builder.add_constant(np.nan)
        )
        return is_number, hash_numbers, builder.add_cast(codes)

    def _read_digits(self, has_point: str) -> tuple[str, str, str]:
        """Return the count of minus signs, the mantissa's digits, and each nonzero one's power."""
        apply = self._apply_operator
        digits = self._map_characters({str(digit): digit for digit in range(10)}, 0)
        is_exponent = apply("Sign", self._sum_preceding(self._map_characters({"e": 1}, 0)))
        is_mantissa = apply("Sub", 1, is_exponent)
        is_digit = self._map_characters(dict.fromkeys("0123456789", 1), 0)
        remaining_counts = apply("Min", self._sum_preceding(is_digit, is_reversed=True), 3)
        scales = apply("Gather", self._builder.add_integers([0, 1, 10, 0]), remaining_counts)
        exponent_terms = apply("Mul", apply("Mul", digits, is_exponent), scales)
        marks = apply("Where", has_point, hash_character("."), hash_character(","))
        is_mark = self._cast_to_integers(apply("Equal", self._codes, marks))
        is_integer = apply("Max", apply("Sub", is_mantissa, self._sum_preceding(is_mark)), 0)
        integer_widths = self._reduce_rows(
            "Sum", apply("Add", apply("Mul", is_digit, is_integer), exponent_terms)
        )
        digits = apply("Mul", digits, is_mantissa)
        powers = apply("Sub", integer_widths, self._sum_preceding(is_digit))
        is_sign = apply("Mul", self._map_characters({"-": 1}, 0), is_mantissa)
        return (
            self._reduce_rows("Sum", is_sign),
            digits,
            apply("Mul", powers, apply("Sign", digits)),
        )

    def _cast_to_integers(self, values: str) -> str:
        return self._builder.add_cast(values, TensorProto.INT64)

    def _sum_preceding(self, values: str, is_reversed: bool = False) -> str:
        """Sum from the start (or the end) of the text, inclusively."""
        axis = self._builder.add_integers(1)
        return self._builder.add_node("CumSum", values, axis, reverse=int(is_reversed))

    def _reduce_rows(self, reduction: str, values: str) -> str:
        return self._apply_operator(f"Reduce{reduction}", values, self._builder.add_integers([1]))

    def _gather_factors(self, positions: str, table: np.ndarray) -> str:
        positions = self._apply_operator("Clip", positions, 0, len(table) - 1)
        return self._apply_operator("Gather", self._builder.add_integers(table), positions)

    def _multiply_hashes(self, codes: str | int, factors: str) -> str:
        apply = self._apply_operator
        return apply("Mod", apply("Mul", codes, apply("Mod", factors, HASH_MODULUS)), HASH_MODULUS)

    def _match_texts(self, pattern: str) -> str:
        return self._builder.add_node("RegexFullMatch", self._texts, pattern=pattern)

    def _map_characters(self, values: dict[str, int], default: int) -> str:
        mapping = {hash_character(character): value for character, value in values.items()}
        return self._builder.map_integers(self._codes, mapping, default)


def _build_raw_pattern(folded_pattern: str) -> str:
    """Return an RE2 pattern for the texts whose `fold_text` matches `folded_pattern`."""

    def build_class(folded: str) -> str:
        return format_class(list_sources(folded))

    def replace_token(match: re.Match[str]) -> str:
        if match["syntax"]:
            return match[0]
        token = match[0].replace(r"\d", "0123456789").replace("1-9", "123456789")
        return build_class(token.strip("[]\\"))

    tokens = r"(?P<syntax>\(\?:|\{.*?\}|[)|?*+])|\[.*?\]|\\.|."
    leading, trailing = map(
        build_class, (spellings.LEADING_CHARACTERS, spellings.TRAILING_CHARACTERS)
    )
    return f"{leading}*(?:{re.sub(tokens, replace_token, folded_pattern)}){trailing}*"
