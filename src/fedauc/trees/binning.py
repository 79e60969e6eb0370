"""Selects the columns and their bins.

Invariant: bins depend only on the leader's reference rows and on the committed network.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import (
    MISSING_BIN,
    NETWORK_SCORE,
    NO_INPUT,
    CategoryColumn,
    Column,
    FeatureInputs,
    NumericColumn,
    compute_codes,
    compute_positions,
    count_codes,
)

# Quantile levels that are denser in both tails, where fraud concentrates.
EDGE_LEVELS = (1 - np.cos(np.linspace(0, np.pi, MISSING_BIN + 1)[1:-1])) / 2
EDGE_UNITS = 2.0 ** np.arange(8, -40, -1)
MIN_BIN_ROW_COUNT = 8  # Of reference rows. A category with fewer shares bin 0.
MIN_ORDERED_CATEGORY_COUNT = 32  # A feature with fewer values gets no ordered column.

Vector = NDArray[np.float64]


def create_columns(
    features: Sequence[FeatureInputs],
    class_rows: Sequence[FloatArray],
    class_scores: Sequence[FloatArray],
    lookup_weights: FloatArray,
) -> tuple[Column, ...]:
    """Both classes have equal weight in a quantile."""
    rows, scores = np.concatenate(class_rows), np.concatenate(class_scores)
    weights = np.concatenate([np.full(len(item), 1 / max(len(item), 1)) for item in class_rows])
    candidates: list[Column] = []
    for feature in features:
        if feature.value_input != NO_INPUT:
            is_present = np.ones(len(rows), np.bool_)
            if feature.missing_input != NO_INPUT:
                is_present = rows[:, feature.missing_input] == 0
            edges = compute_edges(rows[is_present, feature.value_input], weights[is_present])
            candidates.append(
                NumericColumn(feature.value_input, feature.missing_input, edges.tobytes())
            )
        if count_codes(feature) > 1:
            table = lookup_weights[feature.lookup_offset :][: feature.lookup_size]
            candidates += _create_category_columns(feature, rows, weights, table)
    network_column = NumericColumn(
        NETWORK_SCORE, NO_INPUT, compute_edges(scores, weights).tobytes()
    )
    return tuple(filter(_has_several_bins, candidates)) or (network_column,)


def compute_edges(values: NDArray[np.floating], weights: Vector) -> FloatArray:
    """Return weighted quantiles, each moved to the shortest binary fraction between two values.

    The edges are published, so none equals a value, and each bin has `MIN_BIN_ROW_COUNT` rows.
    """
    distinct, indexes = np.unique(values.astype(np.float32), return_inverse=True)
    row_counts = np.bincount(indexes).cumsum()
    quantiles = np.bincount(indexes, weights).cumsum().searchsorted(EDGE_LEVELS * weights.sum())
    ranks, previous_row_count = [], 0
    for rank in np.unique([quantiles - 1, quantiles]) if len(distinct) < MISSING_BIN else quantiles:
        if not 0 <= rank < len(distinct):
            continue
        row_count = row_counts[rank]
        if previous_row_count + MIN_BIN_ROW_COUNT <= row_count <= len(values) - MIN_BIN_ROW_COUNT:
            ranks.append(rank)
            previous_row_count = row_count
    lows, highs = (distinct[np.array(ranks, np.intp) + shift, None] for shift in (0, 1))
    fractions = ((np.floor(lows / EDGE_UNITS) + 1) * EDGE_UNITS).astype(np.float32)
    is_between = (lows < fractions) & (fractions < highs)
    return np.asarray(fractions[is_between & (is_between.cumsum(axis=1) == 1)])


def create_category_column(
    feature: FeatureInputs, bins: NDArray[np.integer], is_ordered: bool
) -> CategoryColumn:
    indicators = feature.indicator_start, feature.indicator_count
    lookup = feature.lookup_input, feature.lookup_size
    return CategoryColumn(*indicators, *lookup, bins.astype(np.uint8).tobytes(), is_ordered)


def _create_category_columns(
    feature: FeatureInputs, rows: FloatArray, weights: Vector, lookup_weights: FloatArray
) -> list[Column]:
    """Return a column of the most frequent values, and one that is ordered by lookup weight."""
    codes, code_count = compute_codes(feature, rows), count_codes(feature)
    row_counts = np.bincount(codes, minlength=code_count)
    order = np.argsort(-np.bincount(codes, weights, code_count), kind="stable")
    frequent = order[row_counts[order] >= MIN_BIN_ROW_COUNT][: MISSING_BIN - 1]
    bins = np.zeros(code_count, np.uint8)
    bins[frequent] = 1 + np.arange(len(frequent))
    columns: list[Column] = [create_category_column(feature, bins, is_ordered=False)]
    if len(lookup_weights) and np.count_nonzero(row_counts) >= MIN_ORDERED_CATEGORY_COUNT:
        values = np.append(np.zeros(feature.indicator_count, np.float32), lookup_weights)
        values[codes] = lookup_weights[compute_positions(feature, rows)]
        edges = compute_edges(values[codes], weights)
        columns.append(create_category_column(feature, edges.searchsorted(values), is_ordered=True))
    return columns


def has_missing_bin(column: Column) -> bool:
    return isinstance(column, NumericColumn) and column.missing_input != NO_INPUT


def _has_several_bins(column: Column) -> bool:
    return column.get_last_bin() > 0 or has_missing_bin(column)
