"""Alert thresholds: points of the ROC curve at fixed false-positive rates."""

import msgspec
import numpy as np
from numpy.typing import NDArray

# 1 in 100,000, 1 in 50,000, 1 in 20,000 and so on, up to 1 in 2.
RATE_DENOMINATORS = [step * 10**power for power in range(4, -1, -1) for step in (10, 5, 2)]
# The relative standard error of a threshold's rate is 1 / sqrt(false positives).
MIN_FALSE_POSITIVE_COUNT = 10


class Threshold(msgspec.Struct, frozen=True):
    """A row raises an alert if its score is above `score`."""

    false_positive_rate: float  # The held-out rate is at most this.
    score: float
    recall: float


def compute_thresholds(
    sorted_positive: NDArray[np.float32], sorted_negative: NDArray[np.float32]
) -> list[Threshold]:
    """Return the thresholds that the negative count supports, in order of increasing rate."""
    thresholds = []
    for denominator in RATE_DENOMINATORS:
        false_positive_count = len(sorted_negative) // denominator
        if false_positive_count >= MIN_FALSE_POSITIVE_COUNT:
            score = sorted_negative[-1 - false_positive_count]
            detected_count = len(sorted_positive) - sorted_positive.searchsorted(score, "right")
            recall = float(detected_count / len(sorted_positive))
            thresholds.append(Threshold(1 / denominator, float(score), recall))
    return thresholds
