"""Converts scores to fraud probabilities.

The calibration is the log likelihood ratio r(s) = log p(s | fraud) - log p(s | legitimate), which
does not depend on the held-out table's share of fraud. For traffic with the fraud rate q,
P(fraud | s) = sigmoid(r(s) + logit(q)). r is a linear spline, fitted by logistic regression.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.errors import FedaucError

Vector = NDArray[np.float64]

MIN_SEGMENT_ROW_COUNT = 40  # Of the smaller class.
TAIL_GROUP_COUNT = 48
# Keeps a slope near its neighbour's where a segment holds only one class.
SMOOTHNESS_PENALTY = 4.0
# Keeps the fit finite when the classes do not overlap.
RIDGE_PENALTY = 1e-3
MAX_ITERATION_COUNT = 30
TOLERANCE = 1e-2


class Calibration(msgspec.Struct, frozen=True):
    """The ratio is interpolated linearly between `scores`, and is constant beyond them."""

    scores: list[float]
    log_likelihood_ratios: list[float]

    def __post_init__(self) -> None:
        if not 1 <= len(self.scores) == len(self.log_likelihood_ratios):
            raise ValueError("scores and log_likelihood_ratios must have the same nonzero length")
        if self.scores != sorted(set(self.scores)):
            raise ValueError("scores must be strictly increasing")

    def compute_log_odds(self, fraud_rate: float) -> Vector:
        """Return the log odds of fraud at each of `scores`."""
        prior_log_odds = compute_prior_log_odds(fraud_rate)
        return np.array([ratio + prior_log_odds for ratio in self.log_likelihood_ratios])

    def compute_probabilities(
        self, scores: NDArray[np.float32], fraud_rate: float
    ) -> NDArray[np.float32]:
        log_odds = np.interp(scores, self.scores, self.compute_log_odds(fraud_rate))
        return _compute_sigmoid(log_odds).astype(np.float32)


def compute_prior_log_odds(fraud_rate: float) -> float:
    if not 0 < fraud_rate < 1:
        raise FedaucError(
            f"fraud rate {fraud_rate:g}: expected a share between 0 and 1, such as 0.001 for 0.1%"
        )
    return math.log(fraud_rate / (1 - fraud_rate))


def fit_calibration(
    sorted_positive: NDArray[np.float32], sorted_negative: NDArray[np.float32]
) -> Calibration:
    """Return a calibration that never decreases with the score."""
    positive_count, negative_count = len(sorted_positive), len(sorted_negative)
    positive, negative = _group_scores(sorted_positive), _group_scores(sorted_negative)
    scores, counts = np.concatenate([positive, negative], axis=1)
    labels = np.arange(len(scores)) < positive.shape[1]
    inner_knots = _select_knots(sorted_positive, sorted_negative)
    knots = np.array(sorted({scores.min(), *inner_knots, scores.max()}))

    identity = np.eye(len(knots))
    basis = np.array([np.interp(scores, knots, row) for row in identity])
    slopes = np.diff(identity, axis=0) * (scores.std() / np.diff(knots))[:, None]
    slope_changes = np.diff(slopes, axis=0)
    penalty = SMOOTHNESS_PENALTY * slope_changes.T @ slope_changes + RIDGE_PENALTY * identity
    prior_log_odds = math.log(positive_count / negative_count)
    # The Hessian is largest at log odds 0, so Newton steps from there do not overshoot.
    ratios = np.full(len(knots), -prior_log_odds)
    for _ in range(MAX_ITERATION_COUNT):
        probabilities = _compute_sigmoid(ratios @ basis + prior_log_odds)
        gradient = basis @ (counts * (probabilities - labels)) + penalty @ ratios
        hessian = (basis * (counts * probabilities * (1 - probabilities))) @ basis.T + penalty
        step = np.linalg.lstsq(hessian, gradient)[0]
        ratios -= step
        if np.abs(step).max() < TOLERANCE:
            break
    # The outer knots rest on the fewest rows, so they yield where the fit decreases.
    middle = len(knots) // 2
    ratios[middle:] = np.maximum.accumulate(ratios[middle:])
    ratios[middle::-1] = np.minimum.accumulate(ratios[middle::-1])
    if ratios[0] == ratios[-1]:
        ratios[:] = 0  # A constant likelihood ratio can only be 1.
    return Calibration(knots.tolist(), ratios.tolist())


def _select_knots(
    sorted_positive: NDArray[np.float32], sorted_negative: NDArray[np.float32]
) -> list[float]:
    segment_count = min(len(sorted_positive), len(sorted_negative)) // MIN_SEGMENT_ROW_COUNT
    quantiles = [(sorted_negative, 0.9), (sorted_positive, 0.5), (sorted_negative, 0.5)]
    quantiles += [(sorted_negative, 0.99), (sorted_positive, 0.8), (sorted_positive, 0.25)]
    knots = [float(scores[int(share * len(scores))]) for scores, share in quantiles]
    return knots[: max(segment_count - 1, 0)]


def _group_scores(sorted_scores: NDArray[np.float32]) -> Vector:
    """Return the [median, size] of groups of ranks. The groups shrink to one row in both tails."""
    count = len(sorted_scores)
    tail = np.ceil(count / 2 * np.linspace(0, 1, TAIL_GROUP_COUNT + 1) ** 3).astype(np.intp)
    edges = np.union1d(tail, count - tail)
    return np.array([sorted_scores[(edges[:-1] + edges[1:]) // 2], np.diff(edges)], np.float64)


def _compute_sigmoid(values: Vector) -> Vector:
    return np.asarray(np.exp(-np.logaddexp(0, -values)))
