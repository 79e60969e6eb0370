"""Alert thresholds: points of the ROC curve at fixed false-positive rates."""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

# 1 in 100,000, 1 in 50,000, 1 in 20,000 and so on, up to 1 in 2.
RATE_DENOMINATORS = [step * 10**power for power in range(4, -1, -1) for step in (10, 5, 2)]
MAX_FALSE_POSITIVE_RATE = 1 / RATE_DENOMINATORS[-1]
# The relative standard error of a threshold's rate is 1 / sqrt(false positives).
MIN_FALSE_POSITIVE_COUNT = 10
# For ALERT_RATE, if the promoted model has that threshold: the split varies around any one limit.
MIN_KEPT_FALSE_POSITIVE_COUNT = 8
MAX_MARGIN = 1e-3  # Between a threshold and the highest held-out score that raises no alert.
ALERT_RATE = 0.001  # The false-positive rate that banks work at.
COMPARED_RATES = ALERT_RATE, 0.01  # A promotion compares the recall at these.
MAX_ALERT_RATE_FACTOR = 3.0
MIN_RECALL_SHARE = 2 / 3


class Threshold(msgspec.Struct, frozen=True):
    """A row raises an alert if its score is above `score`."""

    false_positive_rate: float  # The held-out rate is at most this.
    score: float
    recall: float


def compute_thresholds(
    sorted_positive: NDArray[np.float32],
    sorted_negative: NDArray[np.float32],
    keeps_alert_threshold: bool = False,
) -> list[Threshold]:
    """Return the thresholds that the negative count supports, in order of increasing rate."""
    thresholds = []
    for denominator in RATE_DENOMINATORS:
        false_positive_count = len(sorted_negative) // denominator
        is_kept = keeps_alert_threshold and 1 / denominator == ALERT_RATE
        min_count = MIN_KEPT_FALSE_POSITIVE_COUNT if is_kept else MIN_FALSE_POSITIVE_COUNT
        if false_positive_count >= min_count:
            score = sorted_negative[-1 - false_positive_count]
            detected_count = len(sorted_positive) - sorted_positive.searchsorted(score, "right")
            recall = float(detected_count / len(sorted_positive))
            midpoint = _find_midpoint(score, sorted_positive, sorted_negative)
            thresholds.append(Threshold(1 / denominator, midpoint, recall))
    return thresholds


def has_alert_threshold(thresholds: list[Threshold]) -> bool:
    return any(threshold.false_positive_rate == ALERT_RATE for threshold in thresholds)


def list_compared_rates(negative_count: int) -> tuple[float, ...]:
    """Return the `COMPARED_RATES` for which `negative_count` rows have enough false positives."""
    min_count = MIN_KEPT_FALSE_POSITIVE_COUNT
    return tuple(rate for rate in COMPARED_RATES if int(rate * negative_count) >= min_count)


def compute_recall(
    positive: NDArray[np.float32], negative: NDArray[np.float32], false_positive_count: int
) -> float:
    """Return the best recall with at most `false_positive_count` false positives."""
    index = -1 - false_positive_count
    return float((positive > np.partition(negative, index)[index]).mean())


def is_recall_lost(earlier: float, current: float, positive_count: int) -> bool:
    """Return whether the recall fell by a third, and by three standard errors."""
    standard_error = math.sqrt((earlier + current) / positive_count)
    return current < min(MIN_RECALL_SHARE * earlier, earlier - 3 * standard_error)


def _find_midpoint(score: np.float32, *sorted_classes: NDArray[np.float32]) -> float:
    """Go halfway to the next score, so that rounding does not alert on all rows that tie."""
    next_score = float(score) + 2 * MAX_MARGIN
    for scores in sorted_classes:
        next_score = min([next_score, *scores[scores.searchsorted(score, "right") :][:1].tolist()])
    midpoint = float(np.float32((float(score) + next_score) / 2))
    return midpoint if midpoint < next_score else float(score)
