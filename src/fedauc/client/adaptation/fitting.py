"""Decides whether local trees improve the shared model, and fits the bank's thresholds.

Invariant: no row gives a threshold, a probability or a gain through trees that it has trained.
"""

from collections.abc import Collection
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedauc.algorithms.calibration import MIN_SEGMENT_ROW_COUNT, compute_prior_log_odds
from fedauc.algorithms.comparison import compare_auc
from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.algorithms.thresholds import compute_thresholds
from fedauc.arguments import list_names
from fedauc.client.adaptation.boosting import TreeResult, train_trees
from fedauc.client.adaptation.tree_inputs import TreeInputs, add_private_features
from fedauc.client.model_file import Adaptation, AdaptationReport, ModelFileError, TrainedModel
from fedauc.client.scoring.dated_table import DatedTable, convert_day
from fedauc.client.scoring.expected_loss import MISSING_RATE_REASON, ExpectedLoss
from fedauc.client.scoring.local_trees import import_extra
from fedauc.client.scoring.member_notes import MemberNotes
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec

TRAINING_SHARE = 0.8  # Of the fraud rows, in whole days.
MIN_ROW_COUNT = 15
MIN_STANDARD_ERRORS = 1.0  # Of the gain in log loss.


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
    if amount_column and fraud_rate is None:  # The table's share may be that of a sample.
        raise DataError(MISSING_RATE_REASON)
    if fraud_rate is not None:
        compute_prior_log_odds(fraud_rate)  # It refuses an invalid rate.
    if not thresholds_only:
        import_extra("lightgbm")
    arguments = allowed_modules, label, csv, time_column, amount_column, may_fork, notes
    dated = DatedTable(model, table, *arguments)
    if (amounts := dated.rows.weights) is not None and not np.median(amounts):
        raise DataError("most amounts are missing, 0 or negative", dated.path, column=amount_column)
    report = AdaptationReport(
        outcome="The shared score is kept, as requested.",
        time_column=dated.time_column,
        last_day=convert_day(dated.days.max()) if dated.time_column else None,
        fraud_rate=fraud_rate,
        amount_column=amount_column,
    )
    spec, result = model.feature_spec, None
    if not thresholds_only:
        columns = list_names(private_columns), list_names(ignored_columns)
        spec, result, report = _validate_trees(dated, spec, report, *columns)

    rows = dated.rows._replace(scores=result.scores) if result else dated.rows
    is_used, _ = dated.select_new_rows(~np.isnan(rows.scores))
    report = replace(report, threshold_row_counts=dated.count_rows(is_used))
    metrics, trees = compute_metrics(*rows.select_scores(is_used)), result.trees if result else None
    if not trees and model.metrics:
        metrics = _complete_metrics(metrics, model.metrics)
    adaptation = Adaptation(report, len(model.feature_spec.features), model.metrics, trees)
    adapted = replace(model, feature_spec=spec, metrics=metrics, adaptation=adaptation)
    if rows.weights is None or not amount_column:
        return adapted
    loss, labels = ExpectedLoss(adapted, amount_column, None), rows.labels[is_used]
    losses = loss.compute_losses(rows.scores[is_used], rows.weights[is_used])
    thresholds = compute_thresholds(np.sort(losses[labels]), np.sort(losses[~labels]))
    return replace(adapted, adaptation=replace(adaptation, loss_thresholds=thresholds))


def _validate_trees(
    table: DatedTable,
    spec: FeatureSpec,
    report: AdaptationReport,
    named: list[str],
    ignored: list[str],
) -> tuple[FeatureSpec, TreeResult | None, AdaptationReport]:
    """Return `spec` and no result unless the trees gain on the later days."""
    if not table.time_column:
        raise DataError(
            "no column has the dates of several days, so no later day could validate the trees; "
            "name one with --time-column, or pass --thresholds-only",
            table.path,
        )
    rows, (joined_spec, reasons) = table.rows, add_private_features(table, spec, named, ignored)
    day = np.quantile(table.days[rows.labels], TRAINING_SHARE, method="lower")
    is_training = table.days < max(day, table.days.min() + 1)
    is_validation, note = table.select_new_rows(~is_training)
    report = replace(
        report,
        outcome=f"The shared score is kept, because trees need {MIN_ROW_COUNT} rows of each class "
        "both to train and to validate.",
        private_columns=joined_spec.column_names[len(spec.features) :],
        ignored_columns=reasons,
        last_training_day=convert_day(table.days[is_training].max()),
        training_row_counts=table.count_rows(is_training),
        validation_row_counts=table.count_rows(is_validation),
        validation_note=note,
    )
    if min(report.training_row_counts + report.validation_row_counts) < MIN_ROW_COUNT:
        return spec, None, report
    inputs = TreeInputs(table, joined_spec, len(spec.features))
    if not inputs.names:
        return (
            spec,
            None,
            replace(report, outcome="The shared score is kept: no column adds to it."),
        )
    if not named:
        inputs.refuse_leaks()
    result = train_trees(table, inputs, is_training, is_validation)
    old, new = (x.select_scores(is_validation) for x in (rows, rows._replace(scores=result.scores)))
    gain = compare_auc(old, new, rows.select_groups(is_validation, table.days.astype(np.uint64)))
    if result.standard_errors > MIN_STANDARD_ERRORS and gain.value > 0:
        outcome = "Local trees improve the shared score on the later days."
        return joined_spec, result, replace(report, outcome=outcome, auc_gain=gain)
    outcome = "The shared score is kept, because trees have no clear gain on the later days."
    return spec, None, replace(report, outcome=outcome, auc_gain=gain)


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
