"""The checks of an operator's promotion that is not forced."""

from fedauc.algorithms.thresholds import ALERT_RATE, is_recall_lost, list_compared_rates
from fedauc.rounds.policy.model_comparison import MAX_AUC_LOSS, is_difference_acceptable
from fedauc.rounds.policy.promotion import MIN_AUC
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader


def describe_objection(version: int, state: ModelState, reader: RecordReader) -> str:
    """Return how `version` is unfinished or clearly worse, or "". A rollback has no objection."""
    job, promoted_version = reader.find_job(version), state.promoted_version
    promotion = job.promotion if version == job.last_version else None
    if promotion and promotion.is_promoted:
        return ""
    if any(item.version == version for item in state.manual_promotions):
        return ""
    if job.state != "finished":
        return f"is unfinished: the state of job {job.job_id} is {job.state}"
    if version != job.last_version:
        return f"is unfinished: job {job.job_id} continued to version {job.last_version}"
    metrics = reader.read_version(version)[0].metrics
    if metrics.auc < MIN_AUC:
        return f"has a held-out AUC of {metrics.auc:.4f}, which is close to chance"
    if not promoted_version:
        return ""
    promoted = reader.read_version(promoted_version)[0].metrics
    loss = promoted.auc - metrics.auc  # Perhaps on different tables.
    is_worse = loss > MAX_AUC_LOSS
    if promotion and promotion.baseline_version == promoted_version and promotion.auc_difference:
        loss = -promotion.auc_difference.value
        is_worse = not is_difference_acceptable(promotion.auc_difference)
    prefix = f"is worse than the promoted version {promoted_version}: its held-out"
    if is_worse:
        return f"{prefix} AUC is lower by {loss:.4f}"
    for rate in list_compared_rates(sum(metrics.negative_histogram)):
        old, new = (
            item.recall_at_0_1_percent if rate == ALERT_RATE else item.recall_at_1_percent
            for item in (promoted, metrics)
        )
        if is_recall_lost(old, new, sum(metrics.positive_histogram)):
            return f"{prefix} recall at {100 * rate:g}% false positives is {new:.3f}, not {old:.3f}"
    return ""
