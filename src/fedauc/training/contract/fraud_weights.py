"""Fraud rows of days whose labels are still arriving count more than others.

Invariant: no row's term in a sum exceeds that of an unweighted row, and none is repeated. Weights
only lower the other rows' terms, or their chance to be in a batch. A round's *weight ratio* is the
most by which that may reduce a member's total. The leader requests a fraud batch that is smaller
by this ratio, and sizes the noise for it. See journal/decisions/label-model.md.
"""

import numpy as np
from numpy.typing import NDArray

MAX_WEIGHT_RATIO = 8
# A ratio needs its square times this many fraud rows, or its noise would cost more than it gains.
ROWS_PER_SQUARED_RATIO = 2500
MAX_CAPPED_SHARE = 0.05  # Of a member's total weight: what its requested ratio may cut off.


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
    return max(int(min(median, MAX_WEIGHT_RATIO, (fraud_total / ROWS_PER_SQUARED_RATIO) ** 0.5)), 1)


def draw_priorities(
    weights: NDArray[np.float32], generator: np.random.Generator
) -> NDArray[np.float32]:
    """A row's chance to be among the lowest is about proportional to its weight, up to 1."""
    return generator.random(len(weights), np.float32) / weights


def compute_row_factors(
    weights: NDArray[np.float32] | None, weight_ratio: float
) -> NDArray[np.float32] | None:
    """Return factors up to 1, with a mean of at least `1 / weight_ratio`, or None without rows.

    The heaviest rows are the newest. So the weight that they cannot take goes to the next ones.
    """
    if weights is None or not len(weights):
        return None
    order, factors = np.argsort(-weights, kind="stable"), np.empty_like(weights)
    max_weight = min(weight_ratio * weights.mean(dtype=np.float64), weights.max())
    totals = weights[order].cumsum(dtype=np.float64) / max_weight
    factors[order] = np.diff(np.minimum(totals, np.arange(1, len(order) + 1)), prepend=0)
    return factors.clip(max=1)
