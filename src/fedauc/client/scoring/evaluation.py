"""Measures models on all rows of a table, and on those that their split rules never train on.

Given a member's notes, the second result also omits the rows that this member has trained on.
No table is refused for its history, and nothing is inferred about it.
"""

import re
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.algorithms.comparison import (
    ClassScores,
    ClusterIds,
    Estimate,
    compare_auc,
    estimate_auc,
)
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.evaluated_columns import EvaluatedColumns, Numbers
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.client.scoring.prediction_input import PredictionInput
from fedauc.client.scoring.scorer import Scorer
from fedauc.data.batches.batch import Batch
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.encoding.labels import LabelReader
from fedauc.data.encoding.row_ids import MISSING_ID_HASH, hash_ids, select_distinct_rows
from fedauc.data.errors import DataError
from fedauc.data.features.spec import LabelValues, normalize_column_name
from fedauc.data.features.split import UNUSED_ROW_HASH, SplitRule
from fedauc.data.splitting.row_hashes import (
    Hashes,
    Mask,
    compute_group_ids,
    exclude_columns,
    hash_rows,
    map_column_names,
)
from fedauc.data.splitting.trained_rows import RowIdentityError, get_stored_split, mark_trained_rows
from fedauc.data.tables.reading import Dataset

SCORE_COLUMN = re.compile("column:.+")
UNCHANGED_VALUES_NOTE = "this assumes that no row's values have changed since the training"
UNCHANGED_DAYS_NOTE = "this assumes that no row's date has changed since the training"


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
    by: str | None = None,
    weight_column: str | None = None,
    may_fork: bool = False,
    notes: MemberNotes | None = None,
) -> Evaluation:
    """`label` defaults to the model's label column. `all_rows` returns only that result.

    `by` adds a result for each value of that column, and `weight_column` a weighted recall.
    `Predictor` explains `may_fork`. `notes` is the `TrainedRowNotes` of a member's directory.
    """
    label, columns = label or model.label, EvaluatedColumns(model.feature_spec, by, weight_column)
    scorer = Scorer(model, allowed_modules, may_fork)
    notes = None if all_rows else notes
    rows = _score_rows(model, scorer, table, csv, label, model.feature_spec.labels, columns, notes)
    (rows,) = _merge_ids([rows], columns)
    is_untrained, note = (None, "") if all_rows else _select_untrained_rows([rows])
    complete = _evaluate_segments(rows, np.ones_like(rows.labels), columns)
    if is_untrained is None:
        return replace(complete, note=note)
    return replace(_evaluate_segments(rows, is_untrained, columns), note=note, all_rows=complete)


def compare_models(
    first: TrainedModel | str,
    second: TrainedModel | str,
    table: str | Path | pa.Table,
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
    source = table if isinstance(table, pa.Table) else Dataset(table, features, csv)
    notes = None if all_rows else notes
    results = [
        _score_rows(model, scorer, source, csv, label, newer_spec.labels, columns, notes)
        for model, scorer in zip(models, scorers, strict=True)
    ]
    is_noted = np.any([rows.is_noted for rows in results], axis=0)
    results = _merge_ids([rows._replace(is_noted=is_noted) for rows in results], columns)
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
    is_untrained, note = (None, "") if all_rows else _select_untrained_rows(results)
    if is_untrained is not None and len(np.unique(labels[is_untrained])) < 2:
        is_untrained, note = None, "the split rules select all rows of a class"
        if is_noted.any():
            note += ", or this member has trained on them"
    if is_untrained is None:
        return _compare_rows(first_rows, second_rows, np.ones_like(labels), note)
    complete = _compare_rows(first_rows, second_rows, np.ones_like(labels), "")
    return replace(_compare_rows(first_rows, second_rows, is_untrained, note), all_rows=complete)


class _ScoredRows(NamedTuple):
    model: TrainedModel | None
    scores: NDArray[Any]
    labels: Mask
    column_names: Sequence[str]
    hashes: dict[SplitRule, Hashes]
    weights: Numbers | None
    id_hashes: Hashes | None  # None if the model or the table has no `id_column`.
    is_noted: Mask  # By a member that trained on the row.
    merged_row_count: int = 0

    @property
    def group_ids(self) -> Hashes | None:
        results = (compute_group_ids(item, self.labels, rule) for rule, item in self.hashes.items())
        return next((ids for ids in results if ids is not None), None)

    def take_rows(self, rows: NDArray[np.intp]) -> "_ScoredRows":
        return self._replace(
            scores=self.scores[rows],
            labels=self.labels[rows],
            hashes={rule: hashes[rows] for rule, hashes in self.hashes.items()},
            weights=None if self.weights is None else self.weights[rows],
            id_hashes=None,
            is_noted=self.is_noted[rows],
            merged_row_count=0,
        )

    def select_scores(self, is_kept: Mask) -> ClassScores:
        return self.scores[is_kept & self.labels], self.scores[is_kept & ~self.labels]

    def select_groups(self, is_kept: Mask, group_ids: Hashes | None) -> ClusterIds | None:
        if group_ids is None:
            return None
        return np.concatenate([group_ids[is_kept & mask] for mask in (self.labels, ~self.labels)])


def _score_rows(
    model: TrainedModel,
    scorer: Scorer,
    table: str | Path | pa.Table | Dataset,
    csv: CsvSettings,
    label: str,
    label_values: LabelValues,
    other_columns: EvaluatedColumns,
    notes: MemberNotes | None,
) -> _ScoredRows:
    spec = model.feature_spec
    noted_rows = notes.load_earlier_rows(spec, model.version) if notes else None
    hashes = {rule: [np.empty(0, np.uint64)] for rule in (spec.split.rules if spec.split else ())}
    columns = [name for rule in hashes for name in rule.list_columns()]
    columns += exclude_columns(filter(None, [spec.id_column]), columns)
    columns += exclude_columns(
        noted_rows.columns if noted_rows else (), columns + spec.column_names
    )
    names = other_columns.list_names()
    optional_columns = exclude_columns(columns, names)
    source = PredictionInput(table, spec, [label], columns + names, optional_columns, csv)
    if missing := exclude_columns(names, source.column_names):
        raise DataError("the table lacks this column", source.path, column=missing[0])

    def hash_batch(batch: Batch, rule: SplitRule) -> Hashes:
        try:
            return hash_rows(batch, rule, source.column_names, bool(spec.expands_float_ids))
        except DataError:  # The type cannot hold a key, so these rows count as trained.
            return np.full(len(batch), UNUSED_ROW_HASH, np.uint64)

    def process_batch(batch: Batch) -> tuple[NDArray[np.float32], list[Hashes], Mask]:
        inputs, is_noted = scorer.encoder.encode_batch(batch), np.zeros(len(batch), np.bool_)
        if noted_rows:
            is_noted = np.logical_or(
                *noted_rows.mark_rows(batch, map_column_names(batch), inputs)[:2]
            )
        return scorer.compute_scores(inputs), [hash_batch(batch, rule) for rule in hashes], is_noted

    def hash_batch_ids(batch: Batch, column: str) -> Hashes:
        try:
            name = map_column_names(batch)[normalize_column_name(column)]
            return hash_ids(batch, name, expands_floats=True)
        except DataError:  # The type cannot hold an ID, so these rows count by themselves.
            return np.full(len(batch), MISSING_ID_HASH, np.uint64)

    has_ids = spec.id_column and not exclude_columns([spec.id_column], source.column_names)
    label_reader, id_hashes = LabelReader(label, label_values), [np.empty(0, np.uint64)]
    scores, labels = [np.empty(0, np.float32)], [np.empty(0, np.bool_)]
    noted_masks = [np.empty(0, np.bool_)]
    for batch, (batch_scores, batch_hashes, is_noted) in scorer.map_batches(source, process_batch):
        labelled_batch, batch_labels = label_reader.select_rows(batch)
        indexes = batch.row_numbers.searchsorted(labelled_batch.row_numbers)
        scores.append(batch_scores[indexes])
        noted_masks.append(is_noted[indexes])
        labels.append(batch_labels)
        other_columns.add_batch(labelled_batch, batch_labels)
        if spec.id_column and has_ids:
            id_hashes.append(hash_batch_ids(labelled_batch, spec.id_column))
        if len(labelled_batch) < len(batch):  # A skipped row's invalid key must have no effect.
            batch_hashes = [hash_batch(labelled_batch, rule) for rule in hashes]
        for parts, part in zip(hashes.values(), batch_hashes, strict=True):
            parts.append(part)
    label_reader.check_spellings()
    return _ScoredRows(
        model,
        np.concatenate(scores),
        np.concatenate(labels),
        source.column_names,
        {rule: np.concatenate(parts) for rule, parts in hashes.items()},
        other_columns.get_weights(),
        np.concatenate(id_hashes) if has_ids else None,
        np.concatenate(noted_masks),
    )


def _merge_ids(results: list[_ScoredRows], columns: EvaluatedColumns) -> list[_ScoredRows]:
    """Count the rows of one ID as a member does, under the newest model that has IDs."""
    ordered = sorted(results, key=lambda rows: -rows.model.version if rows.model else 0)
    id_hashes = next((rows.id_hashes for rows in ordered if rows.id_hashes is not None), None)
    if id_hashes is None:
        return results
    columns.keep_rows(indexes := select_distinct_rows(id_hashes, results[0].labels))
    count = len(id_hashes) - len(indexes)
    return [rows.take_rows(indexes)._replace(merged_row_count=count) for rows in results]


def _select_untrained_rows(results: list[_ScoredRows]) -> tuple[Mask | None, str]:
    """Return the rows that no rule selects and no note has, if known, and `Evaluation.note`."""
    is_untrained, note = ~(is_noted := results[0].is_noted), ""
    for rows in results:
        assert rows.model is not None
        try:
            split = get_stored_split(rows.model.feature_spec, rows.column_names)
        except RowIdentityError as error:
            return ~is_noted if is_noted.any() else None, f"version {rows.model.version} {error}"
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


def _evaluate_segments(scored: _ScoredRows, is_kept: Mask, columns: EvaluatedColumns) -> Evaluation:
    segments = {}
    for value, indexes in columns.split_segments(is_kept).items():
        rows = scored.take_rows(indexes)
        segments[value] = _evaluate_rows(rows, np.ones_like(rows.labels), rows.group_ids)
    return replace(_evaluate_rows(scored, is_kept, scored.group_ids), segments=segments)


def _evaluate_rows(scored: _ScoredRows, is_kept: Mask, group_ids: Hashes | None) -> Evaluation:
    model, scores = scored.model, scored.select_scores(is_kept)
    cluster_ids = scored.select_groups(is_kept, group_ids)
    weights = None if scored.weights is None else scored.weights[is_kept & scored.labels]
    outcomes = [
        ThresholdOutcome(
            threshold.false_positive_rate,
            threshold.score,
            *(float(np.mean(rows > threshold.score)) if len(rows) else None for rows in scores),
        )
        for threshold in (model.metrics.thresholds if model and model.metrics else [])
    ]
    if weights is not None and (total := weights.sum()):
        outcomes = [
            replace(item, weighted_recall=float(weights @ (scores[0] > item.score) / total))
            for item in outcomes
        ]
    has_both_classes = all(map(len, scores))
    return Evaluation(
        model.version if model else None,
        len(scores[0]),
        len(scores[1]),
        outcomes,
        estimate_auc(*scores, cluster_ids) if has_both_classes else None,
        compute_metrics(*scores) if has_both_classes else None,
        int(np.count_nonzero(~is_kept)),
        merged_row_count=scored.merged_row_count,
        member_row_count=int(np.count_nonzero(scored.is_noted & ~is_kept)),
    )
