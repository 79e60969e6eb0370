"""Which step is rejected, and which version a stage ends with.

Invariant: a stage ends with its newest version that is not clearly worse than its best one. So the
validation data never choose between versions that they cannot tell apart. A later version has seen
more of the members' rows, which can hold a pattern that the validation data lack.

A version's *ranks* are the AUCs of the validation data's independent units, such as fraud rows. Two
versions are compared unit by unit, so the standard error of their difference is far smaller than
that of either AUC. See journal/decisions/one-stopping-rule.md.
"""

import msgspec
import numpy as np

from fedauc.algorithms.comparison import compute_shares_below
from fedauc.algorithms.model import FloatArray

TOLERATED_AUC_LOSS, SELECTED_STANDARD_ERRORS, REJECTED_STANDARD_ERRORS = 0.002, 1.5, 3.0
# The AUC barely changes if a few legitimate rows move to the top, where a bank's alerts are.
# Few of them define any one threshold, so the recall is a mean over all rates up to this one.
MAX_FALSE_POSITIVE_RATE, MIN_KEPT_RECALL_SHARE = 0.002, 0.5


def compute_ranks(fraud_scores: FloatArray, legitimate_scores: FloatArray) -> FloatArray:
    return compute_shares_below(fraud_scores, legitimate_scores).astype(np.float32)


def estimate_gain(earlier: FloatArray, later: FloatArray) -> tuple[float, float]:
    """Return the AUC that the ranks `later` gain, and its standard error."""
    gains = later - earlier
    return float(gains.mean()), float(gains.std() / len(gains) ** 0.5)


def should_reject(earlier: FloatArray, later: FloatArray) -> bool:
    gain, error = estimate_gain(earlier, later)
    return -gain > TOLERATED_AUC_LOSS + REJECTED_STANDARD_ERRORS * error


def has_clear_loss(earlier: FloatArray, later: FloatArray) -> bool:
    """Between equally good versions, gains mirror losses, so the gains also bound the error.

    A few units with a large loss would otherwise raise the standard error as much as the loss.
    """
    gain, error = estimate_gain(earlier, later)
    mirrored_error = float(np.sqrt(2 * np.square((later - earlier).clip(0)).mean() / len(later)))
    return -gain > max(TOLERATED_AUC_LOSS, SELECTED_STANDARD_ERRORS * min(error, mirrored_error))


class Selection(msgspec.Struct):
    version: int
    best_ranks: bytes  # float32, of the version with the highest AUC.
    legitimate_row_count: int  # Of the validation data.

    def has_recall_loss(self, ranks: FloatArray) -> bool:
        """Return whether `ranks` lose half of the best version's recall, without a large AUC gain.

        In a small table, a single legitimate row can halve the recall, so one is not counted.
        """
        best_ranks = np.frombuffer(self.best_ranks, np.float32)
        best_recalls, recalls = (
            (1 - rates / MAX_FALSE_POSITIVE_RATE).clip(0, 1)
            for rates in (1 - best_ranks, 1 - ranks - 1 / self.legitimate_row_count)
        )
        gain, error = estimate_gain(best_recalls, recalls)
        is_halved = recalls.mean() < MIN_KEPT_RECALL_SHARE * best_recalls.mean()
        is_significant = -gain > REJECTED_STANDARD_ERRORS * error
        return bool(is_halved and is_significant and not should_reject(ranks, best_ranks))

    def record_version(self, version: int, ranks: FloatArray, prefers_newest: bool = False) -> bool:
        """Return whether `version` replaces the selected one.

        With `prefers_newest`, it does so unless its loss would reject a step.
        """
        best_ranks = np.frombuffer(self.best_ranks, np.float32)
        has_auc_loss = should_reject if prefers_newest else has_clear_loss
        if has_auc_loss(best_ranks, ranks) or self.has_recall_loss(ranks):
            return False
        if ranks.mean() >= best_ranks.mean():
            self.best_ranks = ranks.tobytes()
        self.version = version
        return True
