"""Fraud rows of days whose labels are still arriving count more than others.

Invariant: no row's term in a sum exceeds that of an unweighted row, and none is repeated. Weights
only lower the other rows' terms, or their chance to be in a batch. A round's *weight ratio* is the
most by which that may reduce a member's total. The leader requests a fraud batch that is smaller
by this ratio, and sizes the noise for it. See journal/decisions/label-model.md.
"""

import numpy as np
from numpy.typing import NDArray

MAX_WEIGHT_RATIO = 8
MIN_WEIGHTED_ROW_COUNT = 6000  # In a smaller sum, the noise would cost more than the weights gain.
MAX_CAPPED_SHARE = 0.03  # Of a member's total weight: what its requested ratio may cut off.


def request_weight_ratio(weights: NDArray[np.float32] | None) -> int:
    """Return the ratio that a member with these weights of its fraud rows asks for."""
    if weights is None or not len(weights):
        return 1
    ratios = np.arange(1, MAX_WEIGHT_RATIO)
    excesses = (weights / weights.mean() - ratios[:, None]).clip(0).mean(axis=1)
    return 1 + int(np.count_nonzero(excesses > MAX_CAPPED_SHARE))


def select_weight_ratio(
    requested_ratios: NDArray[np.int64], fraud_counts: NDArray[np.float64], fraud_total: float
) -> int:
    """Return the members' median request by their fraud rows, which a hostile few cannot raise."""
    if not fraud_counts.any():
        return 1
    median = np.quantile(requested_ratios, 0.5, weights=fraud_counts, method="inverted_cdf")
    return max(int(min(median, MAX_WEIGHT_RATIO, fraud_total / MIN_WEIGHTED_ROW_COUNT)), 1)


def draw_priorities(
    weights: NDArray[np.float32], generator: np.random.Generator
) -> NDArray[np.float32]:
    """A row's chance to be among the lowest is about proportional to its weight, up to 1."""
    return generator.random(len(weights), np.float32) / weights


def compute_row_factors(weights: NDArray[np.float32], weight_ratio: int) -> NDArray[np.float32]:
    """Return `min(scale * weights, 1)`, with the least mean that is at least `1 / weight_ratio`.

    The highest factor is 1, even if the mean is then higher.
    """
    descending = np.sort(weights)[::-1].astype(np.float64)
    remainders = descending[::-1].cumsum()[::-1]
    # Each entry assumes that the rows before it are capped. The right one is the largest.
    scales = (len(weights) / weight_ratio - np.arange(len(weights))) / remainders
    return (weights * np.float32(max(scales.max(), 1 / descending[0]))).clip(max=1)
