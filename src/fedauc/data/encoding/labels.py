"""Converts the label column to classes."""

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.features.spec import LabelValues
from fedauc.data.features.spellings import CategoryMatcher, compute_key

AMBIGUOUS_LABEL_REASON = (
    "the label F could mean false or fraud; write 0 and 1, or list the values in features.labels"
)


class LabelReader:
    """Reads the labels of one table. Call `check_spellings` after its last batch."""

    def __init__(self, column: str, values: LabelValues) -> None:
        self._column, self._values = column, values
        self._spellings: set[str] = set()
        self._error: DataError | None = None  # Names the first `F`.

    def select_rows(self, batch: Batch) -> tuple[Batch, NDArray[np.bool_]]:
        batch, labels = _select_labelled_rows(batch, self._column, self._values)
        spellings = list_label_spellings(batch, self._column)
        if "f" in spellings - self._spellings and not lists_label_f(self._values):
            texts, indexes = batch.read_categories(self._column)
            index = np.array([compute_key(text) == "f" for text in texts])[indexes].argmax()
            self._error = batch.create_cell_error(AMBIGUOUS_LABEL_REASON, self._column, int(index))
        self._spellings |= spellings or {f"{label:d}" for label in labels[:1]}
        return batch, labels

    def check_spellings(self) -> None:
        if self._error and "t" not in self._spellings and len(self._spellings) > 1:
            raise self._error


def lists_label_f(values: LabelValues) -> bool:
    listed_values = (*values.positive, *values.negative, *values.skip)
    return any(compute_key(str(value)) == "f" for value in listed_values)


def _select_labelled_rows(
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
