"""Identifies a row by its cells, so no hash depends on a job's encoding or on a file's format.

Notes under trained/ store these hashes, so they must not change.
"""

from collections.abc import Collection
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

PART_COUNT, PART_BITS = 4, 16


class RowKey(msgspec.Struct, frozen=True):
    """The normalized names of the columns that identify a row. Only hashes of one key compare."""

    id_column: str | None
    number_columns: tuple[str, ...]
    text_columns: tuple[str, ...]
    expands_float_ids: bool = False

    def list_columns(self) -> list[str]:
        return [*filter(None, [self.id_column]), *self.number_columns, *self.text_columns]

    def hash_values(self, batch: Batch) -> Hashes:
        return np.asarray(self.hash_values_and_parts(batch)[0])

    def hash_values_and_parts(self, batch: Batch) -> Hashes:
        """Return [2, row_count]. The second hash has 16 bits for each part of the columns.

        A column that `batch` lacks adds nothing.
        """
        names, parts = map_column_names(batch), np.zeros((PART_COUNT, len(batch)), np.uint64)
        for column, index in self._list_part_indexes():
            if column in names:
                hash_column = _hash_numbers if column in self.number_columns else _hash_texts
                cells = hash_column(batch, names[column])
                parts[index] += mix_bits(cells ^ np.uint64(xxh3_64_intdigest(column.encode())))
        shifts = PART_BITS * np.arange(PART_COUNT, dtype=np.uint64)[:, None]
        return np.stack([parts.sum(axis=0), (parts % 2**PART_BITS << shifts).sum(axis=0)])

    def compute_part_mask(self, missing_columns: Collection[str]) -> np.uint64:
        """Return the bits of a part hash that do not depend on `missing_columns`."""
        indexes = {index for name, index in self._list_part_indexes() if name in missing_columns}
        return ~np.uint64(sum(2**PART_BITS - 1 << PART_BITS * index for index in indexes))

    def _list_part_indexes(self) -> list[tuple[str, int]]:
        """Columns with similar names, which an export often drops together, share a part."""
        columns = sorted([*self.number_columns, *self.text_columns])
        return [(name, PART_COUNT * index // len(columns)) for index, name in enumerate(columns)]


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
