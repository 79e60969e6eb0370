"""Identifies a row by its cells, so no hash depends on a job's encoding or on a file's format.

Notes under trained/ store these hashes, so they must not change.
"""

from functools import lru_cache

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.distinct_ids import convert_to_hashes, convert_to_keys
from fedauc.data.encoding.row_ids import hash_ids
from fedauc.data.features.spec import FeatureSpec, NumericFeature, normalize_column_name
from fedauc.data.features.spellings import BOOLEAN_DIGITS, expand_java_code, fold_text
from fedauc.data.splitting.row_hashes import (
    Hashes,
    hash_text,
    hash_texts,
    map_column_names,
    mix_bits,
)


class RowKey(msgspec.Struct, frozen=True):
    """The normalized names of the columns that identify a row. Only hashes of one key compare."""

    id_column: str | None
    number_columns: tuple[str, ...]
    text_columns: tuple[str, ...]
    expands_float_ids: bool = False

    def list_columns(self) -> list[str]:
        return [*filter(None, [self.id_column]), *self.number_columns, *self.text_columns]

    def hash_values(self, batch: Batch) -> Hashes:
        names, totals = map_column_names(batch), np.zeros(len(batch), np.uint64)
        for column in (*self.number_columns, *self.text_columns):
            hash_column = _hash_numbers if column in self.number_columns else _hash_texts
            cells = hash_column(batch, names[column])
            totals += mix_bits(cells ^ np.uint64(xxh3_64_intdigest(column.encode())))
        return totals


def create_row_key(spec: FeatureSpec) -> RowKey:
    """A later export may add or drop an optional column, so those count only without any other."""
    required = [item for item in spec.features if item.column not in spec.optional_columns]
    is_number = {
        normalize_column_name(feature.column): isinstance(feature, NumericFeature)
        for feature in required or spec.features
    }
    return RowKey(
        normalize_column_name(spec.id_column) if spec.id_column else None,
        tuple(sorted(column for column, flag in is_number.items() if flag)),
        tuple(sorted(column for column, flag in is_number.items() if not flag)),
        bool(spec.expands_float_ids),
    )


def hash_sampled_ids(batch: Batch, id_column: str, expands_floats: bool = False) -> Hashes:
    """Return the bits of `hash_ids` that a sample's priorities keep, and 0 without an ID."""
    column = map_column_names(batch)[normalize_column_name(id_column)]
    return convert_to_hashes(convert_to_keys(hash_ids(batch, column, expands_floats)))


def _hash_numbers(batch: Batch, column: str) -> Hashes:
    with np.errstate(over="ignore"):  # Adding 0 turns -0 into 0.
        numbers = batch.parse_numbers(column)[0].astype(np.float32) + np.float32(0)
    numbers[np.isnan(numbers)] = np.nan  # Writers differ in the sign and payload of a NaN.
    return numbers.view(np.uint32).astype(np.uint64)


def _hash_texts(batch: Batch, column: str) -> Hashes:
    texts, indexes = batch.read_dictionary(column)
    return hash_texts(texts, _hash_category).take(indexes)


@lru_cache(maxsize=1 << 15)
def _hash_category(text: str) -> int:
    return hash_text(BOOLEAN_DIGITS.get(fold_text(text)) or expand_java_code(text))
