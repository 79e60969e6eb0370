"""Measures the column statistics of a sample of rows."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.column_statistics import ColumnStatistics, TableStatistics
from fedauc.data.sampling import RowSampler
from fedauc.data.spec import CategoricalFeature, FeatureSpec, NumericFeature, normalize_column_name
from fedauc.data.spellings import MISSING_SPELLINGS

PROFILE_ROW_COUNT = 512
MAGNITUDE_QUANTILES = (0.02, 0.15, 0.5, 0.85, 0.98)
# A column with fewer values, such as the day of the month, can jump without a change of unit.
MIN_SCALE_DISTINCT_COUNT = 20
MIN_TAIL_DISTINCT_COUNT = 100
MIN_SHARED_COUNT = 5


def profile_table(batches: Sequence[Batch], spec: FeatureSpec) -> TableStatistics:
    """Takes no labels: those of the report rows must influence nothing."""
    sampler = RowSampler((0, PROFILE_ROW_COUNT), seed=0)
    for batch in batches:
        sampler.add_batch(batch, np.zeros(len(batch), np.bool_))
    return profile_sample(sampler, spec)


def profile_sample(sampler: RowSampler, spec: FeatureSpec) -> TableStatistics:
    """Return the statistics of the class that has more sampled rows."""
    positive_size, negative_size = sampler.sample_sizes
    batches = sampler.take_leading_rows(int(negative_size >= positive_size), PROFILE_ROW_COUNT)
    return _profile_batches(batches, spec)


def _profile_batches(batches: Sequence[Batch], spec: FeatureSpec) -> TableStatistics:
    if not (row_count := sum(map(len, batches))):
        return TableStatistics(0, {})
    names = [feature.column for feature in spec.features if isinstance(feature, NumericFeature)]
    parts = [batch.read_numbers(name) for name in names for batch in batches]
    numbers = np.concatenate([np.empty(0, np.float32), *parts]).reshape(-1, row_count)
    columns = dict(zip(names, _summarize_numbers(numbers), strict=True))
    for feature in spec.features:
        if isinstance(feature, CategoricalFeature):
            columns[feature.column] = _summarize_categories(batches, feature)
    return TableStatistics(
        row_count, {normalize_column_name(name): column for name, column in columns.items()}
    )


def _summarize_numbers(numbers: NDArray[np.float32]) -> list[ColumnStatistics]:
    """`numbers` is [column_count, row_count]. An infinite value counts as missing."""
    row_count, is_finite = numbers.shape[1], np.isfinite(numbers)
    numbers = np.sort(np.where(is_finite, numbers, np.nan), axis=1)  # NaN sorts last.
    finite_counts, zero_counts = is_finite.sum(axis=1), (numbers == 0).sum(axis=1)
    distinct_counts = (numbers[:, 1:] > numbers[:, :-1]).sum(axis=1) + (finite_counts > 0)
    offsets = np.outer(finite_counts - zero_counts, MAGNITUDE_QUANTILES).astype(np.intp)
    ranks = np.minimum(zero_counts[:, None] + offsets, row_count - 1)
    medians = np.take_along_axis(numbers, finite_counts[:, None] // 2, axis=1)
    # The held-out table's statistics are published, so they must not quote a rare cell.
    neighbors = finite_counts[:, None] // 2 + np.arange(-MIN_SHARED_COUNT, MIN_SHARED_COUNT)
    neighbors = neighbors.clip(0, np.maximum(finite_counts[:, None] - 1, 0))
    typical_values = np.where(
        (numbers == medians).sum(axis=1) >= MIN_SHARED_COUNT,
        medians[:, 0],
        np.take_along_axis(numbers, neighbors, axis=1).mean(axis=1, dtype=np.float64),
    )
    quantiles = np.take_along_axis(np.sort(np.abs(numbers), axis=1), ranks, axis=1)
    mantissas, exponents = np.frexp(quantiles.astype(np.float64))
    return [
        ColumnStatistics(
            {"missing_values": 1 - finite_count / row_count, "zero_values": zero_count / row_count},
            distinct_count,
            typical if finite_count else None,
            tuple(magnitudes) if distinct_count >= MIN_SCALE_DISTINCT_COUNT else (),
            (low, high) if distinct_count >= MIN_TAIL_DISTINCT_COUNT else (),
        )
        for finite_count, zero_count, distinct_count, typical, (low, *magnitudes, high) in zip(
            finite_counts.tolist(),
            zero_counts.tolist(),
            distinct_counts.tolist(),
            typical_values.tolist(),
            np.ldexp(mantissas.round(1), exponents).tolist(),
            strict=True,
        )
    ]


def _summarize_categories(
    batches: Sequence[Batch], feature: CategoricalFeature
) -> ColumnStatistics:
    counts: Counter[str] = Counter()
    for batch in batches:
        spellings, indexes = batch.read_categories(feature.column)
        counts.update(map(spellings.__getitem__, indexes.tolist()))
    matcher = feature.get_matcher()
    missing = {text for text in counts if text.strip().lower() in MISSING_SPELLINGS}
    unknown = {text for text in counts.keys() - missing if matcher.find_index(text) < 0}
    shares = {
        kind: sum(counts[text] for text in texts) / counts.total()
        for kind, texts in (("missing_values", missing), ("unknown_values", unknown))
    }
    # The typical value is published with the model, so it must not be a new piece of text.
    known = (text for text in counts if text in missing or matcher.listed.find_index(text) >= 0)
    typical_value = max(known, key=counts.__getitem__, default=None)
    return ColumnStatistics(shares, len(counts) - len(missing), typical_value)
