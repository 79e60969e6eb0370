"""A job's lineage and the outcome for each of its members. See docs/operators/jobs.md.

Wherever a value is given per class, fraud comes first.
"""

from typing import Any, Literal

import msgspec

from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.operator_messages import Job, JobStatus, ManualPromotion

MemberStatus = Literal[
    "participated",
    "pending",
    "declined",
    "missing",
    "too_slow",
    "stopped",
    "discarded",
    "empty",
    "withheld",
    "excluded",
]


class ScreeningFinding(msgspec.Struct, frozen=True):
    """The versions in which screening took one action against one member."""

    action: str
    reason: str  # Of `first_version`.
    first_version: int
    last_version: int
    version_count: int


class MemberOutcome(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    status: MemberStatus
    detail: str  # Explains the status; empty if it needs no attention.
    row_counts: tuple[int, int] | None
    row_ceilings: tuple[int, int] | None
    data_digest: str
    software_version: str
    update_count: int  # The versions that hold an update of this member.
    class_weights: tuple[float, float]  # The mean share of each class's sum, over all versions.
    data_findings: list[DataFinding]
    screening_findings: list[ScreeningFinding]
    needs_attention: bool = False  # Every output names exactly these members.
    is_slow: bool = False  # It has updates, but missed most of the rounds that did not wait for it.


class BoostingOutcome(msgspec.Struct, frozen=True, kw_only=True):
    """The job's newest version against the network's last one, on the report rows."""

    network_version: int
    round_count: int
    rule_count: int
    auc_gain: float
    recall_gain: float  # At 0.1% false positives.
    is_network_alone: bool  # True if the job's last version discarded the rules.
    description: str


class JobReport(msgspec.Struct, frozen=True, kw_only=True):
    job: Job
    software_version: str  # Of the leader that started the job.
    settings: dict[str, Any]
    feature_columns: list[str]
    used_columns: list[str] = []  # Those on which the scores of the job's last version depend.
    table_findings: list[DataFinding] = []  # Of the held-out table. A fault prevents a promotion.
    reference_fraud_row_count: int
    margin: str  # A sentence about the AUC margin that applies with hostile members.
    promoted_version: int | None  # The cluster's promoted version at the time of the report.
    manual_promotions: list[ManualPromotion]  # Of this job's versions.
    members: list[MemberOutcome]
    boosting: BoostingOutcome | None = None  # None until the job's first boosting round.
    certificate_warnings: list[str] = []  # At the time of the report.
    phase_seconds: dict[str, float] = {}  # The totals of the job's versions.
    # The versions whose rounds waited for slow members, each with the seconds of its collection.
    waiting_rounds: list[tuple[int, float]] = []

    def mark_overdue_members(self, status: JobStatus) -> "JobReport":
        """A report comes from the log, which does not have the members that an open round lacks."""
        names = set(status.missing_members if status.waiting_reason else ())
        detail = "is missing from the open round"
        members = [
            msgspec.structs.replace(member, status="missing", detail=detail, needs_attention=True)
            if member.status in ("pending", "participated") and member.name in names
            else member
            for member in self.members
        ]
        return msgspec.structs.replace(self, members=members)
