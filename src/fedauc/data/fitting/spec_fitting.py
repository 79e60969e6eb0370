"""Fits a feature spec on the feature columns of the held-out table. It never sees a label.

- A number is mapped to the normal score of its rank, so units, heavy tails and outliers have no
  effect on the scale of the inputs.
- The spec is sent to every member, so it lists no value that could identify a row or a customer:
  identifier and timestamp columns are ignored, rare text is hashed, and rare numbers are rounded.
- Features are sorted by name, so the order of the columns does not change the model.

The alternatives and their measurements are in journal/decisions/feature-encoding.md.
"""

import logging
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.features.spec import (
    MAX_INPUT_WIDTH,
    MAX_MAGNITUDE,
    TEMPORARY_REASONS,
    CategoricalFeature,
    Feature,
    FeatureSettings,
    FeatureSpec,
    NumericFeature,
    normalize_column_name,
)
from fedauc.data.fitting.categories import (
    CategoricalColumn,
    compute_min_listed_rows,
    create_categorical_features,
    share_buckets,
)
from fedauc.data.fitting.inference import (
    MAX_CODE_COUNT,
    MIN_CATEGORY_ROWS,
    Column,
    UnusableColumnError,
    infer_column,
    is_named_as_business,
    is_named_as_code,
    may_be_quantity,
)
from fedauc.data.fitting.profiling import profile_table
from fedauc.data.threads import create_column_executor

logger = logging.getLogger(__name__)

MAX_LEVEL_COUNT = 12  # An integer column with at most this many values also gets indicators.
MAX_LEVELS, MAX_QUANTITY_COUNT = 512, 256  # Over all columns.
LISTED_REASON = "listed in features.ignore"
_LINE_OUTPUT = 0.25  # At 1, the line cost unordered codes 0.01 AUC.
_KNOT_QUANTILES = [NormalDist().cdf(score) for score in np.linspace(-3.5, 3.5, 29)]


def fit_spec(
    batches: Sequence[Batch],
    columns: Sequence[str],
    settings: FeatureSettings,
    earlier_reasons: Mapping[str, str] = {},
) -> FeatureSpec:
    """`earlier_reasons` are the `ignored_columns` of a model whose identifiers stay ignored."""
    features, reasons = fit_features(batches, columns, settings, earlier_reasons)
    if not features:
        raise DataError("no column is usable as a feature", batches[0].path, detail=str(reasons))
    try:
        spec = settings.create_spec(features, reasons)
    except ValueError as error:
        raise DataError(f"{error}; list columns in features.ignore", batches[0].path) from error
    return replace(spec, features=tuple(map(_set_key_form, spec.features)))


def _set_key_form(feature: Feature) -> Feature:
    """Give a hidden value one hash in all Unicode forms."""
    has_hashes = isinstance(feature, CategoricalFeature) and feature.has_unlisted_values
    return replace(feature, key_form="NFKC") if has_hashes else feature


def fit_features(
    batches: Sequence[Batch],
    columns: Sequence[str],
    settings: FeatureSettings,
    earlier_reasons: Mapping[str, str],
) -> tuple[list[Feature], dict[str, str]]:
    """Also return why each other column is no feature."""
    numeric_keys, categorical_keys, public_keys = (
        set(map(normalize_column_name, names))
        for names in (settings.numeric, settings.categorical, settings.public)
    )
    quantities: dict[str, NumericFeature] = {}
    # Members have not consented to an earlier model's identifiers, so inference adds none.
    inherited_reasons = {
        normalize_column_name(column): reason
        for column, reason in earlier_reasons.items()
        if reason not in (*TEMPORARY_REASONS, LISTED_REASON)
    }

    def fit_column(name: str) -> NumericFeature | CategoricalColumn:
        column, key = Column(batches, name), normalize_column_name(name)
        is_public = key in public_keys
        if key in categorical_keys:
            return CategoricalColumn(column.count_categories(), is_public)
        if key in numeric_keys:
            return _fit_numeric(name, column.require_numbers())
        if key in inherited_reasons:
            raise UnusableColumnError(inherited_reasons[key])
        if not isinstance(values := infer_column(column), Counter):
            return _fit_numeric(name, values)
        item = CategoricalColumn(values, is_public)
        if may_be_quantity(column):
            with suppress(UnusableColumnError):  # Long codes can all be equal as float32.
                min_listed_rows = compute_min_listed_rows(values.total())
                numeric = _fit_numeric(name, column.numbers, min_listed_rows)
                if not (item.values or is_named_as_code(name)) and item.may_hold_customers():
                    return numeric  # No value could have a weight of its own.
                quantities[name] = _create_quantity(numeric, column.count_distinct_numbers())
        return _protect_customers(name, item)

    with create_column_executor(len(columns)) as executor:
        futures = {column: executor.submit(fit_column, column) for column in columns}
    fitted: dict[str, NumericFeature | CategoricalColumn] = {}
    reasons = dict.fromkeys(settings.ignore, LISTED_REASON)
    for column in sorted(futures, key=normalize_column_name):
        try:
            fitted[column], reasons[column] = futures[column].result(), "every category is rare"
        except UnusableColumnError as error:
            reasons[column] = str(error)

    for column in [name for name in fitted if name in quantities][MAX_QUANTITY_COUNT:]:
        del quantities[column]
    features = _create_features(fitted, quantities)
    for feature in features:
        reasons.pop(feature.column, None)
    return features, reasons


def remove_lookup_weights(batches: Sequence[Batch], spec: FeatureSpec) -> FeatureSpec:
    """Without weights, only the rules read the buckets, so the spec has more of them."""
    hashed = [f for f in spec.features if isinstance(f, CategoricalFeature) and f.bucket_count]

    def count_values(feature: CategoricalFeature) -> CategoricalColumn:
        return CategoricalColumn(Column(batches, feature.column).count_categories(), False)

    with create_column_executor(len(hashed)) as executor:
        columns = list(executor.map(count_values, hashed))
    counts = share_buckets(columns, False, [feature.bucket_count for feature in hashed])
    refined: dict[str, Feature] = {
        feature.column: replace(feature, bucket_count=count)
        for feature, count in zip(hashed, counts, strict=True)
    }
    features = tuple(refined.get(feature.column, feature) for feature in spec.features)
    spec = replace(spec, features=features, has_lookup_weights=False)
    if not (refined and spec.statistics):
        return spec
    # A hidden typical value is stored as its bucket's index, which depends on `bucket_count`.
    profile = profile_table(batches, FeatureSpec(tuple(refined.values())))
    profiles = spec.statistics.columns | {
        key: replace(spec.statistics.columns[key], typical_value=column.typical_value)
        for key, column in profile.columns.items()
    }
    return replace(spec, statistics=replace(spec.statistics, columns=profiles))


def _protect_customers(name: str, column: CategoricalColumn) -> CategoricalColumn:
    """A bucket's weight would show whether a known customer had fraud."""
    if not is_named_as_business(name) and column.may_hold_customers():
        column.withhold_buckets()
        logger.warning(
            "column %r: its rare values may be customers, so they get no weights; if they are "
            "not, list the column in features.categorical",
            name,
        )
    return column


def _create_features(
    fitted: dict[str, NumericFeature | CategoricalColumn],
    quantities: dict[str, NumericFeature],
) -> list[Feature]:
    """Share the inputs among the columns, and return the features in the order of `fitted`."""
    numeric = [item for item in fitted.values() if isinstance(item, NumericFeature)]
    columns = {name: item for name, item in fitted.items() if isinstance(item, CategoricalColumn)}
    # A numeric column is usable without its indicators, so categories have priority over them.
    max_width = MAX_INPUT_WIDTH - len(fitted) - len(quantities)
    features: dict[str, Feature] = {
        feature.column: replace(feature, quantity=quantities.get(feature.column))
        for feature in create_categorical_features(columns, max_width)
    }
    free_width = MAX_INPUT_WIDTH - sum(feature.width for feature in features.values())
    features |= {item.column: item for item in _limit_indicators(numeric, free_width)}
    return [features[name] for name in fitted if name in features]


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


def _fit_numeric(
    column: str, numbers: NDArray[np.floating], min_listed_rows: float = MIN_CATEGORY_ROWS
) -> NumericFeature:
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
    knots = _round_rare_knots(values[knot_indexes], counts[knot_indexes] < min_listed_rows)
    middle_ranks = np.interp(knots, values, upper_ranks - counts / (2 * len(present)))
    has_levels = 2 < len(values) <= MAX_LEVEL_COUNT and np.all(values == np.round(values))
    return NumericFeature(
        column,
        knots=tuple(knots.tolist()),
        outputs=tuple(map(NormalDist().inv_cdf, middle_ranks.tolist())),
        levels=tuple(values[counts >= MIN_CATEGORY_ROWS].tolist()) if has_levels else (),
        has_missing_indicator=has_missing,
    )


def _create_quantity(numeric: NumericFeature, value_count: int) -> NumericFeature:
    """Few values would each be a knot, so they get a straight line between the rounded extremes."""
    if value_count > MAX_CODE_COUNT:
        return replace(numeric, levels=(), has_missing_indicator=False)
    extremes = np.array([numeric.knots[0], numeric.knots[-1]], np.float32)
    knots = _round_rare_knots(extremes, np.ones(2, np.bool_))
    return NumericFeature(numeric.column, tuple(knots.tolist()), (-_LINE_OUTPUT, _LINE_OUTPUT))


def _round_rare_knots(
    knots: NDArray[np.float32], is_rare: NDArray[np.bool_]
) -> NDArray[np.float32]:
    """Drop the digits that the spacing of the knots does not need, unless many rows share them.

    The step is a power of ten of at most a quarter of the gap to the nearest knot, so the knots
    stay strictly increasing.
    """
    gaps = np.diff(knots.astype(np.float64), prepend=-np.inf, append=np.inf)
    steps = 10 ** np.floor(np.log10(np.minimum(gaps[:-1], gaps[1:]) / 4))
    rounded = (np.round(knots / steps) * steps).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)
    return np.where(is_rare, rounded, knots).astype(np.float32)
