"""The filters of the held-out fraud rows that trained a version, in its job or in an ancestor.

Consecutive tables share a filter up to twice their size. One filter of all tables would need longer
prefixes, so it would confirm a guess better. `splitting/reference_filter.py` applies the filters.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.features.hash_filter import (
    FALSE_MATCH_RATE,
    MAX_CHANCE_MATCH_SHARE,
    HashFilter,
    create_hash_filter,
)
from fedauc.data.features.spec import FeatureSpec

MAX_TOTAL_HASH_COUNT = 1 << 19  # Each takes 4 bytes in every member's task.
MAX_SIZE_RATIO = 2  # Of a filter to each of its tables.


class HashedColumns(msgspec.Struct, frozen=True):
    """What a job's spec says about the hashes of its rows."""

    names: tuple[str, ...]
    id_column: str | None
    expands_float_ids: bool

    def list_columns(self) -> list[str]:
        return [*self.names, *filter(None, [self.id_column])]


class ReferenceFilter(msgspec.Struct, frozen=True):
    columns: HashedColumns
    hash_filter: HashFilter


class _TableGroup(NamedTuple):
    columns: HashedColumns
    hashes: NDArray[np.uint64]
    max_hash_count: float


class ReferenceFilterBuilder:
    def __init__(self) -> None:
        self._groups: list[_TableGroup] = []

    def is_full(self) -> bool:
        return sum(len(group.hashes) for group in self._groups) >= MAX_TOTAL_HASH_COUNT

    def add_table(self, spec: FeatureSpec) -> None:
        """Call this from the newest job. A table whose values often match by chance is skipped."""
        if not (spec.split and spec.split.trained_row_hashes):
            return
        # Chance matches grow with the filter's size.
        chance_ratio = MAX_CHANCE_MATCH_SHARE / (spec.split.chance_match_share or 1)
        size_ratio = MAX_SIZE_RATIO if spec.id_column else min(chance_ratio, MAX_SIZE_RATIO)
        if size_ratio <= 1:
            return
        hashes = np.unique_counts(np.frombuffer(spec.split.trained_row_hashes, "<u8")).values
        names, expands_float_ids = tuple(spec.column_names), bool(spec.expands_float_ids)
        columns = HashedColumns(names, spec.id_column, expands_float_ids)
        group = _TableGroup(columns, hashes, size_ratio * len(hashes))
        if self._groups and (last := self._groups[-1]).columns == columns:
            union = np.unique_counts(np.concatenate([last.hashes, hashes])).values
            if len(union) == len(last.hashes):
                return
            if len(union) <= (max_count := min(last.max_hash_count, group.max_hash_count)):
                self._groups[-1] = _TableGroup(columns, union, max_count)
                return
        self._groups.append(group)

    def create_filters(self) -> tuple[ReferenceFilter, ...]:
        """A row with an ID must match twice, so each of its two hashes gets a weaker filter."""
        return tuple(
            ReferenceFilter(
                columns,
                create_hash_filter(hashes, FALSE_MATCH_RATE ** (0.5 if columns.id_column else 1)),
            )
            for columns, hashes, _ in self._groups
        )
