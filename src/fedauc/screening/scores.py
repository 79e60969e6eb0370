"""Limits on members' scores, from the same model's scores of the reference rows.

False scores reach every honest member through the tables, whatever their sender's gradient is.
`limit_histograms` bounds that effect without deciding who lies, and `ScoreScreen` names the members
whose scores are impossible.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import CODES_PER_UNIT, GRID
from fedauc.screening.cohort import Cohort, Vector
from fedauc.screening.interface import RoundUpdates

RANGE_MARGIN = 0.1  # The reference's score range is widened by this part of its width.
MAX_OUTLIER_SHARE = 0.5
# A tail of the pool holds at most this multiple of an upper bound on the reference's tail.
MAX_TAIL_RATIO = 1.1
TAIL_STANDARD_ERRORS = 3.0

ClassScores = tuple[FloatArray, FloatArray]


class ScoreScreen:
    name = "scores"
    reason = "most of its scores are outside the range that the model gives the reference rows"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        return np.where(cohort.updates["outlier_share"] > MAX_OUTLIER_SHARE, 0.0, 1.0)


def compute_outlier_shares(updates: RoundUpdates, reference_scores: ClassScores) -> Vector:
    """Return the share of each update's scores that is outside the reference's range."""
    low, high = CODES_PER_UNIT * _compute_range(reference_scores)
    counts = updates.score_counts.sum(axis=1)
    outliers = np.flatnonzero((updates.score_codes < low) | (updates.score_codes > high))
    owners = np.searchsorted(counts.cumsum(), outliers, "right")
    return np.asarray(np.bincount(owners, minlength=len(counts)) / np.maximum(counts, 1))


def limit_histograms(histograms: Vector, reference_scores: ClassScores) -> Vector:
    """Move the mass that exceeds a tail's limit towards the centre. Each histogram sums to 1.

    Only heavy tails are limited. Hostile members can multiply a tail's mass, but can remove only
    their own share of it, and wrong reference labels then loosen the limit instead of biasing it.
    """
    low, high = _compute_range(reference_scores)
    edges = (GRID[:-1] + GRID[1:]) / 2
    cumulative = histograms.cumsum(axis=1)[:, :-1]
    for row, scores in zip(cumulative, reference_scores, strict=True):
        counts = np.searchsorted(np.sort(scores), edges)
        # The square root of a count has a standard error of 1/2.
        roots = np.sqrt([counts, len(scores) - counts]) + TAIL_STANDARD_ERRORS / 2
        lower_tail, upper_tail = MAX_TAIL_RATIO * roots**2 / len(scores)
        row.clip(1 - upper_tail * (edges <= high), lower_tail * (edges >= low), out=row)
    return np.diff(cumulative.clip(0, 1), axis=1, prepend=0, append=1).clip(0)


def _compute_range(reference_scores: ClassScores) -> Vector:
    scores = np.concatenate(reference_scores)
    margin = RANGE_MARGIN * np.ptp(scores) + 1
    return np.array([scores.min() - margin, scores.max() + margin], np.float64)
