"""A loss of recall counts only if it is large, and exceeds the sampling error of both classes.

The AUC barely depends on the highest legitimate scores, so it cannot show that a model has become
useless at a bank's alert threshold. See journal/decisions/recall-guard.md.
"""

import math
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.model import FloatArray

FALSE_POSITIVE_RATES = 0.001, 0.01  # A small table has a usable estimate only at the second.
SCORE_DECIMALS = 3  # Equal rows must tie, although their float32 scores differ by rounding.


class Recall(NamedTuple):
    """`low` and `high` move the threshold, and then the recall, by one standard error."""

    value: float
    low: float
    high: float


def estimate_recalls(positive: FloatArray, negative: FloatArray) -> list[Recall]:
    """Return the recall at each of `FALSE_POSITIVE_RATES`, with ties in random order."""
    positive, negative = positive.round(SCORE_DECIMALS), np.sort(negative.round(SCORE_DECIMALS))
    starts, ends = negative.searchsorted(positive, "left"), negative.searchsorted(positive, "right")

    def compute_recall(rate: float, standard_errors: int) -> float:
        rank = rate * len(negative) + 1
        rank += standard_errors * math.sqrt(rank)
        recall = float(np.clip((rank - len(negative) + ends) / (ends - starts + 1), 0, 1).mean())
        row_variance = recall * (1 - recall) + 1 / len(positive)  # Also positive for 0 and 1.
        return recall + standard_errors * math.sqrt(row_variance / len(positive))

    return [
        Recall(*(compute_recall(rate, errors) for errors in (0, -1, 1)))
        for rate in FALSE_POSITIVE_RATES
    ]


def has_recall_loss(earlier: list[Recall], later: list[Recall], max_lost_share: float) -> bool:
    return any(
        new.value < (1 - max_lost_share) * old.value and new.high < old.low
        for old, new in zip(earlier, later, strict=True)
    )
