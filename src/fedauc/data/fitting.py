"""Fits a feature spec on the feature columns of the held-out table. It never sees a label.

- A number is mapped to the normal score of its rank, so units, heavy tails and outliers have no
  effect on the scale of the inputs.
- The spec is sent to every member, so it lists no value that could identify a row or a customer:
  identifier and timestamp columns and rare categories are ignored, and rare numbers are rounded.
- Features are sorted by name, so the order of the columns does not change the model.

The alternatives and their measurements are in journal/feature-encoding.md.
"""

from collections import Counter
from collections.abc import Sequence
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.extension import extend_features
from fedauc.data.inference import (
    MAX_CATEGORIES,
    MIN_CATEGORY_ROWS,
    Column,
    UnusableColumnError,
    infer_column,
)
from fedauc.data.spec import (
    MAX_INPUT_WIDTH,
    MAX_LOOKUP_VALUES,
    MAX_MAGNITUDE,
    MAX_TEXT_LENGTH,
    CategoricalFeature,
    Feature,
    FeatureSettings,
    FeatureSpec,
    NumericFeature,
    normalize_column_name,
)
from fedauc.data.spellings import compute_canonical_key, merge_spellings
from fedauc.data.threads import create_array_executor

MAX_LEVEL_COUNT = 12  # An integer column with at most this many values also gets indicators.
MAX_LEVELS = 512  # Over all columns.
MIN_CATEGORIES_PER_COLUMN = 8  # Raises MAX_CATEGORIES for a table with many text columns.
# A column with more values has LARGE_COLUMN_CATEGORIES indicators, and lookup values for the rest.
MAX_CATEGORIES_PER_COLUMN = 128
LARGE_COLUMN_CATEGORIES = 16
_KNOT_QUANTILES = [NormalDist().cdf(score) for score in np.linspace(-3.5, 3.5, 29)]


def fit_spec(
    batches: Sequence[Batch],
    columns: Sequence[str],
    settings: FeatureSettings,
    parent: FeatureSpec | None = None,
) -> FeatureSpec:
    """Fit `columns`. With `parent`, return that spec, extended by the fitted one."""
    numeric_keys = set(map(normalize_column_name, settings.numeric))
    categorical_keys = set(map(normalize_column_name, settings.categorical))
    parent_types = {f.column: type(f) for f in parent.features} if parent else {}

    def fit_column(name: str) -> NumericFeature | Counter[str]:
        column, key = Column(batches, name), normalize_column_name(name)
        if parent_types.get(name) is CategoricalFeature:
            return merge_spellings(column.spelling_counts)
        if key in categorical_keys:
            return column.count_categories()
        if key in numeric_keys or (name in parent_types and not column.count_text_cells()):
            return _fit_numeric(name, column.require_numbers())
        values = infer_column(column)
        return values if isinstance(values, Counter) else _fit_numeric(name, values)

    with create_array_executor() as executor:
        futures = {column: executor.submit(fit_column, column) for column in columns}
    numeric: list[NumericFeature] = []
    counts_by_column: dict[str, Counter[str]] = {}
    reasons = dict.fromkeys(settings.ignore, "listed in features.ignore")
    for column in sorted(columns, key=normalize_column_name):
        try:
            if isinstance(result := futures[column].result(), Counter):
                counts_by_column[column], reasons[column] = result, "every category is rare"
            else:
                numeric.append(result)
        except UnusableColumnError as error:
            reasons[column] = str(error)

    # A numeric column is usable without its indicators, so categories have priority over them.
    categorical = _select_categories(counts_by_column, MAX_INPUT_WIDTH - len(numeric))
    numeric = _limit_indicators(numeric, MAX_INPUT_WIDTH - sum(f.width for f in categorical))
    features: list[Feature] = [*categorical, *numeric]
    features.sort(key=lambda feature: normalize_column_name(feature.column))
    if parent:
        features = extend_features(parent.features, features)
    for feature in features:
        reasons.pop(feature.column, None)
    if not features:
        raise DataError("no column is usable as a feature", batches[0].path, detail=str(reasons))
    try:
        return settings.create_spec(features, reasons)
    except ValueError as error:
        raise DataError(f"{error}; list columns in features.ignore", batches[0].path) from error


def _select_categories(
    counts_by_column: dict[str, Counter[str]], max_width: int
) -> list[CategoricalFeature]:
    ranked = [_rank_values(counts) for counts in counts_by_column.values()]
    is_large = [len(values) > MAX_CATEGORIES_PER_COLUMN for values in ranked]
    limit = min(max(MAX_CATEGORIES, MIN_CATEGORIES_PER_COLUMN * len(ranked)), max_width)
    sizes = np.array(list(map(len, ranked)), np.intp)
    widths = _share_limit(
        np.where(is_large, LARGE_COLUMN_CATEGORIES, sizes), max(limit, len(ranked))
    )
    ends = widths + _share_limit(np.where(is_large, sizes - widths, 0), MAX_LOOKUP_VALUES)
    return [
        CategoricalFeature(
            column,
            tuple(sorted(values[:width], key=lambda value: (compute_canonical_key(value), value))),
            tuple(values[width:end]),
        )
        for column, values, width, end in zip(counts_by_column, ranked, widths, ends, strict=True)
        if width
    ]


def _rank_values(counts: Counter[str]) -> list[str]:
    """Return the values that the spec may list, the most frequent first."""
    values = [v for v in counts if counts[v] >= MIN_CATEGORY_ROWS and len(v) <= MAX_TEXT_LENGTH]
    return sorted(values, key=lambda value: (-counts[value], compute_canonical_key(value), value))


def _share_limit(requests: NDArray[np.intp], limit: int) -> NDArray[np.intp]:
    """Return max-min fair shares, so that no column loses all its values to other columns."""
    shares = np.zeros_like(requests)
    for rank, index in enumerate(np.argsort(requests, kind="stable")):
        shares[index] = min(requests[index], limit // (len(requests) - rank))
        limit -= shares[index]
    return shares


def _limit_indicators(features: list[NumericFeature], max_width: int) -> list[NumericFeature]:
    """Keep the missing indicators, then the levels of the columns that have the fewest."""
    missing_budget = max_width - len(features)
    level_budget = min(MAX_LEVELS, missing_budget - sum(f.has_missing_indicator for f in features))
    limited = []
    for feature in sorted(features, key=lambda feature: len(feature.levels)):
        missing_budget -= feature.has_missing_indicator
        level_budget -= len(feature.levels)
        has_indicator = feature.has_missing_indicator and missing_budget >= 0
        levels = feature.levels if level_budget >= 0 else ()
        limited.append(replace(feature, levels=levels, has_missing_indicator=has_indicator))
    return limited


def _fit_numeric(column: str, numbers: NDArray[np.floating]) -> NumericFeature:
    present = numbers[~np.isnan(numbers)].clip(-MAX_MAGNITUDE, MAX_MAGNITUDE).astype(np.float32)
    has_missing = len(present) < len(numbers)
    values, counts = np.unique(present, return_counts=True)
    if len(values) + has_missing < 2:
        raise UnusableColumnError("constant" if len(values) else "no values")
    if len(values) == 1:
        return NumericFeature(column, (0.0, 1.0), (0.0, 0.0), has_missing_indicator=True)

    upper_ranks = np.cumsum(counts) / len(present)
    knot_indexes = np.unique(np.searchsorted(upper_ranks, _KNOT_QUANTILES))
    if len(values) <= len(_KNOT_QUANTILES):
        knot_indexes = np.arange(len(values))
    elif len(knot_indexes) == 1:  # One value fills nearly all rows; its neighbours are the signal.
        knot_indexes = np.unique((knot_indexes + np.arange(-1, 2)).clip(0, len(values) - 1))
    knots = _round_rare_knots(values[knot_indexes], counts[knot_indexes])
    middle_ranks = np.interp(knots, values, upper_ranks - counts / (2 * len(present)))
    has_levels = 2 < len(values) <= MAX_LEVEL_COUNT and np.all(values == np.round(values))
    return NumericFeature(
        column,
        knots=tuple(knots.tolist()),
        outputs=tuple(map(NormalDist().inv_cdf, middle_ranks.tolist())),
        levels=tuple(values[counts >= MIN_CATEGORY_ROWS].tolist()) if has_levels else (),
        has_missing_indicator=has_missing,
    )


def _round_rare_knots(knots: NDArray[np.float32], counts: NDArray[np.intp]) -> NDArray[np.float32]:
    """Drop the digits that the spacing of the knots does not need, unless many rows share them.

    The step is a power of ten of at most a quarter of the gap to the nearest knot, so the knots
    stay strictly increasing.
    """
    gaps = np.diff(knots.astype(np.float64), prepend=-np.inf, append=np.inf)
    steps = 10 ** np.floor(np.log10(np.minimum(gaps[:-1], gaps[1:]) / 4))
    rounded = (np.round(knots / steps) * steps).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)
    return np.where(counts < MIN_CATEGORY_ROWS, rounded, knots).astype(np.float32)
