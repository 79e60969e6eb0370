"""Compares a job's held-out table with the one that the promoted model was measured on.

A comparison of two models is only as good as its table. The promoted model is a fixed baseline:
if its AUC or its alert rate differs much from what it recorded, the table has changed, whichever
column or label caused that. That prevents the promotion. A column's shift only names a possible
cause. See journal/decisions/five-promotion-rules.md.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.comparison import ClassScores, Estimate, estimate_auc
from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.thresholds import (
    COMPARED_RATES,
    MAX_ALERT_RATE_FACTOR,
    Threshold,
    compute_recall,
    is_recall_lost,
    list_compared_rates,
)
from fedauc.client.model_file import TrainedModel
from fedauc.data.encoding.rows import Holdout
from fedauc.data.errors import DataError
from fedauc.data.features.column_statistics import (
    MIN_CONTINUOUS_DISTINCT_COUNT,
    MIN_STANDARD_ERRORS,
    TableStatistics,
    find_shifts,
)
from fedauc.data.features.spec import (
    TEMPORARY_REASONS,
    CategoricalFeature,
    FeatureSpec,
    NumericFeature,
    normalize_column_name,
)
from fedauc.data.fitting.inference import Column, UnusableColumnError, infer_column
from fedauc.data.fitting.profiling import PROFILE_ROW_COUNT, profile_columns
from fedauc.data.splitting.row_hashes import Mask, map_column_names, sum_cell_hashes
from fedauc.errors import FedaucError
from fedauc.protocol.data_report import DataFinding
from fedauc.rounds.policy.quorum import CLASS_NAMES

INVERTED_LABELS = "inverted_labels"
RECOMMENDED_REPORT_ROW_COUNTS = 1000, 100_000  # As in docs/operators/runbook.md.
MAX_SIZE_FACTOR = 4.0
# Two columns with this many values in a profile tell the rows of a table apart.
MIN_FINE_VALUE_COUNT, MAX_HASHED_COLUMN_COUNT = 0.9 * PROFILE_ROW_COUNT, 4
MIN_RECALL_STANDARD_ERRORS = 3.0  # Of a rise of the alert rate that costs recall.
MAX_AUC_LOSS_SHARE = 0.25  # Of the recorded AUC's distance from 0.5.
MIN_AUC_STANDARD_ERRORS = 3.0  # Of that loss. It matters only for a weak model on a small table.


def list_column_findings(
    model: TrainedModel, holdout: Holdout, ignored_columns: Sequence[str]
) -> list[DataFinding]:
    """`ignored_columns` is `features.ignore`.

    The table is profiled with the features of `model`, because the job's own features differ
    between a cold start, a warm start and a warm start of a module.
    """
    if (earlier := model.feature_spec.statistics) is None:
        return []
    shifts = find_shifts(current := _profile_columns(model, holdout, ignored_columns), earlier)
    findings = {
        key: DataFinding(
            kind=kind,
            column=key,
            text=f"column {key!r:.200}: {shift.description} that of version {model.version}",
            direction=shift.direction,
            is_gross=shift.is_gross,
        )
        for (kind, key), shift in shifts.items()
    }
    # Members do not read a column that a cold start has lost, so they cannot contradict the table.
    reasons = {normalize_column_name(n): text for n, text in holdout.spec.ignored_columns.items()}
    for key in sorted(current.columns.keys() & earlier.columns.keys()):
        reason = reasons.get(key, "")
        if not reason and (key in findings or current.columns[key].distinct_count < 2):
            reason = _find_unusable_reason(holdout, key)
            # An unchanged sparse column also has under 2 sampled values. Its type is still valid.
            reason = reason if key in findings or reason in TEMPORARY_REASONS else ""
        if reason:
            text = f"column {key!r:.200} of version {model.version} is no longer usable"
            # A column of few values, such as the month, may be constant in one table. One that
            # the earlier table had lost too was accepted with that table's model.
            min_count = MIN_CONTINUOUS_DISTINCT_COUNT if reason == "constant" else 1
            is_fault = earlier.columns[key].distinct_count >= min_count
            is_fault |= key in findings and findings[key].is_gross
            findings[key] = DataFinding(
                kind="unusable", column=key, text=f"{text}: {reason:.200}", is_fault=is_fault
            )
    return list(findings.values())


def _find_unusable_reason(holdout: Holdout, column_key: str) -> str:
    """Return why a cold start would lose the column. A warm start gets the same verdict."""
    try:
        values = infer_column(
            Column(holdout.batches, map_column_names(holdout.batches[0])[column_key])
        )
    except UnusableColumnError as error:
        return str(error)
    except DataError:  # The job has declared the column's type.
        return ""
    if isinstance(values, Counter) or len(distinct := np.unique(values)) > 1:
        return ""
    return "no values" if np.isnan(distinct[0]) else "constant"


def _profile_columns(
    model: TrainedModel, holdout: Holdout, ignored_columns: Sequence[str]
) -> TableStatistics:
    ignored_keys = set(map(normalize_column_name, ignored_columns))
    job_features = {normalize_column_name(item.column): item for item in holdout.spec.features}
    features = []
    for feature in model.feature_spec.features:
        if (key := normalize_column_name(feature.column)) not in ignored_keys:
            is_text = isinstance(job_features.get(key), CategoricalFeature)
            has_become_text = is_text and isinstance(feature, NumericFeature)
            features.append(
                CategoricalFeature(feature.column, ("",)) if has_become_text else feature
            )
    if not features:
        return TableStatistics(0, {})
    return profile_columns(holdout.batches, FeatureSpec(tuple(features)))


def list_score_findings(
    model: TrainedModel, holdout: Holdout, scores: ClassScores
) -> list[DataFinding]:
    """`scores` are those that `model` gives the job's report rows, or NaN if one is left out."""
    assert model.metrics is not None
    positive, negative = (item[~np.isnan(item)] for item in scores)
    counts = _count_distinct_rows(model, holdout, (len(positive), len(negative)))
    results = [
        # A wrong day would widen an interval of whole days until it covers the loss.
        *_check_auc(estimate_auc(positive, negative), model.metrics, model.version),
        *_check_size(counts, model.metrics, model.version),
        *_check_alert_rates((positive, negative), model.metrics, model.version),
    ]
    return [DataFinding(kind=kind, text=text, is_fault=True) for kind, text in results]


def is_comparison_possible(
    model: TrainedModel, holdout: Holdout, is_report: Mask, is_compared: Mask
) -> bool:
    """Return whether the compared rows have the size of rule 1, and every recall of rule 2."""
    assert model.metrics is not None
    labels = holdout.labels
    counts = int((is_compared & labels).sum()), int((is_compared & ~labels).sum())
    legitimate_counts = counts[1], int((is_report & ~labels).sum())
    if len(set(map(list_compared_rates, legitimate_counts))) > 1:
        return False
    distinct_counts = _count_distinct_rows(model, holdout, counts)
    return not any(_check_size(distinct_counts, model.metrics, model.version))


def _count_distinct_rows(
    model: TrainedModel, holdout: Holdout, row_counts: tuple[int, int]
) -> list[int]:
    shares = _measure_distinct_shares(model, holdout)
    return [round(share * count) for share, count in zip(shares, row_counts, strict=True)]


def _measure_distinct_shares(model: TrainedModel, holdout: Holdout) -> list[float]:
    """Return each class's share of distinct rows. Rows of only coarse columns all count."""
    earlier, names = model.feature_spec.statistics, map_column_names(holdout.batches[0])
    columns = [
        names[key]
        for key, column in (earlier.columns.items() if earlier else ())
        if column.distinct_count >= MIN_FINE_VALUE_COUNT and key in names
    ]
    if len(columns) < 2:
        return [1.0, 1.0]
    hashes = np.concatenate(
        [sum_cell_hashes(batch, columns[:MAX_HASHED_COLUMN_COUNT]) for batch in holdout.batches]
    )
    classes = hashes[holdout.labels], hashes[~holdout.labels]
    return [len(np.unique_counts(item).counts) / len(item) for item in classes]


def refuse_inverted_labels(source: str, findings: list[DataFinding]) -> None:
    """Such a job does not even start, because its screening would exclude honest members."""
    for finding in findings:
        if finding.kind == INVERTED_LABELS:
            raise FedaucError(
                f"{source}: {finding.text}; if the table is right, submit with `promote = false`, "
                "and then run `fedauc promote`"
            )


def _check_auc(auc: Estimate, recorded: Metrics, version: int) -> Iterator[tuple[str, str]]:
    text = f"version {version} has AUC {auc.value:.3f} on it, but recorded {recorded.auc:.3f}"
    max_loss = MAX_AUC_LOSS_SHARE * abs(recorded.auc - 0.5)
    if recorded.auc - auc.value > max(max_loss, MIN_AUC_STANDARD_ERRORS * auc.standard_error):
        if auc.high < 0.5 < recorded.auc:
            yield INVERTED_LABELS, f"{text}, so its labels seem inverted"
        else:
            yield "auc", f"{text}, so its labels or columns have changed"


def _check_size(counts: list[int], recorded: Metrics, version: int) -> Iterator[tuple[str, str]]:
    histograms = recorded.positive_histogram, recorded.negative_histogram
    rates = {threshold.false_positive_rate for threshold in recorded.thresholds}
    lost_rates = rates.intersection(COMPARED_RATES).difference(list_compared_rates(counts[1]))
    for index, name in enumerate(CLASS_NAMES):
        count, earlier_count = counts[index], sum(histograms[index])
        text = (
            f"it has {count:,} distinct {name} report rows, "
            f"against {earlier_count:,} for version {version}"
        )
        if index and lost_rates:
            rate = 100 * min(lost_rates)
            yield "size", f"{text}, so it gives no threshold for {rate:g}% false positives"
        elif count < min(earlier_count / MAX_SIZE_FACTOR, RECOMMENDED_REPORT_ROW_COUNTS[index]):
            yield "size", text


def _measure_alert_rate(negative: NDArray[np.float32], threshold: Threshold) -> float:
    rate = float((negative > threshold.score).mean())
    # Rows that tie just below the threshold raised no alert in the earlier table either.
    if (below := negative[negative <= threshold.score]).size:
        tied_rate = float((negative >= below.max()).mean())
        rate = max(rate, min(tied_rate, threshold.false_positive_rate))
    return rate


def _check_alert_rates(
    scores: ClassScores, recorded: Metrics, version: int
) -> Iterator[tuple[str, str]]:
    (positive, negative), earlier_count = scores, sum(recorded.negative_histogram)
    # The square root of a Poisson count has a variance of about 1/4.
    standard_error = math.sqrt(1 / len(negative) + 1 / earlier_count) / 2
    for threshold in recorded.thresholds:
        rate = _measure_alert_rate(negative, threshold)
        low, high = sorted((rate, threshold.false_positive_rate))
        error_count = (math.sqrt(high) - math.sqrt(low)) / standard_error
        text = (
            f"version {version} alerts on {rate:.2%} of its legitimate rows at the threshold "
            f"for {100 * threshold.false_positive_rate:g}%"
        )
        if high >= MAX_ALERT_RATE_FACTOR * low and error_count >= MIN_STANDARD_ERRORS:
            yield "alert_rate", text
            return
        # Unreported fraud raises the rate, so the thresholds from this table would be too strict.
        if rate > low and low in COMPARED_RATES and error_count >= MIN_RECALL_STANDARD_ERRORS:
            recall = float((positive > threshold.score).mean())
            new_recall = compute_recall(positive, negative, int(low * len(negative)))
            if is_recall_lost(recall, new_recall, len(positive)):
                loss = f"would lower its recall from {recall:.3f} to {new_recall:.3f}"
                yield "alert_rate", f"{text}; a threshold from this table {loss}"
                return
