"""Streams the rows of a table: Parquet and CSV files, or an in-memory table.

- Memory depends on the batch size, not on the file size.
- A `Table` reads one version of its file, however often it is read, or raises.
- Columns are matched by name, in any order and letter case, in each file separately. So the files
  of one table may differ in format, column order and types.
"""

import glob
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedauc.data.batches.batch import Batch, DecimalMark, convert_to_plain_type
from fedauc.data.batches.merging import merge_small_batches
from fedauc.data.batches.selection import Selection
from fedauc.data.csv.layout import CsvLayout, detect_layout
from fedauc.data.csv.reading import read_csv_batches, sample_numbers
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.csv.total_row import refuse_total_row
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.storage.base import SourceFile, download_files, map_files, split_download_groups
from fedauc.data.storage.hive import parse_partitions
from fedauc.data.storage.locations import parse_location
from fedauc.data.storage.s3_settings import remove_credentials
from fedauc.data.storage.sources import (
    create_empty_source_error,
    detect_format,
    is_compressed,
    list_source_files,
)
from fedauc.data.tables.parquet_reading import ParquetReader

BATCH_ROW_COUNT, MAX_BATCH_CELL_COUNT = 1 << 16, 1 << 23
CELL_BYTES = 8  # An estimate.


class Table(ABC):
    """One file, or an in-memory table."""

    header_row = 0  # The number of the row before the first data row.
    row_count: int | None = None  # None if it is unknown until the rows are read.
    file: SourceFile | None = None  # With its version pinned.

    def __init__(self, path: str, column_names: list[str]) -> None:
        self.path = path
        self.column_names = column_names
        self._names_by_key: dict[str, list[str]] = {}
        for name in column_names:
            self._names_by_key.setdefault(normalize_column_name(name), []).append(name)
        partitions = parse_partitions(Path(path).parts[:-1])
        self._partitions = {normalize_column_name(key): partitions[key] for key in partitions}

    @abstractmethod
    def _read_batches(self, selection: Selection) -> Iterator[Batch]:
        """`selection` holds distinct members of `column_names`."""

    @abstractmethod
    def _get_type(self, name: str) -> pa.DataType: ...

    def read_batches(self, selection: Selection) -> Iterator[Batch]:
        """Yield the non-empty batches. Raise at the end unless they are of one version."""
        if self.row_count == 0:  # An export of no rows often has no columns either.
            return
        allowed_columns = [c for c in selection.columns if c not in selection.withheld_columns]
        self.require_columns([c for c in allowed_columns if c not in selection.optional_columns])
        names = {column: name for column in allowed_columns if (name := self._find_name(column))}
        constants = {c: self._partitions.get(normalize_column_name(c)) for c in allowed_columns}

        def list_names(columns: Collection[str]) -> list[str]:
            return list(dict.fromkeys(names[column] for column in columns if column in names))

        own_selection = replace(
            selection,
            columns=list_names(names) or self.column_names[:1],
            number_columns=set(list_names(selection.number_columns)),
            copied_columns=list_names(selection.copied_columns),
        )

        added_columns = [column for column in selection.columns if column not in names]
        columns = [*names, *added_columns]

        def select_cells(cells: pa.RecordBatch) -> pa.RecordBatch:
            own_arrays = cells.select(list(names.values())).columns
            arrays = [
                array if column in selection.copied_columns else convert_to_plain_type(array)
                for column, array in zip(names, own_arrays, strict=True)
            ]
            for value in map(constants.get, added_columns):
                arrays.append(pa.repeat(pa.scalar(value, pa.string()), len(cells)))
            return pa.RecordBatch.from_arrays(arrays, columns)

        with report_read_errors(self.path):
            for batch in filter(len, self._read_batches(own_selection)):
                selected_batch = replace(
                    batch,
                    cells=select_cells(batch.cells),
                    untyped_columns=columns if batch.untyped_columns else added_columns,
                )
                # The CSV parser has validated its text.
                yield selected_batch if batch.untyped_columns else selected_batch.validate_text()
            if self.file:
                self.file.check_version()

    def estimate_row_bytes(self, columns: Collection[str]) -> float:
        return CELL_BYTES * max(len(columns), 1)

    def has_number_type(self, column: str) -> bool:
        """Whether the type of `column` shows that each of its cells is a number or is missing."""
        return False

    def list_column_keys(self) -> list[str]:
        """Return the normalized names of the file's columns and of its partition columns."""
        return list(self._names_by_key | self._partitions)

    def require_columns(self, columns: Sequence[str], remedy: str = "") -> None:
        """`remedy` ends the error for a missing column."""
        keys = set(self.list_column_keys())
        if missing := [repr(name) for name in columns if normalize_column_name(name) not in keys]:
            listed = ", ".join(missing[:10]) + (", ..." if len(missing) > 10 else "")
            reason = f"column {listed} is" if len(missing) == 1 else f"columns {listed} are"
            detail = f"the file has {self.column_names!r:.800}"
            raise DataError(f"{reason} missing{remedy}", self.path, detail=detail)

    def get_copied_type(self, column: str) -> pa.DataType:
        """Return the type that `column` has as one of `Selection.copied_columns`."""
        with report_read_errors(self.path):
            return self._get_type(name) if (name := self._find_name(column)) else pa.string()

    def _find_name(self, column: str) -> str | None:
        names = self._names_by_key.get(normalize_column_name(column), [])
        if len(names) > 1:
            raise DataError(f"{len(names)} columns have this name", self.path, column=column)
        return names[0] if names else None


class MemoryTable(Table):
    def __init__(self, table: pa.Table, path: str = "table") -> None:
        super().__init__(path, table.column_names)
        for index, column in enumerate(table.columns):
            if pa.types.is_run_end_encoded(column.type):  # Arrow casts a slice without its offset.
                table = table.set_column(index, table.field(index).name, pc.run_end_decode(column))
        self._table, self.row_count = table, table.num_rows

    def _read_batches(self, selection: Selection) -> Iterator[Batch]:
        table = self._table.select(selection.columns)
        return _add_row_numbers(self.path, table.to_batches(BATCH_ROW_COUNT))

    def _get_type(self, name: str) -> pa.DataType:
        return self._table.schema.field(name).type


class ParquetTable(Table):
    def __init__(self, file: SourceFile) -> None:
        self._reader = ParquetReader(file)
        names = [name for name in self._reader.schema.names if "__index_level_" not in name]
        super().__init__(file.name, names)
        self.file, self.row_count = file, self._reader.metadata.num_rows

    def _read_batches(self, selection: Selection) -> Iterator[Batch]:
        row_count = min(BATCH_ROW_COUNT, MAX_BATCH_CELL_COUNT // len(selection.columns))
        return _add_row_numbers(self.path, self._reader.read_cells(selection, row_count))

    def estimate_row_bytes(self, columns: Collection[str]) -> float:
        """Long texts show only in the size of all columns."""
        has_all_columns = len(columns) >= len(self.column_names)
        stored_bytes = self._reader.compute_row_bytes() if has_all_columns else 0
        return max(super().estimate_row_bytes(columns), stored_bytes)

    def has_number_type(self, column: str) -> bool:
        names = self._names_by_key.get(normalize_column_name(column), [])
        return len(names) == 1 and self._reader.has_number_type(names[0])

    def _get_type(self, name: str) -> pa.DataType:
        return self._reader.get_copied_type(name)


class CsvTable(Table):
    def __init__(self, layout: CsvLayout) -> None:
        super().__init__(layout.file.name, layout.column_names)
        self.file, self.header_row = layout.file, layout.header_row
        self._layout = layout

    def read_batches(self, selection: Selection) -> Iterator[Batch]:
        batches = super().read_batches(selection)
        may_miss_total = selection.converts_all_rows and not selection.requires_labels
        if may_miss_total and self._layout.settings.footer_row_count is None:
            return refuse_total_row(batches, selection.number_columns)
        return batches

    def find_decimal_mark(self, number_columns: Collection[str]) -> DecimalMark | None:
        names = filter(None, map(self._find_name, number_columns))
        indexes = list(map(self.column_names.index, names))
        with report_read_errors(self.path):
            return sample_numbers(self.path, self._layout, indexes)[0]

    def _read_batches(self, selection: Selection) -> Iterator[Batch]:
        return read_csv_batches(self.path, self._layout, selection)

    def _get_type(self, name: str) -> pa.DataType:
        return pa.string()


class Dataset:
    """The files of a file, directory or glob, read in the order of their paths."""

    def __init__(
        self, source: str | Path, expected_columns: Collection[str], csv: CsvSettings = UNDECLARED
    ) -> None:
        """`expected_columns` identifies the header of a CSV file."""
        self.source = parse_location(source).name
        if (listing := list_source_files(source)).is_absent:
            raise create_empty_source_error(source)
        self.files, self.skipped_paths = listing.files, listing.skipped_paths
        self._expected_columns, self.csv = expected_columns, csv

    @cached_property
    def tables(self) -> list[Table]:
        """The files that may have rows. `read_tables` is faster for reading those rows."""
        return [table for _, table in self._opened_files]

    def read_tables(self) -> Iterator[Table]:
        """Yield `tables`, each with its content downloaded."""
        downloads = download_files([file for file, _ in self._opened_files])
        for (file, table), download in zip(self._opened_files, downloads, strict=True):
            yield table if download is file else self._open_table(download)

    def list_columns(self) -> list[str]:
        """Return the columns of any file, and the partition columns that `source` leaves open."""
        source_parts = Path(self.source).parts
        fixed = parse_partitions(part for part in source_parts if glob.escape(part) == part)
        fixed_keys = set(map(normalize_column_name, fixed))
        names: dict[str, str] = {}
        for table in self.tables:
            parts = [part for part in Path(table.path).parts[:-1] if part not in source_parts]
            columns = parse_partitions(parts)
            open_columns = [c for c in columns if normalize_column_name(c) not in fixed_keys]
            for name in filter(None, [*table.column_names, *open_columns]):
                names.setdefault(normalize_column_name(name), name)
        return list(names.values())

    def read_batches(self, selection: Selection) -> Iterator[Batch]:
        batches = (batch for table in self.read_tables() for batch in table.read_batches(selection))
        return merge_small_batches(batches) if len(self.files) > 1 else batches

    @cached_property
    def _opened_files(self) -> list[tuple[SourceFile, Table]]:
        """The first files stay in memory, because callers read a table several times."""
        first_files = next(split_download_groups(self.files, len(self.files)))
        files = [*download_files(first_files), *self.files[len(first_files) :]]
        pairs = zip(files, map_files(self._open_table, files), strict=True)
        return [(table.file or file, table) for file, table in pairs if table.row_count != 0]

    def _open_table(self, file: SourceFile) -> Table:
        return open_table(file, self._expected_columns, self.csv)


def open_table(
    file: SourceFile, expected_columns: Collection[str], csv: CsvSettings = UNDECLARED
) -> Table:
    """`expected_columns` identifies the header of a CSV file."""
    with report_read_errors(name := file.name):
        file = file.pin_version()
        if (file_format := detect_format(file)) is None:
            raise DataError("the file name must end in one of .parquet, .csv, .tsv", name)
        needs_content = file_format == "parquet" or is_compressed(Path(name))
        if needs_content and not file.read_revision()[1]:
            file.open().close()  # A pipe also has 0 bytes, but another error.
            raise DataError("the file has 0 bytes, which its format does not allow", name)
        if file_format == "parquet":
            return ParquetTable(file)
        layout = detect_layout(file, expected_columns, csv)
    return MemoryTable(pa.table({}), name) if layout is None else CsvTable(layout)


def _add_row_numbers(path: str, batches: Iterator[pa.RecordBatch]) -> Iterator[Batch]:
    first_row = 1
    for cells in batches:
        yield Batch(path, cells, np.arange(first_row, first_row + cells.num_rows))
        first_row += cells.num_rows


@contextmanager
def report_read_errors(path: str) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        raise DataError("the file does not exist", path) from error
    except (OSError, UnicodeError, pa.ArrowException) as error:
        detail = remove_credentials(error)[:300]
        raise DataError("the file cannot be read", path, detail=detail) from None
