"""A row's hash depends only on its key, so a rule puts the row in the same part in every job.

The hash does not depend on the file format, the spelling of a value or the order of the columns.
Changing it would move rows that trained a stored model into the rows that evaluate that model.
"""

import re
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.days import MISSING_DAY, read_days
from fedauc.data.encoding.row_ids import hash_ids
from fedauc.data.encoding.text_matching import MIN_VECTOR_LENGTH, mark_plain_texts
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.features.spellings import (
    BOOLEAN_DIGITS,
    MISSING_SPELLINGS,
    compute_canonical_key,
    expand_java_code,
)
from fedauc.data.features.split import UNUSED_ROW_HASH, SplitRule

MAX_COPY_COUNT = 32  # More equal rows than this are not copies of one transaction.
MAX_MIXED_SHARE = 0.02  # Of the distinct fraud rows of a table whose equal rows are copies.

Hashes = NDArray[np.uint64]
Mask = NDArray[np.bool_]
_DATE = r"\d{4}-\d\d-\d\d"
_TIMESTAMP = re.compile(rf"({_DATE})[ t]([\d:.]+)(?:z|\+00:?0*)?")
_SPECIAL_KEYS = pa.array([*MISSING_SPELLINGS, *BOOLEAN_DIGITS])


def hash_rows(
    batch: Batch, rule: SplitRule, table_columns: Collection[str], expands_float_ids: bool = False
) -> Hashes:
    """Return one hash per row. Its high half selects the part, and identifies the row's group.

    The key is the first that a row has of `split_column`, `id_column` and `columns`. With a
    `time_column`, the high half is the day's. A row without a key gets `UNUSED_ROW_HASH`.
    """
    hashes, names = np.full(len(batch), UNUSED_ROW_HASH, np.uint64), map_column_names(batch)
    if rule.key_column and exclude_columns([rule.key_column], table_columns):
        return hashes
    if rule.split_column:
        column = names[normalize_column_name(rule.split_column)]
        hashes = hash_split_values(batch, column, rule.expands_java_codes)
    if (is_missing := hashes == UNUSED_ROW_HASH).any():
        if rule.id_column and not exclude_columns([rule.id_column], table_columns):
            column = names[normalize_column_name(rule.id_column)]
            expands_floats = expands_float_ids and not rule.keeps_float_ids
            id_hashes = hash_ids(batch, column, expands_floats, rule.id_format)
            hashes[is_missing] = id_hashes[is_missing]
        elif not exclude_columns(rule.list_columns(), table_columns):
            totals = _hash_constants(batch, rule) + sum_cell_hashes(batch, rule.columns)
            hashes[is_missing] = mix_bits(totals)[is_missing]
    if rule.time_column:
        column = names[normalize_column_name(rule.time_column)]
        days = read_days(batch, column, rule.date_order, rule.time_zone)
        # Reversed bits spread consecutive days evenly: at a fraction of 0.5, the days alternate.
        return combine_hashes(_reverse_bits(days).astype(np.uint64) << np.uint64(32), hashes)
    return hashes


def combine_hashes(day_hashes: Hashes, row_hashes: Hashes) -> Hashes:
    """Return the high halves of `day_hashes` with the low halves of `row_hashes`."""
    days = day_hashes >> np.uint64(32)
    hashes = days << np.uint64(32) | row_hashes.astype(np.uint32)
    return np.where(days == MISSING_DAY, np.uint64(UNUSED_ROW_HASH), hashes)


def decode_days(hashes: Hashes) -> NDArray[np.int32]:
    """Return each row's day from its hash under a rule with a `time_column`."""
    return _reverse_bits(hashes >> np.uint64(32)).astype(np.int32)


def compute_group_ids(hashes: Hashes, labels: Mask, rule: SplitRule) -> Hashes | None:
    """Return each row's day, `split_column` value, ID or values. Any other row is its own group."""
    is_single = hashes == UNUSED_ROW_HASH
    if not (rule.split_column or rule.time_column):
        counts = np.unique_counts(hashes[~is_single]).counts
        if counts.max(initial=0) < 2:
            return None
        if not rule.id_column:
            if not _has_copies(hashes[~is_single], labels[~is_single]):
                return None
            is_single |= mark_frequent_rows(hashes)
    if is_single.all():
        return None
    ids = hashes >> np.uint64(32) << np.uint64(32) if rule.time_column else hashes
    return np.where(is_single | (ids == UNUSED_ROW_HASH), np.arange(len(ids), dtype=np.uint64), ids)


def _has_copies(hashes: Hashes, labels: Mask) -> bool:
    """If independent rows are often equal, fraud rows equal legitimate ones too. Copies do not."""
    fraud_hashes = np.unique_counts(hashes[labels]).values
    return bool(np.isin(fraud_hashes, hashes[~labels]).sum() <= MAX_MIXED_SHARE * len(fraud_hashes))


def mark_frequent_rows(hashes: Hashes) -> Mask:
    ordered = np.sort(hashes)
    frequent = ordered[MAX_COPY_COUNT:][ordered[MAX_COPY_COUNT:] == ordered[:-MAX_COPY_COUNT]]
    return np.isin(hashes, np.unique(frequent))


def divide_equal_rows(hashes: Hashes, labels: Mask, rule: SplitRule) -> Hashes:
    """Without a key column, give each of many equal rows a hash by its occurrence index.

    They are different transactions, and both parts need their share of them. Equal fraud rows that
    equal no legitimate row are copies. If most fraud rows are, as after a faulty join, all are.
    """
    if rule.key_column or not (is_frequent := mark_frequent_rows(hashes)).any():
        return hashes
    is_divided = np.isin(hashes, np.unique(hashes[is_frequent & ~labels]))
    if 2 * len(np.unique(hashes[is_frequent & ~is_divided])) > len(np.unique(hashes[labels])):
        return hashes
    divided, hashes = mix_bits(hashes[is_divided] + labels[is_divided]), hashes.copy()
    order = np.argsort(divided, kind="stable")
    ranks = np.arange(len(divided)) - np.searchsorted(divided[order], divided[order])
    # Multiples of the golden ratio fill the range evenly, which stratifies the split.
    divided[order] += ranks.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    hashes[is_divided] = divided
    return hashes


def hash_split_values(batch: Batch, column: str, expands_java_codes: bool = False) -> Hashes:
    """Return 0 for a row without a value."""
    spellings, indexes = batch.read_dictionary(column)
    return hash_texts(spellings, _hash_java_code if expands_java_codes else hash_text)[indexes]


def _hash_java_code(text: str) -> int:
    return hash_text(expand_java_code(text))


def exclude_columns(columns: Iterable[str], table_columns: Iterable[str]) -> list[str]:
    """Return the first spelling of each of `columns` that is not in `table_columns`."""
    names = {normalize_column_name(name): "" for name in table_columns}
    for name in columns:
        names.setdefault(normalize_column_name(name), name)
    return list(filter(None, names.values()))


def map_column_names(batch: Batch) -> dict[str, str]:
    """Return the batch's column names by their normalized form."""
    return {normalize_column_name(name): name for name in batch.cells.column_names}


def sum_cell_hashes(batch: Batch, columns: Iterable[str]) -> Hashes:
    """A column that `batch` lacks counts as empty."""
    names, totals = map_column_names(batch), np.zeros(len(batch), np.uint64)
    for key in names.keys() & set(map(normalize_column_name, columns)):
        totals += hash_cells(batch, names[key])
    return totals


def hash_cells(batch: Batch, column: str) -> Hashes:
    """A missing cell gives 0, so a column that is empty in a row does not move that row."""
    numbers, is_text = batch.parse_numbers(column)
    with np.errstate(over="ignore"):  # Adding 0 turns -0 into 0.
        bits = (numbers.astype(np.float32) + np.float32(0)).view(np.uint32)
    cells = bits.astype(np.uint64)
    is_present = ~np.isnan(numbers)
    if is_text is not None:
        spellings, indexes = batch.read_dictionary(column)
        np.copyto(cells, hash_texts(spellings, hash_text).take(indexes), where=is_text)
        is_present |= is_text
    cells ^= np.uint64(xxh3_64_intdigest(normalize_column_name(column).encode()))
    return np.asarray(mix_bits(cells) * is_present)


def hash_texts(texts: pa.Array, hash_function: Callable[[str], int]) -> Hashes:
    """Return `hash_function` of each text, several times faster.

    It must equal `hash_text` for every text that matches `PLAIN_TEXT` and is no boolean.
    """
    if len(texts) < MIN_VECTOR_LENGTH:
        return np.fromiter(map(hash_function, texts.to_pylist()), np.uint64, len(texts))
    keys, hashes = pc.ascii_lower(texts), np.empty(len(texts), np.uint64)
    is_special = pc.or_(pc.is_in(keys, _SPECIAL_KEYS), pc.match_substring_regex(keys, f"^{_DATE}"))
    is_key = mark_plain_texts(texts) & ~np.asarray(is_special)
    cells = keys.filter(is_key).view(pa.binary()).to_numpy(zero_copy_only=False)
    hashes[is_key] = np.fromiter(map(xxh3_64_intdigest, cells), np.uint64, len(cells))
    hashes[~is_key] = np.fromiter(map(hash_function, texts.filter(~is_key).to_pylist()), np.uint64)
    return hashes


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


def _hash_constants(batch: Batch, rule: SplitRule) -> Hashes:
    names, totals = map_column_names(batch), np.full(len(batch), rule.constant_hash, np.uint64)
    for column in rule.constant_columns:
        name = names[normalize_column_name(column)]
        if batch.parse_numbers(name)[1] is None:
            totals += hash_cells(batch, name)
    return totals


def _reverse_bits(values: NDArray[np.integer]) -> NDArray[np.uint32]:
    bits = np.unpackbits(values.astype("<u4").view(np.uint8), bitorder="little")
    return np.packbits(bits).view(">u4").astype(np.uint32)
