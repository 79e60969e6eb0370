"""Decides whether a job's last version replaces the promoted one.

The promoted model may have another feature spec, and only the operator has the raw held-out table.
So the client scores the report rows with that model, and submits the scores with the job.
"""

import numpy as np

from fedauc.algorithms.comparison import compare_auc
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.archive import Archive
from fedauc.rounds.records import JobStarted
from fedauc.training.holdout import collect_report_scores

# The interval covers the sampling of rows. This covers the difference between two clean training
# runs, which does not shrink with more rows (journal/promotion.md).
AUC_TOLERANCE = 0.002


def decide_promotion(
    job: JobStarted, archive: Archive, shard_scores: list[bytes], auc: float
) -> Promotion:
    """`shard_scores` and `auc` belong to the job's last version."""
    baseline = job.baseline
    if baseline is None:
        return Promotion(True, "no version was promoted before")
    if baseline.error:
        reason = f"version {baseline.version} cannot score this held-out table: {baseline.error}"
        return Promotion(False, reason, baseline.version)

    chunks = [archive.read_chunk(job.chunk_indexes[digest]) for digest in baseline.chunk_digests]
    baseline_scores = np.frombuffer(b"".join(chunks), np.float32)
    scores = collect_report_scores(shard_scores)
    positive, negative = np.split(baseline_scores, [len(scores[0])])
    difference = compare_auc((positive, negative), scores)
    baseline_auc = auc - difference.value
    is_promoted = difference.high >= -AUC_TOLERANCE
    reason = (
        f"AUC {auc:.4f} {'against' if is_promoted else 'is clearly below'} {baseline_auc:.4f} of "
        f"version {baseline.version} on the same rows (difference {difference.value:+.4f}, "
        f"95% interval {difference.low:+.4f} to {difference.high:+.4f})"
    )
    return Promotion(is_promoted, reason, baseline.version, baseline_auc, difference)
