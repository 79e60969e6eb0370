"""Splits a held-out table so that no earlier model has trained on its report rows."""

from collections.abc import Collection
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.lineage import LineageError, RowTracer, create_sketches, inherit_sketches
from fedauc.data.rows import Holdout
from fedauc.data.spec import FeatureSpec, normalize_column_name
from fedauc.data.split import Split, SplitRule, mark_reference_rows
from fedauc.data.threads import create_array_executor

LabelledBatches = tuple[list[Batch], NDArray[np.bool_]]


def select_rule(fresh: SplitRule, splits: list[Split], column_names: Collection[str]) -> SplitRule:
    """Keep hashing an earlier model's columns, so that a change of features moves no row."""
    keys = set(map(normalize_column_name, column_names))
    for rule in (rule for split in splits for rule in split.rules[:1]):
        if keys.issuperset(map(normalize_column_name, rule.columns + rule.constant_columns)):
            return msgspec.structs.replace(
                fresh, columns=rule.columns, constant_columns=rule.constant_columns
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
    hashes, rules, baseline_error = tracer.row_hashes[rule].copy(), [rule], ""
    for split in (parent, promoted):
        if tracer.detect_overlap(split) is False:
            continue
        try:
            is_trained = tracer.mark_trained_rows(split)
        except LineageError as error:
            if split is parent:
                reason = f"the warm start could not be measured: {error}; or start cold"
                raise DataError(reason, rows[0][0].path) from error
            baseline_error = str(error)
            continue
        hashes[is_trained & ~mark_reference_rows(hashes, rule.reference_fraction)] %= 2**32
        rules += [earlier for earlier in split.rules if earlier in tracer.row_hashes]

    holdout = Holdout(spec, *rows, hashes, reference, baseline_error)
    is_reference = mark_reference_rows(hashes, rule.reference_fraction)
    fraud_batches = list(holdout.take_rows(np.flatnonzero(is_reference & holdout.labels)))
    if reference:
        is_used = reference.labels & ~np.isin(reference.row_hashes, hashes[~is_reference])
        fraud_batches += reference.take_rows(np.flatnonzero(is_used))
    sketches = create_sketches(spec, holdout.batches[0], fraud_batches)
    split = Split(tuple(dict.fromkeys(rules)), inherit_sketches(sketches, parent), len(sketches))
    return replace(holdout, spec=msgspec.structs.replace(spec, split=split))
