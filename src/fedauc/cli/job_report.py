"""Formats a job report, and the lines about members with which a job's output ends."""

import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from typing import Any

from fedauc.cli.options import print_table
from fedauc.cli.progress import MAX_LISTED_MEMBERS, describe_job, describe_promotion
from fedauc.errors import escape_text
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job_report import JobReport, MemberOutcome
from fedauc.protocol.operator_messages import JobStatus
from fedauc.rounds.policy.quorum import join_names

DIGEST_PREFIX_LENGTH = 8


def print_job_report(report: JobReport) -> None:
    print(*describe_job(JobStatus(report.job)), *describe_promotion(report.job), sep="\n")
    print(*map(escape_text, _describe_lineage(report)), "", sep="\n")
    rows: list[list[object]] = [
        [
            member.name,
            member.status,
            *([f"{count:,}" for count in member.row_counts] if member.row_counts else ["", ""]),
            member.update_count,
            "{:.2%}/{:.2%}".format(*member.class_weights),
            member.data_digest[:DIGEST_PREFIX_LENGTH],
        ]
        for member in report.members
    ]
    print_table(["member", "status", "fraud", "legitimate", "rounds", "weights", "digest"], rows)
    lines = describe_table_findings(report.table_findings)
    lines += [line for _, line in _describe_problems(report.members, ", ".join)]
    lines += _describe_data_findings(report.members, ", ".join, is_steady=True)
    lines += report.certificate_warnings
    if lines:
        print("", *map(escape_text, lines), sep="\n")


def summarize_member_problems(members: list[MemberOutcome], full_list: str) -> list[str]:
    """Return up to `MAX_LISTED_MEMBERS` lines per kind. `full_list` says where the others are."""
    counts: Counter[str] = Counter()
    lines = []
    for kind, line in _describe_problems(members, join_names):
        counts[kind] += 1
        if counts[kind] <= MAX_LISTED_MEMBERS:
            lines.append(escape_text(line))
    return lines + [
        f"{kind}: {count - MAX_LISTED_MEMBERS} more in {full_list}"
        for kind, count in counts.items()
        if count > MAX_LISTED_MEMBERS
    ]


def _describe_problems(
    members: list[MemberOutcome], format_names: Callable[[list[str]], str]
) -> Iterator[tuple[str, str]]:
    """Yield the kind and the description of each reason for which a member needs attention."""
    for member in members:
        # The line of such a finding replaces that of the status.
        has_finding = any(item.action == member.status for item in member.screening_findings)
        if member.status == "declined":
            yield member.status, f"{member.name} cannot take part: {member.detail}"
        elif member.detail and not has_finding:
            yield member.status, f"{member.name} {member.detail}"
        for finding in member.screening_findings:
            first, last = finding.first_version, finding.last_version
            versions = f"{finding.version_count:,} versions from {first} to {last}"
            versions = f"version {first}" if first == last else versions
            yield (
                finding.action,
                f"{member.name} was {finding.action} in {versions}: {finding.reason}",
            )
    for line in _describe_data_findings(members, format_names, is_steady=False):
        yield "data findings", line


def _describe_data_findings(
    members: list[MemberOutcome], format_names: Callable[[list[str]], str], is_steady: bool
) -> list[str]:
    """Members with the same finding share a line."""
    names_by_text = defaultdict(list)
    for member in members:
        for finding in member.data_findings:
            if finding.is_steady == is_steady and finding.text not in member.detail:
                names_by_text[finding.text].append(member.name)
    prefix = "as in earlier jobs: " if is_steady else ""
    return [f"{prefix}{format_names(names)}: {text}" for text, names in names_by_text.items()]


def describe_table_findings(findings: list[DataFinding]) -> list[str]:
    return [
        escape_text(f"held-out table {'fault' if finding.is_fault else 'warning'}: {finding.text}")
        for finding in sorted(findings, key=lambda finding: not finding.is_fault)
    ]


def _describe_lineage(report: JobReport) -> Iterator[str]:
    job = report.job
    for promotion in report.manual_promotions:
        yield (
            f"operator {promotion.operator} promoted version {promotion.version} "
            f"at {_format_time(promotion.promoted_at)}"
        )
    yield f"promoted version now: {report.promoted_version or 'none'}"
    if job.holdout_auc is not None:
        yield f"held-out AUC: {job.holdout_auc:.4f}"
    if report.boosting:
        yield f"boosting: {report.boosting.description}"
    yield f"submitted: {_format_time(job.submitted_at)}, request ID {job.request_id}"
    if phases := report.phase_seconds.items():
        yield f"seconds by phase: {', '.join(f'{name} {value:.1f}' for name, value in phases)}"
    if slow_names := [member.name for member in report.members if member.is_slow]:
        count, seconds = len(report.waiting_rounds), sum(x for _, x in report.waiting_rounds)
        yield f"slow members: {join_names(slow_names)}; {count} rounds waited {seconds:.1f} s"
    if job.author:
        yield f"submitted by: {job.author.role} {job.author.name}"
    yield f"software: fedauc {report.software_version}"
    yield f"warm start: {f'version {job.parent_version}' if job.parent_version else 'none'}"
    for key, digest in job.table_digests.items():
        yield f"{key} SHA-256: {digest}"
    yield f"margin: {report.margin}"
    yield f"features: {', '.join(report.feature_columns)}"
    if used_columns := report.used_columns:
        count = len(report.feature_columns)
        subset = f"{len(used_columns)} of the {count} feature columns: {', '.join(used_columns)}"
        yield f"the model uses {subset if len(used_columns) < count else 'every feature column'}"
    yield f"settings: {', '.join(_flatten_settings(report.settings))}"


def _flatten_settings(settings: dict[str, Any], prefix: str = "") -> Iterator[str]:
    for key, value in settings.items():
        if isinstance(value, dict):
            yield from _flatten_settings(value, f"{prefix}{key}.")
        elif value not in (None, []):
            yield f"{prefix}{key}={json.dumps(value, ensure_ascii=False)}"


def _format_time(timestamp: float) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M} UTC"
