"""Samples each partition, which is one file of a member, and merges the samples for a job.

Every row has a pseudorandom priority that depends only on its ID, or else on its file's seed and
its index. A job takes the rows of each class with the lowest distinct priorities of all partitions:
a uniform sample without replacement. A partition's sample holds its lowest priorities, so if no
sample is short (`select_sample`), the job takes exactly the rows that it would take from the files.
"""

import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.merging import merge_small_batches
from fedauc.data.batches.selection import Selection
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.encoding.distinct_ids import (
    IdSketch,
    convert_to_hashes,
    count_distinct_ids,
    merge_fraud_keys,
)
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.encoding.labels import LabelReader, list_label_spellings
from fedauc.data.encoding.ranges import check_ranges
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.encoding.sampling import RowSampler, sort_distinct_rows
from fedauc.data.features.spec import (
    FeatureSpec,
    LabelValues,
    NumericFeature,
    Ranges,
    normalize_column_name,
)
from fedauc.data.features.split import SplitRule
from fedauc.data.read_ahead import submit_ahead
from fedauc.data.splitting.member_rule import ReservedRowFilter
from fedauc.data.splitting.report_filter import remove_report_rows
from fedauc.data.splitting.row_hashes import exclude_columns
from fedauc.data.storage.base import SourceFile
from fedauc.data.tables.reading import CsvTable, open_table
from fedauc.data.threads import COLUMN_THREAD_COUNT, create_array_executor

RowCounts = tuple[int, int]  # Positive, negative.
MIN_SAMPLE_SIZE = 256  # Per class, unless the partition has fewer rows.
# With at least MIN_SAMPLE_SIZE rows, this is six standard deviations above what a job takes.
HEADROOM_FACTOR = 1.5
# Until a job has stated its row limits, they are taken to be this share of the rows, within bounds.
DEFAULT_ROW_SHARE, DEFAULT_ROW_LIMIT_RANGE = 1 / 6, (1 << 10, 1 << 18)
_ENCODED_ROW_COUNT = 1 << 13  # Per call. Bounds the encoder's temporary arrays.


class ColumnRequest(msgspec.Struct, frozen=True):
    """What is read from each partition."""

    label: str
    label_values: LabelValues = LabelValues()
    columns: tuple[str, ...] | None = None  # None selects all.
    number_columns: tuple[str, ...] | None = None  # None until a job has named them.
    withheld_columns: tuple[str, ...] = ()  # Those of `columns` that are null, and are not read.
    id_column: str | None = None
    ranges: Ranges = {}
    csv: CsvSettings = UNDECLARED
    member_rule: SplitRule | None = None

    def list_key_columns(self) -> list[str]:
        """Return every column that is read besides `label` and `columns`."""
        names = [self.id_column, self.member_rule.key_column if self.member_rule else None]
        return exclude_columns(dict.fromkeys(filter(None, names)), self.columns or ())


@dataclass(frozen=True, eq=False)
class Partition:
    path: str
    checksum: str
    request: ColumnRequest
    column_keys: frozenset[str]  # The normalized names of all columns of the file.
    label_spellings: frozenset[str]
    row_counts: RowCounts  # In each class, the rows of one ID count once.
    sample: Batch  # Sorted by priority. A requested column that the file lacks is null.
    priorities: NDArray[np.float64]  # In [0, 1) for positive rows, and in [1, 2) for negative ones.
    id_sketch: IdSketch | None  # None if the request has no `id_column`.
    has_reserved_rows: bool = False  # The other fields omit them: see `member_rule.py`.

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

    def convert_sample(self, file: SourceFile, request: ColumnRequest) -> "Partition | None":
        """Return what `read_partition` would for `request`, or None if that needs the file."""
        old = self.request
        if request == old:
            return self
        contracts = [
            (
                normalize_column_name(item.label),
                item.label_values,
                item.id_column,
                item.ranges,
                item.csv,
                item.member_rule,
            )
            for item in (old, request)
        ]
        if contracts[0] != contracts[1] or request.columns is None:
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
        if may_differ and not self._has_same_layout(file, request):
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

    def _has_same_layout(self, file: SourceFile, request: ColumnRequest) -> bool:
        """Whether `request` determines the CSV header and the decimal mark that the sample has."""
        if len(self.sample.untyped_columns) < self.sample.cells.num_columns or not len(self.sample):
            return True
        table = open_table(file, [request.label, *(request.columns or ())], request.csv)
        columns = set(request.number_columns or ()) - set(request.withheld_columns)
        return not isinstance(table, CsvTable) or (
            set(table.list_column_keys()) == self.column_keys
            and table.find_decimal_mark(columns) == self.sample.decimal_mark
        )


class SamplePlan(NamedTuple):
    """Determines the sizes of a partition's sample: its share of a job's rows, with headroom."""

    row_limits: RowCounts | None
    totals: RowCounts  # The distinct rows of the source, as far as they are known.
    min_sizes: RowCounts = (MIN_SAMPLE_SIZE, MIN_SAMPLE_SIZE)
    is_counted: bool = True  # Whether `totals` includes the partition.

    def compute_sizes(self, row_counts: RowCounts) -> RowCounts:
        totals = self.totals if self.is_counted else add_counts(self.totals, row_counts)
        default_limit = np.clip(DEFAULT_ROW_SHARE * sum(totals), *DEFAULT_ROW_LIMIT_RANGE)

        def compute_size(index: int) -> int:
            limit = self.row_limits[index] if self.row_limits else default_limit
            size: int = math.ceil(
                HEADROOM_FACTOR * limit * (row_counts[index] / max(totals[index], 1))
            )
            return max(size, self.min_sizes[index])

        return compute_size(0), compute_size(1)

    def extend_sizes(self, partition: Partition) -> "SamplePlan":
        """Return the plan for reading a short `partition` again. It at least doubles the sample."""
        doubled = add_counts(partition.sample_sizes, partition.sample_sizes)
        positive, negative = map(max, self.compute_sizes(partition.row_counts), doubled)
        return SamplePlan((0, 0), self.totals, (positive, negative))


class JobSample(NamedTuple):
    partitions: Sequence[Partition]
    # By class: ascending by priority, as indexes into the partitions' concatenated samples.
    rows: list[NDArray[np.intp]]
    row_counts: RowCounts  # Of the distinct rows in the files.
    short_partitions: list[Partition]  # A row that their samples lack may belong to `rows`.


def create_request(
    label: str, spec: FeatureSpec, withheld_columns: Collection[str] = ()
) -> ColumnRequest:
    numeric = (feature.column for feature in spec.features if isinstance(feature, NumericFeature))
    return ColumnRequest(
        *(label, spec.labels, tuple(spec.column_names), tuple(numeric)),
        *(tuple(withheld_columns), spec.id_column, spec.ranges),
        member_rule=spec.member_rule,
    )


def read_partition(
    file: SourceFile, checksum: str, request: ColumnRequest, plan: SamplePlan, seed: int
) -> Partition:
    label, rule, key_columns = request.label, request.member_rule, request.list_key_columns()
    table = open_table(file, [label, *(request.columns or ()), *key_columns], request.csv)
    keys, columns = table.list_column_keys(), request.columns
    if columns is None:
        columns = tuple(key for key in keys if key not in ("", normalize_column_name(label)))
    selection = Selection(
        [label, *columns, *key_columns],
        number_columns=columns if request.number_columns is None else request.number_columns,
        optional_columns=set(columns),
        withheld_columns=request.withheld_columns,
        eager_column=None if request.id_column or request.ranges or rule else label,
    )
    max_sizes = plan._replace(is_counted=False).compute_sizes((1 << 62, 1 << 62))
    sampler = RowSampler(max_sizes, seed, request.id_column)
    spellings: set[str] = set()
    reader = LabelReader(label, request.label_values)
    row_filter = rule and ReservedRowFilter(rule, keys)
    for batch in table.read_batches(selection):
        spellings |= list_label_spellings(batch, label)
        batch, labels = reader.select_rows(batch)
        check_ranges(batch, request.ranges)
        if row_filter:
            batch, labels = row_filter.select_rows(batch, labels)
        sampler.add_batch(batch, labels)
    reader.check_spellings()
    if row_filter:
        row_filter.require_keys(file.name)
    sketch = sampler.sketch_builder.build_sketch() if request.id_column else None
    counts = (len(sketch.fraud_keys), sketch.legitimate_count) if sketch else sampler.row_counts
    positive_size, negative_size = map(min, plan.compute_sizes(counts), max_sizes)
    if result := sampler.take_sample((positive_size, negative_size)):
        sample, priorities = result
        cells = sample.cells.select(columns)
        untyped_columns = list(filter(set(sample.untyped_columns).__contains__, columns))
        sample = replace(sample, cells=cells, untyped_columns=untyped_columns, row_paths=None)
    else:
        sample = Batch(file.name, pa.record_batch({}), np.empty(0, np.int64))
        priorities = np.empty(0)
    # An estimated count must exceed the sample's size exactly if the sample lacks a row.
    size = int(np.count_nonzero(priorities >= 1))
    counts = counts[0], size if sampler.is_complete(1) else max(counts[1], size + 1)
    return Partition(
        *(file.name, checksum, request, frozenset(keys), frozenset(spellings)),
        *(counts, sample, priorities, sketch),
        has_reserved_rows=bool(row_filter and row_filter.has_reserved_rows),
    )


def add_counts(*counts: RowCounts) -> RowCounts:
    return sum(pair[0] for pair in counts), sum(pair[1] for pair in counts)


def sum_row_counts(partitions: Sequence[Partition]) -> RowCounts:
    return add_counts(*(partition.row_counts for partition in partitions))


def count_distinct_rows(partitions: Sequence[Partition]) -> RowCounts:
    sketches = _list_sketches(partitions)
    return count_distinct_ids(sketches) if sketches else sum_row_counts(partitions)


def select_sample(partitions: Sequence[Partition], row_limits: RowCounts) -> JobSample:
    """Of several rows with one ID and one class, the job takes that of the last partition."""
    priorities = _concatenate_priorities(partitions)
    order = sort_distinct_rows(priorities)
    if sketches := _list_sketches(partitions):
        order = order[~np.isin(priorities[order] - 1, merge_fraud_keys(sketches))]
    rows = np.split(order, [int(np.count_nonzero(priorities[order] < 1))])
    counts, short_partitions = list(count_distinct_rows(partitions)), []
    for index, limit in enumerate(row_limits):
        rows[index] = rows[index][:limit]
        is_full = len(rows[index]) == limit
        max_priority = priorities[rows[index]].max(initial=-1) if is_full else math.inf
        counts[index] = max(counts[index], limit) if is_full else len(rows[index])
        short_partitions += [
            item
            for item in partitions
            if (size := item.sample_sizes[index]) < item.row_counts[index]
            and item.priorities[item.get_class_rows(index, size)].max(initial=-1) < max_priority
        ]
    return JobSample(partitions, rows, (counts[0], counts[1]), [*dict.fromkeys(short_partitions)])


def encode_sample(sample: JobSample, spec: FeatureSpec, seed: int | None) -> MemberRows:
    """`seed` determines the order of the rows. With None, it is that of their priorities."""
    rows, boundary = np.concatenate(sample.rows), len(sample.rows[0])
    targets = np.arange(len(rows))
    if seed is not None:
        generator = np.random.default_rng(seed)
        generator.shuffle(targets[:boundary])
        generator.shuffle(targets[boundary:])
    keys = np.empty(len(rows))
    keys[targets] = _concatenate_priorities(sample.partitions)[rows] % 1
    targets = targets[order := rows.argsort(kind="stable")]
    encoder, features = Encoder(spec), np.empty((len(rows), spec.input_width), np.float32)

    def list_tasks() -> Iterator[tuple[Batch, NDArray[np.intp]]]:
        start = 0
        for batch in merge_small_batches(_take_rows(sample.partitions, rows[order])):
            yield batch, targets[start : (start := start + len(batch))]

    def encode_batch(task: tuple[Batch, NDArray[np.intp]]) -> None:
        features[task[1]] = encoder.encode_batch(task[0])

    # A job's first round waits for its largest member.
    with create_array_executor(COLUMN_THREAD_COUNT) as executor:
        for _, future in submit_ahead(executor, encode_batch, list_tasks(), COLUMN_THREAD_COUNT):
            future.result()
    member_rows = MemberRows(features[:boundary], features[boundary:], sample.row_counts)
    id_hashes = convert_to_hashes(keys) if spec.id_column else None
    return remove_report_rows(member_rows, spec, id_hashes)


def _take_rows(partitions: Sequence[Partition], rows: NDArray[np.intp]) -> Iterator[Batch]:
    """`rows` are ascending indexes into the concatenated samples."""
    offset = 0
    for partition in partitions:
        start, end = rows.searchsorted([offset, offset + len(partition.sample)])
        for first in range(start, end, _ENCODED_ROW_COUNT):
            own = rows[first : min(first + _ENCODED_ROW_COUNT, end)] - offset
            is_contiguous = own[-1] - own[0] + 1 == len(own)  # A slice copies no cell.
            yield partition.sample.take_rows(slice(own[0], own[-1] + 1) if is_contiguous else own)
        offset += len(partition.sample)


def _concatenate_priorities(partitions: Sequence[Partition]) -> NDArray[np.float64]:
    return np.concatenate([np.empty(0), *(partition.priorities for partition in partitions)])


def _list_sketches(partitions: Sequence[Partition]) -> list[IdSketch]:
    return [partition.id_sketch for partition in partitions if partition.id_sketch]
