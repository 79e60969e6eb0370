"""Splits a held-out table so that no earlier model has trained on its report rows."""

from collections.abc import Collection
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.identifiers import find_id_column
from fedauc.data.lineage import LineageError, RowTracer
from fedauc.data.row_hashes import (
    hash_constants,
    hash_rows,
    hash_whole_rows,
)
from fedauc.data.rows import Holdout
from fedauc.data.sketches import count_distinct, create_table_sketch
from fedauc.data.spec import FeatureSpec, normalize_column_name
from fedauc.data.split import (
    Split,
    SplitRule,
    TrainedTable,
    create_split,
    encode_digests,
    mark_reference_rows,
    mark_report_rows,
)
from fedauc.data.threads import create_array_executor

MAX_LISTED_GROUP_COUNT = 64
MAX_UNTRACED_SHARE = 0.005  # A sketch samples too few of these rows to report them as hidden.

LabelledBatches = tuple[list[Batch], NDArray[np.bool_]]


def freeze_constants(split: Split, batches: list[Batch], column_names: Collection[str]) -> Split:
    """Replace each rule's `constant_columns` by their hash, if they are constant in this table."""
    keys, rules = set(map(normalize_column_name, column_names)), list(split.rules)
    for index, rule in enumerate(rules):
        columns = set(map(normalize_column_name, rule.constant_columns))
        if columns and columns <= keys:
            hashes = np.concatenate([hash_constants(batch, rule) for batch in batches])
            if (hashes == hashes[0]).all():
                rules[index] = msgspec.structs.replace(
                    rule, constant_columns=(), constant_hash=int(hashes[0])
                )
    return msgspec.structs.replace(split, rules=tuple(rules))


def create_rule(
    spec: FeatureSpec, sample: Batch, split_column: str | None, fraction: float
) -> SplitRule:
    optional = set(map(normalize_column_name, spec.optional_columns))
    required = [name for name in spec.column_names if normalize_column_name(name) not in optional]
    rule = SplitRule(tuple(dict.fromkeys(required) or spec.column_names), split_column, fraction)
    if split_column:
        return rule
    # Rows with one hash differ in the optional features, and in those that later jobs add.
    if optional or 2 * count_distinct(hash_rows(sample, rule)) < len(sample):
        return msgspec.structs.replace(rule, id_column=find_id_column(sample, spec.column_names))
    return rule


def select_rule(fresh: SplitRule, splits: list[Split], column_names: Collection[str]) -> SplitRule:
    """Keep hashing an earlier model's columns, so that a change of features moves no row."""
    keys = set(map(normalize_column_name, column_names))
    for rule in (rule for split in splits for rule in split.rules[:1]):
        if keys.issuperset(map(normalize_column_name, rule.columns + rule.constant_columns)):
            return msgspec.structs.replace(
                rule, split_column=fresh.split_column, reference_fraction=fresh.reference_fraction
            )
    return fresh


def trace_rows(
    rows: LabelledBatches, splits: list[Split], column_names: Collection[str]
) -> RowTracer:
    (batches, labels), tracer = rows, RowTracer(splits, column_names)
    batch_labels = np.split(labels, np.cumsum(list(map(len, batches))))
    with create_array_executor() as executor:
        tracer.set_hashes(executor.map(tracer.hash_batch, batches, batch_labels), labels)
    return tracer


def split_table(
    spec: FeatureSpec,
    rows: LabelledBatches,
    column_names: Collection[str],
    rule: SplitRule,
    parent: Split,
    promoted: Split,
    reference: Holdout | None,
) -> Holdout:
    """Return the table, with a spec that records the split for later jobs."""
    tracer = trace_rows(rows, [Split((rule,)), parent, promoted], column_names)
    labels, hashes = rows[1], tracer.row_hashes[rule].copy()
    is_trained, rules, baseline_error = np.zeros_like(labels), [rule], ""
    for split in (parent, promoted):
        try:
            is_found, found_rules = tracer.find_trained_rows(split)
            if len(np.unique(labels[~(is_trained | is_found)])) < 2:
                raise LineageError(
                    "the model may have trained on all rows of a class; add new rows"
                )
        except LineageError as error:
            if split is parent:
                reason = f"the warm start could not be measured: {error}; or start cold"
                raise DataError(reason, rows[0][0].path) from error
            baseline_error = str(error)
            continue
        is_trained |= is_found
        rules += found_rules

    is_selected = mark_reference_rows(hashes, rule.reference_fraction)
    if len(np.unique(labels[~(is_trained | is_selected)])) < 2:  # See `mark_report_rows`.
        is_selected[:], rules[0] = False, msgspec.structs.replace(rule, reference_fraction=0.0)
    hashes[is_trained & ~is_selected] %= 2**32
    holdout = Holdout(spec, *rows, hashes, reference, baseline_error)
    is_report = mark_report_rows(hashes, labels, rule.reference_fraction)

    tables = parent.list_tables()
    # With a fraction of 0, the rows outside the report train only through copies in `reference`.
    # Equal legitimate rows alone may be recurring payments.
    has_copies = (
        reference
        and np.mean(
            np.isin(reference.row_hashes[reference.labels], tracer.row_hashes[rule][~is_report])
        )
        > MAX_UNTRACED_SHARE
    )
    if (rule.reference_fraction or has_copies) and not is_report.all():
        tables.insert(0, _describe_table(holdout, tracer, rule, rules, ~is_report))
        if tables[0].sketch.is_recognizable():  # It has the rules of the tables that are not.
            tables = [table for table in tables if table.sketch.is_recognizable()]
    if reference:
        is_used = ~np.isin(reference.row_hashes, hashes[is_report])
        parts = [hash_whole_rows(b, rule, hash_rows(b, rule)) for b in reference.batches]
        sketch = create_table_sketch(reference, rule, np.concatenate(parts), is_used)
        index = int(bool(tables) and not tables[0].sketch.is_separate)
        tables.insert(
            index, TrainedTable((rule,), msgspec.structs.replace(sketch, is_separate=True))
        )
    return replace(holdout, spec=msgspec.structs.replace(spec, split=create_split(rule, tables)))


def _describe_table(
    holdout: Holdout,
    tracer: RowTracer,
    rule: SplitRule,
    applied_rules: list[SplitRule],
    is_reference: NDArray[np.bool_],
) -> TrainedTable:
    sketch = create_table_sketch(holdout, rule, tracer.whole_row_hashes[rule], is_reference)
    # A rule also selects rows of later tables, which can leave none of a few days for the report.
    hashes = tracer.row_hashes[rule]
    groups = np.unique_counts(hashes[is_reference]).values
    if len(groups) <= MAX_LISTED_GROUP_COUNT and not np.isin(hashes[~is_reference], groups).any():
        sketch = msgspec.structs.replace(sketch, reference_groups=encode_digests(groups))
        return TrainedTable((rule,), sketch)
    return TrainedTable(tuple(dict.fromkeys(applied_rules)), sketch)
