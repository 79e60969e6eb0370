"""Selects the columns that tell a recurring payment from a row that two tables share.

They are never trusted unchecked, because an export may renumber its rows: see `RowTracer`.
"""

import re
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.row_hashes import Hashes, hash_split_values, map_column_names
from fedauc.data.rows import Holdout
from fedauc.data.spec import normalize_column_name
from fedauc.data.split import ROW_DIGEST_COUNT, IdentifierSketch, encode_digests

MIN_IDENTIFIED_SHARE = (
    0.9  # A column identifies rows if more than this share has a value of its own.
)
# The ID of a card or a customer recurs in new transactions, so it must not match.
_TRANSACTION_ID_NAME = re.compile(
    r"(transaction|trans|txn|trx|tx|payment|event|auth|authorization)_?"
    r"(id|uuid|guid|number|num|no|ref|reference)$|^(id|uuid|guid)$"
)
_EVENT_TIME_NAME = re.compile(r"time(stamp)?(_utc)?$|date$|(^|_)(ts|dt|at|epoch|booked|posted)$")
_EXPORT_TIME_NAME = re.compile(r"updat|modif|export|extract|load|ingest|insert|etl|snapshot|label")


def list_identifier_candidates(column_names: Iterable[str]) -> list[str]:
    """Return the columns that are named as a transaction's ID or time."""
    return [name for name in column_names if _is_transaction_id(name) or _is_event_time(name)]


def hash_identifiers(batch: Batch, column: str) -> Hashes:
    """Return 0 for a row without a value, and for all rows if the type has no text form."""
    try:
        return hash_split_values(batch, column)
    except DataError:
        return np.zeros(len(batch), np.uint64)


def hash_row_identifiers(table: Holdout, rows: NDArray[np.intp], column: str) -> Hashes:
    hashes, order = np.empty(len(rows), np.uint64), np.argsort(rows)
    if len(rows):
        batches = table.take_rows(rows[order])
        hashes[order] = np.concatenate([hash_identifiers(batch, column) for batch in batches])
    return hashes


def create_identifier_sketches(
    table: Holdout, row_digests: Hashes, is_reference: NDArray[np.bool_]
) -> tuple[IdentifierSketch, ...]:
    """Return at most one ID and one timestamp. The sample is independent of the labels."""
    rows = np.flatnonzero(is_reference)
    _, first_indexes, counts = np.unique(row_digests[rows], return_index=True, return_counts=True)
    rows = rows[first_indexes[counts == 1][:ROW_DIGEST_COUNT]]
    features = set(map(normalize_column_name, table.spec.column_names))
    names = map_column_names(table.batches[0])
    sketches: dict[bool, IdentifierSketch] = {}
    for column in list_identifier_candidates(names[key] for key in sorted(names.keys() - features)):
        if (is_timestamp := not _is_transaction_id(column)) not in sketches:
            hashes = np.setdiff1d(hash_row_identifiers(table, rows, column), np.uint64(0))
            if len(hashes) > MIN_IDENTIFIED_SHARE * len(rows):
                sketch = IdentifierSketch(column, is_timestamp, encode_digests(hashes))
                sketches[is_timestamp] = sketch
    return tuple(sketches.values())


def _is_transaction_id(column: str) -> bool:
    return bool(_TRANSACTION_ID_NAME.search(normalize_column_name(column)))


def _is_event_time(column: str) -> bool:
    name = normalize_column_name(column)
    return bool(_EVENT_TIME_NAME.search(name)) and not _EXPORT_TIME_NAME.search(name)
