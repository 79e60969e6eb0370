"""A wide Parquet file is sampled by a few columns, and the others are read afterwards, in groups.

The reader of a column takes up to 3 MiB, and a sampler holds more rows than it returns.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace
from functools import partial

import pyarrow as pa

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection
from fedauc.data.tables.reading import ParquetTable, Table
from fedauc.data.threads import (
    BATCH_THREAD_COUNT,
    COLUMN_THREAD_COUNT,
    create_array_executor,
    submit_ahead,
)

GROUP_COLUMN_COUNT = 32
MIN_ROW_COUNT = 1 << 15  # A smaller file is read faster in one pass.


def has_late_columns(table: Table, column_count: int) -> bool:
    is_large = isinstance(table, ParquetTable) and (table.row_count or 0) >= MIN_ROW_COUNT
    return is_large and column_count > GROUP_COLUMN_COUNT


def add_late_columns(
    sample: Batch,
    table: Table,
    selection: Selection,
    columns: Sequence[str],
    rounded_columns: Collection[str],
) -> Batch:
    """Return `sample`, which has rows of `table`, with those rows' cells of `columns`."""
    order = sample.row_numbers.argsort()
    row_numbers, positions = sample.row_numbers[order], order.argsort()
    arrays, untyped_columns = sample.cells.columns, [*sample.untyped_columns]

    def select_rows(batch: Batch) -> Batch | None:
        first = batch.row_numbers[0]
        rows = row_numbers[slice(*row_numbers.searchsorted([first, first + len(batch)]))]
        if not len(rows):
            return None
        return batch.take_rows(rows - first).decode_dictionaries().round_numbers(rounded_columns)

    def merge_column(parts: list[Batch], column: str) -> pa.Array:
        return pa.concat_arrays([part.get_column(column) for part in parts]).take(positions)

    with create_array_executor(COLUMN_THREAD_COUNT) as executor:
        for start in range(0, len(columns), GROUP_COLUMN_COUNT):
            group = columns[start : start + GROUP_COLUMN_COUNT]
            batches = table.read_batches(replace(selection, columns=group))
            tasks = submit_ahead(executor, select_rows, batches, BATCH_THREAD_COUNT)
            parts = list(filter(None, (future.result() for _, future in tasks)))
            arrays += executor.map(partial(merge_column, parts), group)
            untyped_columns += parts[0].untyped_columns
            del parts
    cells = pa.RecordBatch.from_arrays(arrays, [*sample.cells.column_names, *columns])
    return replace(sample, cells=cells, untyped_columns=untyped_columns)
