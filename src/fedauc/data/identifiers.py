"""Selects the columns that tell a recurring payment from a row that two tables share.

They are never trusted unchecked, because an export may renumber its rows: see `RowTracer`.
"""

import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import UTC, datetime

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.row_hashes import (
    KEY_IGNORED_BIT_COUNT,
    MIN_IDENTIFIED_SHARE,
    Hashes,
    compute_tags,
    hash_cells,
    hash_split_values,
    hash_text,
    map_column_names,
)
from fedauc.data.rows import Holdout
from fedauc.data.spec import normalize_column_name
from fedauc.data.split import ROW_DIGEST_COUNT, IdentifierSketch, SplitRule, encode_digests

MIN_DISTINCT_SHARE = 0.999  # Columns identify a row if this share of the rows is distinct in them.
# A bit of a column with fewer values, or with a more frequent one, could reveal a row's value.
MIN_BIT_VALUE_COUNT, MAX_BIT_VALUE_SHARE, MAX_BIT_COLUMN_COUNT = 16, 0.5, 32
# The ID of a card or a customer recurs in new transactions, so it must not match.
_TRANSACTION_ID_NAME = re.compile(
    r"(transaction|trans|txn|trx|tx|payment|event|auth|authorization)_?"
    r"(id|uuid|guid|number|num|no|ref|reference)$|^(id|uuid|guid)$"
)
_EVENT_TIME_NAME = re.compile(r"time(stamp)?(_utc)?$|date$|(^|_)(ts|dt|at|epoch|booked|posted)$")
_EXPORT_TIME_NAME = re.compile(r"updat|modif|export|extract|load|ingest|insert|etl|snapshot|label")
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d")
# From 2001 to 2039, in seconds down to nanoseconds. No `YYYYMMDDhhmmss` matches.
_UNIX_TIME = re.compile(r"((?:1\d|2[01])\d{8})(?:\d{3}){0,3}(?:\.\d+)?")
_COUNTER_SUFFIX, _COUNTER_ROW_COUNT, _MAX_COUNTER_STEP = re.compile(r"\d{1,5}$"), 16, 16
_TIME_OF_DAY = re.compile(r"\d:(\d\d)")
_TIME_ZONE_MINUTES = 15  # Every UTC offset is a multiple of this.
_ROW_NUMBER_HASHES = np.array([hash_text(str(number)) for number in range(1, 17)], np.uint64)


def list_identifier_candidates(column_names: Iterable[str]) -> list[str]:
    """Return the columns that are named as a transaction's ID or time."""
    return [name for name in column_names if _is_transaction_id(name) or _is_event_time(name)]


def find_id_column(batch: Batch, feature_columns: Iterable[str]) -> str | None:
    return _find_distinct_column(batch, feature_columns, _is_transaction_id)


def find_timestamp_column(batch: Batch, feature_columns: Iterable[str]) -> str | None:
    """A date with repeated values may be an account's, which its recurring payments share."""
    return _find_distinct_column(batch, feature_columns, _is_event_time)


def _find_distinct_column(
    batch: Batch, feature_columns: Iterable[str], is_named: Callable[[str], bool]
) -> str | None:
    names = map_column_names(batch)
    for key in sorted(names.keys() - set(map(normalize_column_name, feature_columns))):
        if is_named(column := names[key]):
            id_count = len(np.unique_counts(hash_identifiers(batch, column)).counts)
            if id_count > MIN_IDENTIFIED_SHARE * len(batch):
                return column
    return None


def hash_identifiers(batch: Batch, column: str) -> Hashes:
    """Return 0 for a row without a value, and for all rows if the type has no text form."""
    try:
        return hash_split_values(batch, column)
    except DataError:
        return np.zeros(len(batch), np.uint64)


def read_hours(batch: Batch, column: str) -> NDArray[np.float64]:
    """Return each row's Unix hour, or NaN unless its cell is ISO 8601 or Unix time."""
    try:
        texts, indexes = _read_texts(batch, column)
    except DataError:
        return np.full(len(batch), np.nan)
    return np.fromiter(map(_parse_seconds, texts), np.float64)[indexes] // 3600


def hash_minutes(batch: Batch, column: str) -> Hashes:
    """Hash each timestamp so that another format or time zone gives the same result."""
    try:
        texts, indexes = _read_texts(batch, column)
    except DataError:
        return np.zeros(len(batch), np.uint64)
    return np.fromiter((hash_text(_extract_minute(text)) for text in texts), np.uint64)[indexes]


def compute_cell_bits(cell_hashes: Hashes, identifier_hashes: Hashes) -> NDArray[np.bool_]:
    """Return one bit per row, which stays the same while its ID and its cell do."""
    return np.asarray(compute_tags(cell_hashes, identifier_hashes) % 2 == 1)


def has_row_numbers(identifier_hashes: Hashes) -> bool:
    """Return whether an ID is a small integer, as in an export that numbers its rows."""
    return bool(np.isin(identifier_hashes, _ROW_NUMBER_HASHES).any())


def starts_with_counter(batch: Batch, column: str) -> bool:
    """Return whether the IDs count up from a round number, as `TX00001` and 1001 do.

    They may have gaps, and in descending order they start at the end of `batch`.
    """
    rows = np.arange(_COUNTER_ROW_COUNT)
    for indexes in (rows, len(batch) - 1 - rows) if len(batch) >= len(rows) else ():
        with suppress(DataError):
            texts, text_indexes = _read_texts(batch.take_rows(indexes), column)
            if _is_counter([texts[index] for index in text_indexes]):
                return True
    return False


def _is_counter(ids: list[str]) -> bool:
    numbers = [int(match[0]) for match in map(_COUNTER_SUFFIX.search, ids) if match]
    if len(numbers) < len(ids):
        return False
    steps = np.diff(numbers)
    has_round_start = numbers[0] % 1000 <= 1 or numbers[0] <= _MAX_COUNTER_STEP
    return has_round_start and bool(steps.min() > 0 and steps.max() <= _MAX_COUNTER_STEP)


def hash_row_identifiers(table: Holdout, rows: NDArray[np.intp], column: str) -> Hashes:
    hashes, order = np.empty(len(rows), np.uint64), np.argsort(rows)
    if len(rows):
        batches = table.take_rows(rows[order])
        hashes[order] = np.concatenate([hash_identifiers(batch, column) for batch in batches])
    return hashes


def create_identifier_sketches(
    table: Holdout, rule: SplitRule, row_digests: Hashes, is_reference: NDArray[np.bool_]
) -> tuple[IdentifierSketch, ...]:
    """Return at most one ID and one timestamp. The sample is independent of the labels."""
    rows = np.flatnonzero(is_reference)
    _, first_indexes, counts = np.unique(row_digests[rows], return_index=True, return_counts=True)
    rows = np.sort(rows[first_indexes[counts == 1][:ROW_DIGEST_COUNT]])
    features = set(map(normalize_column_name, table.spec.column_names))
    names = map_column_names(table.batches[0])
    sketches: dict[bool, IdentifierSketch] = {}
    for column in list_identifier_candidates(names[key] for key in sorted(names.keys() - features)):
        if (is_timestamp := not _is_transaction_id(column)) not in sketches:
            hashes = hash_row_identifiers(table, rows, column)
            indexes = _order_identifiers(hashes)
            if len(indexes) > MIN_IDENTIFIED_SHARE * len(rows):
                bits = () if is_timestamp else _encode_cell_bits(table, rule, rows, hashes, indexes)
                digests = encode_digests(hashes[indexes])
                hours = _compute_hour_range(table, rows, column) if is_timestamp else None
                sketches[is_timestamp] = IdentifierSketch(
                    column, is_timestamp, digests, bits, hours=hours
                )
    if len(sketches) == 2:
        minute_bits = _encode_minute_bits(
            table, rows, sketches[False].column, sketches[True].column
        )
        sketches[False] = replace(sketches[False], minute_bits=minute_bits)
    return tuple(sketches.values())


def _order_identifiers(hashes: Hashes) -> NDArray[np.intp]:
    """Return the indexes of the distinct identifiers, in an order that hides that of the rows."""
    indexes = np.unique(hashes, return_index=True)[1]
    return np.asarray(indexes[hashes[indexes] != 0])


def _encode_minute_bits(
    table: Holdout, rows: NDArray[np.intp], id_column: str, time_column: str
) -> bytes:
    hashes = hash_row_identifiers(table, rows, id_column)
    minutes = np.concatenate([hash_minutes(batch, time_column) for batch in table.take_rows(rows)])
    return np.packbits(compute_cell_bits(minutes, hashes)[_order_identifiers(hashes)]).tobytes()


def _compute_hour_range(
    table: Holdout, rows: NDArray[np.intp], column: str
) -> tuple[int, int] | None:
    hours = np.concatenate([read_hours(batch, column) for batch in table.take_rows(rows)])
    hours = hours[~np.isnan(hours)]
    is_readable = len(hours) > MIN_IDENTIFIED_SHARE * len(rows)
    return (int(hours.min()), int(hours.max())) if is_readable else None


def _read_texts(batch: Batch, column: str) -> tuple[list[str], NDArray[np.int32]]:
    return batch.read_categories(map_column_names(batch)[normalize_column_name(column)])


def _extract_minute(text: str) -> str:
    """Return the minute within the quarter hour, or `text` if its format is unknown."""
    if match := _TIME_OF_DAY.search(text):
        return str(int(match[1]) % _TIME_ZONE_MINUTES)
    seconds = _parse_seconds(text)
    return text if np.isnan(seconds) else str(int(seconds) // 60 % _TIME_ZONE_MINUTES)


def _parse_seconds(text: str) -> float:
    if match := _UNIX_TIME.fullmatch(text):
        return float(match[1])
    if _ISO_DATE.match(text):
        with suppress(ValueError):
            time = datetime.fromisoformat(text)
            return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
    return np.nan


def _encode_cell_bits(
    table: Holdout,
    rule: SplitRule,
    rows: NDArray[np.intp],
    identifier_hashes: Hashes,
    indexes: NDArray[np.intp],
) -> tuple[tuple[str, bytes], ...]:
    """`identifier_hashes` are those of the ascending `rows`. `indexes` selects and orders both."""
    batches, cell_bits = list(table.take_rows(rows)), []
    for column in rule.columns:
        hashes = np.concatenate([hash_key_cells(batch, column) for batch in batches])
        counts = np.unique_counts(hashes).counts
        if len(counts) >= MIN_BIT_VALUE_COUNT and counts.max() <= MAX_BIT_VALUE_SHARE * len(rows):
            bits = compute_cell_bits(hashes, identifier_hashes)
            cell_bits.append((column, np.packbits(bits[indexes]).tobytes()))
        if len(cell_bits) == MAX_BIT_COLUMN_COUNT:
            break
    return tuple(cell_bits)


def hash_key_cells(batch: Batch, column: str) -> Hashes:
    name = map_column_names(batch)[normalize_column_name(column)]
    return hash_cells(batch, name, KEY_IGNORED_BIT_COUNT)


def _is_transaction_id(column: str) -> bool:
    return bool(_TRANSACTION_ID_NAME.search(normalize_column_name(column)))


def _is_event_time(column: str) -> bool:
    name = normalize_column_name(column)
    return bool(_EVENT_TIME_NAME.search(name)) and not _EXPORT_TIME_NAME.search(name)
