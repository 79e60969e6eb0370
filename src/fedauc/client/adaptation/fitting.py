"""Decides whether local trees improve the shared model, and fits the bank's thresholds.

Invariant: no row gives a threshold, a probability or a gain through trees that it has trained.
"""

from collections.abc import Collection
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedauc.algorithms.calibration import MIN_SEGMENT_ROW_COUNT
from fedauc.algorithms.comparison import compare_auc
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.thresholds import compute_thresholds
from fedauc.arguments import list_names
from fedauc.client.adaptation.boosting import train_trees
from fedauc.client.adaptation.tree_inputs import TreeInputs, add_private_features
from fedauc.client.model_file import Adaptation, AdaptationReport, ModelFileError, TrainedModel
from fedauc.client.scoring.dated_table import DatedTable, convert_day
from fedauc.client.scoring.expected_loss import ExpectedLoss
from fedauc.client.scoring.local_trees import import_extra
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.splitting.row_hashes import Mask

TRAINING_SHARE = 0.8  # Of the fraud rows, in whole days.
MIN_FRAUD_COUNT = 15  # And as many legitimate rows, in the training days and in the later ones.
MIN_STANDARD_ERRORS = 1.0


def adapt_model(
    model: TrainedModel,
    table: str | Path | pa.Table,
    allowed_modules: Collection[str] = (),
    *,
    label: str | None = None,
    csv: CsvSettings = UNDECLARED,
    time_column: str | None = None,
    private_columns: Collection[str] = (),
    ignored_columns: Collection[str] = (),
    amount_column: str | None = None,
    fraud_rate: float | None = None,
    thresholds_only: bool = False,
    may_fork: bool = False,
    notes: MemberNotes | None = None,
) -> TrainedModel:
    """The keywords are the options of `fedauc adapt`, and those of `evaluate_model`."""
    if model.adaptation:
        raise ModelFileError("the model is adapted already; adapt the shared model instead")
    if not thresholds_only:
        import_extra("lightgbm")
    arguments = allowed_modules, label, csv, time_column, amount_column, may_fork, notes
    dated = DatedTable(model, table, *arguments)
    spec, rows, trees = model.feature_spec, dated.rows, None
    is_used, _ = dated.select_new_rows(dated.all_rows)
    report = AdaptationReport(
        outcome="The shared score is kept, as requested.",
        time_column=dated.time_column,
        last_day=convert_day(dated.days.max()) if dated.time_column else None,
        fraud_rate=float(rows.labels.mean()) if fraud_rate is None else fraud_rate,
        amount_column=amount_column,
    )
    if not thresholds_only:
        named, ignored = list_names(private_columns), list_names(ignored_columns)
        joined_spec, reasons = add_private_features(dated, spec, named, ignored)
        is_training = _select_training_rows(dated)
        is_validation, validation_note = dated.select_new_rows(~is_training)
        counts = dated.count_rows(is_training), dated.count_rows(is_validation)
        report = replace(
            report,
            outcome="The shared score is kept, because local trees need "
            f"{MIN_FRAUD_COUNT} rows of each class both to train and to validate.",
            private_columns=joined_spec.column_names[len(spec.features) :],
            ignored_columns=reasons,
            last_training_day=convert_day(dated.days[is_training].max()),
            training_row_counts=counts[0],
            validation_row_counts=counts[1],
            validation_note=validation_note,
        )
        if np.min(counts) >= MIN_FRAUD_COUNT:
            inputs = TreeInputs(dated, joined_spec, len(spec.features))
            if not named:
                inputs.refuse_leaks()
            result = train_trees(dated, inputs, is_training, is_validation)
            adapted_rows = rows._replace(scores=result.scores)
            old, new = (item.select_scores(is_validation) for item in (rows, adapted_rows))
            days = rows.select_groups(is_validation, dated.days.astype(np.uint64))
            outcome = (
                "The shared score is kept, because local trees gain nothing on the later days."
            )
            if result.standard_errors > MIN_STANDARD_ERRORS:
                outcome = "Local trees improve the shared score on the later days."
                spec, rows, trees = joined_spec, adapted_rows, result.trees
                is_used, _ = dated.select_new_rows(np.isfinite(result.scores))
            report = replace(report, outcome=outcome, auc_gain=compare_auc(old, new, days))

    report = replace(report, threshold_row_counts=dated.count_rows(is_used))
    adaptation = Adaptation(report, len(model.feature_spec.features), model.metrics, trees)
    rows, is_used = rows.take_rows(np.flatnonzero(is_used)), is_used[is_used]
    metrics = compute_metrics(*rows.select_scores(is_used))
    if not trees and model.metrics:
        metrics = _complete_metrics(metrics, model.metrics)
    adapted = replace(model, feature_spec=spec, metrics=metrics, adaptation=adaptation)
    adapted.get_calibration().compute_log_odds(report.fraud_rate)  # It refuses an invalid rate.
    if rows.weights is not None:
        losses = ExpectedLoss(adapted, None).compute_losses(rows.scores, rows.weights)
        fraud, legitimate = map(np.sort, rows._replace(scores=losses).select_scores(is_used))
        adaptation = replace(adaptation, loss_thresholds=compute_thresholds(fraud, legitimate))
    return replace(adapted, adaptation=adaptation)


def _select_training_rows(table: DatedTable) -> Mask:
    if not table.time_column:
        raise DataError(
            "no column has the dates of several days, so no later day could validate the trees; "
            "name one with --time-column, or pass --thresholds-only",
            table.path,
        )
    day = np.quantile(table.days[table.rows.labels], TRAINING_SHARE, method="lower")
    return np.asarray(table.days < max(day, table.days.min() + 1))


def _complete_metrics(own: Metrics, shared: Metrics) -> Metrics:
    """Keep those of the shared model's figures for which the bank has too few rows."""
    lowest = own.thresholds[0] if own.thresholds else None
    rare = [
        replace(item, score=max(item.score, lowest.score)) if lowest else item
        for item in shared.thresholds
        if not lowest or item.false_positive_rate < lowest.false_positive_rate
    ]
    row_count = min(map(sum, (own.positive_histogram, own.negative_histogram)))
    calibration = shared.calibration if row_count < 2 * MIN_SEGMENT_ROW_COUNT else None
    return replace(
        own, thresholds=rare + own.thresholds, calibration=calibration or own.calibration
    )
