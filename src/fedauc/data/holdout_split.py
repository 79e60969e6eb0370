"""Splits a held-out table so that no earlier model has trained on its report rows."""

from collections.abc import Collection
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.frequent_rows import list_patterns
from fedauc.data.identifiers import find_id_column, hash_identifiers
from fedauc.data.lineage import LineageError, RowTracer
from fedauc.data.row_hashes import (
    Hashes,
    hash_constants,
    hash_rows,
)
from fedauc.data.rows import Holdout
from fedauc.data.sketches import count_distinct, create_frequent_row_sketch, create_table_sketch
from fedauc.data.spec import FeatureSpec, normalize_column_name
from fedauc.data.split import (
    UNUSED_ROW_HASH,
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
    rule = SplitRule(_list_required_columns(spec), split_column, fraction)
    if split_column:
        return rule
    # Rows with one hash differ in the optional features, and in those that later jobs add.
    if spec.optional_columns or 2 * count_distinct(hash_rows(sample, rule)) < len(sample):
        return msgspec.structs.replace(rule, id_column=find_id_column(sample, spec.column_names))
    return rule


def select_rule(fresh: SplitRule, splits: list[Split], column_names: Collection[str]) -> SplitRule:
    """Keep hashing an earlier model's columns, so that a change of features moves no row."""
    keys = set(map(normalize_column_name, column_names))
    for rule in (rule for split in splits for rule in split.rules[:1]):
        if keys.issuperset(map(normalize_column_name, rule.columns + rule.constant_columns)):
            if fresh.id_column and not rule.reference_fraction:  # It has selected no row.
                rule = msgspec.structs.replace(rule, id_column=fresh.id_column)
            return msgspec.structs.replace(
                rule, split_column=fresh.split_column, reference_fraction=fresh.reference_fraction
            )
    return fresh


def inherit_id_column(fresh: SplitRule, splits: list[Split]) -> SplitRule:
    """One table without usable IDs must not leave all later ones divided by position."""
    columns = (rule.id_column for split in splits for rule in split.rules if rule.id_column)
    if fresh.split_column or fresh.id_column:
        return fresh
    return msgspec.structs.replace(fresh, id_column=next(columns, None))


def list_applied_rules(
    split: Split, rows: LabelledBatches, column_names: Collection[str]
) -> list[SplitRule] | None:
    """Return the rules that select trained `rows`, or None if they cannot find all of those."""
    try:
        rules = trace_rows(rows, [split], column_names).find_trained_rows(split).rules
    except LineageError:
        return None
    return [rule for rule in rules if rule.reference_fraction]


def skip_unused_rule(split: Split, rows: LabelledBatches, column_names: Collection[str]) -> Split:
    """Return the rules to inherit. One with a fraction of 0 yields to those that select `rows`."""
    fractions = [rule.reference_fraction for rule in split.rules]
    if not any(fractions) or fractions[0]:
        return split
    return Split(tuple(list_applied_rules(split, rows, column_names) or split.rules))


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
    reference_rows: LabelledBatches | None,
) -> Holdout:
    """Return the table, with a spec that records the split for later jobs."""
    tracer = trace_rows(rows, [Split((rule,)), parent, promoted], column_names)
    labels, hashes = rows[1], tracer.row_hashes[rule].copy()
    is_trained, rules, baseline_error = np.zeros_like(labels), [rule], ""
    is_unused = np.zeros_like(labels)
    for split in (parent, promoted):
        try:
            is_found, found_rules, is_moved = tracer.find_trained_rows(split)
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
        is_unused |= is_moved
        rules += found_rules

    is_selected = mark_reference_rows(hashes, rule.reference_fraction)
    if len(np.unique(labels[~(is_trained | is_selected)])) < 2:  # See `mark_report_rows`.
        is_selected[:], rules[0] = False, msgspec.structs.replace(rule, reference_fraction=0.0)
    hashes[is_trained & ~is_selected] %= 2**32
    # No rule selects these rows, so later jobs could not find them if they trained again.
    is_unused &= ~is_selected
    hashes[is_unused] = UNUSED_ROW_HASH
    holdout = Holdout(spec, *rows, hashes, None, baseline_error)
    is_report = mark_report_rows(hashes, labels, rule.reference_fraction)

    tables = parent.list_tables()
    separate, has_copies = None, False
    if reference_rows:
        reference, is_copy, separate = _split_reference(
            reference_rows, holdout, tracer, rule, is_report
        )
        holdout = replace(holdout, reference=reference)
        # With a fraction of 0, the rows outside the report train only through copies in
        # `reference`. Equal legitimate rows may be recurring payments, so the sketch decides.
        if is_copy.any() and not rule.reference_fraction:
            has_copies = is_copy[reference.labels].mean() > MAX_UNTRACED_SHARE or (
                list_applied_rules(create_split(rule, [separate]), rows, column_names) is None
            )
    if (rule.reference_fraction or has_copies) and not is_report.all():
        tables.insert(0, _describe_table(holdout, tracer, rule, rules, ~is_report & ~is_unused))
        if tables[0].sketch.is_recognizable():  # It has the rules of the tables that are not.
            tables = [table for table in tables if table.sketch.is_recognizable()]
    if separate:
        tables.insert(int(bool(tables) and not tables[0].sketch.is_separate), separate)
    return replace(holdout, spec=msgspec.structs.replace(spec, split=create_split(rule, tables)))


def _split_reference(
    rows: LabelledBatches,
    holdout: Holdout,
    tracer: RowTracer,
    rule: SplitRule,
    is_report: NDArray[np.bool_],
) -> tuple[Holdout, NDArray[np.bool_], TrainedTable]:
    """Return the `reference` table, its copies of rows outside the report, and its description."""
    own_tracer = trace_rows(rows, [Split((rule,))], rows[0][0].cells.column_names)
    hashes, holdout_hashes = own_tracer.row_hashes[rule].copy(), tracer.row_hashes[rule]
    reference = Holdout(holdout.spec, *rows, hashes)
    copies, originals = _match_copies(reference, holdout, rule)
    is_known = np.isin(hashes[copies], holdout_hashes[is_report])
    hashes[copies[~is_known]] = holdout_hashes[originals[~is_known]]
    is_used = ~np.isin(hashes, holdout_hashes[is_report])
    if division := tracer.divisions.get(rule):  # An undivided frequent pattern has other rows too.
        holdout_hashes = holdout_hashes[division.is_divided | ~division.is_frequent]
    is_copy = np.isin(hashes, holdout_hashes)
    is_copy[copies] = True
    sketch = create_table_sketch(reference, rule, own_tracer.whole_row_hashes[rule], is_used)
    sketch = msgspec.structs.replace(sketch, is_separate=True)
    return reference, is_copy & is_used, TrainedTable((rule,), sketch)


def _match_copies(
    reference: Holdout, holdout: Holdout, rule: SplitRule
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the indexes of shared rows in both tables, if `rule` may hash them differently.

    It does if a pattern is divided in one table only, or a hashed column is no required feature.
    A copy has the same required features, and the same ID if both tables have one.
    """
    spec, tables = holdout.spec, (holdout, reference)
    required = SplitRule(_list_required_columns(spec), None, 0.0)
    id_columns = {find_id_column(table.batches[0], spec.column_names) for table in tables}
    id_column = id_columns.pop() if len(id_columns) == 1 else None
    has_other_columns = not set(rule.columns) <= set(required.columns)
    if rule.split_column or not (has_other_columns or (rule.id_column and id_column)):
        return np.empty(0, np.intp), np.empty(0, np.intp)
    keys, copy_keys = (
        np.concatenate([_hash_copy_keys(batch, required, id_column) for batch in table.batches])
        for table in tables
    )
    keys, rows, counts = np.unique(keys, return_index=True, return_counts=True)
    indexes = keys.searchsorted(copy_keys) % len(keys)
    copies = np.flatnonzero((keys[indexes] == copy_keys) & (counts[indexes] == 1))
    return copies, rows[indexes[copies]]


def _hash_copy_keys(batch: Batch, rule: SplitRule, id_column: str | None) -> Hashes:
    hashes = hash_rows(batch, rule)
    return hashes + hash_identifiers(batch, id_column) if id_column else hashes


def _list_required_columns(spec: FeatureSpec) -> tuple[str, ...]:
    """Return all features if all are optional."""
    optional = set(map(normalize_column_name, spec.optional_columns))
    required = [name for name in spec.column_names if normalize_column_name(name) not in optional]
    return tuple(dict.fromkeys(required) or spec.column_names)


def _describe_table(
    holdout: Holdout,
    tracer: RowTracer,
    rule: SplitRule,
    applied_rules: list[SplitRule],
    is_reference: NDArray[np.bool_],
) -> TrainedTable:
    sketch = create_table_sketch(holdout, rule, tracer.whole_row_hashes[rule], is_reference)
    if division := tracer.divisions.get(rule):
        is_sampled = mark_reference_rows(division.row_hashes, rule.reference_fraction)
        is_sampled &= is_reference & division.is_divided
        frequent = create_frequent_row_sketch(holdout, rule, is_sampled, division.uses_ids)
        patterns, override_count = list_patterns(division, tracer.earlier_patterns)
        if len(patterns):
            frequent = msgspec.structs.replace(
                frequent, patterns=encode_digests(patterns), override_count=override_count
            )
            sketch = msgspec.structs.replace(sketch, frequent_rows=frequent)
    # A rule also selects rows of later tables, which can leave none of a few days for the report.
    hashes = tracer.row_hashes[rule]
    groups = np.unique_counts(hashes[is_reference]).values
    if len(groups) <= MAX_LISTED_GROUP_COUNT and not np.isin(hashes[~is_reference], groups).any():
        sketch = msgspec.structs.replace(sketch, reference_groups=encode_digests(groups))
        return TrainedTable((rule,), sketch)
    return TrainedTable(tuple(dict.fromkeys(applied_rules)), sketch)
