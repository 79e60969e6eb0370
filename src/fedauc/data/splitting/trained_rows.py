"""A row counts as trained unless the model's stored split rule shows that it is not."""

from collections.abc import Callable, Collection

import numpy as np

from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.split import UNUSED_ROW_HASH, Split, SplitRule, mark_reference_rows
from fedauc.data.splitting.row_hashes import (
    Hashes,
    Mask,
    decode_days,
    divide_equal_rows,
    exclude_columns,
    mark_frequent_rows,
)
from fedauc.errors import FedaucError


class RowIdentityError(FedaucError):
    """A model's trained rows cannot be identified. The message continues "version N ..."."""


def get_stored_split(spec: FeatureSpec, table_columns: Collection[str]) -> Split:
    """Raise `RowIdentityError` unless the split applies to a table with `table_columns`."""
    if spec.split is None and spec.statistics:  # fedauc 0.1 had neither, and no reference rows.
        raise RowIdentityError("is a model file of fedauc 0.2, which stored no split rule")
    split = spec.split or Split()
    for rule in split.list_selecting_rules():
        columns = [rule.key_column] if rule.key_column else rule.list_columns()
        if missing := exclude_columns(columns, table_columns):
            raise RowIdentityError(f"split its rows by column {missing[0]!r}, which is missing")
    return split


def mark_trained_rows(
    split: Split, get_hashes: Callable[[SplitRule], Hashes], labels: Mask
) -> Mask:
    """`get_hashes` returns the table's result of `hash_rows`."""
    is_trained = np.zeros_like(labels)
    for rule in split.list_selecting_rules():
        hashes = get_hashes(rule)
        is_trained |= mark_reference_rows(
            divide_equal_rows(hashes, labels, rule), rule.reference_fraction
        )
        if rule.guessed_id_column and not rule.split_column:
            is_trained |= mark_frequent_rows(hashes)
        if split.last_day is not None:
            is_trained &= (decode_days(hashes) <= split.last_day) | (hashes == UNUSED_ROW_HASH)
    return is_trained
