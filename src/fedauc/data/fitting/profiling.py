"""Measures the column statistics of a sample of rows."""

from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from itertools import compress

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from xxhash import xxh32_intdigest

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.labels import list_label_spellings
from fedauc.data.encoding.sampling import RowSampler
from fedauc.data.encoding.text_matching import find_indexes
from fedauc.data.features.column_statistics import (
    DISTINCT,
    EXTREME_MAGNITUDES,
    FIELD_COUNT,
    MAGNITUDES,
    MIN_CONTINUOUS_DISTINCT_COUNT,
    MIN_ROW_COUNT,
    MISSING,
    QUANTILE_COUNT,
    QUANTILES,
    SHARE_DESCRIPTIONS,
    UNKNOWN,
    ZERO,
    ColumnStatistics,
    TableStatistics,
    Values,
    decode_values,
    encode_values,
)
from fedauc.data.features.spec import (
    CategoricalFeature,
    Feature,
    FeatureSpec,
    normalize_column_name,
)
from fedauc.data.features.spellings import MISSING_SPELLINGS, compute_canonical_key
from fedauc.data.fitting.categories import compute_min_listed_rows
from fedauc.data.fitting.inference import Column
from fedauc.data.threads import create_column_executor

PROFILE_ROW_COUNT = 512
MAGNITUDE_LEVELS = (0.15, 0.5, 0.85, 0.02, 0.98)
QUANTILE_LEVELS = (np.arange(QUANTILE_COUNT) + 0.5) / QUANTILE_COUNT
MIN_TAIL_DISTINCT_COUNT = 100
MIN_SHARED_COUNT = 5


def profile_table(
    batches: Sequence[Batch], spec: FeatureSpec, label: str | None = None
) -> TableStatistics:
    """Takes only the spelling of `label`: the labels of the report rows must influence nothing."""
    statistics = profile_columns(batches, spec)

    def find_typical_value(feature: Feature) -> str | float | None:
        if isinstance(feature, CategoricalFeature):
            return _find_mode(batches, feature)
        return _find_median(batches, feature.column)

    features = spec.features if statistics.row_count else ()
    with create_column_executor(len(features)) as executor:
        for feature, value in zip(
            features, executor.map(find_typical_value, features), strict=True
        ):
            key = normalize_column_name(feature.column)
            statistics.columns[key] = replace(statistics.columns[key], typical_value=value)
    has_label_f = any(label and "f" in list_label_spellings(batch, label) for batch in batches)
    return TableStatistics(statistics.row_count, statistics.columns, has_label_f)


def profile_columns(batches: Sequence[Batch], spec: FeatureSpec) -> TableStatistics:
    """Return what a comparison of two tables needs. The typical values are those of the sample."""
    sampler = RowSampler((0, PROFILE_ROW_COUNT), seed=0)
    for batch in batches:
        sampler.add_batch(batch, np.zeros(len(batch), np.bool_))
    statistics = profile_sample(sampler, spec)
    for feature in spec.features if statistics.row_count else ():
        column = statistics.columns[key := normalize_column_name(feature.column)]
        # The sample can miss a sparse column's values, but 0 means that the table has none.
        count = column.distinct_count or int(_has_values(batches, feature))
        statistics.columns[key] = replace(column, distinct_count=count)
    return statistics


def profile_sample(sampler: RowSampler, spec: FeatureSpec) -> TableStatistics:
    """Drains `sampler`."""
    batches = [batch for batch, _ in sampler.drain_sample()]
    if not (row_count := sum(map(len, batches))):
        return TableStatistics(0, {})
    cells = np.empty((len(spec.features), row_count), np.float32)
    category_counts: dict[int, Counter[str]] = {}
    for index, feature in enumerate(spec.features):
        if isinstance(feature, CategoricalFeature):
            texts = [text for batch in batches for text in read_texts(batch, feature.column)]
            cells[index], category_counts[index] = hash_categories(texts), Counter(texts)
        else:
            cells[index] = np.concatenate([batch.read_numbers(feature.column) for batch in batches])
    values, columns = measure_columns(cells, list(category_counts)), {}
    typical_values = _compute_typical_numbers(cells)
    for index, (feature, fields) in enumerate(zip(spec.features, values, strict=True)):
        if isinstance(feature, CategoricalFeature):
            (fields[UNKNOWN],) = measure_unknown_shares([category_counts[index]], feature)
            typical_values[index] = None  # A sample is too small to rank rare values.
        shares = zip(SHARE_DESCRIPTIONS, fields.tolist(), strict=False)
        columns[normalize_column_name(feature.column)] = ColumnStatistics(
            {kind: share for kind, share in shares if share >= 0},
            int(fields[DISTINCT]),
            typical_values[index],
            tuple(_remove_nan(fields[MAGNITUDES]).tolist()),
            tuple(_remove_nan(fields[EXTREME_MAGNITUDES]).tolist()),
            encode_values(_remove_nan(fields[QUANTILES])),
        )
    return TableStatistics(row_count, columns)


def read_texts(batch: Batch, column: str) -> list[str]:
    spellings, indexes = batch.read_categories(column)
    return list(map(spellings.__getitem__, indexes.tolist()))


def hash_categories(texts: Sequence[str]) -> Values:
    """Return numbers in [0, 1), or NaN if missing, so that one method measures every column."""
    return np.fromiter(map(_hash_category, texts), np.float32, len(texts))


def measure_columns(cells: Values, category_indexes: list[int]) -> Values:
    """Return `Profile.values` but for UNKNOWN, the one field that depends on the spec.

    `cells` is [column_count, row_count]. An infinite value counts as missing.
    """
    values = np.full((len(cells), FIELD_COUNT), np.nan, np.float32)
    if not (row_count := cells.shape[1]):
        return values
    is_finite, columns = np.isfinite(cells), np.arange(len(cells))[:, None]
    cells = np.sort(np.where(is_finite, cells, np.nan), axis=1)  # NaN sorts last.
    finite_counts, zero_counts = is_finite.sum(axis=1), (cells == 0).sum(axis=1)
    distinct_counts = (cells[:, 1:] > cells[:, :-1]).sum(axis=1) + (finite_counts > 0)
    offsets = np.outer(finite_counts - zero_counts, MAGNITUDE_LEVELS).astype(np.intp)
    ranks = np.minimum(zero_counts[:, None] + offsets, row_count - 1)
    magnitudes = np.sort(np.abs(cells), axis=1)[columns, ranks]
    quantiles = cells[columns, np.outer(finite_counts, QUANTILE_LEVELS).astype(np.intp)]
    # The held-out table's statistics are published, so they must not quote a cell.
    rounded = decode_values(encode_values(np.hstack([magnitudes, quantiles])))
    values[:, MAGNITUDES.start :] = rounded.reshape(-1, FIELD_COUNT - MAGNITUDES.start)
    values[:, MISSING], values[:, ZERO] = 1 - finite_counts / row_count, zero_counts / row_count
    values[:, DISTINCT] = distinct_counts
    min_distinct_count = np.clip(row_count // 2, MIN_ROW_COUNT, MIN_CONTINUOUS_DISTINCT_COUNT)
    values[distinct_counts < min_distinct_count, MAGNITUDES] = np.nan
    values[distinct_counts < MIN_TAIL_DISTINCT_COUNT, EXTREME_MAGNITUDES] = np.nan
    values[finite_counts < MIN_ROW_COUNT, QUANTILES] = np.nan
    for field in ZERO, MAGNITUDES, EXTREME_MAGNITUDES:
        values[category_indexes, field] = np.nan
    return values


def measure_unknown_shares(
    samples: Sequence[Counter[str]], feature: CategoricalFeature
) -> list[float]:
    """Return the share of each sample's rows whose text is neither missing nor a category."""
    texts = list(set[str]().union(*samples))
    is_unmatched = (find_indexes(feature.get_matcher(), pa.array(texts, pa.string())) < 0).tolist()
    unknown = {text for text in compress(texts, is_unmatched) if not _is_missing(text)}
    return [
        sum(map(counts.__getitem__, counts.keys() & unknown)) / max(counts.total(), 1)
        for counts in samples
    ]


def _is_missing(text: str) -> bool:
    return text.strip().lower() in MISSING_SPELLINGS


@lru_cache(maxsize=1 << 14)
def _hash_category(text: str) -> float:
    key = compute_canonical_key(text).encode()
    return np.nan if _is_missing(text) else xxh32_intdigest(key) / 2**32


def _remove_nan(values: Values) -> Values:
    return values[~np.isnan(values)]


def _compute_typical_numbers(cells: Values) -> list[float | None]:
    """Return each median. If few rows share it, return the mean of its neighbors instead."""
    is_finite = np.isfinite(cells)
    cells = np.sort(np.where(is_finite, cells, np.nan), axis=1)
    finite_counts = is_finite.sum(axis=1, keepdims=True)
    medians = np.take_along_axis(cells, finite_counts // 2, axis=1)
    neighbors = finite_counts // 2 + np.arange(-MIN_SHARED_COUNT, MIN_SHARED_COUNT)
    neighbors = neighbors.clip(0, np.maximum(finite_counts - 1, 0))
    values = np.where(
        (cells == medians).sum(axis=1) >= MIN_SHARED_COUNT,
        medians[:, 0],
        np.take_along_axis(cells, neighbors, axis=1).mean(axis=1, dtype=np.float64),
    )
    return [None if np.isnan(value) else value for value in values.tolist()]


def _has_values(batches: Sequence[Batch], feature: Feature) -> bool:
    if isinstance(feature, CategoricalFeature):
        return not all(map(_is_missing, Column(batches, feature.column).merged_counts))
    return any(np.isfinite(batch.parse_numbers(feature.column)[0]).any() for batch in batches)


def _find_median(batches: Sequence[Batch], column: str) -> float | None:
    """An invalid cell is no error here, because the job may not use `column`."""
    with np.errstate(over="ignore"):
        cells = np.concatenate([item.parse_numbers(column)[0] for item in batches], dtype="float32")
    values = cells[np.isfinite(cells)]
    if len(values) < max(compute_min_listed_rows(len(cells)), 1):
        return None  # Their median could quote a cell.
    if 2 * len(values) < len(cells) and values.min() == values.max():
        return None  # A flag that is mostly empty.
    return _compute_typical_numbers(values[None])[0]


def _find_mode(batches: Sequence[Batch], feature: CategoricalFeature) -> str | float:
    """The result is published with the model, so it is a text only if the spec lists that."""
    counts = Column(batches, feature.column).merged_counts
    max_count, matcher = max(counts.values()), feature.get_matcher()
    text = min(text for text, count in counts.items() if count == max_count)
    if _is_missing(text) or matcher.is_listed(text):
        return text
    return float(matcher.find_index(text))
