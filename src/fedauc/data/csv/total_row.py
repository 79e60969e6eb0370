"""Recognizes a total row that has no word such as `Total`, by the sums of the rows before it."""

from collections.abc import Collection, Iterator

import numpy as np

from fedauc.data.batches.batch import Batch
from fedauc.data.csv.chunks import TOTAL_REASON
from fedauc.data.errors import DataError

MIN_ADDEND_COUNT = 8  # Fewer small integers may have the last one as their sum by chance.
RELATIVE_TOLERANCE = 1e-7
# Signed integers, such as flags of -1 and 1, often equal the sum of any number of rows by chance.
# So a value that one of this many first rows also has does not count as a sum.
COMPARED_ROW_COUNT = 4096


def refuse_total_row(batches: Iterator[Batch], columns: Collection[str]) -> Iterator[Batch]:
    """Yield `batches`. Raise if at least half of the last row's nonzero numbers are sums."""
    sums, counts, last_values = np.zeros((3, len(columns)))
    first_values: list[list[float]] = [[] for _ in columns]
    batch, row_count = None, 0
    for batch in batches:
        for index, column in enumerate(columns):
            numbers = batch.parse_numbers(column)[0]
            with np.errstate(over="ignore", invalid="ignore"):
                total = numbers.sum()
                sums[index] += np.nansum(numbers) if np.isnan(total) else total
            if counts[index] <= MIN_ADDEND_COUNT:
                counts[index] += np.count_nonzero(np.nan_to_num(numbers))
            last_values[index] = numbers[-1]
            first_values[index] += numbers[: max(COMPARED_ROW_COUNT - row_count, 0)].tolist()
        row_count += len(batch)
        yield batch
    is_filled = np.nan_to_num(last_values) != 0
    with np.errstate(over="ignore", invalid="ignore"):
        errors = np.abs(sums - 2 * last_values)
        is_sum = errors < RELATIVE_TOLERANCE * np.abs(last_values)
    sum_count = sum(
        last_values[index] not in first_values[index][: row_count - 1]
        for index in np.flatnonzero(is_sum & (counts > MIN_ADDEND_COUNT))
    )
    if batch and 2 * sum_count >= max(int(is_filled.sum()), 1):
        raise DataError(TOTAL_REASON, batch.path, row=int(batch.row_numbers[-1]))
