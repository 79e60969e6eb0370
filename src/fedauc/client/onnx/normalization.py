"""Computes a Unicode normal form in an ONNX graph, by the three steps of Unicode Standard Annex 15.

Invariant: the result holds the characters of `normalize_text(text, form)`. A matrix has one
row of character hashes per text, padded with spaces.
"""

import sys
import unicodedata
from functools import cache
from typing import NamedTuple

from onnx import TensorProto

from fedauc.client.onnx.graph import GraphBuilder
from fedauc.data.features.value_matching import KeyForm, hash_character, normalize_text

_PAIR_FACTOR = 1 << 30  # Combines two 32-bit character hashes into an int64.
_CLASS_COUNT = 256  # Of canonical combining classes. A starter has class 0.
_LENGTH_LIMIT = 32  # Of a character's decomposition. The longest has 18.
_REMOVED = -1  # In place of a character's hash.


class _Tables(NamedTuple):
    """By character hash."""

    classes: dict[int, int]
    compositions: dict[int, int]  # By pair.
    unstable_characters: set[int]  # They can change their neighbours.


def add_normalization(builder: GraphBuilder, codes: str, form: KeyForm) -> str:
    """Most batches are in `form` already, and skip the three steps."""

    def normalize_texts() -> str:
        characters = _reorder_marks(builder, _decompose_characters(builder, codes, form))
        return characters if form == "NFKD" else _compose_characters(builder, characters)

    changed = {hash_character(c) for c in _map_decompositions(form) if normalize_text(c, form) != c}
    unstable = dict.fromkeys(sorted(_create_tables().unstable_characters | changed), 1)
    is_unstable = builder.add_node("ReduceMax", builder.map_integers(codes, unstable, 0))
    condition = builder.add_cast(is_unstable, TensorProto.BOOL)
    return builder.add_branches(condition, normalize_texts, codes, TensorProto.INT64)


def _decompose_characters(builder: GraphBuilder, codes: str, form: KeyForm) -> str:
    """A character's entry holds the start and the length of its decomposition in `table`."""
    apply, table, entries_by_code = builder.apply_operator, [_REMOVED], {}
    for character, parts in _map_decompositions(form).items():
        entries_by_code[hash_character(character)] = len(table) * _LENGTH_LIMIT + len(parts)
        table += map(hash_character, parts)
    codes = apply("Unsqueeze", codes, builder.add_integers([2]))
    entries = builder.map_integers(codes, entries_by_code, 0)
    lengths = apply("Mod", entries, _LENGTH_LIMIT)
    offsets = apply("Range", 0, apply("Max", apply("ReduceMax", lengths, keepdims=0), 1), 1)
    indexes = apply("Add", apply("Div", entries, _LENGTH_LIMIT), offsets)
    indexes = apply("Where", apply("Less", offsets, lengths), indexes, 0)
    unchanged = apply("Where", apply("Equal", lengths, 0), codes, _REMOVED)
    characters = apply("Gather", builder.add_integers(table), indexes)
    characters = builder.add_node("Concat", unchanged, characters, axis=2)
    return _compact_rows(builder, apply("Reshape", characters, builder.add_integers([0, -1])))


def _reorder_marks(builder: GraphBuilder, codes: str) -> str:
    apply, classes = builder.apply_operator, _find_classes(builder, codes)
    segments = apply("CumSum", apply("Sub", 1, apply("Sign", classes)), 1)
    keys = apply("Add", apply("Mul", segments, _CLASS_COUNT), classes)
    return _sort_rows(builder, codes, keys, apply("Shape", codes, start=1))


def _compose_characters(builder: GraphBuilder, codes: str) -> str:
    apply = builder.apply_operator

    def read_character(starter: str, last_class: str, code: str, own_class: str) -> list[str]:
        """`last_class` is that of the last mark that remains after `starter`, or -1."""
        pair = apply("Add", apply("Mul", starter, _PAIR_FACTOR), code)
        composed = builder.map_integers(pair, _create_tables().compositions)
        is_composed = apply(
            "And", apply("GreaterOrEqual", composed, 0), apply("Less", last_class, own_class)
        )
        is_starter = apply("Equal", own_class, 0)
        starter = apply("Where", is_composed, composed, apply("Where", is_starter, code, starter))
        next_class = apply("Where", is_starter, -1, own_class)
        last_class = apply("Where", is_composed, last_class, next_class)
        flags = builder.add_cast(is_composed, TensorProto.INT64)
        return [starter, last_class, apply("Identity", starter), flags]

    def write_character(composed: str, starter: str, code: str, is_composed: str) -> list[str]:
        """From the end: `composed` is the result of the next starter to the left, or -1."""
        is_removed = apply("Equal", is_composed, 1)
        composed = apply("Where", is_removed, builder.replace_negative(composed, starter), composed)
        is_starter = apply("And", apply("Not", is_removed), apply("Equal", code, starter))
        code = apply("Where", is_starter, builder.replace_negative(composed, code), code)
        return [
            apply("Where", is_starter, -1, composed),
            apply("Where", is_removed, _REMOVED, code),
        ]

    initial = apply("Expand", -1, apply("Shape", codes, end=1))
    classes = _find_classes(builder, codes)
    starters, is_composed = builder.scan_columns(read_character, [initial] * 2, [codes, classes])
    (codes,) = builder.scan_columns(
        write_character, [initial], [starters, codes, is_composed], is_reversed=True
    )
    return _compact_rows(builder, codes)


def _find_classes(builder: GraphBuilder, codes: str) -> str:
    return builder.map_integers(codes, _create_tables().classes, 0)


def _compact_rows(builder: GraphBuilder, codes: str) -> str:
    """Drop the removed characters, and pad each row to the longest."""
    apply = builder.apply_operator
    is_kept = builder.add_cast(apply("GreaterOrEqual", codes, 0), TensorProto.INT64)
    width = apply("ReduceMax", apply("ReduceSum", is_kept, builder.add_integers([1]), keepdims=0))
    codes = _sort_rows(builder, codes, apply("Neg", is_kept), width)
    return builder.replace_negative(codes, builder.add_integers(hash_character(" ")))


def _sort_rows(builder: GraphBuilder, codes: str, keys: str, width: str) -> str:
    """Return the first `width` columns. TopK keeps the order of equal keys."""
    _, order = builder.add_outputs("TopK", [keys, width], 2, largest=0)
    return builder.add_node("GatherElements", codes, order, axis=1)


@cache
def _create_tables() -> _Tables:
    tables = _Tables({}, {}, set())
    for character in map(chr, range(sys.maxunicode + 1)):
        if combining_class := unicodedata.combining(character):
            tables.classes[hash_character(character)] = combining_class
        if (parts := unicodedata.normalize("NFD", character)) == character:
            continue
        if not unicodedata.is_normalized("NFC", character):
            continue
        code = hash_character(character)
        first, second = _split_composition(character, parts)
        tables.compositions[hash_character(first) * _PAIR_FACTOR + hash_character(second)] = code
        tables.unstable_characters.add(hash_character(second))
    tables.unstable_characters.update(tables.classes)
    return tables


@cache
def _map_decompositions(form: KeyForm) -> dict[str, str]:
    decompositions = {}
    for character in map(chr, range(sys.maxunicode + 1)):
        parts = (
            normalize_text(character, "NFKD")
            if form != "NFC"
            else unicodedata.normalize("NFD", character)
        )
        is_hangul = "\uac00" <= character <= "\ud7a3"  # A syllable composes as it is.
        if parts != character and (form == "NFKD" or not is_hangul):
            decompositions[character] = parts
    return decompositions


def _split_composition(character: str, parts: str) -> tuple[str, str]:
    if mapping := unicodedata.decomposition(character).split():
        return chr(int(mapping[0], 16)), chr(int(mapping[1], 16))
    return unicodedata.normalize("NFC", parts[:-1]), parts[-1]
