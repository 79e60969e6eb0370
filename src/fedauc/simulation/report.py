"""The contents of `report.json`. docs/reference/simulation.md describes each field.

`seconds` counts from the job's submission.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job_report import BoostingOutcome, MemberOutcome
from fedauc.protocol.operator_messages import Promotion, Stage, VersionSummary
from fedauc.simulation.members.simulated_member import HostSummary, MemberFaultStart
from fedauc.simulation.scenario import Scenario


class FaultRecord(msgspec.Struct, frozen=True):
    scenario_index: int
    action: str
    target: str
    replicas: list[int]
    members: list[str]
    version: int  # The newest version that was known to be committed.
    seconds: float


class VersionRecord(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    seconds: float
    holdout_auc: float
    participant_count: int
    pool_size: int
    leader: int
    digest: str
    partial_auc: float
    average_precision: float
    recall_at_0_1_percent: float
    recall_at_1_percent: float
    late_update_count: int
    pool_mean_age: float
    clipped_count: int
    excluded_count: int
    phase_seconds: dict[str, float]
    stage: Stage = "network"
    rule_count: int = 0


class Exclusion(msgspec.Struct):
    first_version: int
    last_version: int
    version_count: int
    reason: str  # Of the first version.


class Report(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    state: str
    failure_reason: str
    member_count: int
    replica_count: int
    worker_count: int
    worker_host_count: int = 0  # Per replica.
    seed: int
    violations: list[str]
    is_audited: bool
    excluded_members: list[str]
    exclusions: dict[str, Exclusion]
    hostile_members: list[str]
    slow_members: list[str]
    declined_members: dict[str, str]
    missing_members: list[str] = []
    margin: str = ""
    boosting: BoostingOutcome | None = None
    promotion: Promotion | None = None
    table_findings: list[DataFinding] = []
    faults: list[FaultRecord]
    missed_faults: list[str]
    initial_term: int
    final_term: int
    election_count: int
    upload_bytes_per_member_round: float
    download_bytes_per_member_round: float
    peak_memory_bytes: int
    peak_leader_memory_bytes: int
    staging_seconds: float = 0.0  # From the start of `job stage` to the submission.
    versions: list[VersionRecord]
    members: list[MemberOutcome] = []

    def list_problems(self) -> list[str]:
        """Return every reason for which the simulation counts as failed."""
        if self.state != "finished":
            problems = [f"the job failed: {self.failure_reason}"]
        else:
            problems = [f"a scheduled fault did not happen: {item}" for item in self.missed_faults]
        return problems + [f"violation: {violation}" for violation in self.violations]


def write_report(report: Report, path: Path) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(report), indent=1) + b"\n")


def read_report(path: Path) -> Report:
    return msgspec.json.decode(path.read_bytes(), type=Report)


def create_version_records(
    versions: Sequence[VersionSummary], client_times: Sequence[dict[int, float]], start_time: float
) -> list[VersionRecord]:
    """`client_times` gives, per client, when it first saw each version."""
    records, commit_time = [], math.inf
    for summary in reversed(versions):
        # A client that sees a version also knows that the earlier ones are committed.
        seen_times = (times.get(summary.version, math.inf) for times in client_times)
        commit_time = min(commit_time, *seen_times)
        actions, metrics = [finding.action for finding in summary.findings], summary.metrics
        records.append(
            VersionRecord(
                version=summary.version,
                seconds=commit_time - start_time,
                holdout_auc=metrics.auc,
                participant_count=summary.participant_count,
                pool_size=summary.pool_size,
                leader=summary.leader,
                digest=summary.digest,
                partial_auc=metrics.partial_auc,
                average_precision=metrics.average_precision,
                recall_at_0_1_percent=metrics.recall_at_0_1_percent,
                recall_at_1_percent=metrics.recall_at_1_percent,
                late_update_count=summary.late_update_count,
                pool_mean_age=summary.pool_mean_age,
                clipped_count=actions.count("clipped"),
                excluded_count=actions.count("excluded"),
                phase_seconds=summary.phase_seconds,
                stage=summary.stage,
                rule_count=summary.rule_count,
            )
        )
    return records[::-1]


def collect_exclusions(versions: Iterable[VersionSummary]) -> dict[str, Exclusion]:
    exclusions: dict[str, Exclusion] = {}
    for summary in versions:
        for finding in summary.findings:
            if finding.action == "excluded":
                first = Exclusion(summary.version, summary.version, 0, finding.reason)
                exclusion = exclusions.setdefault(finding.member, first)
                exclusion.last_version = summary.version
                exclusion.version_count += 1
    return dict(sorted(exclusions.items()))


def create_member_fault_records(
    scenario: Scenario, summaries: Iterable[HostSummary], start_time: float
) -> list[FaultRecord]:
    starts_by_fault: defaultdict[int, list[MemberFaultStart]] = defaultdict(list)
    for summary in summaries:
        for start in summary.fault_starts:
            starts_by_fault[start.fault_index].append(start)
    records = []
    for index, starts in starts_by_fault.items():
        first = min(starts, key=lambda start: start.time)
        names, seconds = sorted(start.member for start in starts), first.time - start_time
        action = scenario.faults[index].action
        records.append(FaultRecord(index, action, "members", [], names, first.version, seconds))
    return records
