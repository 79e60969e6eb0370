"""The rules of an ONNX model, which mirror `Ensemble.compute_scores`.

Invariant: a bin follows from the encoded inputs by comparisons and lookups alone, so a value on an
edge has the bin that it has in `predict`.

A `Scan` takes one row at a time, so memory does not grow with rows times rules. Its values are
vectors, on which `GatherElements` is three times faster than `Gather`. See
journal/decisions/rules-in-onnx.md.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike
from onnx import TensorProto

from fedauc.client.onnx.graph import GraphBuilder
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import MISSING_BIN, NO_INPUT, CategoryColumn, Column, NumericColumn
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.nodes import Nodes, unpack_masks


def add_ensemble(builder: GraphBuilder, ensemble: Ensemble, inputs: str, scores: str) -> str:
    """`scores` are the network's. Return the float32 scores of the whole model."""
    apply, scores = builder.apply_operator, scale_scores(builder, scores, ensemble.network_weight)
    has_conditions = ensemble.nodes.get_depths() > 0
    intercept = ensemble.values[~has_conditions].sum(dtype=np.float64)
    scores = apply("Add", scores, builder.add_constant(intercept))
    if not has_conditions.any():
        return builder.add_cast(scores)
    order = np.argsort(-ensemble.nodes.get_depths(), kind="stable")[: has_conditions.sum()]
    nodes = ensemble.nodes.select_nodes(order)

    def add_row_sum(bins: str, indexes: list[int]) -> str:
        matches = builder.add_cast(_add_matches(builder, nodes, bins, indexes), TensorProto.DOUBLE)
        return apply("MatMul", matches, builder.add_constant(ensemble.values[order]))

    columns = {index: ensemble.columns[index] for index in np.unique(nodes.columns).tolist()}
    return add_row_sums(builder, columns, add_row_sum, inputs, scores)


def scale_scores(builder: GraphBuilder, scores: str, weight: float) -> str:
    """Return a float64 vector."""
    scores = builder.add_node("Reshape", scores, builder.add_integers([-1]))
    scores = builder.add_cast(scores, TensorProto.DOUBLE)
    return builder.add_node("Mul", scores, builder.add_constant(weight))


def add_row_sums(
    builder: GraphBuilder,
    columns: dict[int, Column],
    add_row_sum: Callable[[str, list[int]], str],
    inputs: str,
    scores: str,
) -> str:
    """`add_row_sum` takes one row's result of `_add_bins`. Return the float32 total scores."""
    rows = builder.add_node("Pad", inputs, builder.add_integers([0, 0, 0, 1]))  # For `NO_INPUT`.
    sums = builder.map_rows(lambda row: [add_row_sum(*_add_bins(builder, columns, row))], rows)
    return builder.add_cast(builder.add_node("Add", scores, sums))


def _add_bins(builder: GraphBuilder, columns: dict[int, Column], row: str) -> tuple[str, list[int]]:
    """Return the int32 bins, with the numeric columns first, and their keys in `columns`."""
    numeric = {index: item for index, item in columns.items() if isinstance(item, NumericColumn)}
    others = {index: item for index, item in columns.items() if isinstance(item, CategoryColumn)}
    parts = []
    if numeric:
        parts.append(_add_numeric_bins(builder, list(numeric.values()), row))
    if others:
        parts.append(_add_category_bins(builder, list(others.values()), row))
    return builder.add_node("Concat", *parts, axis=0), [*numeric, *others]


def _add_numeric_bins(builder: GraphBuilder, columns: Sequence[NumericColumn], row: str) -> str:
    apply = builder.apply_operator
    edges = _stack_vectors([column.get_edges() for column in columns], np.inf)
    values = _gather_values(builder, row, [[column.input_index] for column in columns])
    is_above = apply("Greater", values, builder.add_constant(edges, np.float32))
    bins = builder.add_cast(is_above, TensorProto.INT32)
    bins = apply("ReduceSum", bins, builder.add_integers([1]), keepdims=0)
    is_missing = _gather_values(builder, row, [column.missing_input for column in columns])
    is_missing = builder.add_cast(is_missing, TensorProto.BOOL)
    return apply("Where", is_missing, builder.add_constant(MISSING_BIN, np.int32), bins)


def _add_category_bins(builder: GraphBuilder, columns: Sequence[CategoryColumn], row: str) -> str:
    apply = builder.apply_operator

    def add_floats(values: ArrayLike) -> str:
        return builder.add_constant(values, np.float32)

    positions = _gather_values(builder, row, [column.lookup_input for column in columns])
    positions = apply("Max", apply("Div", positions, add_floats(LOOKUP_INPUT_UNIT)), add_floats(0))
    positions = apply("Min", positions, add_floats([max(c.lookup_size - 1, 0) for c in columns]))
    # A code is `indicator_count` plus a position. An indicator's position is negative.
    counts = np.array([column.indicator_count for column in columns])
    inputs = [np.arange(c.indicator_count) + c.indicator_start for c in columns]
    indicators = _gather_values(builder, row, _stack_vectors(inputs, NO_INPUT))
    is_set = apply("Greater", indicators, add_floats(0.5))
    candidates = add_floats(_stack_vectors([np.arange(-count, 0) for count in counts], 0))
    positions = apply("Unsqueeze", positions, builder.add_integers([1]))
    candidates = apply("Where", is_set, candidates, positions)
    positions = apply("ReduceMin", candidates, builder.add_integers([1]), keepdims=0)
    tables = [column.get_bins() for column in columns]
    offsets = np.cumsum([0, *map(len, tables[:-1])]) + counts
    codes = builder.add_cast(positions, TensorProto.INT32)
    codes = apply("Add", codes, builder.add_constant(offsets, np.int32))
    bins = apply("GatherElements", builder.add_constant(np.concatenate(tables), np.uint8), codes)
    return builder.add_cast(bins, TensorProto.INT32)


def _add_matches(builder: GraphBuilder, nodes: Nodes, bins: str, columns: list[int]) -> str:
    """Return whether each node matches. The deepest nodes must come first."""
    apply = builder.apply_operator
    keys = np.hstack([nodes.columns[:, None].view(np.uint8), nodes.masks])
    _, firsts, conditions = np.unique(keys, True, True, axis=0)
    sources = np.argsort(columns)[np.sort(columns).searchsorted(nodes.columns[firsts])]
    # The table is [bin, condition], and a column's conditions are adjacent, so they share lines.
    starts = apply("Mul", bins, builder.add_constant(len(firsts), np.int32))
    cells = _gather_values(builder, starts, sources)
    cells = apply("Add", cells, builder.add_constant(np.arange(len(firsts)), np.int32))
    table = builder.add_constant(unpack_masks(nodes.masks[firsts]).T.ravel(), np.bool_)
    is_true, depths = apply("GatherElements", table, cells), nodes.get_depths()

    matches = ""
    for depth in reversed(range(depths.max())):
        indexes = nodes.starts[:-1][depths > depth] + depth
        is_admitted = _gather_values(builder, is_true, conditions.ravel()[indexes])
        if matches:
            padding = builder.add_constant(np.ones((depths == depth + 1).sum()), np.bool_)
            is_admitted = apply("And", is_admitted, apply("Concat", matches, padding, axis=0))
        matches = is_admitted
    return matches


def _gather_values(builder: GraphBuilder, vector: str, indexes: ArrayLike) -> str:
    """The result has the shape of `indexes`."""
    flat_indexes = builder.add_constant(np.ravel(indexes), np.int32)
    values = builder.add_node("GatherElements", vector, flat_indexes)
    if np.ndim(indexes) == 1:
        return values
    return builder.add_node("Reshape", values, builder.add_integers(np.shape(indexes)))


def _stack_vectors(vectors: Sequence[np.ndarray], padding: float) -> np.ndarray:
    """Return a matrix of at least one column."""
    matrix = np.full((len(vectors), max(1, *map(len, vectors))), padding)
    for row, vector in zip(matrix, vectors, strict=True):
        row[: len(vector)] = vector
    return matrix
