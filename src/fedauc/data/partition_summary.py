"""What the data checks need to know about one partition, per class.

A summary depends on whether each column is numeric, but not on the rest of the feature spec. So a
member computes it once per file, before the job if the file is there in time.
"""

from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh32_intdigest

from fedauc.data.batch import Batch
from fedauc.data.column_statistics import QUANTILES, Values
from fedauc.data.errors import DataError
from fedauc.data.merging import merge_small_batches
from fedauc.data.partitions import ColumnRequest, Partition, RowCounts, create_selection
from fedauc.data.profiling import hash_categories, measure_columns, read_texts
from fedauc.data.spec import normalize_column_name
from fedauc.data.tables import open_table

SUMMARY_ROW_COUNT = 256  # Per class. No sample is smaller, unless it holds the whole class.
MAX_HASHED_ROW_COUNT = 4096  # A sample has all fraud rows of a partition with at most this many.
_MIN_DEVIATION = 0.001  # Of a moment. A smaller one is a rounding error in a constant column.

Column = tuple[str, bool]  # The normalized name, and whether the column is numeric.


@dataclass(frozen=True)
class PartitionSummary:
    """The first axis of each array and list is the column."""

    columns: list[Column]
    row_counts: RowCounts  # Of the measured rows.
    values: Values  # [column, class, field]; see `Profile`. UNKNOWN is not set.
    category_counts: list[tuple[Counter[str], Counter[str]] | None]  # By class.
    # A cell has two standardized moments: its rank in the column, and the square of that.
    class_differences: Values  # [column, moment]: the fraud rows' mean minus the legitimate rows'.
    legitimate_moments: NDArray[np.float16]  # [column, moment, row], for their covariance.
    fraud_cells: Values  # [column, row], of all fraud rows up to MAX_HASHED_ROW_COUNT, or of none.

    def select_columns(
        self, columns: list[Column], *others: "PartitionSummary"
    ) -> "PartitionSummary":
        """`others` hold further columns of the same rows."""
        parts = self, *others
        names = [column for part in parts for column in part.columns]
        indexes = list(
            map({column: index for index, column in enumerate(names)}.__getitem__, columns)
        )
        category_counts = [counts for part in parts for counts in part.category_counts]
        return PartitionSummary(
            columns,
            self.row_counts,
            np.concatenate([part.values for part in parts])[indexes],
            [category_counts[index] for index in indexes],
            np.concatenate([part.class_differences for part in parts])[indexes],
            np.concatenate([part.legitimate_moments for part in parts])[indexes],
            np.concatenate([part.fraud_cells for part in parts])[indexes],
        )

    @cached_property
    def fraud_hashes(self) -> list[int]:
        """Distinct, and of 32 bits. They depend on neither the order of rows nor the format."""
        return list(set(_hash_rows(self.columns, self.fraud_cells)))


def summarize_partitions(
    partitions: Sequence[Partition], previous: PartitionSummary | None = None
) -> PartitionSummary:
    """Summarize one partition, or several that have fewer than SUMMARY_ROW_COUNT rows each.

    `previous` is a summary of the same samples under another request with the same
    `withheld_columns`. Its columns are reused.
    """
    request = partitions[0].request
    names = _list_columns(request, partitions[0].sample)
    if previous is None:
        return _measure_samples(partitions, names)
    known_columns = set(previous.columns)
    added = {column: name for column, name in names.items() if column not in known_columns}
    others = [_measure_samples(partitions, added)] if added else []
    return previous.select_columns(list(names), *others)


def count_matching_rows(partition: Partition, fraud_hashes: Collection[int]) -> Counter[int]:
    """Read the whole file, and count the rows of any label that have each of `fraud_hashes`."""
    request, expected_hashes = partition.request, set(fraud_hashes)
    names = _list_columns(request, partition.sample)
    columns = request.columns or list(names.values())
    table = open_table(Path(partition.path), [request.label, *columns])
    counts: Counter[int] = Counter()
    for batch in map(
        Batch.complete_columns, table.read_batches(create_selection(request, columns))
    ):
        cells = np.empty((len(names), len(batch)), np.float32)
        for index, ((_, is_numeric), name) in enumerate(names.items()):
            if is_numeric:
                with np.errstate(over="ignore"):  # An invalid cell is NaN, and no error.
                    cells[index] = batch.parse_numbers(name)[0]
            else:
                cells[index] = hash_categories(read_texts(batch, name))
        counts.update(filter(expected_hashes.__contains__, _hash_rows(list(names), cells)))
    return counts


def _hash_rows(columns: list[Column], cells: Values) -> list[int]:
    """`cells` is [column, row]."""
    order = sorted(range(len(columns)), key=columns.__getitem__)
    rows = np.ascontiguousarray(np.nan_to_num(cells[order].T, nan=np.inf))
    return [xxh32_intdigest(row.data) for row in rows]


def _list_columns(request: ColumnRequest, sample: Batch) -> dict[Column, str]:
    """Return each column's name in `sample`. Before the first job, the types are a guess."""
    if request.columns is not None and request.number_columns is not None:
        numeric = set(request.number_columns)
        return {(normalize_column_name(name), name in numeric): name for name in request.columns}
    names, sample = {}, sample.take_rows(slice(SUMMARY_ROW_COUNT))
    for name in sample.cells.column_names:
        with suppress(DataError):
            may_be_numeric = name in sample.untyped_columns or not sample.is_text(name)
            if not (is_numeric := may_be_numeric and sample.parse_numbers(name)[1] is None):
                sample.read_categories(name)
            names[normalize_column_name(name), is_numeric] = name
    return names


def _measure_samples(partitions: Sequence[Partition], names: dict[Column, str]) -> PartitionSummary:
    fraud_count = sum(partition.row_counts[0] for partition in partitions)
    is_complete = fraud_count <= MAX_HASHED_ROW_COUNT
    limits = MAX_HASHED_ROW_COUNT if is_complete else SUMMARY_ROW_COUNT, SUMMARY_ROW_COUNT
    positive_parts, negative_parts = (
        [item.sample.take_rows(item.get_class_rows(index, limit)) for item in partitions]
        for index, limit in enumerate(limits)
    )
    batches = list(merge_small_batches(filter(len, positive_parts + negative_parts)))
    boundary, row_count = sum(map(len, positive_parts)), sum(map(len, batches))
    positive = slice(min(boundary, SUMMARY_ROW_COUNT))
    negative = slice(boundary, min(row_count, boundary + SUMMARY_ROW_COUNT))

    cells = np.empty((len(names), row_count), np.float32)
    category_counts: list[tuple[Counter[str], Counter[str]] | None] = [None] * len(names)
    for index, ((_, is_numeric), name) in enumerate(names.items()):
        if not is_numeric:
            texts = [text for batch in batches for text in read_texts(batch, name)]
            cells[index] = hash_categories(texts)
            category_counts[index] = Counter(texts[positive]), Counter(texts[negative])
        elif batches:
            np.concatenate([batch.read_numbers(name) for batch in batches], out=cells[index])
    category_indexes = [index for index, counts in enumerate(category_counts) if counts]
    values = [measure_columns(cells[:, rows], category_indexes) for rows in (positive, negative)]
    return PartitionSummary(
        list(names),
        (positive.stop, negative.stop - boundary),
        np.stack(values, axis=1),
        category_counts,
        *_compare_classes(cells[:, positive], cells[:, negative], values[1][:, QUANTILES]),
        cells[:, : boundary if is_complete else 0].copy(),
    )


def _compare_classes(
    positive: Values, negative: Values, quantiles: Values
) -> tuple[Values, NDArray[np.float16]]:
    """Return `class_differences` and `legitimate_moments`. `quantiles` are those of `negative`."""
    if not (positive.shape[1] and negative.shape[1]):
        return np.zeros((len(negative), 2), np.float32), np.zeros((len(negative), 2, 0), np.float16)
    cells, boundary = np.hstack([positive, negative]), positive.shape[1]
    ranks = (cells > quantiles.T[:, :, None]).sum(axis=0, dtype=np.uint8) + ~np.isnan(cells)
    ranks = ranks.astype(np.float32)
    ranks -= ranks.mean(axis=1, keepdims=True)
    moments = np.stack([ranks, ranks**2], axis=1)
    moments -= moments[..., boundary:].mean(axis=2, keepdims=True)
    moments /= np.maximum(moments.std(axis=2, keepdims=True), _MIN_DEVIATION)
    return moments[..., :boundary].mean(axis=2), moments[..., boundary::2].astype(np.float16)
