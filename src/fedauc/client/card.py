"""The figures of a model card: what a bank's validator needs to sign off a model.

Invariant: a figure that scikit-learn also has equals its result for the same rows.
"""

from collections.abc import Collection, Iterator
from datetime import date
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from fedauc.algorithms.comparison import Estimate, compare_auc, estimate_auc, estimate_share
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.thresholds import ALERT_RATE, Threshold
from fedauc.client.model_file import AdaptationReport, TrainedModel
from fedauc.client.scoring.dated_table import DatedTable, convert_day
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.client.scoring.scorer import list_input_ranges
from fedauc.data.batches.batch import Batch
from fedauc.data.batches.selection import select_features
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.encoding.days import MISSING_DAY
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.data.splitting.row_hashes import Hashes, Mask
from fedauc.protocol.stored_model import Lineage

LEVELS = np.linspace(0, 1, 11)  # Of the calibration's bins, and of a column's steps.
MAX_SAMPLE_SIZES = 4000, 12_000  # Of fraud and legitimate rows, for the columns' figures.
MIN_SCORE_CHANGE = 1e-5  # A smaller one may be rounding.


class Outcome(msgspec.Struct, frozen=True):
    """The alerts above `score`. A share is None if its class has no rows."""

    stated_false_positive_rate: float
    score: float
    recall: Estimate | None
    false_positive_rate: Estimate | None


class CalibrationBin(msgspec.Struct, frozen=True):
    row_count: int
    probability: float  # The mean of the predicted ones.
    fraud_share: Estimate | None


class ColumnFigures(msgspec.Struct, frozen=True):
    """The last three describe a number's step to its next decile, and are None for a category."""

    name: str
    importance: Estimate  # How far the AUC falls when the column is shuffled.
    mean_change: float | None = None  # Of the score. Its sign is the column's direction.
    violation_share: Estimate | None = None  # Of the rows, whose score moves the other way.
    cleared_alert_share: Estimate | None = None


class ModelCard(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    job_name: str
    lineage: Lineage | None
    held_out_auc: float | None  # Of the shared model.
    privacy: list[str]
    adaptation: AdaptationReport | None
    table: str
    row_counts: tuple[int, int]  # Fraud, legitimate.
    notes: list[str]
    auc: Estimate
    average_precision: Estimate
    roc: list[Outcome]  # At thresholds that are fitted to these rows.
    thresholds: list[Outcome]  # At the model's own.
    days: dict[date, Outcome]  # At the model's threshold for `ALERT_RATE`, or the next one.
    calibration: dict[str, list[CalibrationBin]]  # By the strategy of `calibration_curve`.
    columns: list[ColumnFigures]  # The most important comes first.


def create_model_card(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    csv: CsvSettings = UNDECLARED,
    time_column: str | None = None,
    may_fork: bool = False,
    notes: MemberNotes | None = None,
) -> ModelCard:
    """The keywords are the options of `fedauc model card`, and those of `evaluate_model`."""
    dated = DatedTable(
        model, table, allowed_modules, label, csv, time_column, None, may_fork, notes
    )
    is_kept, note = dated.select_new_rows(dated.all_rows)
    rows, days, texts = dated.rows.take_rows(np.flatnonzero(is_kept)), dated.days[is_kept], [note]
    report, all_rows = model.adaptation.report if model.adaptation else None, is_kept[is_kept]
    if report and report.last_day and convert_day(days.min()) <= report.last_day:
        texts.append(f"The adaptation may have trained on the rows up to {report.last_day}.")
    class_scores, groups = rows.select_scores(all_rows), rows.group_ids
    metrics, own = compute_metrics(*class_scores), model.metrics.thresholds if model.metrics else []
    alert = next(
        (x for x in own or metrics.thresholds if x.false_positive_rate >= ALERT_RATE), None
    )

    def measure_alerts(item: Threshold, mask: Mask, groups: Hashes | None) -> Outcome:
        recall, rate = (
            estimate_share(rows.scores[x] > item.score, None if groups is None else groups[x])
            for x in (mask & rows.labels, mask & ~rows.labels)
        )
        return Outcome(item.false_positive_rate, item.score, recall, rate)

    # It is a mean of one precision per fraud row, and so gets the interval of such a share.
    precision = estimate_share(np.full(len(class_scores[0]), metrics.average_precision))
    shared_metrics = model.get_shared_model().metrics
    assert precision
    return ModelCard(
        version=model.version,
        job_name=model.job_name,
        lineage=model.lineage,
        held_out_auc=shared_metrics.auc if shared_metrics else None,
        privacy=list(_describe_privacy(model)),
        adaptation=report,
        table=dated.path,
        row_counts=dated.count_rows(is_kept),
        notes=texts,
        auc=estimate_auc(*class_scores, rows.select_groups(all_rows, groups)),
        average_precision=precision,
        roc=[measure_alerts(item, all_rows, groups) for item in metrics.thresholds],
        thresholds=[measure_alerts(item, all_rows, groups) for item in own],
        days={
            convert_day(day): measure_alerts(alert, days == day, None)
            for day in np.unique(days[days != MISSING_DAY])
            if alert
        },
        calibration=dict(_measure_calibration(model, rows.scores, rows.labels)),
        columns=_measure_columns(
            model.feature_spec, dated, is_kept, alert.score if alert else np.inf
        ),
    )


def _describe_privacy(model: TrainedModel) -> Iterator[str]:
    yield "No member has sent a row. The replicas hold the operator's held-out table."
    if not (lineage := model.lineage):
        yield "This file does not record how the members' updates were protected."
    elif lineage.is_masked:
        yield "Updates were masked: a replica that follows the protocol learns only their sums."
    else:
        yield "Updates were not hidden: one replica could read them, and compute rows from them."
    if lineage and lineage.sum_noise is not None:
        yield f"The noise in sums of few rows had the setting sum_noise = {lineage.sum_noise:g}."
    yield "Neither the sums nor the model are differentially private, so no epsilon is stated."
    yield "The weight of a rare value, such as a merchant, can show that it has had fraud."
    if model.adaptation:
        yield "The adaptation sent nothing, and has no noise. Protect this model like your rows."


def _measure_calibration(
    model: TrainedModel, scores: FloatArray, labels: Mask
) -> Iterator[tuple[str, list[CalibrationBin]]]:
    """The probabilities are those for the table's own share of fraud."""
    if model.metrics and (calibration := model.metrics.calibration):
        values = calibration.compute_probabilities(scores, float(labels.mean())).astype(np.float64)
        for strategy, edges in (
            ("quantile", np.percentile(values, 100 * LEVELS)),
            ("uniform", LEVELS),
        ):
            indexes = edges[1:-1].searchsorted(values)
            masks = (indexes == index for index in np.unique(indexes))
            yield (
                strategy,
                [
                    CalibrationBin(int(x.sum()), float(values[x].mean()), estimate_share(labels[x]))
                    for x in masks
                ],
            )


def _measure_columns(
    spec: FeatureSpec, table: DatedTable, is_kept: Mask, threshold: float
) -> list[ColumnFigures]:
    is_sampled, generator = np.zeros_like(is_kept), np.random.default_rng(0)
    for mask, size in zip((table.rows.labels, ~table.rows.labels), MAX_SAMPLE_SIZES, strict=True):
        is_sampled[generator.permutation(np.flatnonzero(is_kept & mask))[:size]] = True
    batches = list(table.read_batches(select_features(spec, [table.label]), is_sampled))
    inputs = np.vstack(list(map(table.scorer.encoder.encode_batch, batches)))
    scores, labels = table.rows.scores[is_sampled], table.rows.labels[is_sampled]
    # The order of `permutation_importance` with `random_state=0`.
    order = np.random.RandomState(np.random.RandomState(0).randint(2**31)).permutation(len(labels))

    def measure_column(index: int) -> ColumnFigures:
        feature, block, changed = spec.features[index], blocks[index], inputs.copy("K")
        changed[:, block] = inputs[order, block]
        shuffled = table.scorer.compute_scores(changed)
        fall = compare_auc((shuffled[labels], shuffled[~labels]), (scores[labels], scores[~labels]))
        if not isinstance(feature, NumericFeature):
            return ColumnFigures(feature.column, fall)
        numbers = np.concatenate([batch.read_numbers(feature.column) for batch in batches])
        finite = np.sort(numbers[np.isfinite(numbers)])
        deciles = finite[(LEVELS * (len(finite) - 1)).astype(np.intp)] if len(finite) else finite
        if not len(rows := np.flatnonzero(numbers < deciles.max(initial=-np.inf))):
            return ColumnFigures(feature.column, fall)
        cells = pa.record_batch(
            {feature.column: deciles[deciles.searchsorted(numbers[rows], "right")]}
        )
        changed = inputs[rows]
        changed[:, block] = Encoder(FeatureSpec((feature,))).encode_batch(Batch("", cells, rows))
        raised = table.scorer.compute_scores(changed)
        changes = raised - scores[rows]
        is_violation = np.sign(changes.mean()) * changes < -MIN_SCORE_CHANGE
        is_cleared = raised[scores[rows] > threshold] <= threshold
        shares = estimate_share(is_violation), estimate_share(is_cleared)
        return ColumnFigures(feature.column, fall, float(changes.mean()), *shares)

    blocks = list_input_ranges(spec)
    pairs = table.scorer.map_items(measure_column, range(len(blocks)))
    return sorted((item for _, item in pairs), key=lambda item: -item.importance.value)
