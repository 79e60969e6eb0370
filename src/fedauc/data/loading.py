"""Reads the held-out table and a member's files into encoded rows.

A member's files are read once, and only the sampled rows are converted.
"""

import glob
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.coverage import CategoryCoverage
from fedauc.data.encoding import Encoder
from fedauc.data.errors import DataError
from fedauc.data.fitting import fit_spec
from fedauc.data.row_hashes import hash_rows
from fedauc.data.rows import Holdout, MemberRows
from fedauc.data.sampling import RowSampler
from fedauc.data.spec import FeatureSettings, FeatureSpec, normalize_column_name
from fedauc.data.tables import TABLE_SUFFIXES, Table, open_table

__all__ = [
    "DataError",
    "Holdout",
    "check_member_rows",
    "count_member_rows",
    "find_holdout",
    "list_member_files",
    "list_skipped_files",
    "load_member_rows",
    "open_holdout",
    "read_holdout",
]


def open_holdout(path: str | Path, label: str) -> Table:
    """Check the header for the column `label`, without reading the rows."""
    table = open_table(Path(path), [label], pa.cpu_count())
    if table.column_names:
        table.find_columns([label], remedy="; `label` in the job file names the label column")
    return table


def read_holdout(
    path: str | Path,
    label: str,
    feature_settings: FeatureSettings,
    spec: FeatureSpec | None = None,
    *,
    split_column: str | None = None,
) -> Holdout:
    """Encode the table with `spec`, else with the spec in the settings, else with a fitted one."""
    if spec and (conflict := feature_settings.find_conflict(spec)):
        raise DataError(f"a warm start keeps the model's features, which contradict {conflict}")
    table = open_holdout(path, label)
    labels = _read_labels(table.read_batches([label]), label)
    if not len(labels):
        raise DataError("the held-out table has no rows", path)
    if labels.all() or not labels.any():
        reason = f"all {len(labels)} held-out rows have label {labels[0]:d}; AUC needs both classes"
        raise DataError(reason, path, column=label)
    if spec is None and feature_settings.spec:
        spec = FeatureSpec(feature_settings.spec)
    if spec is None:
        spec = fit_spec(_read_feature_columns(table, label, feature_settings), feature_settings)
    if normalize_column_name(label) in map(normalize_column_name, spec.column_names):
        raise DataError("the label cannot also be a feature", path, column=label)
    if split_column and normalize_column_name(split_column) == normalize_column_name(label):
        raise DataError("the label cannot also be split_column", path, column=label)
    # A column that is constant in this table may vary in a table that contains this one.
    hashed_columns = spec.column_names + [
        column for column in table.column_names if spec.ignored_columns.get(column) == "constant"
    ]
    columns = list(dict.fromkeys([*hashed_columns, *filter(None, [split_column])]))
    encoder = Encoder(spec)

    def convert_batch(batch: Batch) -> tuple[NDArray[np.float32], NDArray[np.uint64]]:
        return encoder.encode_batch(batch), hash_rows(batch, hashed_columns, split_column)

    with ThreadPoolExecutor(pa.cpu_count()) as executor:
        parts, hashes = zip(*executor.map(convert_batch, table.read_batches(columns)), strict=True)
    features = np.empty((len(labels), spec.input_width), np.float32)
    return Holdout(spec, np.concatenate(parts, out=features), labels, np.concatenate(hashes))


def load_member_rows(
    source: str | Path, spec: FeatureSpec, label: str, row_limits: tuple[int, int], seed: int
) -> MemberRows:
    """Sample at most `row_limits` (positive, negative) rows from a file, directory or glob."""
    sampler, encoder = RowSampler(row_limits, seed), Encoder(spec)
    for batch in _read_source(source, [label, *spec.column_names]):
        sampler.add_batch(batch, batch.read_labels(label))
    features = np.empty((sum(sampler.sample_sizes), spec.input_width), np.float32)
    for batch, indexes in sampler.drain_sample():
        features[indexes] = encoder.encode_batch(batch)
    boundary = sampler.sample_sizes[0]
    return MemberRows(features[:boundary], features[boundary:], sampler.row_counts)


def count_member_rows(source: str | Path, label: str) -> tuple[int, int]:
    """Return the (positive, negative) row counts."""
    return _count_classes(_read_labels(_read_source(source, [label]), label))


def check_member_rows(
    source: str | Path, label: str, spec: FeatureSpec | None
) -> tuple[tuple[int, int], list[str]]:
    """Validate every label, and every feature cell if `spec` is given.

    Return the (positive, negative) row counts and the warnings.
    """
    if spec is None:
        return count_member_rows(source, label), []
    encoder, coverage = Encoder(spec), CategoryCoverage(spec)

    def check_features(batch: Batch) -> Batch:
        coverage.add_rows(encoder.encode_batch(batch))
        return batch

    batches = map(check_features, _read_source(source, [label, *spec.column_names]))
    return _count_classes(_read_labels(batches, label)), coverage.list_warnings()


def list_skipped_files(source: str | Path) -> list[Path]:
    """Return the entries of a directory or glob that may hold rows, but are not read."""
    return [
        path
        for path in _list_source(source)
        if not _is_table(path) and not path.name.startswith(("~$", "_"))  # Such as `_SUCCESS`.
    ]


def list_member_files(data_directory: str | Path) -> dict[str, Path]:
    """Return the files in `data_directory`/members by member ID, sorted."""
    if not Path(data_directory).is_dir():
        raise DataError("the directory does not exist", data_directory)
    member_directory = Path(data_directory, "members")
    files: dict[str, Path] = {}
    for path in _list_tables(member_directory):
        if files.setdefault(path.stem, path) != path:
            raise DataError(f"member {path.stem!r} also has {files[path.stem].name}", path)
    if not files:
        raise DataError("expected one <member_id>.parquet or .csv per member", member_directory)
    return dict(sorted(files.items()))


def find_holdout(data_directory: str | Path) -> Path:
    paths = [path for path in _list_tables(Path(data_directory)) if path.stem == "holdout"]
    if len(paths) != 1:
        reason = f"expected one holdout.parquet or holdout.csv, found {len(paths)}"
        raise DataError(reason, data_directory)
    return paths[0]


def _is_table(path: Path) -> bool:
    # Hidden files and `~$` lock files of spreadsheet programs are not data.
    return path.suffix.lower() in TABLE_SUFFIXES and not path.name.startswith((".", "~$"))


def _list_tables(directory: Path) -> list[Path]:
    return sorted(filter(_is_table, directory.glob("*")))


def _list_source(source: str | Path) -> list[Path]:
    """Return the visible entries of a directory, the matches of a glob, or the file itself."""
    path = Path(source)
    if path.exists() and not path.is_dir():
        return [path]
    pattern = f"{glob.escape(str(path))}/*" if path.is_dir() else str(source)
    return sorted(map(Path, glob.glob(pattern, recursive=True)))  # noqa: PTH207 (may be absolute)


def _read_source(source: str | Path, columns: list[str]) -> Iterator[Batch]:
    paths = [path for path in _list_source(source) if _is_table(path) or path == Path(source)]
    if not paths:
        raise DataError("no Parquet or CSV file was found", source)
    for path in paths:
        yield from open_table(path, columns).read_batches(columns)


def _read_labels(batches: Iterator[Batch], label: str) -> NDArray[np.bool_]:
    labels = [batch.read_labels(label) for batch in batches]
    return np.concatenate([np.empty(0, np.bool_), *labels])


def _count_classes(labels: NDArray[np.bool_]) -> tuple[int, int]:
    positive_count = int(np.count_nonzero(labels))
    return positive_count, len(labels) - positive_count


def _read_feature_columns(table: Table, label: str, settings: FeatureSettings) -> Batch:
    table.find_columns([*settings.numeric, *settings.categorical])
    excluded_indexes = table.find_columns([label, *settings.ignore])
    columns = [
        name
        for index, name in enumerate(table.column_names)
        if name and index not in excluded_indexes
    ]
    if not columns:
        raise DataError("the table has no feature columns", table.path)
    batches = list(table.read_batches(columns))
    return replace(
        batches[0],
        cells=pa.concat_tables(pa.table(batch.cells) for batch in batches),
        row_numbers=np.concatenate([batch.row_numbers for batch in batches]),
    )
