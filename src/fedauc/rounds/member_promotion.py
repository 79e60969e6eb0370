"""The promotion of a job with `holdout_source = "members"`, from the members' reserved rows.

The job's last version and the promoted one are counted on the same rows, in one evaluation. The sum
has no paired scores, so the tolerance is the standard error of one AUC.
"""

import math

from fedauc.algorithms.thresholds import is_recall_lost
from fedauc.evaluation.result import EvaluationResult, Figures
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.promotion import AUC_TOLERANCE, MAX_AUC_LOSS, MIN_AUC


def decide_member_promotion(result: EvaluationResult, baseline: Figures | None) -> Promotion:
    """`baseline` is None unless the members have scored `settings.baseline_version`."""
    version, auc, count = result.settings.baseline_version, result.auc, result.fraud_row_count
    if auc < MIN_AUC:
        return Promotion(False, f"AUC {auc:.4f} on the reserved rows is below {MIN_AUC}", version)
    if version is None:
        return Promotion(True, "no version was promoted before")
    if baseline is None or baseline.auc is None:
        reason = f"version {version} has another label, or did not reserve the same rows"
        return Promotion(False, f"it cannot be compared: {reason}", version)
    tolerance = min(max(math.sqrt(auc * (1 - auc) / count), AUC_TOLERANCE), MAX_AUC_LOSS)
    is_promoted = auc >= baseline.auc - tolerance
    relation = "against" if is_promoted else "is below"
    reason = (
        f"AUC {auc:.4f} {relation} {baseline.auc:.4f} of version {version} on the reserved rows"
    )
    for rate, earlier, current in (
        ("0.1%", baseline.recall_at_0_1_percent, result.recall_at_0_1_percent),
        ("1%", baseline.recall_at_1_percent, result.recall_at_1_percent),
    ):
        if is_promoted and is_recall_lost(earlier or 0, current, count):
            loss = f"the recall at {rate} false positives falls from {earlier:.3f} to {current:.3f}"
            is_promoted, reason = False, f"{loss}; {reason}"
    return Promotion(is_promoted, reason, version, baseline.auc)
