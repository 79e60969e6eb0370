"""Merges small batches, because converting a batch costs 1 ms whatever its size."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import groupby

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch

MIN_ROW_COUNT = 8192


def merge_small_batches(batches: Iterable[Batch]) -> Iterator[Batch]:
    """Keep the order of the rows."""
    for _, similar_batches in groupby(
        batches, lambda batch: (batch.cells.schema, batch.decimal_mark, batch.untyped_columns)
    ):
        pending, row_count = [], 0
        for batch in similar_batches:
            pending.append(batch)
            if (row_count := row_count + len(batch)) >= MIN_ROW_COUNT:
                yield concatenate_batches(pending)
                pending, row_count = [], 0
        if pending:
            yield concatenate_batches(pending)


def concatenate_batches(batches: list[Batch]) -> Batch:
    if len(batches) == 1:
        return batches[0]
    parts = [batch.cells for batch in batches]
    schema = parts[0].schema
    # The union of the dictionaries may not fit their index type.
    if any(isinstance(data_type, pa.DictionaryType) for data_type in schema.types):
        for index, field in enumerate(schema):
            if isinstance(field.type, pa.DictionaryType):
                schema = schema.set(index, field.with_type(field.type.value_type))
        parts = pa.Table.from_batches(parts).cast(schema).to_batches()
    row_paths = None
    if any(batch.row_paths is not None or batch.path != batches[0].path for batch in batches):
        row_paths = np.concatenate(list(map(_list_row_paths, batches)))
    return replace(
        batches[0],
        cells=pa.concat_batches(parts),
        row_numbers=np.concatenate([batch.row_numbers for batch in batches]),
        row_paths=row_paths,
    )


def _list_row_paths(batch: Batch) -> NDArray[np.object_]:
    if batch.row_paths is None:
        return np.array([batch.path], object).repeat(len(batch))
    return batch.row_paths
