"""Hashes the rows of the held-out table, to split it in the same way in every job.

A hash depends on the values of a row and the names of their columns. It does not depend on the
label, the file format, the spelling of a value, the other rows or the order of the columns.
Changing it would move rows that trained a stored model into the rows that evaluate that model.
"""

import re
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.batch import Batch
from fedauc.data.spec import normalize_column_name
from fedauc.data.spellings import MISSING_SPELLINGS, compute_canonical_key

Hashes = NDArray[np.uint64]
_TIMESTAMP = re.compile(r"(\d{4}-\d\d-\d\d)[ t]([\d:.]+)(?:z|\+00:?0*)?")


def hash_rows(batch: Batch, columns: Iterable[str], split_column: str | None) -> Hashes:
    """Hash `split_column`, or `columns` in the rows that have no value in `split_column`."""
    if split_column is None:
        return _hash_features(batch, columns)
    spellings, indexes = batch.read_categories(split_column)
    hashes = np.fromiter(map(_hash_text, spellings), np.uint64)[indexes]
    if len(missing_rows := np.flatnonzero(hashes == 0)):
        hashes[missing_rows] = _hash_features(batch.take_rows(missing_rows), columns)
    return hashes


def _hash_features(batch: Batch, columns: Iterable[str]) -> Hashes:
    """A missing cell adds nothing, so a column that is empty in a row does not move that row."""
    totals = np.zeros(len(batch), np.uint64)
    for column in columns:
        numbers, is_text = batch.parse_numbers(column)
        with np.errstate(over="ignore"):  # Adding 0 turns -0 into 0.
            cells = (numbers.astype(np.float32) + np.float32(0)).view(np.uint32).astype(np.uint64)
        is_present = ~np.isnan(numbers)
        if is_text is not None:
            spellings, indexes = batch.read_categories(column)
            cells[is_text] = np.fromiter(map(_hash_text, spellings), np.uint64)[indexes[is_text]]
            is_present |= is_text
        cells ^= np.uint64(xxh3_64_intdigest(normalize_column_name(column).encode()))
        totals += _mix_bits(cells) * is_present
    return _mix_bits(totals)


@lru_cache(maxsize=1 << 15)  # Each batch has most of the merchants again.
def _hash_text(text: str) -> int:
    """Return 0 for a missing value."""
    key = compute_canonical_key(text)
    if match := _TIMESTAMP.fullmatch(key):  # Writers differ in separators and trailing zeros.
        key = match[1] + re.sub(r"\D", "", match[2]).rstrip("0")
    return 0 if key in MISSING_SPELLINGS else xxh3_64_intdigest(key.encode())


def _mix_bits(values: Hashes) -> Hashes:
    """Apply the SplitMix64 finalizer in place."""
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        values ^= values >> np.uint64(shift)
        values *= np.uint64(multiplier)
    values ^= values >> np.uint64(31)
    return values
