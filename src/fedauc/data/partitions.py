"""Samples each partition, which is one file of a member, and merges the samples for a job.

Every row has a pseudorandom priority that depends only on its file's path, checksum and row index.
A job takes the rows of each class with the lowest priorities of all partitions: a uniform sample
without replacement. A partition's sample holds its lowest priorities, so if no sample is short
(`list_short_partitions`), the job takes exactly the rows that it would take from the whole files.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.batch import Batch
from fedauc.data.encoding import Encoder
from fedauc.data.labels import LabelReader, list_label_spellings
from fedauc.data.merging import merge_small_batches
from fedauc.data.rows import MemberRows
from fedauc.data.sampling import RowSampler
from fedauc.data.selection import Selection
from fedauc.data.spec import FeatureSpec, LabelValues, normalize_column_name
from fedauc.data.tables import CsvTable, open_table

RowCounts = tuple[int, int]  # Positive, negative.
_ENCODED_ROW_COUNT = 1 << 13  # Per call. Bounds the encoder's temporary arrays.


class ColumnRequest(msgspec.Struct, frozen=True):
    """What is read from each partition."""

    label: str
    label_values: LabelValues = LabelValues()
    columns: tuple[str, ...] | None = None  # None selects all.
    number_columns: tuple[str, ...] | None = None  # None until a job has named them.
    withheld_columns: tuple[str, ...] = ()  # Those of `columns` that are null, and are not read.


@dataclass(frozen=True, eq=False)
class Partition:
    path: str
    checksum: str
    request: ColumnRequest
    column_keys: frozenset[str]  # The normalized names of all columns of the file.
    label_spellings: frozenset[str]
    row_counts: RowCounts
    sample: Batch  # Sorted by priority. A requested column that the file lacks is null.
    priorities: NDArray[np.float64]  # In [0, 1) for positive rows, and in [1, 2) for negative ones.

    @property
    def sample_sizes(self) -> RowCounts:
        positive_size = int(self.priorities.searchsorted(1))
        return positive_size, len(self.priorities) - positive_size

    def get_class_rows(self, class_index: int, max_count: int) -> slice:
        sizes = self.sample_sizes
        start = class_index * sizes[0]
        return slice(start, start + min(sizes[class_index], max_count))

    def shrink_sample(self, sizes: RowCounts) -> "Partition":
        rows = np.r_[self.get_class_rows(0, sizes[0]), self.get_class_rows(1, sizes[1])]
        return replace(self, sample=self.sample.take_rows(rows), priorities=self.priorities[rows])

    def convert_sample(self, request: ColumnRequest) -> "Partition | None":
        """Return what `read_partition` would for `request`, or None if that needs the file."""
        old = self.request
        if request == old:
            return self
        labels = {(normalize_column_name(item.label), item.label_values) for item in (old, request)}
        if len(labels) > 1 or request.columns is None:
            return None
        cells = self.sample.cells
        names = {normalize_column_name(name): name for name in cells.column_names}
        for name in (*old.withheld_columns, *request.withheld_columns):
            names.pop(normalize_column_name(name), None)
        sources = {name: names.get(normalize_column_name(name)) for name in request.columns}
        absent = {name for name, source in sources.items() if source is None}
        required_keys = set(map(normalize_column_name, absent.difference(request.withheld_columns)))
        if len(cells) and not self.column_keys.isdisjoint(required_keys):
            return None
        may_differ = required_keys or request.number_columns != old.number_columns
        if may_differ and not self._has_same_layout(request):
            return None
        untyped = {None, *self.sample.untyped_columns}
        indexes = {name: index for index, name in enumerate([*cells.column_names, None])}
        cells = cells.append_column("", pa.nulls(len(self.sample), pa.string()))
        cells = cells.select([indexes[source] for source in sources.values()])
        sample = replace(
            self.sample,
            cells=cells.rename_columns(list(sources)),
            untyped_columns=[name for name, source in sources.items() if source in untyped],
        )
        return replace(self, request=request, sample=sample)

    def _has_same_layout(self, request: ColumnRequest) -> bool:
        """Whether `request` determines the CSV header and the decimal mark that the sample has."""
        if len(self.sample.untyped_columns) < self.sample.cells.num_columns or not len(self.sample):
            return True
        table = open_table(Path(self.path), [request.label, *(request.columns or ())])
        columns = set(request.number_columns or ()) - set(request.withheld_columns)
        return not isinstance(table, CsvTable) or (
            set(table.list_column_keys()) == self.column_keys
            and table.find_decimal_mark(columns) == self.sample.decimal_mark
        )


def create_selection(request: ColumnRequest, columns: Sequence[str]) -> Selection:
    return Selection(
        [request.label, *columns],
        number_columns=columns if request.number_columns is None else request.number_columns,
        optional_columns=set(columns),
        withheld_columns=request.withheld_columns,
        eager_column=request.label,
    )


def read_partition(
    path: Path,
    checksum: str,
    request: ColumnRequest,
    max_sizes: RowCounts,
    compute_sizes: Callable[[RowCounts], RowCounts],
) -> Partition:
    """`compute_sizes` maps the file's row counts to the sample's sizes, at most `max_sizes`."""
    label = request.label
    table = open_table(path, [label, *(request.columns or ())])
    keys, columns = table.list_column_keys(), request.columns
    if columns is None:
        columns = tuple(key for key in keys if key not in ("", normalize_column_name(label)))
    selection = create_selection(request, columns)
    sampler = RowSampler(max_sizes, xxh3_64_intdigest(bytes(path) + checksum.encode()))
    spellings: set[str] = set()
    reader = LabelReader(label, request.label_values)
    for batch in table.read_batches(selection):
        spellings |= list_label_spellings(batch, label)
        sampler.add_batch(*reader.select_rows(batch))
    reader.check_spellings()
    if result := sampler.take_sample(compute_sizes(sampler.row_counts)):
        sample, priorities = result
        cells = sample.cells.select(columns)
        untyped_columns = list(filter(set(sample.untyped_columns).__contains__, columns))
        sample = replace(sample, cells=cells, untyped_columns=untyped_columns, row_paths=None)
    else:
        sample = Batch(str(path), pa.record_batch({}), np.empty(0, np.int64))
        priorities = np.empty(0)
    return Partition(
        *(str(path), checksum, request, frozenset(keys), frozenset(spellings)),
        *(sampler.row_counts, sample, priorities),
    )


def sum_row_counts(partitions: Sequence[Partition]) -> RowCounts:
    counts = [partition.row_counts for partition in partitions]
    return sum(pair[0] for pair in counts), sum(pair[1] for pair in counts)


def list_short_partitions(
    partitions: Sequence[Partition], row_limits: RowCounts
) -> list[Partition]:
    """Return those whose next row, which the sample lacks, may belong to the job's sample."""
    taken_counts = _count_taken_rows(partitions, row_limits)
    return [
        partition
        for partition, counts in zip(partitions, taken_counts, strict=True)
        if any(
            counts[index] == size < min(partition.row_counts[index], row_limits[index])
            for index, size in enumerate(partition.sample_sizes)
        )
    ]


def encode_partitions(
    partitions: Sequence[Partition], spec: FeatureSpec, row_limits: RowCounts, seed: int
) -> MemberRows:
    """Return the job's sample. `seed` determines its order."""
    taken_counts, generator = _count_taken_rows(partitions, row_limits), np.random.default_rng(seed)
    parts = []
    for class_index in range(2):
        for partition, counts in zip(partitions, taken_counts, strict=True):
            rows = partition.get_class_rows(class_index, counts[class_index])
            for start in range(rows.start, rows.stop, _ENCODED_ROW_COUNT):
                end = min(start + _ENCODED_ROW_COUNT, rows.stop)
                parts.append(partition.sample.take_rows(slice(start, end)))
    boundary, row_count = sum(counts[0] for counts in taken_counts), sum(map(len, parts))
    indexes = np.arange(row_count)
    generator.shuffle(indexes[:boundary])
    generator.shuffle(indexes[boundary:])
    encoder, features = Encoder(spec), np.empty((row_count, spec.input_width), np.float32)
    for batch in merge_small_batches(parts):
        features[indexes[: len(batch)]] = encoder.encode_batch(batch)
        indexes = indexes[len(batch) :]
    return MemberRows(features[:boundary], features[boundary:], sum_row_counts(partitions))


def _count_taken_rows(partitions: Sequence[Partition], row_limits: RowCounts) -> list[RowCounts]:
    """Return how many of the lowest priorities of each class are in each partition."""
    counts = []
    for class_index, limit in enumerate(row_limits):
        parts = [item.priorities[item.get_class_rows(class_index, limit)] for item in partitions]
        if sum(map(len, parts)) > limit:
            threshold = np.partition(np.concatenate(parts), limit)[limit]
            parts = [part[: part.searchsorted(threshold)] for part in parts]
        counts.append(list(map(len, parts)))
    return list(zip(counts[0], counts[1], strict=True))
