"""Ranking metrics of held-out scores.

Every metric is exact, ties included, and is derived from each positive's rank among the sorted
negatives, so the cost is one sort per class.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.calibration import Calibration, fit_calibration
from fedauc.algorithms.thresholds import Threshold, compute_thresholds

PARTIAL_AUC_MAX_FALSE_POSITIVE_RATE = 0.01
HISTOGRAM_BIN_COUNT = 32


class Metrics(msgspec.Struct, frozen=True, kw_only=True):
    auc: float
    partial_auc: float  # The mean recall over false positive rates from 0 to 1%.
    average_precision: float
    recall_at_0_1_percent: float  # The best recall with a false positive rate of at most 0.1%.
    recall_at_1_percent: float
    score_range: tuple[float, float]  # The outer edges of both histograms' equal-width bins.
    positive_histogram: list[int]
    negative_histogram: list[int]
    # Versions that fedauc 0.1 committed have neither of these.
    thresholds: list[Threshold] = []
    calibration: Calibration | None = None


def compute_metrics(
    positive_scores: NDArray[np.float32],
    negative_scores: NDArray[np.float32],
    keeps_alert_threshold: bool = False,
) -> Metrics:
    """Return the metrics of finite scores. Each class must have at least one score."""
    positive, negative = np.sort(positive_scores), np.sort(negative_scores)
    negative_count = len(negative)
    lower_counts = np.searchsorted(negative, positive, side="left")
    false_positives = negative_count - lower_counts  # With each positive as the threshold.
    is_tied = negative[np.minimum(lower_counts, negative_count - 1)] == positive
    tie_counts = np.zeros(len(positive))
    tie_counts[is_tied] = (
        np.searchsorted(negative, positive[is_tied], side="right") - lower_counts[is_tied]
    )
    higher_counts = false_positives - tie_counts
    is_distinct = np.concatenate([[True], positive[1:] != positive[:-1]])
    true_positives = len(positive) - np.maximum.accumulate(np.arange(len(positive)) * is_distinct)

    def compute_mean_recall(max_false_positives: float) -> float:
        # A positive's recall rises linearly from 0 to 1 across the negatives that it ties with.
        width = np.maximum(max_false_positives - higher_counts, 0)
        ramp = np.minimum(width, tie_counts)
        area = width - ramp + ramp**2 / (2 * np.maximum(tie_counts, 1))
        return float(area.mean() / max_false_positives)

    low, high = float(min(positive[0], negative[0])), float(max(positive[-1], negative[-1]))
    inner_edges = np.linspace(low, high, HISTOGRAM_BIN_COUNT + 1)[1:-1].astype(np.float32)

    def count_bins(scores: NDArray[np.float32]) -> list[int]:
        counts = np.diff(np.searchsorted(scores, inner_edges), prepend=0, append=len(scores))
        return [int(count) for count in counts]

    return Metrics(
        auc=compute_mean_recall(negative_count),
        partial_auc=compute_mean_recall(PARTIAL_AUC_MAX_FALSE_POSITIVE_RATE * negative_count),
        average_precision=float(np.mean(true_positives / (true_positives + false_positives))),
        recall_at_0_1_percent=float(np.mean(false_positives * 1000 <= negative_count)),
        recall_at_1_percent=float(np.mean(false_positives * 100 <= negative_count)),
        score_range=(low, high),
        positive_histogram=count_bins(positive),
        negative_histogram=count_bins(negative),
        thresholds=compute_thresholds(positive, negative, keeps_alert_threshold),
        calibration=fit_calibration(positive, negative),
    )
