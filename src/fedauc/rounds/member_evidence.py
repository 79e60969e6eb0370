"""What a job's members say about its held-out table, and which large members the job lacks.

The held-out table has one source, and the members have many. So where most members differ from it
in the same way, the table is at fault.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

import numpy as np

from fedauc.algorithms.pool import decode_segment
from fedauc.algorithms.scores import compute_histograms, compute_pair_error, dequantize_scores
from fedauc.protocol.data_report import MAX_FINDING_LENGTH, DataFinding, DataReport
from fedauc.rounds.records import UpdateRecord
from fedauc.screening.admission import compute_class_weights, convert_row_ceilings

MIN_VOTING_ROW_COUNT = 30  # A member with fewer rows can detect few differences.
# A member with fewer fraud rows cannot be the main holder of a pattern that a job learns.
LARGE_HOLDER_SHARE, LARGE_HOLDER_ROW_COUNT = 0.01, 20
TRIMMED_SHARE = 0.1  # Of each class's weight: twice what hostile members may hold.

FindingKey = tuple[str, str, int]


def get_finding_key(finding: DataFinding) -> FindingKey:
    return finding.kind, finding.column, finding.direction


def list_majority_findings(reports: Collection[DataReport]) -> list[DataFinding]:
    """Return the differences from the held-out table that most members report, as its findings."""
    voters = [
        report
        for report in reports
        if sum(report.row_counts) >= MIN_VOTING_ROW_COUNT
        or any(finding.direction for finding in report.findings)
    ]
    votes = defaultdict(list)
    for report in voters:
        for key, finding in {get_finding_key(f): f for f in report.findings if f.direction}.items():
            votes[key].append(finding)
    findings = []
    for (kind, column, direction), group in votes.items():
        if 2 * len(group) > len(voters):
            text = sorted(finding.text for finding in group)[len(group) // 2]
            findings.append(
                DataFinding(
                    kind=kind,
                    column=column,
                    text=f"at {len(group):,} of {len(voters):,} members, {text}"[
                        :MAX_FINDING_LENGTH
                    ],
                    is_fault=2 * sum(finding.is_gross for finding in group) > len(voters),
                    direction=direction,
                )
            )
    return findings


def estimate_member_auc(
    pool_entries: bytes, paired_entries: bytes | None = None
) -> tuple[float, int] | None:
    """Return the AUC of one version's pool entries, and the count of their fraud scores.

    With `paired_entries` of another version, only the members that are in both count.
    """
    segment = decode_segment(pool_entries)
    groups, scores = segment.groups, dequantize_scores(segment.codes)
    counts, group_weights = groups["score_count"], groups["weight"].astype(np.float64)
    if paired_entries is not None:
        paired_members = decode_segment(paired_entries).groups["member_index"]
        group_weights *= np.isin(groups["member_index"], paired_members)
    means = np.bincount(np.arange(len(groups)).repeat(counts), scores, len(groups)) / counts
    for class_index, sign in enumerate((1, -1)):
        order = np.argsort(sign * means, kind="stable")  # The worst-ranked groups come first.
        order = order[groups["class_index"][order] == class_index]
        totals = group_weights[order].cumsum() - TRIMMED_SHARE * group_weights[order].sum()
        group_weights[order] = np.diff(totals.clip(0), prepend=0)
    class_indexes = groups["class_index"].astype(np.intp).repeat(counts)
    weights = (group_weights / counts).repeat(counts)
    histograms = compute_histograms(scores, weights, class_indexes)
    if not histograms.any(axis=1).all():
        return None
    auc = 1 - compute_pair_error(histograms / histograms.sum(axis=1, keepdims=True))
    return auc, int(np.count_nonzero(weights[class_indexes == 0]))


def compute_fraud_shares(
    updates: Iterable[UpdateRecord],
    row_ceilings: list[tuple[int, int] | None],
    start_version: int,
    last_version: int,
) -> list[float]:
    """Return each member's share of the fraud rows that the second half of a job trained on.

    The result is by roster index. A member's last item in `updates` counts.
    """
    row_counts = np.zeros((len(row_ceilings), 2))
    for update in updates:
        if update.base_version >= (start_version + last_version) // 2:
            row_counts[update.member_index] = update.row_counts
    weights = compute_class_weights(row_counts, convert_row_ceilings(row_ceilings))[:, 0]
    shares: list[float] = (weights / (weights.sum() or 1)).tolist()
    return shares
