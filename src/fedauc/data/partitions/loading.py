"""Reads a member's files into encoded rows.

It samples them as a member does, but without a cache and the data checks.
Only the sampled rows are converted.
"""

from collections.abc import Collection, Iterator
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection, select_features
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.encoding.rows import Holdout, MemberRows
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec, LabelValues
from fedauc.data.holdout.reading import open_holdout, read_holdout
from fedauc.data.partitions.sample_plan import SamplePlan
from fedauc.data.partitions.samples import (
    ColumnRequest,
    JobSample,
    Partition,
    RowCounts,
    add_counts,
    create_request,
    encode_sample,
    read_partition,
    remove_reserved_fraud_rows,
    select_sample,
)
from fedauc.data.storage.base import SourceFile
from fedauc.data.storage.sources import find_holdout, list_member_files
from fedauc.data.tables.reading import Dataset

__all__ = [
    "DataError",
    "Holdout",
    "check_member_rows",
    "count_member_rows",
    "find_holdout",
    "list_member_files",
    "load_member_rows",
    "open_holdout",
    "read_holdout",
]


def load_member_rows(
    source: str | Path,
    spec: FeatureSpec,
    label: str,
    row_limits: tuple[int, int],
    seed: int,
    withheld_columns: Collection[str] = (),
    csv: CsvSettings = UNDECLARED,
) -> MemberRows:
    """Sample at most `row_limits` (positive, negative) rows from a file, directory or glob."""
    request = msgspec.structs.replace(create_request(label, spec, withheld_columns), csv=csv)
    dataset = Dataset(source, [label, *spec.column_names], csv)
    nullable_columns = {*spec.optional_columns, *withheld_columns}
    for table in dataset.tables:
        table.require_columns([c for c in (label, *spec.column_names) if c not in nullable_columns])
    return encode_sample(_sample_files(dataset.files, request, row_limits, seed), spec, None)


def count_member_rows(
    source: str | Path,
    label: str,
    label_values: LabelValues | None = None,
    id_column: str | None = None,
    csv: CsvSettings = UNDECLARED,
) -> tuple[int, int]:
    """Return the (positive, negative) counts of the rows, or of the distinct IDs."""
    label_values = label_values or LabelValues()
    if id_column:
        request = ColumnRequest(
            label, label_values, (), (), id_column=id_column, csv=csv, expands_float_ids=True
        )
        return _sample_files(Dataset(source, [label], csv).files, request, (0, 0), 0).row_counts
    parts = _read_source(source, Selection([label]), label, label_values, csv)
    return _count_classes(labels for _, labels in parts)


def check_member_rows(
    source: str | Path,
    label: str,
    spec: FeatureSpec | None,
    withheld_columns: Collection[str] = (),
    csv: CsvSettings = UNDECLARED,
) -> tuple[int, int]:
    """Validate every label, and every feature cell if `spec` is given. Return the row counts."""
    if spec is None:
        parts = _read_source(source, Selection([label]), label, LabelValues(), csv)
        return _count_classes(labels for _, labels in parts)
    encoder = Encoder(spec)

    def check_batches() -> Iterator[NDArray[np.bool_]]:
        selection = select_features(spec, [label], converts_all_rows=True)
        selection = replace(selection, withheld_columns=withheld_columns)
        for batch, labels in _read_source(source, selection, label, spec.labels, csv):
            encoder.encode_batch(batch)
            yield labels

    return _count_classes(check_batches())


def _sample_files(
    files: list[SourceFile], request: ColumnRequest, row_limits: RowCounts, seed: int
) -> JobSample:
    def read_file(index: int, plan: SamplePlan) -> Partition:
        return read_partition(files[index].download(), "", request, plan, seed + (index << 64))

    partitions: list[Partition] = []
    plan = SamplePlan(row_limits, (0, 0), is_counted=False)
    for index in range(len(files)):
        partitions.append(read_file(index, plan))
        plan = plan._replace(totals=add_counts(plan.totals, partitions[-1].row_counts))
    extension_count = 0
    while True:
        sample = select_sample(remove_reserved_fraud_rows(partitions), row_limits)
        if not sample.short_partitions:
            return sample
        plan = SamplePlan(row_limits, sample.row_counts, extension_count=extension_count)
        for index in map(sample.partitions.index, sample.short_partitions):
            partitions[index] = read_file(index, plan)
        extension_count += 1


def _read_source(
    source: str | Path,
    selection: Selection,
    label: str,
    label_values: LabelValues,
    csv: CsvSettings = UNDECLARED,
) -> Iterator[tuple[Batch, NDArray[np.bool_]]]:
    reader = LabelReader(label, label_values)
    for batch in Dataset(source, selection.columns, csv).read_batches(selection):
        batch, labels = reader.select_rows(batch)
        if len(batch):
            yield batch, labels
    reader.check_spellings()


def _count_classes(label_batches: Iterator[NDArray[np.bool_]]) -> tuple[int, int]:
    positive_count = row_count = 0
    for labels in label_batches:
        positive_count += int(np.count_nonzero(labels))
        row_count += len(labels)
    return positive_count, row_count - positive_count
