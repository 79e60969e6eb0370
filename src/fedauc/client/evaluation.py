"""Measures one model, or compares two, on the rows of a labelled table that trained neither."""

from collections.abc import Collection
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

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
from fedauc.data.errors import DataError
from fedauc.data.labels import LabelReader
from fedauc.data.lineage import LineageError, RowTracer
from fedauc.data.released_split import get_split
from fedauc.data.spec import LabelValues, normalize_column_name
from fedauc.data.split import DEFAULT_REFERENCE_FRACTION, Split


class ThresholdOutcome(msgspec.Struct, frozen=True):
    """What one of the model's thresholds gives on the table. None if the class has no rows."""

    stated_false_positive_rate: float
    score: float
    recall: float | None
    false_positive_rate: float | None


class Evaluation(msgspec.Struct, frozen=True):
    version: int
    fraud_row_count: int
    legitimate_row_count: int
    thresholds: list[ThresholdOutcome]
    # Both are None unless the table has both classes.
    auc: Estimate | None
    metrics: Metrics | None
    excluded_row_count: int = 0  # Held-out rows on which a model may have trained.


class Comparison(msgspec.Struct, frozen=True):
    first: Evaluation
    second: Evaluation
    auc_difference: Estimate  # The second model's AUC minus the first's.
    better_model: Literal["first", "second"] | None  # None if the interval contains 0.


def evaluate_model(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    all_rows: bool = False,
) -> Evaluation:
    """`label` defaults to the model's label column. `all_rows` includes its reference rows."""
    label_values = model.feature_spec.labels
    (scores,), excluded_count, cluster_ids = _score_classes(
        [model], table, allowed_modules, label or model.label, label_values, all_rows
    )
    return _evaluate_scores(model, scores, excluded_count, cluster_ids)


def compare_models(
    first: TrainedModel,
    second: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    all_rows: bool = False,
) -> Comparison:
    """Label values are read as the job of the newer model read them."""
    if not label and normalize_column_name(first.label) != normalize_column_name(second.label):
        raise DataError(
            f"the models predict different labels, {first.label!r} and {second.label!r}; "
            "select one with --label"
        )
    label_values = max(second, first, key=lambda model: model.version).feature_spec.labels
    (first_scores, second_scores), excluded_count, cluster_ids = _score_classes(
        [first, second], table, allowed_modules, label or first.label, label_values, all_rows
    )
    if not all(row_counts := list(map(len, first_scores))):
        raise DataError(
            f"the table has {row_counts[0]} fraud and {row_counts[1]} legitimate rows; "
            "AUC needs both classes"
        )
    difference = compare_auc(first_scores, second_scores, cluster_ids)
    return Comparison(
        _evaluate_scores(first, first_scores, excluded_count, cluster_ids),
        _evaluate_scores(second, second_scores, excluded_count, cluster_ids),
        difference,
        "second" if difference.low > 0 else "first" if difference.high < 0 else None,
    )


def _score_classes(
    models: list[TrainedModel],
    table: str | Path | pa.Table,
    allowed_modules: Collection[str],
    label: str,
    label_values: LabelValues,
    all_rows: bool,
) -> tuple[list[ClassScores], int, ClusterIds | None]:
    """Return each model's scores of the same rows, the count of the rows left out, and clusters.

    Rows with the same value in a `split_column` form a cluster.
    """
    results = [
        _score_rows(model, table, allowed_modules, label, label_values, all_rows)
        for model in models
    ]
    labels = results[0].labels
    is_kept = np.ones_like(labels)
    for model, result in zip(models, results, strict=True):
        try:
            is_kept &= ~result.tracer.find_trained_rows(result.split)[0]
        except LineageError as error:
            reason = f"version {model.version}: {error}; --all-rows measures on them too"
            raise DataError(reason) from error
    scores = [(r.scores[is_kept & labels], r.scores[is_kept & ~labels]) for r in results]
    hashes = (h for r in results for rule, h in r.tracer.row_hashes.items() if rule.split_column)
    if (cluster_ids := next(hashes, None)) is not None:
        cluster_ids = np.r_[cluster_ids[is_kept & labels], cluster_ids[is_kept & ~labels]]
    return scores, int(np.count_nonzero(~is_kept)), cluster_ids


class _ScoredRows(NamedTuple):
    scores: FloatArray
    labels: NDArray[np.bool_]
    split: Split
    tracer: RowTracer


def _score_rows(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str],
    label: str,
    label_values: LabelValues,
    all_rows: bool,
) -> _ScoredRows:
    split = get_split(model.feature_spec, None, DEFAULT_REFERENCE_FRACTION)
    if all_rows:  # No row is excluded, so only the rules that identify clusters are needed.
        split = Split(tuple(rule for rule in split.rules if rule.split_column))
    columns = split.list_columns(), split.list_identifier_columns()
    source = PredictionInput(table, model.feature_spec, [label], *columns)
    scorer, tracer = Scorer(model, allowed_modules), RowTracer([split], source.column_names)
    scores, labels, hashes = [np.empty(0, np.float32)], [np.empty(0, np.bool_)], []
    label_reader = LabelReader(label, label_values)
    for batch, batch_scores in scorer.map_batches(source, scorer.compute_scores):
        labelled_batch, batch_labels = label_reader.select_rows(batch)
        scores.append(batch_scores[batch.row_numbers.searchsorted(labelled_batch.row_numbers)])
        labels.append(batch_labels)
        hashes.append(tracer.hash_batch(labelled_batch, batch_labels))
    label_reader.check_spellings()
    tracer.set_hashes(hashes, np.concatenate(labels))
    excluded_split = Split() if all_rows else split
    return _ScoredRows(np.concatenate(scores), np.concatenate(labels), excluded_split, tracer)


def _evaluate_scores(
    model: TrainedModel, scores: ClassScores, excluded_count: int, cluster_ids: ClusterIds | None
) -> Evaluation:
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
        excluded_count,
    )
