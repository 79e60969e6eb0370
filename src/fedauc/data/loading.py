"""Reads a member's files into encoded rows.

The files are read once, and only the sampled rows are converted.
"""

from collections.abc import Collection, Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.encoding import Encoder
from fedauc.data.errors import DataError
from fedauc.data.holdout import open_holdout, read_holdout
from fedauc.data.labels import LabelReader
from fedauc.data.rows import Holdout, MemberRows
from fedauc.data.sampling import RowSampler
from fedauc.data.selection import Selection, select_features
from fedauc.data.sources import find_holdout, list_member_files
from fedauc.data.spec import FeatureSpec, LabelValues
from fedauc.data.tables import Dataset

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
) -> MemberRows:
    """Sample at most `row_limits` (positive, negative) rows from a file, directory or glob."""
    sampler = RowSampler(row_limits, seed)
    selection = replace(
        select_features(spec, [label]), withheld_columns=withheld_columns, eager_column=label
    )
    for batch, labels in _read_source(source, selection, label, spec.labels):
        sampler.add_batch(batch, labels)
    encoder = Encoder(spec)
    features = np.empty((sum(sampler.sample_sizes), spec.input_width), np.float32)
    for batch, indexes in sampler.drain_sample():
        features[indexes] = encoder.encode_batch(batch)
    boundary = sampler.sample_sizes[0]
    return MemberRows(features[:boundary], features[boundary:], sampler.row_counts)


def count_member_rows(
    source: str | Path, label: str, label_values: LabelValues | None = None
) -> tuple[int, int]:
    """Return the (positive, negative) row counts."""
    parts = _read_source(source, Selection([label]), label, label_values or LabelValues())
    return _count_classes(labels for _, labels in parts)


def check_member_rows(
    source: str | Path, label: str, spec: FeatureSpec | None, withheld_columns: Collection[str] = ()
) -> tuple[int, int]:
    """Validate every label, and every feature cell if `spec` is given. Return the row counts."""
    if spec is None:
        return count_member_rows(source, label)
    encoder = Encoder(spec)

    def check_batches() -> Iterator[NDArray[np.bool_]]:
        selection = select_features(spec, [label], converts_all_rows=True)
        selection = replace(selection, withheld_columns=withheld_columns)
        for batch, labels in _read_source(source, selection, label, spec.labels):
            encoder.encode_batch(batch)
            yield labels

    return _count_classes(check_batches())


def _read_source(
    source: str | Path, selection: Selection, label: str, label_values: LabelValues
) -> Iterator[tuple[Batch, NDArray[np.bool_]]]:
    reader = LabelReader(label, label_values)
    for batch in Dataset(source, selection.columns).read_batches(selection):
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
