"""Reads the table that a model scores."""

import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedauc.client.scoring.kept_types import cast_values, find_common_type
from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import select_features
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, normalize_column_name
from fedauc.data.splitting.row_hashes import exclude_columns
from fedauc.data.storage.sources import describe_skipped_files
from fedauc.data.tables.reading import Dataset, MemoryTable, Table

logger = logging.getLogger(__name__)


class PredictionInput:
    """Batches hold the features, `kept_columns`, and those `other_columns` that the table has.

    A file may lack those of `other_columns` that are in `optional_columns`.
    """

    def __init__(
        self,
        table: str | Path | pa.Table | Dataset,
        spec: FeatureSpec,
        kept_columns: Sequence[str] = (),
        other_columns: Sequence[str] = (),
        optional_columns: Sequence[str] = (),
        csv: CsvSettings = UNDECLARED,
    ) -> None:
        self._tables: Sequence[Table]
        self._read_tables: Callable[[], Iterable[Table]] = lambda: self._tables
        if isinstance(table, pa.Table):
            self.path, self._tables = "table", [MemoryTable(table)]
            names = table.column_names
        else:
            dataset = (
                table if isinstance(table, Dataset) else Dataset(table, spec.column_names, csv)
            )
            self.path, self._tables = dataset.source, dataset.tables
            self._read_tables = dataset.read_tables
            names = dataset.list_columns()
            if dataset.skipped_paths:
                logger.warning("%s: %s", self.path, describe_skipped_files(dataset.skipped_paths))
        self._last_output_rows = {table.path: table.header_row for table in self._tables}
        keys = set(map(normalize_column_name, names))
        present = [name for name in other_columns if normalize_column_name(name) in keys]
        selection = select_features(spec, present, kept_columns, converts_all_rows=True)
        optional = set(optional_columns).intersection(present).difference(spec.column_names)
        self._selection = replace(selection, optional_columns=optional.union(spec.optional_columns))
        self.column_names, self._feature_columns = self._selection.columns, set(spec.column_names)

    def require_columns(self, names: Sequence[str]) -> None:
        """Raise unless the table has these of `other_columns`."""
        if missing := exclude_columns(names, self.column_names):
            raise DataError("the table lacks this column", self.path, column=missing[0])

    def has_fewer_rows(self, row_count: int) -> bool:
        """Return False if that is unknown until the rows are read."""
        counts = (row_count if t.row_count is None else t.row_count for t in self._tables)
        return sum(counts) < row_count

    def read_batches(self) -> Iterator[Batch]:
        """Skip the empty rows of CSV files."""
        kept_features = self._feature_columns.intersection(self._kept_types)
        row_count = 0
        for table in self._read_tables():
            # A cast to another file's type can change a feature's value, such as a duration's unit.
            types = self._kept_types | {name: _unify_types(name, [table]) for name in kept_features}
            for batch in table.read_batches(self._selection):
                row_count += len(batch)
                yield _cast_columns(batch, types)
        if not row_count:
            logger.warning("%s: the table has no rows", self.path)

    def list_output_indexes(self, batch: Batch) -> pa.Array:
        """Return the index in `batch` of each row since the last call; null for an empty row."""
        offsets = batch.row_numbers - self._last_output_rows[batch.path] - 1
        self._last_output_rows[batch.path] = int(batch.row_numbers[-1])
        indexes = np.full(offsets[-1] + 1, -1)
        indexes[offsets] = np.arange(len(batch))
        return pa.array(indexes, mask=indexes < 0)

    def get_kept_columns(self, batch: Batch) -> dict[str, pa.Array]:
        """Each column has the same type in all batches."""
        batch = _cast_columns(batch, self._kept_types)
        return {name: batch.get_column(name) for name in self._kept_types}

    @cached_property
    def _kept_types(self) -> dict[str, pa.DataType]:
        return {name: _unify_types(name, self._tables) for name in self._selection.copied_columns}


def _unify_types(column: str, tables: Sequence[Table]) -> pa.DataType:
    """Return a type that holds the column's values in each of `tables`."""
    return find_common_type({table.get_copied_type(column) for table in tables} or {pa.string()})


def _cast_columns(batch: Batch, types: dict[str, pa.DataType]) -> Batch:
    cells = batch.cells
    for column, data_type in types.items():
        try:
            values = cast_values(batch.get_column(column), data_type)
        except pa.ArrowException as error:
            reason = f"the values do not fit the type {data_type}, which other files require"
            raise DataError(reason, batch.path, column=column) from error
        cells = cells.set_column(cells.column_names.index(column), column, values)
    return replace(batch, cells=cells)
