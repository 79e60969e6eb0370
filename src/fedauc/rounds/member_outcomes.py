"""Derives each member's outcome from the committed records of one job."""

from dataclasses import dataclass, field

import msgspec
import numpy as np

from fedauc.protocol.job_report import MemberOutcome, MemberStatus, ScreeningFinding
from fedauc.protocol.member_messages import DataFinding, DataReport
from fedauc.rounds.quorum import CLASS_NAMES
from fedauc.rounds.records import (
    JobDescription,
    MembersReported,
    VersionRecord,
)


@dataclass
class _MemberHistory:
    name: str
    row_ceilings: tuple[int, int] | None
    has_connected: bool = False
    report: DataReport | None = None
    decline_reason: str | None = None  # Cleared by a later update.
    declared_row_counts: tuple[int, int] | None = None  # Of the newest update.
    update_count: int = 0
    last_version: int = 0  # The newest version with an update of this member.
    findings: dict[str, ScreeningFinding] = field(default_factory=dict)  # By action.

    @property
    def row_counts(self) -> tuple[int, int] | None:
        """Declared counts set the weights, so they override the report unless they are empty."""
        if self.report and not any(self.declared_row_counts or ()):
            return self.report.row_counts
        return self.declared_row_counts


class MemberOutcomes:
    """Takes the job's records in log order."""

    def __init__(self, job: JobDescription, start_version: int) -> None:
        self._members = {
            index: _MemberHistory(name, job.row_ceilings[index])
            for name, index in sorted(job.members.items())
        }
        self._weight_sums = np.zeros((len(job.row_ceilings), 2))
        self._first_version = self._last_waiting_version = start_version + 1
        self._version_count = 0
        self._is_waiting_round = False

    def add_reports(self, record: MembersReported) -> None:
        connected_members = {*record.connected_members, *record.reports}
        for member in self._members.values():
            member.has_connected |= member.name in connected_members
            member.report = record.reports.get(member.name, member.report)
            member.decline_reason = record.declines.get(member.name, member.decline_reason)

    def add_version(self, record: VersionRecord) -> None:
        version, snapshot = record.version, record.snapshot
        self._version_count += 1
        if self._is_waiting_round:
            self._last_waiting_version = version
        self._is_waiting_round = snapshot.is_waiting_round
        for update in record.updates:
            member = self._members[update.member_index]
            member.update_count += 1
            member.last_version, member.decline_reason = version, None
            member.declared_row_counts = update.row_counts
        coefficients = np.frombuffer(snapshot.coefficients, np.float32).reshape(-1, 2)
        self._weight_sums[[update.member_index for update in record.updates]] += coefficients
        for findings in (snapshot.findings, record.refusals):
            for finding in findings:
                by_action = self._members[finding.member_index].findings
                first = ScreeningFinding(finding.action, finding.reason, version, version, 0)
                known = by_action.get(finding.action, first)
                by_action[finding.action] = msgspec.structs.replace(
                    known, last_version=version, version_count=known.version_count + 1
                )

    def list_outcomes(self, is_running: bool, is_new_data_expected: bool) -> list[MemberOutcome]:
        outcomes = []
        for index, member in self._members.items():
            positive, negative = (self._weight_sums[index] / max(1, self._version_count)).tolist()
            status, detail = self._classify_member(member, (positive, negative), is_running)
            report = member.report
            outcomes.append(
                MemberOutcome(
                    name=member.name,
                    status=status,
                    detail=detail,
                    row_counts=member.row_counts,
                    row_ceilings=member.row_ceilings,
                    data_digest=report.data_digest if report else "",
                    software_version=report.software_version if report else "",
                    update_count=member.update_count,
                    class_weights=(positive, negative),
                    data_findings=_list_data_findings(member, is_new_data_expected),
                    screening_findings=list(member.findings.values()),
                )
            )
        return outcomes

    def _classify_member(
        self, member: _MemberHistory, class_weights: tuple[float, float], is_running: bool
    ) -> tuple[MemberStatus, str]:
        if member.decline_reason is not None:
            return "declined", member.decline_reason
        exclusion = member.findings.get("excluded")
        if exclusion and exclusion.last_version >= member.last_version:
            return (
                "excluded",
                f"was excluded in version {exclusion.first_version}: {exclusion.reason}",
            )
        if not member.update_count:
            if is_running:
                return "pending", ""
            if member.has_connected:
                return "too_slow", "was connected, but too slow for every waiting round"
            return "missing", "was missing for the whole job"
        row_counts, row_ceilings = member.row_counts or (0, 0), member.row_ceilings or (1, 1)
        if not any(row_counts) and any(row_ceilings):
            return "empty", "has no rows"
        if any(
            row_count and ceiling and not weight
            for row_count, ceiling, weight in zip(
                row_counts, row_ceilings, class_weights, strict=True
            )
        ):
            if any(member.declared_row_counts or ()):
                return "excluded", "had no weight in a class, because screening removed its groups"
            return "withheld", (
                f"withheld rows: it has {row_counts[0]:,} fraud and {row_counts[1]:,} legitimate "
                "rows, and a class has fewer distinct rows than its min_class_rows"
            )
        if member.last_version >= self._last_waiting_version:
            return "participated", ""
        if member.last_version == self._first_version:
            return "too_slow", "was too slow or disconnected in every waiting round but the first"
        return "stopped", f"was too slow or disconnected after version {member.last_version}"


def _list_data_findings(member: _MemberHistory, is_new_data_expected: bool) -> list[DataFinding]:
    # If most members' files are unchanged, the job is a rerun.
    findings = [
        finding
        for finding in (member.report.findings if member.report else [])
        if finding.kind != "unchanged" or is_new_data_expected
    ]
    if member.row_counts and member.row_ceilings:
        for name, row_count, ceiling in zip(
            CLASS_NAMES, member.row_counts, member.row_ceilings, strict=True
        ):
            if row_count > ceiling:
                text = (
                    f"{row_count:,} {name} rows exceed the enrolled ceiling of {ceiling:,}, which "
                    "limits the member's weight; `fedauc enroll` raises it"
                )
                findings.append(DataFinding(kind="ceiling", text=text))
    return findings
