"""Measures one model, or compares two, on a labelled table."""

from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

from fedauc.algorithms.comparison import ClassScores, Estimate, compare_auc, estimate_auc
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.client.model_file import TrainedModel
from fedauc.client.prediction_input import PredictionInput
from fedauc.client.scorer import Scorer
from fedauc.data.errors import DataError
from fedauc.data.labels import select_labelled_rows
from fedauc.data.spec import LabelValues, normalize_column_name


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
) -> Evaluation:
    """`label` defaults to the model's label column."""
    label_values = model.feature_spec.labels
    scores = _score_classes(model, table, allowed_modules, label or model.label, label_values)
    return _evaluate_scores(model, scores)


def compare_models(
    first: TrainedModel,
    second: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
) -> Comparison:
    """Label values are read as the job of the newer model read them."""
    if not label and normalize_column_name(first.label) != normalize_column_name(second.label):
        raise DataError(
            f"the models predict different labels, {first.label!r} and {second.label!r}; "
            "select one with --label"
        )
    label_values = max(second, first, key=lambda model: model.version).feature_spec.labels
    first_scores, second_scores = (
        _score_classes(model, table, allowed_modules, label or first.label, label_values)
        for model in (first, second)
    )
    if not all(row_counts := list(map(len, first_scores))):
        raise DataError(
            f"the table has {row_counts[0]} fraud and {row_counts[1]} legitimate rows; "
            "AUC needs both classes"
        )
    difference = compare_auc(first_scores, second_scores)
    return Comparison(
        _evaluate_scores(first, first_scores),
        _evaluate_scores(second, second_scores),
        difference,
        "second" if difference.low > 0 else "first" if difference.high < 0 else None,
    )


def _score_classes(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str],
    label: str,
    label_values: LabelValues,
) -> ClassScores:
    scorer, source = (
        Scorer(model, allowed_modules),
        PredictionInput(table, model.feature_spec, [label]),
    )
    positive, negative = [np.empty(0, np.float32)], [np.empty(0, np.float32)]
    for batch, scores in scorer.map_batches(source, scorer.compute_scores):
        labelled_batch, labels = select_labelled_rows(batch, label, label_values)
        scores = scores[batch.row_numbers.searchsorted(labelled_batch.row_numbers)]
        positive.append(scores[labels])
        negative.append(scores[~labels])
    return np.concatenate(positive), np.concatenate(negative)


def _evaluate_scores(model: TrainedModel, scores: ClassScores) -> Evaluation:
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
        estimate_auc(*scores) if has_both_classes else None,
        compute_metrics(*scores) if has_both_classes else None,
    )
