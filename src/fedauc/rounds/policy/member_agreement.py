"""Rule 4 of promotion.py: the members' shared scores must not contradict the held-out table."""

import math
from collections.abc import Iterator
from statistics import NormalDist

import numpy as np

from fedauc.algorithms.metrics import Metrics
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.policy.model_comparison import MAX_AUC_LOSS
from fedauc.rounds.policy.scored_version import list_scored_versions
from fedauc.rounds.state.member_evidence import compute_kept_share, estimate_member_auc
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobStarted, VersionCommitted
from fedauc.training.member.shared_scores import SCORE_NOISE_DEVIATION

MIN_SEPARATION_SHARE = 0.6  # Of the held-out classes' separation, on the members' rows.
# Of the separation that the shared scores' noise leaves, which is small if they are probabilities.
MIN_NOISY_SEPARATION_SHARE = 0.75
# A job's first rounds can have more input noise and dropout, which lower the members' AUC.
NOISY_ROUND_COUNT = 2
MIN_KEPT_WEIGHT_SHARE = 0.75  # Of the fraud class after screening, to confirm a gain.


def check_member_auc(
    record: VersionCommitted, job: JobStarted, reader: RecordReader
) -> Iterator[str]:
    """Members' shared scores measure the parent of a version without the table's labels."""
    if not _measure_parent(record, job, reader):
        return
    if not (versions := list_scored_versions(record, reader)):
        if job.spec.min_sum_rows >= MIN_GROUP_ROWS:  # A smaller class never shares scores.
            yield "the job's last rounds lack the members' scores of a class"
        return
    scored = versions[0]
    estimate = estimate_member_auc(scored.snapshot.pool_entries)
    if estimate and (parent := _measure_parent(scored, job, reader)):
        auc, min_separation = parent
        if _bound_separation(*estimate, 1) < min_separation:
            yield (
                f"held-out table: version {scored.version - 1} has AUC {auc:.3f} on it, but "
                f"{estimate[0]:.3f} on the members' rows"
            )


def _measure_parent(
    record: VersionCommitted, job: JobStarted, reader: RecordReader
) -> tuple[float, float] | None:
    """Return the previous round's held-out AUC, and the separation that members must reach."""
    if record.version - 1 == job.plan.start_version:
        return None
    metrics = reader.read_version(record.version - 1)[0].metrics
    separation = _bound_separation(metrics.auc, sum(metrics.positive_histogram), -1)
    if separation <= 0:
        return None
    kept_share = np.clip(1 - _estimate_noise_loss(metrics) / (metrics.auc - 0.5), 0, 1)
    noisy_auc = 0.5 + kept_share * (NormalDist().cdf(separation) - 0.5)
    noisy_limit = MIN_NOISY_SEPARATION_SHARE * NormalDist().inv_cdf(noisy_auc)
    return metrics.auc, min(MIN_SEPARATION_SHARE * separation, noisy_limit)


def _estimate_noise_loss(metrics: Metrics) -> float:
    """Return the AUC that the held-out scores would lose if both classes had the members' noise."""
    pair_counts = np.convolve(metrics.positive_histogram, metrics.negative_histogram[::-1])
    bin_count, (low, high) = len(metrics.positive_histogram), metrics.score_range
    differences = np.arange(1 - bin_count, bin_count) * (high - low) / bin_count
    noise = NormalDist(0, math.sqrt(2) * SCORE_NOISE_DEVIATION)
    losses = np.heaviside(differences, 0.5) - np.array(list(map(noise.cdf, differences)))
    return float(np.average(losses, weights=pair_counts))


def check_recorded_aucs(
    record: VersionCommitted, promotion: Promotion, reader: RecordReader
) -> Iterator[str]:
    """A wrong column moves both models' AUCs on the table, but lowers only the new one at members.

    A damaged column lowers them on the table, and one that leaks the label raises them.
    """
    version, difference = promotion.baseline_version, promotion.auc_difference
    if not (difference and (earlier := find_differing_baseline(record, reader))):
        return
    job = reader.get_job(record.job_id)
    old_versions, new_versions = (_list_final_versions(item, reader) for item in (earlier, record))
    first_version = job.start_version + 1
    first = reader.read_version(first_version)[0] if first_version < record.version else record
    assert isinstance(first, VersionCommitted)
    if record.metrics.auc > earlier.metrics.auc:
        yield from _check_kept_weight(first, new_versions, reader.read_job(job))
    # A new fraud pattern also lowers both AUCs. But it already does so in the job's first round, in
    # which members score their current rows with the promoted weights.
    is_better_warm_start = difference.low > 0 and job.parent_version == version
    if is_better_warm_start and estimate_member_auc(first.snapshot.pool_entries):
        old_versions = [first]
    old_entries, new_entries = (
        [item.snapshot.pool_entries for item in items] for items in (old_versions, new_versions)
    )
    if fall := find_member_auc_fall(old_entries, new_entries):
        old, new = fall
        yield (
            f"since version {version}, the AUC went from {earlier.metrics.auc:.3f} to "
            f"{record.metrics.auc:.3f} on the held-out table, and fell from {old:.3f} to "
            f"{new:.3f} on the members' rows"
        )


def _check_kept_weight(
    first: VersionCommitted, versions: list[VersionCommitted], job: JobStarted
) -> Iterator[str]:
    """Screening trusts the table, so it can remove the members that would contradict a gain."""
    shares = [
        compute_kept_share(first, item, job.row_ceilings) for item in versions if item.updates
    ]
    if (share := max(shares, default=1)) < MIN_KEPT_WEIGHT_SHARE:
        yield (
            f"held-out table: the AUC rose on it, but screening removed {1 - share:.0%} of the "
            "members' fraud weight, so their rows cannot confirm that"
        )


def find_differing_baseline(
    record: VersionCommitted, reader: RecordReader
) -> VersionCommitted | None:
    """Return the version that `record` would replace, if its recorded AUC clearly differs."""
    promotion = record.promotion
    if not (promotion and promotion.is_promoted and promotion.baseline_version):
        return None
    earlier = reader.read_version(promotion.baseline_version)[0]
    is_different = abs(earlier.metrics.auc - record.metrics.auc) > MAX_AUC_LOSS
    return earlier if is_different and isinstance(earlier, VersionCommitted) else None


def _list_final_versions(record: VersionCommitted, reader: RecordReader) -> list[VersionCommitted]:
    """Return the scored versions in the second half of the job up to `record`."""
    round_count = record.version - reader.get_job(record.job_id).start_version
    count = min(math.ceil(round_count / 2), max(round_count - NOISY_ROUND_COUNT, 1))
    return list_scored_versions(record, reader)[:count] or [record]


def find_member_auc_fall(
    old_entries: list[bytes], new_entries: list[bytes]
) -> tuple[float, float] | None:
    """Return the mean AUC of each list of pool entries, if the second is clearly lower."""
    estimates = []
    for index in range(max(len(old_entries), len(new_entries))):
        entries = [items[index % len(items)] for items in (old_entries, new_entries)]
        if all(pair := (estimate_member_auc(*entries), estimate_member_auc(*reversed(entries)))):
            estimates.append(pair)
    if not estimates:
        return None
    aucs, counts = np.array(estimates).mean(axis=0).T
    variances = abs(aucs * (1 - aucs)) / (counts * [len(old_entries), len(new_entries)])
    is_lower = aucs[0] - aucs[1] > max(MAX_AUC_LOSS, 2 * math.sqrt(variances.sum()))
    return (aucs[0], aucs[1]) if is_lower else None


def _bound_separation(auc: float, fraud_row_count: int, direction: int) -> float:
    """Return the normal quantile of `auc` plus `direction` times two standard errors or more.

    It is proportional to the distance between the classes, so it also tells 0.93 from 0.9999.
    """
    variance = (abs(auc * (1 - auc)) + 1 / (4 * fraud_row_count)) / fraud_row_count
    return NormalDist().inv_cdf(np.clip(auc + 2 * direction * math.sqrt(variance), 1e-6, 1 - 1e-6))
