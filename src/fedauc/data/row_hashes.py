"""Hashes the rows of the held-out table, to split it in the same way in every job.

A hash depends on the values of a row and the names of their columns. It does not depend on the
label, the file format, the spelling of a value, the other rows or the order of the columns.
Changing it would move rows that trained a stored model into the rows that evaluate that model.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.batch import Batch
from fedauc.data.spec import normalize_column_name
from fedauc.data.spellings import MISSING_SPELLINGS, compute_canonical_key
from fedauc.data.split import RowKey, SplitRule

# A column identifies rows if more than this share has a value of its own.
MIN_IDENTIFIED_SHARE = 0.9
MAX_COPY_COUNT = 32  # More equal rows than this are not copies of one transaction.
# A key keeps three digits of a number, so that it survives an export with fewer decimals.
KEY_IGNORED_BIT_COUNT = 14

Hashes = NDArray[np.uint64]
_TIMESTAMP = re.compile(r"(\d{4}-\d\d-\d\d)[ t]([\d:.]+)(?:z|\+00:?0*)?")


def hash_rows(batch: Batch, rule: SplitRule) -> Hashes:
    """Hash `split_column`, or `columns` in the rows that have no value in `split_column`."""
    if rule.split_column is None:
        return _hash_features(batch, rule)
    hashes = hash_split_values(batch, rule.split_column)
    if len(missing_rows := np.flatnonzero(hashes == 0)):
        hashes[missing_rows] = _hash_features(batch.take_rows(missing_rows), rule)
    return hashes


def hash_split_values(batch: Batch, split_column: str | None) -> Hashes:
    """Return 0 for a row without a value."""
    if split_column is None:
        return np.zeros(len(batch), np.uint64)
    name = map_column_names(batch)[normalize_column_name(split_column)]
    spellings, indexes = batch.read_categories(name)
    return np.fromiter(map(hash_text, spellings), np.uint64)[indexes]


def hash_whole_rows(batch: Batch, rule: SplitRule, row_hashes: Hashes) -> Hashes:
    """Hash all of the rule's columns. `row_hashes` is the result of `hash_rows`."""
    return row_hashes + _hash_features(batch, rule) if rule.split_column else row_hashes


def compute_tags(hashes: Hashes, identifier_hashes: Hashes) -> NDArray[np.uint16]:
    """Bind the hashes of rows or keys to the rows' identifiers."""
    return mix_bits(hashes + identifier_hashes).astype("<u2")


def hash_keys(batch: Batch, keys: Sequence[RowKey]) -> list[Hashes]:
    """A salted key has its own cell hashes. The difference of two others depends on few cells."""
    split_hashes = {name: hash_split_values(batch, name) for name in {k.split_column for k in keys}}
    totals = [split_hashes[key.split_column].copy() for key in keys]
    names, totals_by_column = map_column_names(batch), defaultdict(list)
    for key, total in zip(keys, totals, strict=True):
        salt = compute_key_salt(key) if key.is_salted else None
        for column in key.columns:
            totals_by_column[names[normalize_column_name(column)]].append((total, salt))
    for column, column_totals in totals_by_column.items():
        hashes = hash_cells(batch, column, KEY_IGNORED_BIT_COUNT)
        for total, salt in column_totals:
            total += hashes if salt is None else mix_bits(hashes ^ salt)
    return [mix_bits(t) if key.is_salted else t for key, t in zip(keys, totals, strict=True)]


def hash_salted_key(cell_hashes: Hashes, split_hashes: Hashes, key: RowKey) -> Hashes:
    """Return the result of `hash_keys` from `cell_hashes`, which has one row per column."""
    totals = mix_bits(cell_hashes ^ compute_key_salt(key)).sum(axis=0)
    return mix_bits(totals + split_hashes if key.split_column else totals)


def compute_key_salt(key: RowKey) -> np.uint64:
    names = sorted(map(normalize_column_name, key.columns))
    return np.uint64(xxh3_64_intdigest("\0".join([*names, "1" * bool(key.split_column)]).encode()))


def map_column_names(batch: Batch) -> dict[str, str]:
    """Return the batch's column names by their normalized form."""
    return {normalize_column_name(name): name for name in batch.cells.column_names}


def hash_cells(batch: Batch, column: str, ignored_bit_count: int = 0) -> Hashes:
    """A missing cell gives 0, so a column that is empty in a row does not move that row."""
    numbers, is_text = batch.parse_numbers(column)
    with np.errstate(over="ignore"):  # Adding 0 turns -0 into 0.
        bits = (numbers.astype(np.float32) + np.float32(0)).view(np.uint32)
    cells = (bits >> ignored_bit_count).astype(np.uint64)
    is_present = ~np.isnan(numbers)
    if is_text is not None:
        spellings, indexes = batch.read_categories(column)
        cells[is_text] = np.fromiter(map(hash_text, spellings), np.uint64)[indexes[is_text]]
        is_present |= is_text
    cells ^= np.uint64(xxh3_64_intdigest(normalize_column_name(column).encode()))
    return np.asarray(mix_bits(cells) * is_present)


def hash_constants(batch: Batch, rule: SplitRule) -> Hashes:
    names, totals = map_column_names(batch), np.full(len(batch), rule.constant_hash, np.uint64)
    for column in rule.constant_columns:
        name = names[normalize_column_name(column)]
        if batch.parse_numbers(name)[1] is None:
            totals += hash_cells(batch, name)
    return totals


def _hash_features(batch: Batch, rule: SplitRule) -> Hashes:
    names, totals = map_column_names(batch), hash_constants(batch, rule)
    for column in rule.columns:
        totals += hash_cells(batch, names[normalize_column_name(column)])
    return mix_bits(totals)


@lru_cache(maxsize=1 << 15)  # Each batch has most of the merchants again.
def hash_text(text: str) -> int:
    """Return 0 for a missing value."""
    key = compute_canonical_key(text)
    if match := _TIMESTAMP.fullmatch(key):  # Writers differ in separators and trailing zeros.
        key = match[1] + re.sub(r"\D", "", match[2]).rstrip("0")
    return 0 if key in MISSING_SPELLINGS else xxh3_64_intdigest(key.encode())


def mix_bits(values: Hashes) -> Hashes:
    """Apply the SplitMix64 finalizer in place."""
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        values ^= values >> np.uint64(shift)
        values *= np.uint64(multiplier)
    values ^= values >> np.uint64(31)
    return values
