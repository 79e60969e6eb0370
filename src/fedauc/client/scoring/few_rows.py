"""Encodes a table of a few rows from Python values, because Arrow's cost per column would dominate.

Invariant: the result equals that of `PredictionInput` and `Encoder.encode_batch`. A table with a
cell that needs parsing, a warning or an error has no result here, and takes that path.
"""

from collections.abc import Callable
from functools import lru_cache
from types import NoneType
from typing import Any

import numpy as np
import pyarrow as pa

from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.flag_check import list_flag_columns
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.features.column_statistics import MIN_ROW_COUNT
from fedauc.data.features.spec import FeatureSpec, NumericFeature, normalize_column_name

_NUMBER_TYPES = {float, int, bool, NoneType}
_TEXT_CONVERSIONS: dict[type, Callable[[Any], str]] = {
    str: str,
    int: str,
    bool: lambda value: str(value).lower(),
    NoneType: lambda value: "",
}


class FewRowsEncoder:
    def __init__(self, spec: FeatureSpec, encoder: Encoder) -> None:
        numeric = [item.column for item in spec.features if isinstance(item, NumericFeature)]
        self._columns = numeric + [name for name in spec.column_names if name not in numeric]
        self._numeric_count, self._optional_columns = len(numeric), spec.optional_columns
        self._flag_indexes = np.array(list(map(numeric.index, list_flag_columns(spec))), np.intp)
        self._encoder = encoder
        self._get_indexes = lru_cache(maxsize=16)(self._find_indexes)

    def encode_table(self, table: pa.Table) -> FloatArray | None:
        if not 0 < len(table) < MIN_ROW_COUNT:
            return None
        if (indexes := self._get_indexes(tuple(table.schema.names))) is None:
            return None
        rows = []
        try:
            for batch in table.to_batches():
                columns = batch.columns
                rows += [
                    [None if index is None else columns[index][row].as_py() for index in indexes]
                    for row in range(len(batch))
                ]
        except (ValueError, OverflowError, pa.ArrowException):
            return None
        count = self._numeric_count
        for row in rows:
            has_numbers = _NUMBER_TYPES.issuperset(map(type, row[:count]))
            if not (has_numbers and _TEXT_CONVERSIONS.keys() >= set(map(type, row[count:]))):
                return None
        with np.errstate(over="ignore"):
            numbers = np.array([row[:count] for row in rows], np.float64).astype(np.float32).T
        if (numbers[self._flag_indexes] == -1).any():
            return None
        texts = [[_TEXT_CONVERSIONS[type(cell)](cell) for cell in row[count:]] for row in rows]
        return self._encoder.encode_values(numbers, texts)

    def _find_indexes(self, names: tuple[str, ...]) -> list[int | None] | None:
        """Return the table's index of each feature, which is None if it is optional and absent."""
        keys, indexes = list(map(normalize_column_name, names)), list[int | None]()
        for column in self._columns:
            count = keys.count(key := normalize_column_name(column))
            if count > 1 or (count == 0 and column not in self._optional_columns):
                return None
            indexes.append(keys.index(key) if count else None)
        return indexes


def select_plain_columns(table: pa.Table, names: list[str]) -> dict[str, pa.Array] | None:
    """Return the result of `PredictionInput.get_kept_columns`, if no column needs a conversion."""
    keys, columns = list(map(normalize_column_name, table.schema.names if names else ())), {}
    for name in names:
        if keys.count(key := normalize_column_name(name)) != 1:
            return None
        columns[name] = values = table.column(keys.index(key))
        if not (pa.types.is_primitive(values.type) or pa.types.is_string(values.type)):
            return None
        try:
            values.validate(full=True)
        except pa.ArrowInvalid:
            return None
    return columns
