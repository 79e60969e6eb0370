"""Measures models on all rows of a table, and on those that their split rules never train on.

No table is refused for its history, and nothing is inferred about it.
"""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedauc.algorithms.comparison import (
    ClassScores,
    ClusterIds,
    Estimate,
    compare_auc,
    estimate_auc,
)
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import TrainedModel
from fedauc.client.prediction_input import PredictionInput
from fedauc.client.scorer import Scorer
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.labels import LabelReader
from fedauc.data.row_hashes import Hashes, Mask, compute_group_ids, hash_rows
from fedauc.data.spec import LabelValues, normalize_column_name
from fedauc.data.split import UNUSED_ROW_HASH, SplitRule
from fedauc.data.trained_rows import RowIdentityError, get_stored_split, mark_trained_rows

UNCHANGED_VALUES_NOTE = "this assumes that no row's values have changed since the training"
UNCHANGED_DAYS_NOTE = "this assumes that no row's date has changed since the training"


class ThresholdOutcome(msgspec.Struct, frozen=True):
    """What one of the model's thresholds gives on the table. None if the class has no rows."""

    stated_false_positive_rate: float
    score: float
    recall: float | None
    false_positive_rate: float | None


class Evaluation(msgspec.Struct, frozen=True):
    """Of the untrained rows if `all_rows` is set. Otherwise it is itself that of all rows."""

    version: int
    fraud_row_count: int
    legitimate_row_count: int
    thresholds: list[ThresholdOutcome]
    # Both are None unless the table has both classes.
    auc: Estimate | None
    metrics: Metrics | None
    excluded_row_count: int = 0  # The rows that a model's split rule selects for training.
    note: str = ""  # What the selection of untrained rows assumes, or why there is none.
    all_rows: "Evaluation | None" = None


class Comparison(msgspec.Struct, frozen=True):
    """Of the untrained rows if `all_rows` is set. Otherwise it is itself that of all rows."""

    first: Evaluation
    second: Evaluation
    auc_difference: Estimate  # The second model's AUC minus the first's.
    better_model: Literal["first", "second"] | None  # None if the interval contains 0.
    all_rows: "Comparison | None" = None


def evaluate_model(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    all_rows: bool = False,
    csv: CsvSettings = UNDECLARED,
) -> Evaluation:
    """`label` defaults to the model's label column. `all_rows` returns only that result."""
    rows = _score_rows(
        model, table, csv, allowed_modules, label or model.label, model.feature_spec.labels
    )
    is_untrained, note = (None, "") if all_rows else _select_untrained_rows([rows])
    complete = _evaluate_rows(rows, np.ones_like(rows.labels), rows.group_ids)
    if is_untrained is None:
        return replace(complete, note=note)
    return replace(_evaluate_rows(rows, is_untrained, rows.group_ids), note=note, all_rows=complete)


def compare_models(
    first: TrainedModel,
    second: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    all_rows: bool = False,
    csv: CsvSettings = UNDECLARED,
) -> Comparison:
    """Label values are read as the job of the newer model read them."""
    if not label and normalize_column_name(first.label) != normalize_column_name(second.label):
        raise DataError(
            f"the models predict different labels, {first.label!r} and {second.label!r}; "
            "select one with --label"
        )
    label_values = max(second, first, key=lambda model: model.version).feature_spec.labels
    first_rows, second_rows = (
        _score_rows(model, table, csv, allowed_modules, label or first.label, label_values)
        for model in (first, second)
    )
    labels = first_rows.labels
    if labels.all() or not labels.any():
        raise DataError(
            f"the table has {labels.sum()} fraud and {(~labels).sum()} legitimate rows; "
            "AUC needs both classes"
        )
    is_untrained, note = (
        (None, "") if all_rows else _select_untrained_rows([first_rows, second_rows])
    )
    if is_untrained is not None and len(np.unique(labels[is_untrained])) < 2:
        is_untrained, note = None, "the split rules select all rows of a class"
    if is_untrained is None:
        return _compare_rows(first_rows, second_rows, np.ones_like(labels), note)
    complete = _compare_rows(first_rows, second_rows, np.ones_like(labels), "")
    return replace(_compare_rows(first_rows, second_rows, is_untrained, note), all_rows=complete)


class _ScoredRows(NamedTuple):
    model: TrainedModel
    scores: FloatArray
    labels: Mask
    column_names: Sequence[str]
    hashes: dict[SplitRule, Hashes]

    @property
    def group_ids(self) -> Hashes | None:
        results = (compute_group_ids(hashes, rule) for rule, hashes in self.hashes.items())
        return next((ids for ids in results if ids is not None), None)

    def select_scores(self, is_kept: Mask) -> ClassScores:
        return self.scores[is_kept & self.labels], self.scores[is_kept & ~self.labels]

    def select_groups(self, is_kept: Mask, group_ids: Hashes | None) -> ClusterIds | None:
        if group_ids is None:
            return None
        return np.concatenate([group_ids[is_kept & mask] for mask in (self.labels, ~self.labels)])


def _score_rows(
    model: TrainedModel,
    table: str | Path | pa.Table,
    csv: CsvSettings,
    allowed_modules: Collection[str],
    label: str,
    label_values: LabelValues,
) -> _ScoredRows:
    spec = model.feature_spec
    hashes = {rule: [np.empty(0, np.uint64)] for rule in (spec.split.rules if spec.split else ())}
    columns = [name for rule in hashes for name in rule.list_columns()]
    source = PredictionInput(table, spec, [label], columns, optional_columns=columns, csv=csv)
    scorer, label_reader = Scorer(model, allowed_modules), LabelReader(label, label_values)
    scores, labels = [np.empty(0, np.float32)], [np.empty(0, np.bool_)]
    for batch, batch_scores in scorer.map_batches(source, scorer.compute_scores):
        labelled_batch, batch_labels = label_reader.select_rows(batch)
        scores.append(batch_scores[batch.row_numbers.searchsorted(labelled_batch.row_numbers)])
        labels.append(batch_labels)
        for rule, parts in hashes.items():
            try:
                parts.append(hash_rows(labelled_batch, rule, source.column_names))
            except DataError:  # The type cannot hold a key, so these rows count as trained.
                parts.append(np.full(len(labelled_batch), UNUSED_ROW_HASH, np.uint64))
    label_reader.check_spellings()
    return _ScoredRows(
        model,
        np.concatenate(scores),
        np.concatenate(labels),
        source.column_names,
        {rule: np.concatenate(parts) for rule, parts in hashes.items()},
    )


def _select_untrained_rows(results: list[_ScoredRows]) -> tuple[Mask | None, str]:
    """Return the rows that no model's rule selects, if they are known, and `Evaluation.note`."""
    is_untrained, note = np.ones_like(results[0].labels), ""
    for rows in results:
        try:
            split = get_stored_split(rows.model.feature_spec, rows.column_names)
        except RowIdentityError as error:
            return None, f"version {rows.model.version} {error}"
        is_untrained &= ~mark_trained_rows(split, rows.hashes.__getitem__, rows.labels)
        if not all(rule.id_column or rule.split_column for rule in split.list_selecting_rules()):
            note = UNCHANGED_VALUES_NOTE
        elif any(rule.time_column for rule in split.list_selecting_rules()):
            note = note or UNCHANGED_DAYS_NOTE
    return is_untrained, note


def _compare_rows(first: _ScoredRows, second: _ScoredRows, is_kept: Mask, note: str) -> Comparison:
    if (group_ids := second.group_ids) is None:
        group_ids = first.group_ids
    difference = compare_auc(
        first.select_scores(is_kept),
        second.select_scores(is_kept),
        first.select_groups(is_kept, group_ids),
    )
    return Comparison(
        replace(_evaluate_rows(first, is_kept, group_ids), note=note),
        replace(_evaluate_rows(second, is_kept, group_ids), note=note),
        difference,
        "second" if difference.low > 0 else "first" if difference.high < 0 else None,
    )


def _evaluate_rows(scored: _ScoredRows, is_kept: Mask, group_ids: Hashes | None) -> Evaluation:
    model, scores = scored.model, scored.select_scores(is_kept)
    cluster_ids = scored.select_groups(is_kept, group_ids)
    outcomes = [
        ThresholdOutcome(
            threshold.false_positive_rate,
            threshold.score,
            *(float(np.mean(rows > threshold.score)) if len(rows) else None for rows in scores),
        )
        for threshold in (model.metrics.thresholds if model.metrics else [])
    ]
    has_both_classes = all(map(len, scores))
    return Evaluation(
        model.version,
        len(scores[0]),
        len(scores[1]),
        outcomes,
        estimate_auc(*scores, cluster_ids) if has_both_classes else None,
        compute_metrics(*scores) if has_both_classes else None,
        int(np.count_nonzero(~is_kept)),
    )
