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
# Few of them define the threshold, so the later version gets a lower one.
EARLIER_ALERT_RANK, LATER_ALERT_RANK, MIN_KEPT_RECALL_SHARE = 0.999, 0.998, 0.5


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


def has_recall_loss(earlier: FloatArray, later: FloatArray) -> bool:
    """Return whether `later` loses half of the recall, without a large gain of AUC in return."""
    earlier_alerts = (earlier > EARLIER_ALERT_RANK).astype(np.float32)
    later_alerts = (later > LATER_ALERT_RANK).astype(np.float32)
    gain, error = estimate_gain(earlier_alerts, later_alerts)
    is_halved = later_alerts.mean() < MIN_KEPT_RECALL_SHARE * earlier_alerts.mean()
    is_significant = -gain > REJECTED_STANDARD_ERRORS * error
    return bool(is_halved and is_significant and not should_reject(later, earlier))


class Selection(msgspec.Struct):
    version: int
    best_ranks: bytes  # float32, of the version with the highest AUC.

    def record_version(self, version: int, ranks: FloatArray, prefers_newest: bool = False) -> bool:
        """Return whether `version` replaces the selected one.

        With `prefers_newest`, it does so unless its loss would reject a step.
        """
        best_ranks = np.frombuffer(self.best_ranks, np.float32)
        has_auc_loss = should_reject if prefers_newest else has_clear_loss
        if has_auc_loss(best_ranks, ranks) or has_recall_loss(best_ranks, ranks):
            return False
        if ranks.mean() >= best_ranks.mean():
            self.best_ranks = ranks.tobytes()
        self.version = version
        return True
