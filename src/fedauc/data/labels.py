"""Converts the label column to classes."""

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.spec import LabelValues
from fedauc.data.spellings import CategoryMatcher


def select_labelled_rows(
    batch: Batch, column: str, values: LabelValues
) -> tuple[Batch, NDArray[np.bool_]]:
    """Return the rows whose label is not in `values.skip`, and whether each is positive."""
    if not values.positive:
        numbers, _ = batch.parse_numbers(column)
        if ((is_one := numbers == 1) | (numbers == 0)).all():
            return batch, is_one
    groups = values.list_groups()
    matcher = CategoryMatcher([value for group in groups for value in group])
    group_indexes = np.repeat([0, 1, 2, -1], [*map(len, groups), 1])
    spellings, indexes = batch.read_categories(column)
    row_groups = group_indexes[list(map(matcher.find_index, spellings))][indexes]
    if (row_groups < 0).any():
        reason = "the label is not listed in features.labels"
        if not values.positive:
            reason = (
                "the label must be 0 or 1 (or false or true); "
                "features.labels in the job file maps or skips other values"
            )
        raise batch.create_cell_error(reason, column, int(row_groups.argmin()))
    if len(rows := np.flatnonzero(row_groups < 2)) < len(batch):
        batch, row_groups = batch.take_rows(rows), row_groups[rows]
    return batch, row_groups == 0
