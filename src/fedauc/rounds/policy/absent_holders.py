"""Rule 5 of promotion.py: no large holder of fraud rows is newly absent, or has lost its labels."""

from collections.abc import Mapping

from fedauc.protocol.data_report import LABEL_RATE, DataReport
from fedauc.rounds.state.member_evidence import LARGE_HOLDER_SHARE, compute_fraud_shares
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobStarted, VersionCommitted
from fedauc.screening.admission import DEPLETED_SHARE

# Absent members of similar size together delay a promotion by at most this many held-out tables.
MAX_ABSENT_TABLE_COUNT = 3
MAX_ABSENT_ROUND_COUNT = 8  # A holder without an update in this many last rounds is absent.
MAX_LOST_LABEL_SHARE = 0.1  # Of a holder's share, which also varies from day to day.


def describe_lost_share(name: str, earlier_share: float, share: float) -> str:
    """A member that takes part in full also loses its share if other members add rows."""
    if share:
        return (
            f"{name} took part, but its share of the fraud rows fell from {earlier_share:.1%} in "
            f"the promoted version to {share:.1%} (if that is expected, run `fedauc promote`)"
        )
    return (
        f"the job lacks {name}, which held {earlier_share:.0%} of the promoted version's fraud "
        "rows (if it has left, run `fedauc revoke`)"
    )


def find_absent_holders(
    record: VersionCommitted,
    job: JobStarted,
    reports: Mapping[str, DataReport],
    state: ModelState,
    reader: RecordReader,
) -> dict[str, tuple[float, float]]:
    """Return the earlier and current share of each large holder that has lost too much of it."""
    if not state.promoted_version:
        return {}
    promoted_job, members = reader.find_job(state.promoted_version), state.list_active_members()
    updates = [*state.accepted.values(), *record.updates]
    start_version = max(job.plan.start_version, record.version - 2 * MAX_ABSENT_ROUND_COUNT)
    shares = compute_fraud_shares(updates, job.row_ceilings, start_version, record.version)
    holders = promoted_job.large_holders

    def compute_min_share(name: str) -> float:
        """A member that reports lost labels must not lose the share of a whole large holder."""
        findings = reports[name].findings if name in reports else []
        min_share = DEPLETED_SHARE * holders[name]
        if not any(finding.kind == LABEL_RATE for finding in findings):
            return min_share
        max_loss = max(LARGE_HOLDER_SHARE, MAX_LOST_LABEL_SHARE * holders[name])
        return max(min_share, holders[name] - max_loss)

    def has_waited_for(share: float) -> bool:
        """Much smaller members' absences do not use up the wait for a holder of `share`."""
        table_digests = {
            other.table_digests.get("holdout")
            for other in state.jobs
            if other.promotion
            and other.start_index > state.promotion_index
            and not other.is_trial
            and any(2 * holders.get(name, 0) >= share for name in other.promotion.absent_members)
        }
        return len(table_digests - {job.table_digests.get("holdout")}) >= MAX_ABSENT_TABLE_COUNT

    return {
        name: (share, shares[members[name]])
        for name, share in holders.items()
        if name in members
        and shares[members[name]] < compute_min_share(name)
        and not has_waited_for(share)
    }
