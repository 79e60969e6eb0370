"""Measures models on all rows of a table, and on those that their split rules never train on.

Given a member's notes, the second result also omits the rows that this member has trained on.
No table is refused for its history, and nothing is inferred about it.
"""

import re
from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedauc.algorithms.comparison import Estimate, compare_auc, estimate_auc
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.thresholds import Threshold, compute_thresholds
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.evaluated_columns import EvaluatedColumns
from fedauc.client.scoring.expected_loss import ExpectedLoss
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.client.scoring.scored_rows import (
    ScoredRows,
    merge_ids,
    score_rows,
    select_untrained_rows,
)
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.splitting.row_hashes import (
    Hashes,
    Mask,
    exclude_columns,
)
from fedauc.data.tables.reading import Dataset

SCORE_COLUMN = re.compile("column:.+")


class ThresholdOutcome(msgspec.Struct, frozen=True):
    """What one of the model's thresholds gives on the table. None if the class has no rows."""

    stated_false_positive_rate: float
    score: float
    recall: float | None
    false_positive_rate: float | None
    weighted_recall: float | None = None  # The alerts' share of the fraud rows' `weight_column`.


class Evaluation(msgspec.Struct, frozen=True):
    """Of the untrained rows if `all_rows` is set. Otherwise it is itself that of all rows."""

    version: int | None  # None for a column of scores, which has no thresholds either.
    fraud_row_count: int
    legitimate_row_count: int
    thresholds: list[ThresholdOutcome]
    # Both are None unless the table has both classes.
    auc: Estimate | None
    metrics: Metrics | None
    excluded_row_count: int = 0  # The rows that a split rule selects, or the member trained on.
    note: str = ""  # What the selection of untrained rows assumes, or why there is none.
    all_rows: "Evaluation | None" = None
    segments: "dict[str, Evaluation]" = {}  # By the text of column `by`, from the largest.
    merged_row_count: int = 0  # The table's rows that another row of the same ID has replaced.
    member_row_count: int = 0  # Of the excluded rows, those that the member's notes have.
    # With `amount_column`: the alerts by expected loss, which is each outcome's `score`.
    loss_thresholds: list[ThresholdOutcome] = []


class Comparison(msgspec.Struct, frozen=True):
    """Of the untrained rows if `all_rows` is set. Otherwise it is itself that of all rows."""

    first: Evaluation
    second: Evaluation
    auc_difference: Estimate  # The second model's AUC minus the first's.
    better_model: Literal["first", "second"] | None  # None if the interval contains 0.
    all_rows: "Comparison | None" = None


def evaluate_model(
    model: TrainedModel,
    table: str | Path | pa.Table | Dataset,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    all_rows: bool = False,
    csv: CsvSettings = UNDECLARED,
    by: str | None = None,
    weight_column: str | None = None,
    amount_column: str | None = None,
    fraud_rate: float | None = None,
    may_fork: bool = False,
    notes: MemberNotes | None = None,
) -> Evaluation:
    """`label` defaults to the model's label column. `all_rows` returns only that result.

    `by` adds a result for each value of that column, and `weight_column` a weighted recall.
    `amount_column` is a `weight_column` that also adds `loss_thresholds`: the model's for
    `fraud_rate`, or else thresholds that are fitted to these rows.
    `Predictor` explains `may_fork`. `notes` is the `TrainedRowNotes` of a member's directory.
    """
    if (amount_column and weight_column) or (fraud_rate is not None and not amount_column):
        raise DataError("--amount-column replaces --weight-column, and --fraud-rate needs it")
    label, loss = (
        label or model.label,
        ExpectedLoss(model, amount_column, fraud_rate) if amount_column else None,
    )
    columns = EvaluatedColumns(model.feature_spec, by, weight_column, amount_column=amount_column)
    scorer = Scorer(model, allowed_modules, may_fork)
    notes = None if all_rows else notes
    rows = score_rows(model, scorer, table, csv, label, model.feature_spec.labels, columns, notes)
    (rows,) = merge_ids([rows], columns)
    is_untrained, note = (None, "") if all_rows else select_untrained_rows([rows])
    complete = _evaluate_segments(rows, np.ones_like(rows.labels), columns, loss)
    if is_untrained is None:
        return replace(complete, note=note)
    untrained = _evaluate_segments(rows, is_untrained, columns, loss)
    return replace(untrained, note=note, all_rows=complete)


def compare_models(
    first: TrainedModel | str,
    second: TrainedModel | str,
    table: str | Path | pa.Table | Dataset,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    all_rows: bool = False,
    csv: CsvSettings = UNDECLARED,
    may_fork: bool = False,
    notes: MemberNotes | None = None,
) -> Comparison:
    """One model may be `"column:NAME"`: scores in the table, which are higher for fraud.

    Label values are read as the job of the newer model read them.
    """
    models = [item for item in (first, second) if not isinstance(item, str)]
    names = [item for item in (first, second) if isinstance(item, str)]
    if not models or not all(map(SCORE_COLUMN.fullmatch, names)):
        raise DataError(f"expected two models, or a model and 'column:NAME'; got {names}")
    if not label and len({normalize_column_name(model.label) for model in models}) > 1:
        raise DataError(
            f"the models predict different labels, {models[0].label!r} and {models[1].label!r}; "
            "select one with --label"
        )
    label = label or models[0].label
    newer_spec = max(reversed(models), key=lambda model: model.version).feature_spec
    score_column = names[0].partition(":")[2] if names else None
    columns = EvaluatedColumns(newer_spec, score_column=score_column)
    scorers = [Scorer(model, allowed_modules, may_fork) for model in models]
    # A `Dataset` keeps its list of files, and raises an error if one of them changes.
    features = exclude_columns((x for model in models for x in model.feature_spec.column_names), ())
    source = table if isinstance(table, pa.Table | Dataset) else Dataset(table, features, csv)
    notes = None if all_rows else notes
    results = [
        score_rows(model, scorer, source, csv, label, newer_spec.labels, columns, notes)
        for model, scorer in zip(models, scorers, strict=True)
    ]
    is_noted = np.any([rows.is_noted for rows in results], axis=0)
    results = merge_ids([rows._replace(is_noted=is_noted) for rows in results], columns)
    first_rows, second_rows = (
        results[0]._replace(model=None, scores=columns.get_scores())
        if isinstance(item, str)
        else results[index]
        for item, index in ((first, 0), (second, -1))
    )
    labels = first_rows.labels
    if labels.all() or not labels.any():
        raise DataError(
            f"the table has {labels.sum()} fraud and {(~labels).sum()} legitimate rows; "
            "AUC needs both classes"
        )
    is_untrained, note = (None, "") if all_rows else select_untrained_rows(results)
    if is_untrained is not None and len(np.unique(labels[is_untrained])) < 2:
        is_untrained, note = None, "the split rules select all rows of a class"
        if is_noted.any():
            note += ", or this member has trained on them"
    if is_untrained is None:
        return _compare_rows(first_rows, second_rows, np.ones_like(labels), note)
    complete = _compare_rows(first_rows, second_rows, np.ones_like(labels), "")
    return replace(_compare_rows(first_rows, second_rows, is_untrained, note), all_rows=complete)


def _compare_rows(first: ScoredRows, second: ScoredRows, is_kept: Mask, note: str) -> Comparison:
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


def _evaluate_segments(
    scored: ScoredRows, is_kept: Mask, columns: EvaluatedColumns, loss: ExpectedLoss | None
) -> Evaluation:
    segments = {}
    for value, indexes in columns.split_segments(is_kept).items():
        rows = scored.take_rows(indexes)
        segments[value] = _evaluate_rows(rows, np.ones_like(rows.labels), rows.group_ids)
    evaluation = replace(_evaluate_rows(scored, is_kept, scored.group_ids), segments=segments)
    if not loss or scored.weights is None:
        return evaluation
    scored = scored._replace(scores=loss.compute_losses(scored.scores, scored.weights))
    thresholds, (positive, negative) = loss.thresholds, scored.select_scores(is_kept)
    if not thresholds and evaluation.auc:
        thresholds = compute_thresholds(np.sort(positive), np.sort(negative))
    return replace(evaluation, loss_thresholds=_list_outcomes(scored, is_kept, thresholds))


def _list_outcomes(
    scored: ScoredRows, is_kept: Mask, thresholds: list[Threshold]
) -> list[ThresholdOutcome]:
    positive, negative = scored.select_scores(is_kept)
    weights = np.empty(0) if scored.weights is None else scored.weights[is_kept & scored.labels]
    return [
        ThresholdOutcome(
            item.false_positive_rate,
            item.score,
            float(np.mean(positive > item.score)) if len(positive) else None,
            float(np.mean(negative > item.score)) if len(negative) else None,
            float(weights @ (positive > item.score) / weights.sum()) if weights.any() else None,
        )
        for item in thresholds
    ]


def _evaluate_rows(scored: ScoredRows, is_kept: Mask, group_ids: Hashes | None) -> Evaluation:
    model, scores = scored.model, scored.select_scores(is_kept)
    cluster_ids = scored.select_groups(is_kept, group_ids)
    has_both_classes = all(map(len, scores))
    return Evaluation(
        model.version if model else None,
        len(scores[0]),
        len(scores[1]),
        _list_outcomes(
            scored, is_kept, model.metrics.thresholds if model and model.metrics else []
        ),
        estimate_auc(*scores, cluster_ids) if has_both_classes else None,
        compute_metrics(*scores) if has_both_classes else None,
        int(np.count_nonzero(~is_kept)),
        merged_row_count=scored.merged_row_count,
        member_row_count=int(np.count_nonzero(scored.is_noted & ~is_kept)),
    )
