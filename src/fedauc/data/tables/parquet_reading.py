"""Decodes the columns of a Parquet file, whichever writer encoded them."""

import math
from bisect import bisect_right
from collections.abc import Collection, Iterator, Sequence
from itertools import accumulate

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedauc.data.batches.selection import Selection
from fedauc.data.errors import DataError
from fedauc.data.storage.base import SourceFile
from fedauc.data.threads import open_generator_executor

_MIN_DICTIONARY_GROUP_ROWS = 4096
_MIN_THREADED_ROWS = 200_000  # A smaller file takes under 50 ms on one thread.
_MAX_DICTIONARY_SIZE = 1 << 15  # Each batch has a copy of all values of its row group so far.
_BUFFERED_COLUMN_COUNT = 64  # More columns share the buffer bytes of this many.
_TEXT_TYPE_IDS = {pa.string().id, pa.large_string().id, pa.binary().id}


class ParquetReader:
    def __init__(self, source_file: SourceFile) -> None:
        self._file, self._path = source_file, source_file.name
        with source_file.open() as source, pq.ParquetFile(source) as file:
            self.metadata, self.schema = file.metadata, file.schema_arrow
            self._leaf_indexes = {tuple(p): i for i, p in enumerate(file.reader.column_paths)}
        self._duration_columns = _find_duration_columns(self.schema)
        self._copied_types = dict.fromkeys(self._duration_columns, pa.duration("us"))
        row_groups = map(self.metadata.row_group, range(self.metadata.num_row_groups))
        self._group_starts = [0, *accumulate(row_group.num_rows for row_group in row_groups)]
        self._check_row_count(self._group_starts[-1])

    def read_cells(self, selection: Selection, batch_row_count: int) -> Iterator[pa.RecordBatch]:
        # A reader has one unit for all INT96 columns, so those in microseconds need a second one.
        extra_names = [
            name
            for name in selection.copied_columns
            if self._is_int96(name) and self.get_copied_type(name).unit == "us"
        ]
        # A dictionary is faster to read than text, but it ends each batch with its row group.
        min_row_count = _MIN_DICTIONARY_GROUP_ROWS * self.metadata.num_row_groups
        dictionary_columns = []
        if self.metadata.num_rows >= min_row_count:
            names = (name for name in selection.columns if name not in selection.copied_columns)
            dictionary_columns = list(filter(self._is_text, names))
        extra_columns = {
            name: pa.chunked_array(c[name] for c in self._read_columns([name], int96_unit="us"))
            for name in extra_names
        }
        row_count = 0
        for cells in self._read_dictionaries(
            selection.columns, batch_row_count, dictionary_columns
        ):
            for name, values in extra_columns.items():
                index = cells.column_names.index(name)
                cells = cells.set_column(index, name, values[: len(cells)].combine_chunks())
                extra_columns[name] = values[len(cells) :]
            for index, name in enumerate(cells.column_names):
                if name in self._duration_columns:
                    cells = cells.set_column(index, name, cells[index].view(pa.duration("us")))
            row_count += len(cells)
            yield cells
        self._check_row_count(row_count)

    def get_copied_type(self, name: str) -> pa.DataType:
        """Return a type that holds the column's values exactly."""
        if name not in self._copied_types:
            data_type = self.schema.field(name).type
            if self._is_int96(name):
                data_type = pa.timestamp(self._select_int96_unit(name), data_type.tz)
            self._copied_types[name] = data_type
        return self._copied_types[name]

    def has_number_type(self, name: str) -> bool:
        checks = pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean, pa.types.is_decimal
        data_type = self.schema.field(name).type
        return any(check(data_type) for check in checks)

    def compute_row_bytes(self) -> float:
        """Return the mean size of a row with all columns, encoded but not compressed."""
        row_groups = map(self.metadata.row_group, range(self.metadata.num_row_groups))
        return float(
            sum(item.total_byte_size for item in row_groups) / max(self.metadata.num_rows, 1)
        )

    def _check_row_count(self, row_count: int) -> None:
        """Arrow omits rows without an error if a count in the footer is too low."""
        if row_count != self.metadata.num_rows:
            detail = f"{row_count:,} and {self.metadata.num_rows:,} rows"
            raise DataError("the file is damaged: its row counts differ", self._path, detail=detail)

    def _read_dictionaries(
        self, names: Sequence[str], batch_row_count: int, dictionary_columns: Collection[str]
    ) -> Iterator[pa.RecordBatch]:
        """Continue with plain text in a column of many values, and in all after an error.

        Arrow cannot read a DELTA encoding as a dictionary. The encodings are not looked up:
        `RowGroupMetaData.column` aborts the process if the footer is damaged.
        """
        row_count = 0
        while dictionary_columns:
            try:
                for cells in self._read_columns(
                    names, batch_row_count, dictionary_columns, first_row=row_count
                ):
                    sizes = {name: len(cells[name].dictionary) for name in dictionary_columns}
                    if max(sizes.values()) > _MAX_DICTIONARY_SIZE:
                        break
                    row_count += len(cells)
                    yield cells
                else:
                    return
                dictionary_columns = [n for n in sizes if sizes[n] <= _MAX_DICTIONARY_SIZE]
            except (OSError, pa.ArrowException):
                break
        yield from self._read_columns(names, batch_row_count, first_row=row_count)

    def _read_columns(
        self,
        names: Sequence[str],
        batch_row_count: int = 1 << 16,
        dictionary_columns: Collection[str] = (),
        int96_unit: str = "ns",
        first_row: int = 0,
    ) -> Iterator[pa.RecordBatch]:
        """A remote file gets a handle for each group of columns, so that requests overlap."""
        buffer_bytes = self._file.buffer_bytes // math.ceil(len(names) / _BUFFERED_COLUMN_COUNT)
        is_large = self.metadata.num_rows >= _MIN_THREADED_ROWS
        width = math.ceil(len(names) / (self._file.count_read_streams() if is_large else 1))
        first_group = bisect_right(self._group_starts, first_row) - 1 if first_row else 0

        def read_group(group_names: Sequence[str]) -> Iterator[pa.RecordBatch]:
            with (
                self._file.open() as source,
                pq.ParquetFile(
                    source,
                    metadata=self.metadata,
                    read_dictionary=dictionary_columns,
                    buffer_size=buffer_bytes,
                    pre_buffer=False,
                    coerce_int96_timestamp_unit=int96_unit,
                    page_checksum_verification=True,
                ) as file,
            ):
                groups = range(first_group, self.metadata.num_row_groups)
                has_threads = is_large and width == len(names)
                skipped_count = first_row - self._group_starts[first_group]
                for cells in file.iter_batches(batch_row_count, groups, group_names, has_threads):
                    if skipped_count < len(cells):
                        yield cells[skipped_count:] if skipped_count > 0 else cells
                    skipped_count -= len(cells)

        readers = [read_group(names[i : i + width]) for i in range(0, len(names), width)]
        return _join_columns(readers) if len(readers) > 1 else readers[0]

    def _is_text(self, name: str) -> bool:
        return self.schema.field(name).type.id in _TEXT_TYPE_IDS

    def _is_int96(self, name: str) -> bool:
        index = self._leaf_indexes.get((name,))
        return index is not None and self.metadata.schema.column(index).physical_type == "INT96"

    def _select_int96_unit(self, name: str) -> str:
        """Nanoseconds wrap around outside the years 1678 to 2261, and Arrow does not check."""
        has_nanoseconds = has_overflow = False
        readers = [self._read_columns([name], int96_unit=unit) for unit in ("us", "ns")]
        for batches in zip(*readers, strict=True):
            microseconds, nanoseconds = (cells.column(name).cast(pa.int64()) for cells in batches)
            remainders = pc.subtract(nanoseconds, pc.multiply(microseconds, 1000))
            has_nanoseconds |= pc.not_equal(remainders, 0).true_count > 0
            has_overflow |= pc.greater_equal(pc.abs(microseconds), 2**63 // 1000).true_count > 0
        if has_nanoseconds and has_overflow:
            reason = "no timestamp type holds both nanoseconds and years outside 1678 to 2261"
            raise DataError(reason, self._path, column=name)
        return "ns" if has_nanoseconds else "us"


def _join_columns(readers: Sequence[Iterator[pa.RecordBatch]]) -> Iterator[pa.RecordBatch]:
    """Advance each reader on its own thread. Their batches may end at different rows."""
    parts = [pa.record_batch({})] * len(readers)
    with open_generator_executor(len(readers), "download") as executor:
        while True:
            parts = list(executor.map(lambda part, rest: part or next(rest, part), parts, readers))
            if not (row_count := min(map(len, parts))):
                return
            columns = [column[:row_count] for part in parts for column in part.columns]
            yield pa.record_batch(columns, pa.schema(x for part in parts for x in part.schema))
            parts = [part[row_count:] for part in parts]


def _find_duration_columns(schema: pa.Schema) -> set[str]:
    """fastparquet declares a duration as a time of day, and has its type in the pandas metadata.

    It also declares seconds as microseconds, so columns of coarser units are not converted.
    """
    names = {field.name for field in schema if field.type == pa.time64("us")}
    try:
        return names and {
            column["name"]
            for column in schema.pandas_metadata["columns"]
            if column["name"] in names
            and column["numpy_type"] in ("timedelta64[ns]", "timedelta64[us]")
        }
    except (KeyError, TypeError, ValueError):  # The file has no valid pandas metadata.
        return set()
