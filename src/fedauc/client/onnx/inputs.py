"""The preprocessing of an ONNX model, which mirrors `data/encoding/inputs.py`.

Each feature column is one input of shape [row_count], under the column's name: float32 with NaN
for a missing number, or string with "" for a missing category.

A node costs microseconds whatever its size, so each step takes all columns at once. Matrices have
one column per table row.
"""

from itertools import accumulate

import numpy as np
from onnx import TensorProto

from fedauc.client.onnx.graph import GraphBuilder
from fedauc.client.onnx.values import add_matches
from fedauc.data.features.spec import (
    LOOKUP_INPUT_UNIT,
    CategoricalFeature,
    FeatureSpec,
    NumericFeature,
)

Blocks = dict[str, list[int]]  # Float32 matrices, each with the input index of every row.


def add_encoded_inputs(builder: GraphBuilder, spec: FeatureSpec, is_standard: bool) -> str:
    """Declare the columns, and return the float32 matrix [row_count, spec.input_width]."""
    numeric: dict[int, NumericFeature] = {}  # These two are by the feature's first input.
    numbers: dict[int, str] = {}
    blocks: Blocks = {}
    categorical = [f for f in spec.features if isinstance(f, CategoricalFeature)]
    matches = add_matches(builder, categorical, is_standard)
    offsets = accumulate((feature.width for feature in spec.features), initial=0)
    for feature, offset in zip(spec.features, offsets, strict=False):
        if isinstance(feature, NumericFeature):
            builder.add_input(feature.column, TensorProto.FLOAT)
            numeric[offset], numbers[offset] = feature, feature.column
            continue
        builder.add_input(feature.column, TensorProto.STRING)
        indexes, codes = matches[feature.column]
        if feature.quantity and codes:
            numeric[offset], numbers[offset] = feature.quantity, codes
            offset += 1
        blocks |= _add_categorical_feature(builder, feature, offset, indexes)
    if numeric:
        blocks |= _add_numeric_features(builder, numeric, list(numbers.values()))
    order = np.argsort(np.concatenate(list(blocks.values())))
    matrix = builder.add_node("Concat", *blocks, axis=0)
    matrix = builder.add_node("Gather", matrix, builder.add_integers(order))
    return builder.add_node("Transpose", matrix, perm=[1, 0])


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


def _add_categorical_feature(
    builder: GraphBuilder, feature: CategoricalFeature, offset: int, indexes: str
) -> Blocks:
    add_node, category_count = builder.add_node, len(feature.categories)
    blocks = {}
    if category_count:
        categories = builder.add_integers(np.arange(category_count)[:, None])
        indicators = builder.add_cast(add_node("Equal", indexes, categories))
        blocks[indicators] = list(range(offset, offset + category_count))
    if feature.lookup_size:
        table = builder.add_constant(LOOKUP_INPUT_UNIT * feature.get_positions()[None], np.float32)
        blocks[add_node("Gather", table, indexes, axis=1)] = [offset + category_count]
    return blocks
