"""Selects the columns and their bins.

Invariant: bins depend only on the leader's reference rows.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import (
    MISSING_BIN,
    NO_INPUT,
    CategoryColumn,
    Column,
    FeatureInputs,
    NumericColumn,
    compute_codes,
    count_codes,
)

# Quantile levels that are denser in both tails, where fraud concentrates.
EDGE_LEVELS = (1 - np.cos(np.linspace(0, np.pi, MISSING_BIN + 1)[1:-1])) / 2
EDGE_UNITS = 2.0 ** np.arange(8, -40, -1)
MIN_BIN_ROW_COUNT = 8  # Of reference rows. A category with fewer shares bin 0.
MAX_SMALL_VOCABULARY_SIZE = 32

Vector = NDArray[np.float64]


def create_columns(
    features: Sequence[FeatureInputs],
    class_rows: Sequence[FloatArray],
    kept_columns: Sequence[Column] = (),
) -> tuple[list[Column], list[FeatureInputs]]:
    """Also return the features whose vocabulary is too large to be known from these rows.

    Both classes have equal weight in a quantile. A numeric one of `kept_columns` keeps its edges.
    """
    rows = np.concatenate(class_rows)
    weights = np.concatenate([np.full(len(item), 1 / max(len(item), 1)) for item in class_rows])
    columns: list[Column] = []
    kept = {item.input_index: item for item in kept_columns if isinstance(item, NumericColumn)}
    large_features = []
    for feature in features:
        if feature.value_input in kept:
            columns.append(kept[feature.value_input])
        elif feature.value_input != NO_INPUT:
            is_present = np.ones(len(rows), np.bool_)
            if feature.missing_input != NO_INPUT:
                is_present = rows[:, feature.missing_input] == 0
            edges = compute_edges(rows[is_present, feature.value_input], weights[is_present])
            columns.append(
                NumericColumn(feature.value_input, feature.missing_input, edges.tobytes())
            )
        if count_codes(feature) > 1:
            row_counts = np.bincount(compute_codes(feature, rows), minlength=count_codes(feature))
            if np.count_nonzero(row_counts) > MAX_SMALL_VOCABULARY_SIZE:
                large_features.append(feature)
                continue
            is_listed = row_counts >= MIN_BIN_ROW_COUNT
            bins = is_listed * (is_listed.cumsum() - is_listed.all())
            columns.append(create_category_column(feature, bins, is_ordered=False))
    return columns, large_features


def compute_edges(values: NDArray[np.floating], weights: Vector) -> FloatArray:
    """Return weighted quantiles, each moved to the shortest binary fraction between two values.

    The edges are published, so none equals a value, and each bin has `MIN_BIN_ROW_COUNT` rows.
    """
    distinct, indexes = np.unique(values.astype(np.float32), return_inverse=True)
    row_counts = np.bincount(indexes).cumsum()
    quantiles = np.bincount(indexes, weights).cumsum().searchsorted(EDGE_LEVELS * weights.sum())
    ranks, previous_row_count = [], 0
    for rank in range(len(distinct)) if len(distinct) <= MISSING_BIN else quantiles:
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


def has_missing_bin(column: Column) -> bool:
    return isinstance(column, NumericColumn) and column.missing_input != NO_INPUT
