"""Converts the label column to classes."""

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.spec import LabelValues
from fedauc.data.spellings import CategoryMatcher, compute_key

AMBIGUOUS_LABEL_REASON = (
    "the label F could mean false or fraud; write 0 and 1, or list the values in features.labels"
)


def select_labelled_rows(
    batch: Batch, column: str, values: LabelValues
) -> tuple[Batch, NDArray[np.bool_]]:
    """Return the rows whose label is not in `values.skip`, and whether each is positive."""
    if not values.positive:
        numbers, _ = batch.parse_numbers(column)
        if ((is_one := numbers == 1) | (numbers == 0)).all():
            spellings = list_label_spellings(batch, column)
            if "f" in spellings and "t" not in spellings and len(spellings) > 1:
                raise DataError(AMBIGUOUS_LABEL_REASON, batch.path, column=column)
            return batch, is_one
    groups = values.list_groups()
    matcher = CategoryMatcher([value for group in groups for value in group])
    group_indexes = np.repeat([0, 1, 2, -1], [*map(len, groups), 1])
    texts, indexes = batch.read_categories(column)
    row_groups = group_indexes[list(map(matcher.find_index, texts))][indexes]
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


def list_label_spellings(batch: Batch, column: str) -> set[str]:
    """Return the keys of the labels that occur, if the column holds text."""
    if not batch.is_text(column):
        return set()
    texts, indexes = batch.read_categories(column)
    return {compute_key(texts[index]) for index in np.flatnonzero(np.bincount(indexes))}
