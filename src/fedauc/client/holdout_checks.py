"""Compares a job's held-out table with the one that the promoted model was measured on.

A comparison of two models is only as good as its table. The promoted model is a fixed baseline:
if its AUC or its alert rate differs much from what it recorded, the table has changed, whichever
column or label caused that. A fault prevents the promotion. See journal/promotion.md.
"""

import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.algorithms.comparison import ClassScores, estimate_auc
from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.thresholds import (
    ALERT_RATE,
    COMPARED_RATES,
    MAX_ALERT_RATE_FACTOR,
    MIN_KEPT_FALSE_POSITIVE_COUNT,
    Threshold,
    compute_recall,
    has_alert_threshold,
    is_recall_lost,
)
from fedauc.client.model_file import TrainedModel
from fedauc.data.column_statistics import (
    MIN_CONTINUOUS_DISTINCT_COUNT,
    MIN_STANDARD_ERRORS,
    ColumnStatistics,
    TableStatistics,
    decode_values,
    find_shifts,
)
from fedauc.data.inference import MIN_CATEGORY_ROWS, Column, count_inherited_categories
from fedauc.data.profiling import profile_table
from fedauc.data.row_hashes import hash_cells, map_column_names
from fedauc.data.rows import Holdout
from fedauc.data.spec import CategoricalFeature, FeatureSpec, NumericFeature, normalize_column_name
from fedauc.errors import FedaucError
from fedauc.protocol.data_report import DataFinding
from fedauc.rounds.quorum import CLASS_NAMES

INVERTED_LABELS, TRUNCATED = "inverted_labels", "truncated"
RECOMMENDED_REPORT_ROW_COUNTS = 1000, 100_000  # As in docs/runbook.md.
MAX_SIZE_FACTOR = 4.0
COPY_SAMPLE_SIZE = 10_000
MIN_SINGLE_ROW_SHARE = 0.1  # Of the distinct rows. Recurring payments leave more without a copy.
UNIQUE_SHARE = 0.98  # Of the distinct rows: a column with that many values tells them apart.
MIN_RECALL_STANDARD_ERRORS = 3.0  # Of a rise of the alert rate that costs recall.
MIN_LOST_QUANTILE_COUNT = 6  # Of 16: about a third of the earlier values.
MAX_CALENDAR_VALUE_COUNT = 366  # A shorter period lacks a range of such a column's values.
MIN_TRUNCATION_EFFECT = 0.05  # The change of the promoted model's alert rate at some threshold.
MAX_AUC_LOSS_SHARE = 0.25  # Of the recorded AUC's distance from 0.5.


def list_column_findings(
    model: TrainedModel, holdout: Holdout, ignored_columns: Sequence[str]
) -> list[DataFinding]:
    """`ignored_columns` is `features.ignore`.

    The table is profiled with the features of `model`, because the job's own features differ
    between a cold start, a warm start and a warm start of a module.
    """
    if (earlier := model.feature_spec.statistics) is None:
        return []
    current, findings = _profile_columns(model, holdout, ignored_columns), {}
    for (kind, key), shift in find_shifts(current, earlier).items():
        # A column of few values, such as the month, may have only new ones.
        has_many_values = current.columns[key].distinct_count >= MIN_CONTINUOUS_DISTINCT_COUNT
        findings[key] = DataFinding(
            kind=kind,
            column=key,
            text=f"column {key!r:.200}: {shift.description} that of version {model.version}",
            is_fault=shift.is_gross
            and (kind != "unknown_values" or (has_many_values and _has_rare_values(holdout, key))),
            direction=shift.direction,
        )
    reasons = {
        normalize_column_name(name): reason for name, reason in holdout.spec.ignored_columns.items()
    }
    for key in sorted(current.columns.keys() & earlier.columns.keys()):
        direction = _find_truncation(current.columns[key], earlier.columns[key])
        if direction and not (key in findings and findings[key].is_fault):
            text = (
                f"column {key!r:.200}: the {'lowest' if direction > 0 else 'highest'} third of its "
                f"values in the table of version {model.version} is absent, as after a filter"
            )
            findings[key] = DataFinding(
                kind=TRUNCATED, column=key, text=text, is_fault=True, direction=direction
            )
        # Such a column may also be constant in one table.
        is_fault = earlier.columns[key].distinct_count >= MIN_CONTINUOUS_DISTINCT_COUNT
        if is_fault and (count := current.columns[key].distinct_count) < 2:
            reasons[key] = "constant" if count else "no values"
        if reason := reasons.get(key):
            text = (
                f"column {key!r:.200} of version {model.version} is no longer usable: {reason:.200}"
            )
            is_fault |= key in findings and findings[key].is_fault
            findings[key] = DataFinding(kind="unusable", column=key, text=text, is_fault=is_fault)
    return list(findings.values())


def _find_truncation(current: ColumnStatistics, earlier: ColumnStatistics) -> int:
    """Return 1 if the low values are gone, -1 if the high ones are, and otherwise 0.

    A drift, as of a counter, also moves the other end of the range, and is no truncation.
    """
    if not all(
        item.magnitudes and item.quantiles and item.distinct_count > MAX_CALENDAR_VALUE_COUNT
        for item in (current, earlier)
    ):
        return 0
    for direction in 1, -1:
        new, old = (np.sort(direction * decode_values(c.quantiles)) for c in (current, earlier))
        if len(np.unique(old[old < new[0]])) >= MIN_LOST_QUANTILE_COUNT and new[-3] <= old[-1]:
            return direction
    return 0


def _has_rare_values(holdout: Holdout, column_key: str) -> bool:
    """Return whether most rows have a value that is too rare for a weight, as identifiers do."""
    name = map_column_names(holdout.batches[0])[column_key]
    counts = count_inherited_categories(Column(holdout.batches, name), is_declared=True)
    return 2 * sum(count for count in counts.values() if count < MIN_CATEGORY_ROWS) > counts.total()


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
    return profile_table(holdout.batches, FeatureSpec(tuple(features)))


def list_score_findings(model: TrainedModel, scores: ClassScores) -> list[DataFinding]:
    """`scores` are those that `model` gives the job's report rows."""
    assert model.metrics is not None
    arguments = scores, model.metrics, model.version
    results = [*_check_auc(*arguments), *_check_size(*arguments), *_check_alert_rates(*arguments)]
    return [DataFinding(kind=kind, text=text, is_fault=True) for kind, text in results]


def classify_truncations(
    findings: list[DataFinding], model: TrainedModel, scores: ClassScores
) -> list[DataFinding]:
    """A truncation is no fault unless the distribution of the legitimate `scores` has changed too.

    A sliding window also truncates a periodic column, such as a month's running total.
    """
    assert model.metrics is not None
    changes = [
        abs(_measure_alert_rate(scores[1], threshold) - threshold.false_positive_rate)
        for threshold in model.metrics.thresholds
    ]
    is_fault = max(changes, default=1) >= MIN_TRUNCATION_EFFECT
    return [replace(f, is_fault=is_fault) if f.kind == TRUNCATED else f for f in findings]


def list_copy_findings(holdout: Holdout) -> list[DataFinding]:
    """Detect repeated rows, as after a faulty join. This check needs no promoted model.

    Rows of a few coarse columns are equal by chance. But if two columns each tell many distinct
    rows apart, and the rows still repeat, they are copies.
    """
    rows = np.flatnonzero(~holdout.labels)
    # Copies have one hash, so this sample has all copies of a row, however far apart they are.
    order = np.argsort(holdout.row_hashes[rows].astype(np.uint32), kind="stable")
    samples = rows[:COPY_SAMPLE_SIZE], np.sort(rows[order[:COPY_SAMPLE_SIZE]])
    return _find_copies(holdout, samples[0], _has_few_distinct_rows) or _find_copies(
        holdout, samples[1], _has_few_single_rows
    )


def _has_few_distinct_rows(copy_counts: NDArray[np.intp]) -> bool:
    return bool(copy_counts.mean() > MAX_SIZE_FACTOR)


def _has_few_single_rows(copy_counts: NDArray[np.intp]) -> bool:
    return bool((copy_counts == 1).mean() < MIN_SINGLE_ROW_SHARE)


def _find_copies(
    holdout: Holdout, indexes: NDArray[np.intp], has_copies: Callable[[NDArray[np.intp]], bool]
) -> list[DataFinding]:
    """`has_copies` receives the count of each distinct row at `indexes`."""
    batches, distinct_counts = list(holdout.take_rows(indexes)), {}
    row_hashes = np.zeros(len(indexes), np.uint64)
    for name in holdout.spec.column_names:
        cell_hashes = np.concatenate([hash_cells(batch, name) for batch in batches])
        row_hashes += cell_hashes
        if not has_copies(copy_counts := np.unique_counts(row_hashes).counts):
            return []
        distinct_counts[normalize_column_name(name)] = len(np.unique(cell_hashes))
    min_count = max(UNIQUE_SHARE * len(copy_counts), MIN_CONTINUOUS_DISTINCT_COUNT)
    columns = [name for name, count in distinct_counts.items() if count >= min_count]
    if len(columns) < 2:
        return []
    text = f"only {len(copy_counts):,} of {len(indexes):,} legitimate rows are distinct"
    return [DataFinding(kind="copies", column=columns[0], text=text, is_fault=True)]


def refuse_inverted_labels(source: str, findings: list[DataFinding]) -> None:
    """Such a job does not even start, because its screening would exclude honest members."""
    for finding in findings:
        if finding.kind == INVERTED_LABELS:
            raise FedaucError(
                f"{source}: {finding.text}; if the table is right, submit with `promote = false`, "
                "and then run `fedauc promote`"
            )


def _check_auc(scores: ClassScores, recorded: Metrics, version: int) -> Iterator[tuple[str, str]]:
    auc = estimate_auc(*scores)
    text = f"version {version} has AUC {auc.value:.3f} on it, but recorded {recorded.auc:.3f}"
    if auc.high < recorded.auc - MAX_AUC_LOSS_SHARE * abs(recorded.auc - 0.5):
        if auc.high < 0.5 < recorded.auc:
            yield INVERTED_LABELS, f"{text}, so its labels seem inverted"
        else:
            yield "auc", f"{text}, so its labels or columns have changed"


def _check_size(scores: ClassScores, recorded: Metrics, version: int) -> Iterator[tuple[str, str]]:
    histograms = recorded.positive_histogram, recorded.negative_histogram
    required_counts = 0, MIN_KEPT_FALSE_POSITIVE_COUNT / ALERT_RATE
    for index, name in enumerate(CLASS_NAMES):
        count, earlier_count = len(scores[index]), sum(histograms[index])
        text = (
            f"it has {count:,} {name} report rows, against {earlier_count:,} for version {version}"
        )
        if count < required_counts[index] and has_alert_threshold(recorded.thresholds):
            yield "size", f"{text}, so it gives no threshold for {ALERT_RATE:.1%} false positives"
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
