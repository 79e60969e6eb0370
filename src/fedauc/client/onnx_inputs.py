"""The preprocessing of an ONNX model, which mirrors `data/encoding.py`.

Each feature column is one input of shape [row_count], under the column's name: float32 with NaN
for a missing number, or string with "" for a missing category.

A node costs microseconds whatever its size, so each step takes all columns at once. Matrices have
one column per table row.
"""

from itertools import accumulate
from unicodedata import normalize

import numpy as np
from onnx import TensorProto

from fedauc.client.onnx_digests import add_digest_indexes, add_value_hashes
from fedauc.client.onnx_graph import ML_DOMAIN, GraphBuilder
from fedauc.client.onnx_spellings import (
    add_plain_codes,
    fold_characters,
    fold_sharp_s,
    strip_decimal_zeros,
    strip_leading_zeros,
    strip_padding,
)
from fedauc.data.spec import LOOKUP_INPUT_UNIT, CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.data.spellings import (
    CODE_NUMBER,
    MISSING_CATEGORY,
    MISSING_SPELLINGS,
    build_pattern,
    compute_key,
    parse_code,
)

_CASE_CHANGES = str, str.lower, str.upper, str.title
_MAX_LISTED_WIDTH = 16  # A code that is padded to more digits needs `strip_leading_zeros`.

Blocks = dict[str, list[int]]  # Float32 matrices, each with the input index of every row.


def add_encoded_inputs(builder: GraphBuilder, spec: FeatureSpec) -> str:
    """Declare the columns, and return the float32 matrix [row_count, spec.input_width]."""
    numeric: dict[int, NumericFeature] = {}  # These three are by the feature's first input.
    numbers: dict[int, str] = {}
    categorical: dict[int, CategoricalFeature] = {}
    texts = _add_texts(builder, [f for f in spec.features if isinstance(f, CategoricalFeature)])
    offsets = accumulate((feature.width for feature in spec.features), initial=0)
    for feature, offset in zip(spec.features, offsets, strict=False):
        if isinstance(feature, NumericFeature):
            builder.add_input(feature.column, TensorProto.FLOAT)
            numeric[offset], numbers[offset] = feature, feature.column
            continue
        builder.add_input(feature.column, TensorProto.STRING)
        categorical[offset + bool(feature.quantity)] = feature
        text = texts[feature.column]
        if feature.quantity:
            numeric[offset], numbers[offset] = feature.quantity, _add_codes(builder, text)

    blocks = _add_numeric_features(builder, numeric, list(numbers.values())) if numeric else {}
    hashed_texts = {
        f.column: fold_sharp_s(builder, texts[f.column]) if f.folds_sharp_s else texts[f.column]
        for f in categorical.values()
        if f.get_matcher().indexes_by_digest
    }
    hashes = add_value_hashes(builder, list(hashed_texts.values())) if hashed_texts else {}
    for offset, feature in categorical.items():
        indexes = _add_listed_indexes(builder, feature, texts[feature.column])
        if digests := feature.get_matcher().indexes_by_digest:
            indexes = add_digest_indexes(
                builder, indexes, hashes[hashed_texts[feature.column]], digests
            )
        blocks |= _add_categorical_feature(builder, feature, offset, indexes)
    order = np.argsort(np.concatenate(list(blocks.values())))
    matrix = builder.add_node("Concat", *blocks, axis=0)
    matrix = builder.add_node("Gather", matrix, builder.add_integers(order))
    return builder.add_node("Transpose", matrix, perm=[1, 0])


def _add_texts(builder: GraphBuilder, features: list[CategoricalFeature]) -> dict[str, str]:
    """Return the cells by column: stripped and with plain codes, if the feature needs that."""
    texts = {feature.column: feature.column for feature in features}
    if matchers := {f.column: f.get_matcher() for f in features if _needs_plain_text(f)}:
        for column, text in strip_padding(builder, list(matchers)).items():
            expands_java_codes = matchers[column].expands_java_codes
            texts[column] = add_plain_codes(builder, column, text, expands_java_codes)
    return texts


def _needs_plain_text(feature: CategoricalFeature) -> bool:
    """The patterns of indicators accept every spelling but Java's of a long code."""
    if feature.quantity or feature.lookup_values:
        return True
    return any(isinstance(v, int) or abs(parse_code(v)) >= 1e7 for v in feature.categories)


def _add_codes(builder: GraphBuilder, text: str) -> str:
    """Mirror `parse_code`. `text` has no padding, and `Cast` stops at the number's end."""
    # Three zeros after a comma are a digit group, unless the integer cannot be a first group.
    decimals = rf"{CODE_NUMBER}(?:\.0+|,00?|,0000+)?|-?(?:0+\d{{0,3}}|0*\d{{4,30}}),000"
    exponent = r"-?[1-9](?:\.\d+)?[eE]\+0*[12]?\d"
    add_node = builder.add_node
    is_code = add_node("RegexFullMatch", text, pattern=f"{decimals}|{exponent}")
    text = add_node("Where", is_code, text, builder.add_constant("NaN", object))
    numbers = builder.add_cast(text, TensorProto.DOUBLE)
    is_integer = add_node("Equal", numbers, add_node("Round", numbers))
    return builder.add_cast(add_node("Where", is_integer, numbers, builder.add_constant(np.nan)))


def _add_numeric_features(
    builder: GraphBuilder, features: dict[int, NumericFeature], columns: list[str]
) -> Blocks:
    add_node = builder.add_node
    numbers = builder.stack_vectors(columns)
    is_missing = add_node("IsNaN", numbers)
    values = _add_interpolation(builder, list(features.values()), numbers)
    values = add_node("Where", is_missing, builder.add_constant(0, np.float32), values)
    blocks = {values: list(features)}
    levels: list[list[float]] = []
    level_rows: dict[int, int] = {}  # These two are rows of `numbers`, by input index.
    missing_rows: dict[int, int] = {}
    for row, (offset, feature) in enumerate(features.items()):
        levels += [[level] for level in feature.levels]
        level_rows |= dict.fromkeys(range(offset + 1, offset + 1 + len(feature.levels)), row)
        if feature.has_missing_indicator:
            missing_rows[offset + feature.width - 1] = row
    if levels:
        rows = add_node("Gather", numbers, builder.add_integers(list(level_rows.values())))
        is_level = add_node("Equal", rows, builder.add_constant(levels, np.float32))
        blocks[builder.add_cast(is_level)] = list(level_rows)
    if missing_rows:
        rows = add_node("Gather", is_missing, builder.add_integers(list(missing_rows.values())))
        blocks[builder.add_cast(rows)] = list(missing_rows)
    return blocks


def _add_interpolation(builder: GraphBuilder, features: list[NumericFeature], numbers: str) -> str:
    """Find each number's segment by binary search in a table with one row per feature."""
    add_node, add_constant = builder.add_node, builder.add_constant
    step_count = (max(len(feature.knots) for feature in features) - 1).bit_length()
    knots = np.full((len(features), 1 << step_count), np.inf)
    outputs, slopes = np.zeros_like(knots), np.zeros_like(knots)
    for row, feature in enumerate(features):
        knot_count = len(feature.knots)
        knots[row, :knot_count], outputs[row, :knot_count] = feature.get_knots(), feature.outputs
        slopes[row, : knot_count - 1] = np.diff(feature.outputs) / np.diff(feature.get_knots())
    numbers = add_node(
        "Max", builder.add_cast(numbers, TensorProto.DOUBLE), add_constant(knots[:, :1])
    )
    numbers = add_node("Min", numbers, add_constant([f.get_knots()[-1:] for f in features]))
    knot_table = add_constant(knots)
    segments = add_node("Expand", add_constant(0, np.int32), add_node("Shape", numbers))

    def gather_values(table: str, indexes: str) -> str:
        return add_node("GatherElements", table, indexes, axis=1)

    for exponent in reversed(range(step_count)):
        step = add_constant(1 << exponent, np.int32)
        bounds = gather_values(knot_table, add_node("Add", segments, step))
        is_above = builder.add_cast(add_node("GreaterOrEqual", numbers, bounds), TensorProto.INT32)
        segments = add_node("Add", segments, add_node("Mul", is_above, step))
    values = add_node("Sub", numbers, gather_values(knot_table, segments))
    values = add_node("Mul", values, gather_values(add_constant(slopes), segments))
    return builder.add_cast(add_node("Add", values, gather_values(add_constant(outputs), segments)))


def _add_listed_indexes(builder: GraphBuilder, feature: CategoricalFeature, text: str) -> str:
    """Mirror `CategoryMatcher.find_index`."""
    add_node = builder.add_node
    matcher, category_count = feature.get_matcher().listed, len(feature.categories)
    # One pattern per lookup value would take milliseconds per row, so their spellings are listed.
    spellings = {MISSING_CATEGORY, *(v for v in feature.categories if isinstance(v, str))}
    spellings.update(*(_list_spellings(v) for v in feature.lookup_values if isinstance(v, str)))
    expand_code = feature.get_matcher().expand_code
    exact_indexes = {s: matcher.find_index(expand_code(s)) for s in sorted(spellings)}
    indexes = _map_texts(builder, feature.column, exact_indexes)
    lookup_indexes = {key: i for key, i in matcher.indexes_by_key.items() if i >= category_count}

    def match_keys() -> str:
        folded = fold_characters(builder, text, lookup_indexes, spellings)
        stripped = strip_leading_zeros(builder, strip_decimal_zeros(builder, folded))
        return _map_texts(builder, stripped, lookup_indexes)

    if lookup_indexes:
        indexes = builder.replace_negative_lazily(indexes, match_keys)
    keys: dict[int, list[str]] = {}
    for key, index in matcher.indexes_by_key.items():
        if index < category_count:
            keys.setdefault(index, []).append(key)

    def match_patterns() -> str:
        matches = [
            add_node("RegexFullMatch", text, pattern=build_pattern(k)) for k in keys.values()
        ]
        positions = builder.add_constant([index + 1 for index in keys], np.float32)
        positions = add_node("MatMul", positions, builder.add_cast(builder.stack_vectors(matches)))
        positions = builder.add_cast(positions, TensorProto.INT64)
        return add_node("Sub", positions, builder.add_integers(1))

    return builder.replace_negative_lazily(indexes, match_patterns) if keys else indexes


def _map_texts(builder: GraphBuilder, text: str, mapping: dict[str, int]) -> str:
    return builder.add_node(
        "LabelEncoder",
        text,
        domain=ML_DOMAIN,
        keys_strings=list(mapping),
        values_int64s=list(mapping.values()),
        default_int64=-1,
    )


def _add_categorical_feature(
    builder: GraphBuilder, feature: CategoricalFeature, offset: int, indexes: str
) -> Blocks:
    add_node, category_count = builder.add_node, len(feature.categories)
    is_category = add_node(
        "Equal", indexes, builder.add_integers(np.arange(category_count)[:, None])
    )
    blocks = {builder.add_cast(is_category): list(range(offset, offset + category_count))}
    if feature.lookup_values:
        positions = add_node("Sub", indexes, builder.add_integers([[category_count - 1]]))
        positions = add_node("Relu", builder.add_cast(positions))
        unit = builder.add_constant(LOOKUP_INPUT_UNIT, np.float32)
        blocks[add_node("Mul", positions, unit)] = [offset + category_count]
    return blocks


def _list_spellings(value: str) -> list[str]:
    if value == MISSING_CATEGORY:
        return [change(text) for text in MISSING_SPELLINGS for change in _CASE_CHANGES]
    if (digits := compute_key(value)).isdecimal() and digits.isascii():
        return [value, digits + ".0", *map(digits.zfill, range(_MAX_LISTED_WIDTH + 1))]
    texts = value, value.strip(), normalize("NFC", value.strip()), normalize("NFD", value.strip())
    return [change(text) for text in texts for change in _CASE_CHANGES]
