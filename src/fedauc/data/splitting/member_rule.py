"""With `has_member_rows`, members train only on the rows that the job's split rule selects.

The other rows are *reserved*. A warm start inherits the rule, so no later table can report a row
that trained an ancestor at a member. See journal/decisions/reserved-rows.md.
"""

import math
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import get_args

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.distinct_ids import Keys, convert_to_keys
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids
from fedauc.data.errors import DataError
from fedauc.data.features.split import UNUSED_ROW_HASH, DateOrder, SplitRule, mark_reference_rows
from fedauc.data.splitting.directory_ids import DirectoryIds, encode_key_gaps
from fedauc.data.splitting.row_hashes import Hashes, Mask, decode_days, hash_rows
from fedauc.data.storage.hive import parse_partitions


def create_member_rule(rules: Sequence[SplitRule]) -> SplitRule:
    """Return the first rule with a `time_zone` or `id_format`, if any, with its first key only.

    Another key could select a row whose copy in the table has the first key, and is reserved.
    """
    rule = next((item for item in rules if item.time_zone or item.id_format), rules[0])
    if not rule.key_column:
        raise DataError("has_member_rows = true needs id_column, split_column or time_column")
    if not rule.reference_fraction:
        raise DataError(
            "has_member_rows = true needs a reference_fraction above 0, and report rows of both "
            f"classes in a split by {rule.describe_key()}"
        )
    id_column = None if rule.split_column or rule.time_column else rule.id_column
    return replace(rule, columns=(), id_column=id_column, constant_columns=(), constant_hash=0)


class ReservedRowFilter:
    """Removes the reserved rows of one file. A row without a key may be reserved, so it is too.

    It keeps the fraud rows of `build_directory_ids`, whose day depends on the other files.
    """

    def __init__(
        self,
        rule: SplitRule,
        path: str,
        table_columns: Collection[str],
        id_column: str | None,
        expands_float_ids: bool,
    ) -> None:
        self._id_column, self._expands_float_ids = id_column, expands_float_ids
        self._directory_hash = _hash_directory_day(path, rule)
        self._keys: list[Keys] = []
        self._fraud_keys: list[Keys] = []
        self._rule, self._table_columns = rule, table_columns
        # By varying a finer fraction, an operator could test for one key through the row counts.
        self._fraction = math.floor(round(100 * rule.reference_fraction, 9)) / 100
        self.has_reserved_rows = self._has_keys = False

    def select_rows(self, batch: Batch, labels: Mask) -> tuple[Batch, Mask]:
        hashes = hash_rows(batch, self._rule, self._table_columns, self._expands_float_ids)
        has_key = hashes != UNUSED_ROW_HASH
        self._has_keys |= bool(has_key.any())
        self._reject_other_date_order(batch, np.flatnonzero(~has_key))
        is_selected = has_key & mark_reference_rows(hashes, self._fraction)
        self.has_reserved_rows |= not is_selected.all()
        if self._id_column and self._directory_hash[0] != UNUSED_ROW_HASH:
            id_hashes = hash_ids(batch, self._id_column, self._expands_float_ids)
            is_added = (hashes >> 32 == self._directory_hash >> 32) & (id_hashes != MISSING_ID_HASH)
            self._keys.append(convert_to_keys(id_hashes[is_added]))
            self._fraud_keys.append(self._keys[-1][labels[is_added]])
            is_selected |= is_added & labels
        (rows,) = is_selected.nonzero()
        return batch.take_rows(rows), labels[rows]

    def build_directory_ids(self) -> DirectoryIds | None:
        if not self._keys:
            return None
        keys = np.sort(np.concatenate(self._keys))  # `np.unique` would build a hash table.
        return DirectoryIds(
            int(decode_days(self._directory_hash)[0]),
            not mark_reference_rows(self._directory_hash, self._fraction)[0],
            np.unique(np.concatenate(self._fraud_keys)),
            encode_key_gaps(keys[np.diff(keys, prepend=-1) > 0]),
        )

    def _reject_other_date_order(self, batch: Batch, undated_rows: NDArray[np.intp]) -> None:
        """The file's other dates would have the wrong day, so reserved rows would train."""
        if not ((order := self._rule.date_order) and len(undated_rows)):
            return
        (other_order,) = set(get_args(DateOrder)) - {order}
        rule, batch = replace(self._rule, date_order=other_order), batch.take_rows(undated_rows)
        if (hash_rows(batch, rule, self._table_columns) != UNUSED_ROW_HASH).any():
            first = "day" if order == "day_first" else "month"
            reason = f"the held-out table's dates have the {first} first; write 2026-03-31"
            raise DataError(reason, batch.path, column=rule.time_column)

    def require_keys(self, path: str) -> None:
        if self.has_reserved_rows and not self._has_keys:
            reason = f"the job reserves rows by {self._rule.describe_key()}, which no row has"
            raise DataError(reason, path, column=self._rule.key_column)


def _hash_directory_day(path: str, rule: SplitRule) -> Hashes:
    """Return one hash, which is `UNUSED_ROW_HASH` unless a directory gives the rule's day."""
    values = parse_partitions(Path(path).parts[:-1])
    if not (rule.time_column and values):
        return np.full(1, UNUSED_ROW_HASH, np.uint64)
    cells = pa.record_batch({name: pa.array([text], pa.string()) for name, text in values.items()})
    batch = Batch(path, cells, np.ones(1, np.int64), untyped_columns=list(values))
    return hash_rows(batch, rule.get_day_rule(), list(values))
