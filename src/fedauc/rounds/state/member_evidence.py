"""What a job's members say about its held-out table, and which large members the job lacks.

The held-out table has one source, and the members have many. So where most members differ from it
in the same way, the table is at fault.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

import numpy as np

from fedauc.algorithms.pool import decode_segment
from fedauc.protocol.data_report import MAX_FINDING_LENGTH, DataFinding, DataReport
from fedauc.rounds.state.records import UpdateRecord, VersionCommitted
from fedauc.screening.admission import compute_class_weights, convert_row_ceilings
from fedauc.screening.robust_auc import compute_robust_weights, compute_weighted_auc

MIN_VOTING_ROW_COUNT = 30  # A member with fewer rows can detect few differences.
MIN_FREQUENT_SHARE = 0.25
# A member with fewer fraud rows cannot be the main holder of a pattern that a job learns.
LARGE_HOLDER_SHARE, LARGE_HOLDER_ROW_COUNT = 0.01, 20

FindingKey = tuple[str, str, int]


def get_finding_key(finding: DataFinding) -> FindingKey:
    return finding.kind, finding.column, finding.direction


def list_majority_findings(
    reports: Collection[DataReport], pending_count: int = 0
) -> list[DataFinding]:
    """Return the differences from the held-out table that most members report, as its findings.

    `pending_count` further members have not reported, and count as voters without a finding.
    """
    voters = _list_voters(reports)
    votes, voter_count = defaultdict(list), len(voters) + pending_count
    for report in voters:
        for key, finding in {get_finding_key(f): f for f in report.findings if f.direction}.items():
            votes[key].append(finding)
    findings = []
    for (kind, column, direction), group in votes.items():
        if 2 * len(group) > voter_count:
            text = sorted(finding.text for finding in group)[len(group) // 2]
            findings.append(
                DataFinding(
                    kind=kind,
                    column=column,
                    text=f"at {len(group):,} of {voter_count:,} members, {text}"[
                        :MAX_FINDING_LENGTH
                    ],
                    is_fault=True,
                    direction=direction,
                    is_gross=2 * sum(finding.is_gross for finding in group) > voter_count,
                )
            )
    return findings


def list_frequent_findings(reports: Collection[DataReport]) -> list[tuple[str, str]]:
    """Return the kinds and columns that `MIN_FREQUENT_SHARE` of the voters report for any file."""
    voters = _list_voters(reports)
    counts = Counter(
        key for report in voters for key in {(item.kind, item.column) for item in report.findings}
    )
    return sorted(key for key, count in counts.items() if count >= MIN_FREQUENT_SHARE * len(voters))


def _list_voters(reports: Collection[DataReport]) -> list[DataReport]:
    return [
        report
        for report in reports
        if sum(report.row_counts) >= MIN_VOTING_ROW_COUNT
        or any(finding.direction for finding in report.findings)
    ]


def count_affected_rows(report: DataReport, kind: str, ceilings: tuple[int, int] | None) -> int:
    """Return the fraud rows that the member's findings of `kind` concern, within its ceiling."""
    count = max((item.fraud_count for item in report.findings if item.kind == kind), default=0)
    return min(count, ceilings[0]) if ceilings else count


def estimate_member_auc(
    pool_entries: bytes, paired_entries: bytes | None = None
) -> tuple[float, int] | None:
    """Return the AUC of one version's pool entries, and the count of their fraud scores.

    With `paired_entries` of another version, each member's class has the lower of its weights in
    the two. Otherwise a member that is absent or an outlier in only one would change the AUC.
    """
    segments = [decode_segment(data) for data in (pool_entries, paired_entries) if data is not None]
    keys = [2 * item.groups["member_index"] + item.groups["class_index"] for item in segments]
    masks = [np.isin(own, other) for own, other in zip(keys, keys[::-1], strict=True)]
    robust_weights = [
        compute_robust_weights(item, item.groups["weight"].astype(np.float64) * mask)[mask]
        for item, mask in zip(segments, masks, strict=True)
    ]
    weights = np.zeros(len(keys[0]))
    weights[masks[0]] = np.min(robust_weights, axis=0)  # The groups are ordered by their keys.
    return compute_weighted_auc(segments[0], weights)


def compute_kept_share(
    first: VersionCommitted, last: VersionCommitted, row_ceilings: list[tuple[int, int] | None]
) -> float:
    """Return the share of its members' fraud weight in `first` that `last` keeps.

    A member without an update in `first` has its declared weight there.
    """
    shares, member_indexes = [], [update.member_index for update in last.updates]
    for groups in (decode_segment(item.snapshot.pool_entries).groups for item in (first, last)):
        groups = groups[groups["class_index"] == 0]
        weights = np.bincount(groups["member_index"], groups["weight"], max(member_indexes) + 1)
        shares.append(weights[member_indexes] / (weights[member_indexes].sum() or 1))
    declared_shares = np.take(
        compute_fraud_shares(last.updates, row_ceilings, 0, 0), member_indexes
    )
    is_late = ~np.isin(member_indexes, [update.member_index for update in first.updates])
    first_shares = np.where(is_late, declared_shares, shares[0] * (1 - declared_shares @ is_late))
    return float(np.minimum(first_shares, shares[1]).sum()) if shares[0].any() else 1.0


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
