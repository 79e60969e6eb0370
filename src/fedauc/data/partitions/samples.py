"""Samples each partition, which is one file of a member, and merges the samples for a job.

Every row has a pseudorandom priority that depends only on its ID, or else on its file's seed and
its index. A job takes the rows of each class with the lowest distinct priorities of all partitions:
a uniform sample without replacement. A partition's sample holds its lowest priorities, so if no
sample is short (`select_sample`), the job takes exactly the rows that it would take from the files.
"""

import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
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
    Keys,
    compute_max_key,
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
from fedauc.data.partitions.late_columns import add_late_columns, has_late_columns
from fedauc.data.partitions.number_check import NumberCheck
from fedauc.data.partitions.sample_plan import RowCounts as RowCounts
from fedauc.data.partitions.sample_plan import SamplePlan
from fedauc.data.partitions.sample_plan import add_counts as add_counts
from fedauc.data.splitting.directory_ids import DirectoryIds, find_reserved_keys
from fedauc.data.splitting.member_rule import ReservedRowFilter
from fedauc.data.splitting.report_filter import remove_report_rows
from fedauc.data.splitting.row_hashes import exclude_columns
from fedauc.data.storage.base import SourceFile
from fedauc.data.tables.reading import CsvTable, Table, open_table
from fedauc.data.threads import COLUMN_THREAD_COUNT, create_array_executor, submit_ahead

_SLACK_FACTOR = 2  # A sample may be this much larger than its plan.
# Per call of the encoder. They bound its temporary arrays, and its calls of NumPy per row.
_ENCODED_INPUT_COUNT, _ENCODED_ROW_RANGE = 1 << 22, (1 << 13, 1 << 15)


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
    expands_float_ids: bool = False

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
    number_keys: frozenset[str]  # Columns that are known to have no invalid number in any row.
    rounded_keys: frozenset[str]  # Columns whose cells serve only as float32 numbers.
    has_reserved_rows: bool = False  # The other fields omit them: see `member_rule.py`.
    # With these, the fields still have reserved fraud rows: see `remove_reserved_fraud_rows`.
    directory_ids: DirectoryIds | None = None

    @property
    def sample_sizes(self) -> RowCounts:
        positive_size = int(self.priorities.searchsorted(1))
        return positive_size, len(self.priorities) - positive_size

    def get_class_rows(self, class_index: int, max_count: int) -> slice:
        sizes = self.sample_sizes
        start = class_index * sizes[0]
        return slice(start, start + min(sizes[class_index], max_count))

    @cached_property
    def row_bytes(self) -> float:
        return float(max(self.sample.cells.get_total_buffer_size() / max(len(self.sample), 1), 1))

    def shrink_sample(self, plan: SamplePlan) -> "Partition":
        """Return `self` unless the sample far exceeds `plan`.

        All partitions keep their rows below one priority, so they need no margin of their own. One
        more row shows that the sample is complete up to that priority.
        """
        counts, old_sizes = self.row_counts, self.sample_sizes
        allowed_sizes = plan.compute_sizes(counts, self.row_bytes, _SLACK_FACTOR)
        if sum(old_sizes) <= sum(map(min, allowed_sizes, counts)):
            return self
        slices = []
        for index, size in enumerate(plan.compute_expected_sizes(counts, self.row_bytes)):
            priorities = self.priorities[self.get_class_rows(index, old_sizes[index])]
            count = int(priorities.searchsorted(index + size / max(counts[index], 1))) + 1
            slices.append(self.get_class_rows(index, max(count, plan.min_sizes[index])))
        if len(rows := np.r_[*slices]) == len(self.sample):
            return self
        return replace(self, sample=self.sample.take_rows(rows), priorities=self.priorities[rows])

    def remove_fraud_rows(self, keys: Keys) -> "Partition":
        """`keys` must be distinct, and among the fraud keys of `id_sketch`."""
        if not (len(keys) and (sketch := self.id_sketch)):
            return self
        fraud_keys = np.setdiff1d(sketch.fraud_keys, keys)
        rows = np.flatnonzero(~np.isin(self.priorities, keys))
        return replace(
            self,
            row_counts=(len(fraud_keys), self.row_counts[1]),
            sample=self.sample.take_rows(rows),
            priorities=self.priorities[rows],
            id_sketch=sketch._replace(
                fraud_keys=fraud_keys, row_count=sketch.row_count - len(keys)
            ),
            has_reserved_rows=True,
        )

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
                item.expands_float_ids,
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
        numbers = set(request.number_columns or ()).difference(request.withheld_columns)
        number_keys = self.column_keys.intersection(map(normalize_column_name, numbers))
        if len(cells) and not number_keys <= self.number_keys:
            return None
        categories = set(request.columns).difference(numbers, request.withheld_columns)
        if not self.rounded_keys.isdisjoint(map(normalize_column_name, categories)):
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


class JobSample(NamedTuple):
    partitions: Sequence[Partition]
    # By class: ascending by priority, as indexes into the partitions' concatenated samples.
    rows: list[NDArray[np.intp]]
    row_counts: RowCounts  # Of the distinct rows in the files.
    # A row that their samples lack may belong to `rows`, or a key that they lack to `row_counts`.
    short_partitions: list[Partition]
    fraud_weights: NDArray[np.float32] | None = None  # Of `rows[0]`.

    def take_first_rows(self, row_limit: int) -> "JobSample":
        """Return a uniform sample of up to `row_limit` rows of each class."""
        weights = None if self.fraud_weights is None else self.fraud_weights[:row_limit]
        return self._replace(rows=[rows[:row_limit] for rows in self.rows], fraud_weights=weights)


def create_request(
    label: str, spec: FeatureSpec, withheld_columns: Collection[str] = ()
) -> ColumnRequest:
    numeric = (feature.column for feature in spec.features if isinstance(feature, NumericFeature))
    return ColumnRequest(
        *(label, spec.labels, tuple(spec.column_names), tuple(numeric)),
        *(tuple(withheld_columns), spec.id_column, spec.ranges),
        member_rule=spec.member_rule,
        expands_float_ids=bool(spec.expands_float_ids),
    )


def read_partition(
    file: SourceFile, checksum: str, request: ColumnRequest, plan: SamplePlan, seed: int
) -> Partition:
    label, rule, key_columns = request.label, request.member_rule, request.list_key_columns()
    table = open_table(file, [label, *(request.columns or ()), *key_columns], request.csv)
    keys, columns = table.list_column_keys(), request.columns
    if columns is None:
        columns = tuple(key for key in keys if key not in ("", normalize_column_name(label)))
    parses_numbers = isinstance(table, CsvTable) and request.number_columns is not None
    rule_key = normalize_column_name(rule.key_column or "") if rule else None
    rule_columns = [name for name in columns if normalize_column_name(name) == rule_key]
    selection = Selection(
        [label, *columns, *key_columns],
        number_columns=columns if request.number_columns is None else request.number_columns,
        optional_columns=set(columns),
        copied_columns=rule_columns if parses_numbers else (),
        converts_all_rows=parses_numbers,
        withheld_columns=request.withheld_columns,
        requires_labels=True,
    )
    late_columns = _list_late_columns(table, request, columns)
    early_columns = exclude_columns(selection.columns, late_columns)
    number_check = NumberCheck(table, selection, early_columns, request.number_columns is not None)
    row_bytes = table.estimate_row_bytes(selection.columns)
    rounded_columns = set(request.number_columns or ()).difference(request.withheld_columns)
    is_large = plan.is_limited_by_bytes(row_bytes)
    if not (is_large or parses_numbers):  # Exact cells also serve a job with other types.
        rounded_columns.clear()
    max_sizes = plan.compute_sizes((1 << 62, 1 << 62), row_bytes)
    sampler = RowSampler(max_sizes, seed, request.id_column, request.expands_float_ids)
    spellings: set[str] = set()
    reader = LabelReader(label, request.label_values)
    row_filter = rule and ReservedRowFilter(
        rule, file.name, keys, request.id_column, request.expands_float_ids
    )
    batches = table.read_batches(replace(selection, columns=early_columns))
    # The threads' heaps add up to 300 MiB, which neither a guess nor a large sample can spare.
    if request.number_columns and not is_large:
        batches = number_check.parse_ahead(batches)
    for batch in batches:
        spellings |= list_label_spellings(batch, label)
        batch, labels = reader.select_rows(batch)
        check_ranges(batch, request.ranges)
        number_check.add_batch(batch)
        if row_filter:
            batch, labels = row_filter.select_rows(batch, labels)
        convert_numbers = batch.round_numbers if is_large else batch.convert_numbers
        sampler.add_batch(convert_numbers(rounded_columns), labels)
    reader.check_spellings()
    if row_filter:
        row_filter.require_keys(file.name)
    sketch = sampler.sketch_builder.build_sketch() if request.id_column else None
    counts = (len(sketch.fraud_keys), sketch.legitimate_count) if sketch else sampler.row_counts
    positive_size, negative_size = map(min, plan.compute_sizes(counts, row_bytes), max_sizes)
    if result := sampler.take_sample((positive_size, negative_size)):
        sample, priorities = result
        if late_columns:
            sample = add_late_columns(sample, table, selection, late_columns, rounded_columns)
        cells = sample.cells.select(columns)
        untyped_columns = list(filter(set(sample.untyped_columns).__contains__, columns))
        sample = replace(sample, cells=cells, untyped_columns=untyped_columns)
    else:
        sample = Batch(file.name, pa.record_batch({}), np.empty(0, np.int64))
        priorities = np.empty(0)
    # An estimated count must exceed the sample's size exactly if the sample lacks a row.
    size = int(np.count_nonzero(priorities >= 1))
    counts = counts[0], size if sampler.is_complete(1) else max(counts[1], size + 1)
    return Partition(
        *(file.name, checksum, request, frozenset(keys), frozenset(spellings)),
        *(counts, sample, priorities, sketch, number_check.list_valid_keys()),
        frozenset(map(normalize_column_name, rounded_columns)),
        has_reserved_rows=bool(row_filter and row_filter.has_reserved_rows),
        directory_ids=row_filter.build_directory_ids() if row_filter else None,
    )


def remove_reserved_fraud_rows(partitions: Sequence[Partition]) -> list[Partition]:
    """Return one partition for each of `partitions`, which are all files of a source."""
    keys = find_reserved_keys([item.directory_ids for item in partitions if item.directory_ids])
    return [
        item.remove_fraud_rows(ids.select_fraud_keys(keys)) if (ids := item.directory_ids) else item
        for item in partitions
    ]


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
    max_key = compute_max_key(sketches)
    short_partitions = [p for p in partitions if p.id_sketch and p.id_sketch.max_key < max_key]
    counts = list(count_distinct_rows(partitions))
    for index, limit in enumerate(row_limits):
        rows[index] = rows[index][:limit]
        is_full = len(rows[index]) == limit
        max_priority = priorities[rows[index]].max(initial=-1) if is_full else math.inf
        short_samples = [
            item
            for item in partitions
            if (size := item.sample_sizes[index]) < item.row_counts[index]
            and item.priorities[item.get_class_rows(index, size)].max(initial=-1) < max_priority
        ]
        short_partitions += short_samples
        size = len(rows[index])  # It is the files' count only if no sample lacks a row.
        counts[index] = max(counts[index], size) if is_full or short_samples else size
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
    weights = sample.fraud_weights
    weights = None if weights is None else weights[targets[:boundary].argsort()]
    targets = targets[order := rows.argsort(kind="stable")]
    encoder, features = Encoder(spec), np.empty((len(rows), spec.input_width), np.float32)

    def list_tasks() -> Iterator[tuple[Batch, NDArray[np.intp]]]:
        # At a multiple of 32 rows, the inputs of one row would compete for a few cache lines.
        start, size = 0, int(np.clip(_ENCODED_INPUT_COUNT // spec.input_width, *_ENCODED_ROW_RANGE))
        batches = _take_rows(sample.partitions, rows[order], size // 32 * 32 + 16)
        for batch in merge_small_batches(batches):
            yield batch, targets[start : (start := start + len(batch))]

    def encode_batch(task: tuple[Batch, NDArray[np.intp]]) -> None:
        features[task[1]] = encoder.encode_batch(task[0])

    # A job's first round waits for its largest member.
    with create_array_executor(COLUMN_THREAD_COUNT) as executor:
        for _, future in submit_ahead(executor, encode_batch, list_tasks(), COLUMN_THREAD_COUNT):
            future.result()
    member_rows = MemberRows(features[:boundary], features[boundary:], sample.row_counts, weights)
    id_hashes = convert_to_hashes(keys) if spec.id_column else None
    return remove_report_rows(member_rows, spec, id_hashes)


def _list_late_columns(table: Table, request: ColumnRequest, columns: Sequence[str]) -> list[str]:
    """Return those of `columns` that neither select a row nor need a check of every cell."""
    if not has_late_columns(table, len(columns)):
        return []
    keys = msgspec.structs.replace(request, columns=()).list_key_columns()
    text_numbers = [c for c in request.number_columns or () if not table.has_number_type(c)]
    return exclude_columns(columns, [request.label, *keys, *request.ranges, *text_numbers])


def _take_rows(
    partitions: Sequence[Partition], rows: NDArray[np.intp], max_batch_size: int
) -> Iterator[Batch]:
    """`rows` are ascending indexes into the concatenated samples."""
    offset = 0
    for partition in partitions:
        start, end = rows.searchsorted([offset, offset + len(partition.sample)])
        for first in range(start, end, max_batch_size):
            own = rows[first : min(first + max_batch_size, end)] - offset
            is_contiguous = own[-1] - own[0] + 1 == len(own)  # A slice copies no cell.
            yield partition.sample.take_rows(slice(own[0], own[-1] + 1) if is_contiguous else own)
        offset += len(partition.sample)


def _concatenate_priorities(partitions: Sequence[Partition]) -> NDArray[np.float64]:
    return np.concatenate([np.empty(0), *(partition.priorities for partition in partitions)])


def _list_sketches(partitions: Sequence[Partition]) -> list[IdSketch]:
    return [partition.id_sketch for partition in partitions if partition.id_sketch]
