"""Score screening: a member's scores must be plausible, and must agree with its labels.

Honest members' scores differ widely in level, because their base rates differ. What they have in
common is separation: their fraud scores higher than their own legitimate rows. Scores that were
fabricated to corrupt the pairs lack it, and so do true scores of rows with flipped labels.
"""

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import SCORE_LIMIT
from fedauc.screening.peers import TINY, Cohort, compute_median, compute_ramp
from fedauc.screening.statistics import BLOCK_SHARES

FULL_RANGE = (-float(SCORE_LIMIT), float(SCORE_LIMIT))
RANGE_RANK = 0.2  # The share of members that may lie beyond each end of the typical range.
RANGE_MARGIN = 0.5  # Scores are limited to the typical range, widened by this part of its width.
ACCEPTED_OUTSIDE_SHARE = 0.2
EXCLUDED_OUTSIDE_SHARE = 0.5
SEPARATION_DECAY = 0.7
ACCEPTED_SEPARATION = 0.33  # Relative to the median member's.
AMBIGUOUS_SEPARATION = 0.1
EXCLUDED_SEPARATION = -0.3
STANDARD_ERROR_COUNT = 2.0
MIN_RELATIVE_SPREAD = 0.5
AMBIGUOUS_MULTIPLIER = 0.2
MIN_EFFECT_SIZE = 0.5  # With a smaller median separation, in deviations, labels are not judged.
LEVEL_HISTORY_LENGTH = 65


class ScoreScreen:
    def __init__(self, member_count: int) -> None:
        self._levels = np.zeros((2, LEVEL_HISTORY_LENGTH), np.float32)  # Median scores by age.
        self._separations = np.ones(member_count, np.float32)  # Smoothed, relative to the median.
        self.state = [self._levels, self._separations]

    def align_scores(self, cohort: Cohort) -> FloatArray:
        """Return the block means, late ones moved by their class's drift. Call once a round."""
        means = BLOCK_SHARES @ cohort.block_means
        self._levels[:, 1:] = self._levels[:, :-1]
        for class_index, holders in enumerate(cohort.holders):
            fresh = holders[cohort.ages[holders] == 0]
            if 3 * len(fresh) > len(holders):
                self._levels[class_index, 0] = compute_median(means[class_index, fresh])
        drifts = (self._levels[:, :1] - self._levels).take(cohort.ages, axis=1, mode="clip")
        blocks: FloatArray = cohort.block_means + drifts[:, None]
        return blocks

    def compute_separation_multipliers(self, cohort: Cohort, blocks: FloatArray) -> FloatArray:
        """A class that a member lacks is represented by the class's median score."""
        unjudged = np.ones(len(cohort.ages), np.float32)
        if not all(map(len, cohort.holders)):
            return unjudged
        means = np.where(cohort.is_judged, BLOCK_SHARES @ blocks, self._levels[:, :1])
        own_variances = BLOCK_SHARES @ (blocks - means[:, None]) ** 2
        variances = cohort.compute_medians(own_variances)
        separations = means[0] - means[1]
        typical = compute_median(separations[cohort.holders[0]])
        if typical <= MIN_EFFECT_SIZE * variances.mean() ** 0.5 + 1e-6:
            return unjudged
        # A square loss compresses the scores of a member whose base rate is extreme.
        spreads = np.where(cohort.is_judged, own_variances, variances).sum(axis=0)
        spreads = np.sqrt(spreads / (variances.sum() + TINY)).clip(MIN_RELATIVE_SPREAD, 1)
        separations /= typical * spreads
        mean_variances = variances * cohort.is_judged / np.maximum(cohort.score_counts, 1)
        margins = STANDARD_ERROR_COUNT / typical * np.sqrt(mean_variances.sum(axis=0))
        smoothed = self._separations[cohort.member_indexes]
        smoothed += (1 - SEPARATION_DECAY) * (separations.clip(-1, 1) - smoothed)
        self._separations[cohort.member_indexes] = smoothed
        evidence = np.minimum(smoothed, separations + margins)
        multipliers = compute_ramp(evidence, ACCEPTED_SEPARATION, AMBIGUOUS_SEPARATION)
        # A pattern that the model has yet to learn has no separation either, so that keeps enough
        # weight to be learned. Only a separation that is clearly reversed excludes.
        is_ambiguous = evidence + margins > EXCLUDED_SEPARATION
        # Without fraud rows, a reversed separation means only that the model ranks the member's
        # rows too high, and only that member's gradient can correct it.
        is_ambiguous |= ~cohort.has_class[0]
        np.maximum(multipliers, AMBIGUOUS_MULTIPLIER, out=multipliers, where=is_ambiguous)
        return multipliers


def compute_score_range(cohort: Cohort, blocks: FloatArray) -> tuple[float, float]:
    """Return the interval to which scores are limited before they count in the pool."""
    if not all(map(len, cohort.holders)):
        return FULL_RANGE
    highs, lows = (
        np.sort(blocks[0, -1, cohort.holders[0]]),
        np.sort(blocks[1, 0, cohort.holders[1]]),
    )
    ends = lows[int(RANGE_RANK * len(lows))], highs[-1 - int(RANGE_RANK * len(highs))]
    low, high = sorted(map(float, ends))
    margin = RANGE_MARGIN * (high - low) + 1
    return max(low - margin, FULL_RANGE[0]), min(high + margin, FULL_RANGE[1])


def compute_range_multipliers(
    cohort: Cohort, blocks: FloatArray, score_range: tuple[float, float]
) -> FloatArray:
    is_outside = (blocks < score_range[0]) | (blocks > score_range[1])
    outside_shares = (BLOCK_SHARES @ is_outside.astype(np.float32)) * cohort.is_judged
    return compute_ramp(outside_shares.max(axis=0), ACCEPTED_OUTSIDE_SHARE, EXCLUDED_OUTSIDE_SHARE)
