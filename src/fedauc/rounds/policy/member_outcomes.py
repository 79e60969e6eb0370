"""Derives each member's outcome from the committed records of one job."""

from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from itertools import compress

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.protocol.data_report import DataFinding, DataReport
from fedauc.protocol.job_report import MemberOutcome, MemberStatus, ScreeningFinding
from fedauc.rounds.policy.quorum import CLASS_NAMES
from fedauc.rounds.state.member_evidence import FindingKey, get_finding_key, list_majority_findings
from fedauc.rounds.state.records import (
    JobAborted,
    JobDescription,
    MembersReported,
    RoundRepeated,
    VersionCommitted,
    VersionRecord,
)
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR
from fedauc.training.contract.volumes import compute_volume_factor

LOWERED, LOWERED_REASON = "lowered", "it kept under half of its weight"
MIN_LOWERING_FACTOR = 1.5
RATE_REMEDY = (
    "if it exports another share of its legitimate rows than the other members, set "
    "legitimate_sampling_rate in its member.toml and in the job file"
)


@dataclass
class _MemberHistory:
    name: str
    row_ceilings: tuple[int, int] | None
    has_connected: bool = False
    has_discarded_update: bool = False  # In the closed attempt of a repeated round.
    report: DataReport | None = None
    decline_reason: str | None = None  # Cleared by a later update.
    declared_row_counts: tuple[int, int] | None = None  # Of the newest update.
    update_count: int = 0
    prompt_update_count: int = 0  # Those of the rounds that did not wait for slow members.
    kept_update_count: int = 0  # Those up to the version whose weights the job ends with.
    network_update_count: int = 0  # `kept_update_count` at the end of the network stage.
    last_version: int = 0  # The newest version with an update of this member.
    exclusion_version: int = 0  # The newest version at the time of its newest exclusion.
    opened_update_count: int = 0  # Those of the rounds that opened one of the member's classes.
    weightless_update_count: int = 0  # Of those, the ones without any weight in the sum.
    weightless_since_version: int = 0  # The first of the newest run of those, or 0 after its end.
    findings: dict[str, ScreeningFinding] = field(default_factory=dict)  # By action.

    @property
    def row_counts(self) -> tuple[int, int] | None:
        """Declared counts set the weights, so they override lower ones of the report."""
        if self.report is None:
            return self.declared_row_counts
        if self.report.sampling_rate:
            return self.report.row_counts
        positive, negative = map(max, self.report.row_counts, self.declared_row_counts or (0, 0))
        return positive, negative

    def add_finding(self, action: str, reason: str, version: int) -> None:
        known = self.findings.get(action) or ScreeningFinding(action, reason, version, 0, 0)
        version_count = known.version_count + (version > known.last_version)
        self.findings[action] = msgspec.structs.replace(
            known, last_version=version, version_count=version_count
        )


class MemberOutcomes:
    """Takes the job's records in log order."""

    def __init__(self, job: JobDescription, start_version: int) -> None:
        self._members = {
            index: _MemberHistory(name, job.row_ceilings[index])
            for name, index in sorted(job.members.items())
        }
        self._sampling_rate = job.settings.get("legitimate_sampling_rate")
        self._weight_sums = np.zeros((len(job.row_ceilings), 2))
        self._first_version = self._last_waiting_version = start_version + 1
        self._is_waiting_round, self._prompt_round_count = False, 0
        self._kept_version = self._version = start_version
        self.phase_seconds: dict[str, float] = defaultdict(float)
        self.waiting_rounds: list[tuple[int, float]] = []
        self._overdue_members: set[str] | None = None  # Set if the job was aborted.
        self._is_finished = False

    def add_reports(self, record: MembersReported) -> None:
        connected_members = {*record.connected_members, *record.reports}
        for member in self._members.values():
            member.has_connected |= member.name in connected_members
            member.report = record.reports.get(member.name, member.report)
            member.decline_reason = record.declines.get(member.name, member.decline_reason)

    def add_version(self, record: VersionRecord) -> None:
        version, snapshot = record.version, record.snapshot
        if self._is_waiting_round:
            self._last_waiting_version = version
        if not (is_prompt := version != self._last_waiting_version):
            self.waiting_rounds.append((version, record.phase_seconds.get("collect", 0.0)))
        self._prompt_round_count += is_prompt
        self._is_waiting_round, self._version = snapshot.is_waiting_round, version
        for phase, seconds in record.phase_seconds.items():
            self.phase_seconds[phase] += seconds
        for update in record.updates:
            member = self._members[update.member_index]
            member.update_count += 1
            member.prompt_update_count += is_prompt
            member.last_version, member.decline_reason = version, None
            member.declared_row_counts = update.row_counts
        self._is_finished = snapshot.is_final
        is_boosting = (
            isinstance(record, VersionCommitted) and record.snapshot.rule_count is not None
        )
        selected_version = snapshot.validation.selected_version if snapshot.validation else version
        if selected_version == version or is_boosting:
            self._kept_version = selected_version
            for member in self._members.values():
                if not is_boosting:
                    member.network_update_count = member.update_count
                is_kept = selected_version == version  # Otherwise the network is kept alone.
                member.kept_update_count = (
                    member.update_count if is_kept else member.network_update_count
                )
        if selected_version == 0:  # The job's initial weights.
            self._kept_version = self._first_version - 1
        coefficients = np.frombuffer(snapshot.coefficients, np.float32).reshape(-1, 2)
        self._add_weights(record, coefficients)
        self._add_findings(record, version)
        multipliers = record.snapshot.multipliers if isinstance(record, VersionCommitted) else b""
        for update, multiplier in zip(record.updates, multipliers, strict=False):
            if 2 * multiplier < MULTIPLIER_DENOMINATOR and any(update.row_counts):
                self._members[update.member_index].add_finding(LOWERED, LOWERED_REASON, version)

    def add_repetition(self, record: RoundRepeated) -> None:
        self._is_waiting_round = record.attempt.snapshot.is_waiting_round
        for update in record.attempt.updates:
            member = self._members[update.member_index]
            member.has_connected, member.decline_reason = True, None
            member.has_discarded_update = True
        self._add_findings(record.attempt, record.attempt.version)

    def _add_weights(self, record: VersionRecord, coefficients: NDArray[np.float32]) -> None:
        """Screening can remove a weight without a finding. A closed class has no weights at all."""
        self._weight_sums[[update.member_index for update in record.updates]] += coefficients
        is_open = [column.any() for column in coefficients.T]
        skipped_members = set(
            record.snapshot.skipped_members if isinstance(record, VersionCommitted) else ()
        )
        for update, weights in zip(record.updates, coefficients.tolist(), strict=True):
            is_due = update.member_index not in skipped_members
            if is_due and any(compress(update.row_counts, is_open)):
                member, has_weight = self._members[update.member_index], any(weights)
                member.opened_update_count += 1
                member.weightless_update_count += not has_weight
                first_version = member.weightless_since_version or record.version
                member.weightless_since_version = 0 if has_weight else first_version

    def _add_findings(self, record: VersionRecord | JobAborted, version: int) -> None:
        """`version` is the one that the record's round was to create."""
        findings = () if isinstance(record, JobAborted) else record.snapshot.findings
        for finding in (*findings, *record.refusals):
            member = self._members[finding.member_index]
            member.add_finding(finding.action, finding.reason, version)
            if finding.action == "excluded":
                member.exclusion_version = self._version

    def add_abort(self, record: JobAborted) -> None:
        self._overdue_members = set(record.missing_members)
        self._add_findings(record, self._version + 1)

    def list_table_findings(self) -> list[DataFinding]:
        reports = [member.report for member in self._members.values() if member.report]
        pending_count = 0 if self._is_finished else len(self._members) - len(reports)
        return list_majority_findings(reports, pending_count)

    def list_outcomes(
        self, is_new_data_expected: bool, revoked_members: Container[str] = ()
    ) -> list[MemberOutcome]:
        outcomes, table_keys = [], set(map(get_finding_key, self.list_table_findings()))
        opened_sum_counts = self._weight_sums.sum(axis=0).round().clip(1)
        for index, member in self._members.items():
            positive, negative = (self._weight_sums[index] / opened_sum_counts).tolist()
            status, detail = self._classify_member(member)
            if member.name in revoked_members and status in ("stopped", "too_slow"):
                status, detail = "stopped", "was revoked during the job"
            report = member.report
            data_findings = _list_data_findings(member, table_keys, is_new_data_expected)
            data_findings += _list_volume_findings(member, self._sampling_rate)
            has_new_finding = not all(finding.is_steady for finding in data_findings)
            # Screening lowers honest members at times. That matters only before an exclusion.
            findings = [
                x for x in member.findings.values() if x.action != LOWERED or status == "excluded"
            ]
            is_absent = 2 * member.prompt_update_count < self._prompt_round_count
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
                    data_findings=data_findings,
                    screening_findings=findings,
                    needs_attention=bool(detail or findings or has_new_finding),
                    is_slow=is_absent and status in ("participated", "discarded"),
                )
            )
        return outcomes

    def _classify_member(self, member: _MemberHistory) -> tuple[MemberStatus, str]:
        if member.decline_reason is not None:
            return "declined", member.decline_reason
        exclusion = member.findings.get("excluded")
        if exclusion and member.exclusion_version >= member.last_version:
            return (
                "excluded",
                f"was excluded in version {exclusion.first_version}: {exclusion.reason}",
            )
        if version := member.weightless_since_version:
            return "excluded", f"had no weight in the sums from version {version} on"
        is_overdue = member.name in (self._overdue_members or ())
        if not member.update_count:
            has_ended = self._is_finished or self._overdue_members is not None
            if has_ended and not member.has_connected:
                return "missing", "was missing for the whole job"
            if self._is_finished or is_overdue:
                if member.has_discarded_update:
                    return "stopped", "was too slow or disconnected after a round that was repeated"
                return "too_slow", "was connected, but too slow for every waiting round"
            return "pending", ""
        row_counts, row_ceilings = member.row_counts or (0, 0), member.row_ceilings or (1, 1)
        if not any(row_counts) and any(row_ceilings):
            return "empty", "has no rows"
        if not any(member.declared_row_counts or ()) and any(map(min, row_counts, row_ceilings)):
            return "withheld", (
                f"withheld rows: it has {row_counts[0]:,} fraud and {row_counts[1]:,} legitimate "
                "rows, and a class has fewer distinct rows than its min_class_rows"
            )
        if is_overdue:
            return "stopped", f"was too slow or disconnected after version {member.last_version}"
        kept_version_count = self._kept_version - self._first_version + 1
        if self._is_finished and 2 * member.kept_update_count < min(
            member.update_count, kept_version_count
        ):
            return "discarded", (
                f"took part mainly after version {self._kept_version}, whose weights the job "
                "kept because the later ones were worse on the validation rows"
            )
        if member.last_version >= self._last_waiting_version:
            count, total = member.weightless_update_count, member.opened_update_count
            detail = f"had no weight in {count:,} of its {total:,} sums"
            return "participated", detail if 2 * count > total else ""
        if member.last_version == self._first_version:
            return "too_slow", "was too slow or disconnected in every waiting round but the first"
        return "stopped", f"was too slow or disconnected after version {member.last_version}"


def _list_data_findings(
    member: _MemberHistory, table_keys: set[FindingKey], is_new_data_expected: bool
) -> list[DataFinding]:
    # If most members' files are unchanged, the job is a rerun.
    return [
        finding
        for finding in (member.report.findings if member.report else [])
        if (finding.kind != "unchanged" or is_new_data_expected)
        and get_finding_key(finding) not in table_keys
    ]


def _list_volume_findings(member: _MemberHistory, job_rate: float | None) -> Iterator[DataFinding]:
    """Explain why the member's weight differs from the row counts of its files."""
    declared, report = member.declared_row_counts or (0, 0), member.report
    fraud_count, file_count = report.row_counts if report else declared
    rate = report.sampling_rate if report else None
    volume = round((factor := compute_volume_factor(job_rate, rate)) * file_count)
    if factor != 1:
        text = f"at its sampling rate of {rate:g}, each legitimate row counts {factor:.3g} times"
        yield DataFinding(kind="sampling_rate", text=text, is_steady=True)
    # Repeated files and held-out rows lower both classes.
    if 0 < MIN_LOWERING_FACTOR * declared[1] * (fraud_count + 1) < volume * (declared[0] + 1):
        text = (
            f"{file_count:,} legitimate rows count as {declared[1]:,}, because the held-out table "
            f"has far fewer such rows, or they repeat; {RATE_REMEDY}"
        )
        yield DataFinding(kind="sampling_rate", text=text)
    counts = map(max, (fraud_count, volume), declared)
    for name, count, ceiling in zip(CLASS_NAMES, counts, member.row_ceilings or (), strict=False):
        if count > ceiling:
            remedy = "if its volume has grown, `fedauc enroll` raises it"
            if name == "legitimate":
                remedy += f", but {RATE_REMEDY}"
            text = (
                f"{count:,} {name} rows exceed the enrolled ceiling of {ceiling:,}, which limits "
                f"the member's weight; {remedy}"
            )
            yield DataFinding(kind="ceiling", text=text)
