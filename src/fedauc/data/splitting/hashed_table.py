"""A labelled table in memory, which computes each kind of row hash at most once."""

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.row_ids import mark_float_ids
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.features.split import SplitRule, mark_reference_rows
from fedauc.data.splitting.row_hashes import (
    Hashes,
    Mask,
    combine_hashes,
    divide_equal_rows,
    hash_rows,
    hash_split_values,
    map_column_names,
)
from fedauc.data.threads import create_array_executor


class HashedTable:
    def __init__(self, batches: list[Batch], labels: Mask, column_names: list[str]) -> None:
        """`column_names` are those of the files. `batches` may have further, empty columns."""
        self.batches, self.labels, self.column_names = batches, labels, column_names
        self._key_hashes: dict[SplitRule, Hashes] = {}
        self._row_hashes: dict[SplitRule, Hashes] = {}

    def hash_keys(self, rule: SplitRule) -> Hashes:
        """Return the hashes before `divide_equal_rows`. The caller must not modify them."""
        if (rule := replace(rule, reference_fraction=0.0)) in self._key_hashes:
            return self._key_hashes[rule]
        if rule.time_column and rule != (day_rule := rule.get_day_rule()):
            # Both halves have other uses too.
            row_rule = replace(rule, time_column=None, date_order=None, time_zone=None)
            row_hashes = self.hash_keys(row_rule)
            self._key_hashes[rule] = combine_hashes(self.hash_keys(day_rule), row_hashes)
        else:
            hash_batch = partial(hash_rows, rule=rule, table_columns=self.column_names)
            self._key_hashes[rule] = self._map_batches(hash_batch)
        return self._key_hashes[rule]

    def hash_rows(self, rule: SplitRule) -> Hashes:
        """Return the hashes that select each row's part. The caller must not modify them."""
        if rule not in self._row_hashes:
            self._row_hashes[rule] = divide_equal_rows(self.hash_keys(rule), self.labels, rule)
        return self._row_hashes[rule]

    def hash_ids(self, column: str) -> Hashes:
        return self.hash_keys(SplitRule((), None, 0.0, id_column=column))

    def has_float_ids(self, column: str) -> bool:
        def mark_rows(batch: Batch) -> Mask:
            return mark_float_ids(batch, map_column_names(batch)[normalize_column_name(column)])

        with create_array_executor() as executor:
            return any(mask.any() for mask in executor.map(mark_rows, self.batches))

    def hash_values(self, columns: Iterable[str]) -> Hashes:
        return self.hash_keys(SplitRule(tuple(columns), None, 0.0))

    def mark_selected_rows(self, rule: SplitRule) -> Mask:
        return mark_reference_rows(self.hash_rows(rule), rule.reference_fraction)

    def mark_empty_cells(self, column: str) -> Mask:
        return np.asarray(self._map_batches(partial(hash_split_values, column=column)) == 0)

    def compute_class_shares(self, is_counted: Mask) -> tuple[float, float]:
        """Return the counted share of the fraud rows, and that of the legitimate rows."""
        return float(is_counted[self.labels].mean()), float(is_counted[~self.labels].mean())

    def compute_digest(self, rule: SplitRule) -> str:
        """The order of the rows has no effect."""
        return xxh3_128_hexdigest(np.sort(self.hash_keys(rule)).astype("<u8").tobytes())

    def reject_rows(self, is_invalid: Mask, column: str, reason: str) -> None:
        """Raise `DataError` for the first invalid row, if there is one."""
        ends = np.cumsum(list(map(len, self.batches)))
        for batch, mask in zip(self.batches, np.split(is_invalid, ends), strict=False):
            if mask.any():
                raise batch.create_cell_error(reason, column, int(mask.argmax()))

    def _map_batches(self, hash_batch: Callable[[Batch], Hashes]) -> Hashes:
        with create_array_executor() as executor:
            return np.concatenate(list(executor.map(hash_batch, self.batches)))
