"""What the data checks need to know about one partition, per class.

A summary depends on whether each column is numeric, but not on the rest of the feature spec. So a
member computes it once per file, before the job if the file is there in time.
"""

import operator
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh32_intdigest

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.merging import merge_small_batches
from fedauc.data.errors import DataError
from fedauc.data.features.column_statistics import Values
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.fitting.profiling import hash_categories, measure_columns, read_texts
from fedauc.data.partitions.sample_plan import MIN_SAMPLE_SIZE, RowCounts
from fedauc.data.partitions.samples import ColumnRequest, Partition

SUMMARY_ROW_COUNT = MIN_SAMPLE_SIZE  # Per class.
MAX_HASHED_ROW_COUNT = 4096  # A sample has all fraud rows of a partition with at most this many.

Column = tuple[str, bool]  # The normalized name, and whether the column is numeric.


@dataclass(frozen=True)
class PartitionSummary:
    """The first axis of each array and list is the column."""

    columns: list[Column]
    row_counts: RowCounts  # Of the measured rows.
    values: Values  # [column, class, field]; see `Profile`. UNKNOWN is not set.
    category_counts: list[tuple[Counter[str], Counter[str]] | None]  # By class.
    fraud_cells: Values  # [column, row], of all fraud rows up to MAX_HASHED_ROW_COUNT, or of none.
    has_signs: NDArray[np.bool_]  # [column, 2]: whether the measured rows have -1, and 1.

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
            np.concatenate([part.fraud_cells for part in parts])[indexes],
            np.concatenate([part.has_signs for part in parts])[indexes],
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


def can_summarize(partition: Partition, previous: PartitionSummary | None) -> bool:
    """Whether `summarize_partitions` needs no row that `shrink_sample` has removed."""
    counts = partition.row_counts
    sizes = map(min, counts, _compute_row_limits(counts[0]))
    if all(map(operator.ge, partition.sample_sizes, sizes)):
        return True
    request = partition.request
    if previous is None or request.number_columns is None:
        return False
    return set(previous.columns).issuperset(_list_columns(request, partition.sample))


def _compute_row_limits(fraud_count: int) -> RowCounts:
    is_complete = fraud_count <= MAX_HASHED_ROW_COUNT
    return MAX_HASHED_ROW_COUNT if is_complete else SUMMARY_ROW_COUNT, SUMMARY_ROW_COUNT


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
    is_complete, limits = fraud_count <= MAX_HASHED_ROW_COUNT, _compute_row_limits(fraud_count)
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
        cells[:, : boundary if is_complete else 0].copy(),
        (cells[:, np.r_[positive, negative], None] == [-1, 1]).any(axis=1),
    )
