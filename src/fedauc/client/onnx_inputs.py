"""The preprocessing of an ONNX model, which mirrors `data/encoding.py`.

Each feature column is one input of shape [row_count], under the column's name: float32 with NaN
for a missing number, or string with "" for a missing category.
"""

import numpy as np
from onnx import TensorProto

from fedauc.client.onnx_graph import ML_DOMAIN, GraphBuilder
from fedauc.data.spec import LOOKUP_INPUT_UNIT, CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.data.spellings import MISSING_CATEGORY, MISSING_SPELLINGS, build_pattern, compute_key

_CASE_CHANGES = str, str.lower, str.upper, str.title


def add_encoded_inputs(builder: GraphBuilder, spec: FeatureSpec) -> str:
    """Declare the columns, and return the float32 matrix [row_count, spec.input_width]."""
    parts: list[str] = []
    for feature in spec.features:
        if isinstance(feature, NumericFeature):
            parts += _add_numeric_feature(builder, feature)
        else:
            parts += _add_categorical_feature(builder, feature)
    return builder.add_node("Concat", *parts, axis=1)


def _add_numeric_feature(builder: GraphBuilder, feature: NumericFeature) -> list[str]:
    """Interpolation is the first output plus a sum of ramps, one per pair of knots."""
    add_node, add_constant = builder.add_node, builder.add_constant
    numbers = builder.add_input(feature.column, TensorProto.FLOAT)
    is_missing = add_node("IsNaN", numbers)
    ramps = builder.add_cast(numbers, TensorProto.DOUBLE)
    ramps = add_node("Sub", ramps, add_constant(feature.get_knots()[:-1]))
    ramps = add_node("Div", ramps, add_constant(np.diff(feature.get_knots())))
    ramps = add_node("Clip", ramps, add_constant(0), add_constant(1))
    value = add_node("MatMul", ramps, add_constant(np.diff(feature.outputs)[:, None]))
    value = builder.add_cast(add_node("Add", value, add_constant(feature.outputs[:1])))
    parts = [add_node("Where", is_missing, add_constant(0, np.float32), value)]
    if feature.levels:
        levels = add_constant(feature.levels, np.float32)
        parts.append(builder.add_cast(add_node("Equal", numbers, levels)))
    if feature.has_missing_indicator:
        parts.append(builder.add_cast(is_missing))
    return parts


def _add_categorical_feature(builder: GraphBuilder, feature: CategoricalFeature) -> list[str]:
    """Text in the table of spellings takes its index; other text takes that of its key."""
    add_node, add_constant = builder.add_node, builder.add_constant
    text = builder.add_input(feature.column, TensorProto.STRING)
    matcher, category_count = feature.get_matcher(), len(feature.categories)
    # One pattern per lookup value would take milliseconds per row, so their spellings are listed.
    spellings = sorted(set(feature.categories).union(*map(_list_spellings, feature.lookup_values)))
    indexes = add_node(
        "LabelEncoder",
        text,
        domain=ML_DOMAIN,
        keys_strings=spellings,
        values_int64s=list(map(matcher.find_index, spellings)),
        default_int64=-1,
    )
    is_exact = add_node("Equal", indexes, add_constant(np.arange(category_count), np.int64))
    is_inexact = add_node("Equal", indexes, add_constant(-1, np.int64))
    keys: list[list[str]] = [[] for _ in feature.categories]
    for key, index in matcher.indexes_by_key.items():
        if index < category_count:
            keys[index].append(key)
    matches = [add_node("RegexFullMatch", text, pattern=build_pattern(own)) for own in keys]
    is_match = add_node("And", is_inexact, add_node("Concat", *matches, axis=1))
    parts = [builder.add_cast(add_node("Or", is_exact, is_match))]
    if feature.lookup_values:
        positions = add_node("Sub", indexes, add_constant(category_count - 1, np.int64))
        positions = add_node("Relu", builder.add_cast(positions))
        parts.append(add_node("Mul", positions, add_constant(LOOKUP_INPUT_UNIT, np.float32)))
    return parts


def _list_spellings(value: str) -> list[str]:
    if value == MISSING_CATEGORY:
        return [change(text) for text in MISSING_SPELLINGS for change in _CASE_CHANGES]
    if (digits := compute_key(value)).isdecimal():
        return [value, f"{digits}.0", f"{digits}.00", *map(digits.zfill, range(1, 17))]
    return [change(text) for text in (value, value.strip()) for change in _CASE_CHANGES]
