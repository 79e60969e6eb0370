"""A fraud row that only its directory dates has the day of the earliest directory with its ID.

A chargeback is in a later directory than its transaction, so one file cannot show whether it is
reserved. See journal/bugs/data/reserved-days-of-members.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.distinct_ids import Keys

_MEAN_GAP = 1 << 24  # The inverse of the chance that an absent ID matches a file.


class DirectoryIds(NamedTuple):
    """The IDs of a file's rows that have the day of its directory."""

    day: int
    is_reserved: bool
    fraud_keys: Keys  # Sorted and distinct.
    key_gaps: NDArray[np.uint32]  # Between the sorted, rounded keys of both classes.

    def find_key_indexes(self, keys: Keys) -> NDArray[np.intp]:
        """Return the indexes of the sorted `keys` that the file has."""
        known = self.key_gaps.cumsum(dtype=np.int64)
        if len(known) < len(keys):  # With many files, a search for all `keys` would be quadratic.
            scale = _MEAN_GAP * len(known)
            starts, ends = (keys.searchsorted((known + margin) / scale) for margin in (-1, 2))
            counts = ends - starts
            indexes = np.repeat(ends - counts.cumsum(), counts) + np.arange(counts.sum())
        else:
            indexes = np.arange(len(keys))
        return np.asarray(indexes[_mark_known(_round_keys(keys[indexes], len(known)), known)])

    def select_fraud_keys(self, keys: Keys) -> Keys:
        """Return the `fraud_keys` that are among the sorted `keys`."""
        return self.fraud_keys[_mark_known(self.fraud_keys, keys)]


def encode_key_gaps(keys: Keys) -> NDArray[np.uint32]:
    """`keys` must be sorted and distinct. A gap then exceeds 32 bits with a chance of exp(-256)."""
    return np.diff(_round_keys(keys, len(keys)), prepend=0).astype(np.uint32)


def find_reserved_keys(files: Sequence[DirectoryIds]) -> Keys:
    """Return the fraud keys whose earliest directory is reserved."""
    keys = np.unique(np.concatenate([np.empty(0), *(file.fraud_keys for file in files)]))
    is_reserved = np.zeros(len(keys), np.bool_)
    for file in sorted(files, key=lambda file: -file.day):
        is_reserved[file.find_key_indexes(keys)] = file.is_reserved
    return keys[is_reserved]


def _mark_known(values: NDArray[np.number], known: NDArray[np.number]) -> NDArray[np.bool_]:
    """Unlike `np.isin`, this does not sort `known`, which must be sorted already."""
    return np.asarray(known.searchsorted(values, "right") > known.searchsorted(values))


def _round_keys(keys: Keys, key_count: int) -> NDArray[np.int64]:
    return (keys * (_MEAN_GAP * key_count)).astype(np.int64)
