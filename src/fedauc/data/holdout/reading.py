"""Reads the held-out table: fits or inherits the spec, and splits the rows."""

import logging
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import Selection, select_features
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.encoding.days import is_named_as_time
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.encoding.ranges import waive_changed_units
from fedauc.data.errors import DataError
from fedauc.data.features.spec import (
    FeatureSettings,
    FeatureSpec,
    LabelValues,
    normalize_column_name,
)
from fedauc.data.features.split import resolve_reference_fraction
from fedauc.data.fitting.coverage import inherit_spec, require_same_settings
from fedauc.data.fitting.inference import TableBatches, is_named_as_code
from fedauc.data.fitting.profiling import profile_table
from fedauc.data.fitting.spec_fitting import fit_spec
from fedauc.data.holdout.csv_confirmation import confirm_header
from fedauc.data.holdout.parts import SplitHoldout, split_table
from fedauc.data.splitting.hashed_table import HashedTable
from fedauc.data.splitting.row_hashes import exclude_columns
from fedauc.data.splitting.split_rules import SplitSettings, require_keys
from fedauc.data.storage.locations import parse_location
from fedauc.data.storage.sources import describe_skipped_files
from fedauc.data.tables.reading import Dataset

logger = logging.getLogger(__name__)

MAX_ROW_COUNT = 1 << 24
MAX_CELL_COUNT = 1 << 30
_TASK_ROW_COUNT = 1 << 15


def open_holdout(source: str | Path, label: str, csv: CsvSettings = UNDECLARED) -> Dataset:
    """Check each file's header for the column `label`, without reading the rows."""
    dataset = Dataset(source, [label], csv)
    for table in dataset.tables:
        table.require_columns([label], remedy="; `label` in the job file names the label column")
    return dataset


def read_holdout(
    source: str | Path,
    label: str,
    feature_settings: FeatureSettings,
    spec: FeatureSpec | None = None,
    *,
    csv: CsvSettings = UNDECLARED,
    id_column: str | None = None,
    split_column: str | None = None,
    time_column: str | None = None,
    has_immutable_rows: bool = False,
    has_member_rows: bool | None = None,
    reference_fraction: float | None = None,
    reference: str | Path | None = None,
    parent_spec: FeatureSpec | None = None,
    promoted_spec: FeatureSpec | None = None,
    replaced_spec: FeatureSpec | None = None,
) -> SplitHoldout:
    """Encode the table with `spec`, else with the spec in the settings, else with a fitted one.

    With `parent_spec`, the result has its features, unless they raise `UncoveredInputError`.
    The report rows include none that trained the models of these specs or of `promoted_spec`.
    A job may inherit their weights only if the result has no `warm_start_error`.
    `replaced_spec` is that of a parent that the job cannot use. Its split and its ignored
    identifiers stay, and the settings may still name its columns.
    """
    if id_column:
        feature_settings = _ignore_id_column(feature_settings, id_column, label)
    inherited = spec or parent_spec or replaced_spec
    if parent_spec:
        require_same_settings(parent_spec, feature_settings)
    settings = SplitSettings(
        resolve_reference_fraction(reference_fraction, reference is not None),
        id_column,
        split_column,
        time_column,
        has_immutable_rows,
        has_reference_table=reference is not None,
        has_member_rows=has_member_rows,
    )
    if not exclude_columns([label], settings.list_columns()):
        raise DataError(
            "the label cannot also be split_column or time_column", source, column=label
        )
    if split_column and time_column:
        raise DataError("split_column and time_column both select the rows' groups; remove one")
    if known_spec := spec or (parent_spec if feature_settings.spec else None):
        fields = known_spec.features, known_spec.ignored_columns, known_spec.has_lookup_weights
        statistics = spec.statistics if spec else None
        spec = msgspec.structs.replace(feature_settings.create_spec(*fields), statistics=statistics)
    elif feature_settings.spec:
        spec = feature_settings.create_spec(feature_settings.spec, {})
    known_columns = known_spec.column_names if (known_spec := spec or parent_spec) else []
    if normalize_column_name(label) in map(normalize_column_name, known_columns):
        name = parse_location(source).name
        raise DataError("the label cannot also be a feature", name, column=label)
    dataset = open_holdout(source, label, csv)
    if dataset.skipped_paths:
        logger.warning("%s: %s", source, describe_skipped_files(dataset.skipped_paths))

    other_columns = [label, *settings.list_columns()]
    if spec is None:
        selection = _select_candidates(
            dataset, other_columns, feature_settings, parent_spec, replaced_spec
        )
    else:
        selection = select_features(spec, other_columns)
    earlier_specs = list(filter(None, [inherited, promoted_spec]))
    rules = [rule for item in earlier_specs if item.split for rule in item.split.rules]
    earlier_columns = [name for rule in rules for name in rule.list_columns()]
    earlier_columns += [name for item in earlier_specs for name in item.column_names]
    time_columns = list(filter(is_named_as_time, dataset.list_columns()))
    label_values = feature_settings.labels
    full_selection = _add_columns(selection, earlier_columns + time_columns)
    rows = _read_rows(dataset, full_selection, label, label_values)
    optional_columns = [name for item in earlier_specs for name in item.optional_columns]
    optional_columns += feature_settings.optional
    table = HashedTable(*rows, dataset.list_columns() + optional_columns)
    require_keys(table, settings)
    if spec is None:
        named_columns = [*other_columns, *known_columns, *earlier_columns]
        named_columns += [*feature_settings.numeric, *feature_settings.categorical]
        named_columns += [*feature_settings.ignore, *feature_settings.public]
        named_columns += feature_settings.optional
        confirm_header(dataset, rows[0], label, label_values, named_columns)
        columns = exclude_columns(selection.columns, [label, *feature_settings.ignore])
        if parent_spec:
            spec = inherit_spec(rows[0], columns, feature_settings, parent_spec)
        else:
            reasons = replaced_spec.ignored_columns if replaced_spec else {}
            spec = fit_spec(rows[0], columns, feature_settings, reasons)
        if id_column in spec.ignored_columns:
            reasons = spec.ignored_columns | {id_column: "it is the id_column"}
            spec = msgspec.structs.replace(spec, ignored_columns=reasons)
    if spec.statistics is None:
        spec = msgspec.structs.replace(spec, statistics=profile_table(rows[0], spec, label))
    spec = waive_changed_units(spec, promoted_spec)
    spec = msgspec.structs.replace(spec, id_column=id_column)

    separate = None
    if reference is not None:
        reference_dataset = open_holdout(reference, label, csv)
        selection = select_features(spec, other_columns)
        selection = _add_columns(selection, earlier_columns)
        reference_rows = _read_rows(reference_dataset, selection, label, label_values)
        separate = HashedTable(*reference_rows, reference_dataset.list_columns() + optional_columns)
        require_keys(separate, settings)
    holdout = split_table(table, separate, settings, spec, inherited, promoted_spec)
    if promoted_spec:
        present = [*dataset.list_columns(), *promoted_spec.optional_columns]
        if missing := exclude_columns(promoted_spec.column_names, present):
            return replace(holdout, baseline_error=f"column {missing[0]!r} is missing")
    return holdout


def _ignore_id_column(settings: FeatureSettings, id_column: str, label: str) -> FeatureSettings:
    columns = [label, *settings.numeric, *settings.categorical, *(f.column for f in settings.spec)]
    if not exclude_columns([id_column], columns):
        raise DataError("id_column cannot also be the label or a feature", column=id_column)
    if settings.spec:
        return settings
    ignored_columns = *settings.ignore, *exclude_columns([id_column], settings.ignore)
    return msgspec.structs.replace(settings, ignore=ignored_columns)


def _add_columns(selection: Selection, columns: list[str]) -> Selection:
    """Add those of `columns` that `selection` lacks, as optional ones."""
    return replace(
        selection,
        columns=list(dict.fromkeys([*selection.columns, *columns])),
        optional_columns=set(columns)
        .difference(selection.columns)
        .union(selection.optional_columns),
    )


def _select_candidates(
    dataset: Dataset,
    other_columns: list[str],
    settings: FeatureSettings,
    parent: FeatureSpec | None,
    replaced: FeatureSpec | None,
) -> Selection:
    """Select `other_columns`, the first of which is the label, and every possible feature."""
    earlier = parent or replaced
    inherited = [*earlier.column_names, *earlier.ignored_columns] if earlier else []
    known_columns = parent.column_names if parent else []
    listed = [*settings.numeric, *settings.categorical, *settings.public]
    listed += exclude_columns(settings.ignore, inherited)
    unknown = exclude_columns(listed, dataset.list_columns())
    unknown += exclude_columns(settings.optional, inherited + dataset.list_columns())
    for table in dataset.tables:
        table.require_columns(unknown)
    new_columns = exclude_columns(dataset.list_columns(), [*known_columns, *settings.ignore])
    columns = exclude_columns(known_columns + new_columns, other_columns[:1])
    if dataset.tables and not columns:
        raise DataError("the table has no feature columns", dataset.source)
    codes = exclude_columns(list(filter(is_named_as_code, columns)), settings.numeric)
    return Selection(
        list(dict.fromkeys(columns + other_columns)),
        number_columns=exclude_columns(columns, [*settings.categorical, *codes]),
        optional_columns=set(columns) - set(exclude_columns(columns, settings.optional)),
    )


def _read_rows(
    dataset: Dataset, selection: Selection, label: str, label_values: LabelValues
) -> tuple[list[Batch], NDArray[np.bool_]]:
    if not label_values.skip:
        _check_row_count(sum(table.row_count or 0 for table in dataset.tables), dataset, selection)
    parts, row_count, reader = [], 0, LabelReader(label, label_values)
    for batch in dataset.read_batches(selection):
        for start in range(0, len(batch), _TASK_ROW_COUNT):
            part = batch.take_rows(slice(start, start + _TASK_ROW_COUNT))
            parts.append(reader.select_rows(part))
            _check_row_count(row_count := row_count + len(parts[-1][0]), dataset, selection)
    reader.check_spellings()
    if not row_count:
        reason = "the held-out table has no rows" + " outside features.labels.skip" * bool(parts)
        raise DataError(reason, dataset.source)
    labels = np.concatenate([labels for _, labels in parts])
    if labels.all() or not labels.any():
        reason = f"all {len(labels)} held-out rows have label {labels[0]:d}; AUC needs both classes"
        raise DataError(reason, dataset.source, column=label)
    return TableBatches(batch for batch, _ in parts if len(batch)), labels


def _check_row_count(row_count: int, dataset: Dataset, selection: Selection) -> None:
    column_count = len(selection.columns)
    if row_count > (limit := min(MAX_ROW_COUNT, MAX_CELL_COUNT // column_count)):
        reason = f"the held-out table has at least {row_count:,} rows"
        raise DataError(
            f"{reason}; the limit is {limit:,} for {column_count} columns", dataset.source
        )
