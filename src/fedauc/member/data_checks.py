"""Whether a file trains depends on the member's current files, the job and the member's consent.

Earlier jobs only add findings, and decide which findings are new. A fault leaves out its
partitions, not the member. Findings hold counts and powers of ten, but no share, no cell value and
no file name.
"""

import os
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedauc.data.features.spec import FeatureSpec
from fedauc.data.partitions.samples import (
    Partition,
    RowCounts,
    add_counts,
    count_distinct_rows,
    sum_row_counts,
)
from fedauc.member.column_findings import check_columns, check_flags
from fedauc.member.consent import Consent
from fedauc.member.count_findings import check_copies, check_labels, compare_counts
from fedauc.member.data_history import MAX_OLDER_JOB_COUNT, DataHistory, JobRecord, PartitionRecord
from fedauc.member.labelled_days import LabelledDays
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_finding import PartitionFinding
from fedauc.member.reversed_days import check_contrasts
from fedauc.protocol.data_report import DataFinding

# A file that holds a 30-day window with this many fraud rows gains one on 99% of the days.
MIN_STALE_FRAUD_COUNT = 150


class LocalFinding(NamedTuple):
    message: DataFinding
    detail: str = ""  # Names files, so only the member's own log has it.

    def format_text(self) -> str:
        return f"{self.message.text} ({self.detail})" if self.detail else self.message.text


class CheckResult(NamedTuple):
    partitions: list[Partition]  # Those that have rows and no fault.
    findings: list[LocalFinding]
    job: JobRecord
    has_new_data: bool  # False in a first job.
    days: LabelledDays


def check_partitions(
    job: JobRecord,
    entries: Sequence[CacheEntry],
    spec: FeatureSpec,
    row_limits: RowCounts,
    row_ceilings: RowCounts | None,
    consent: Consent,
    history: DataHistory,
    delay_quantiles: Sequence[float] = (),
) -> CheckResult:
    """`job` has only its IDs and its label. `entries` are the readable files, in path order."""
    filled = [entry for entry in entries if any(entry.partition.row_counts)]
    partitions = [entry.partition for entry in filled]
    sketches = {item.path: item.id_sketch for item in partitions if item.id_sketch}
    days = LabelledDays({p.path: p.row_counts for p in partitions}, sketches, delay_quantiles)
    findings = [
        *check_labels(partitions, days, spec, row_ceilings),
        *check_contrasts(filled, days),
        *check_columns(filled, spec, row_limits),
        *check_flags(filled, spec),
        *map(_create_consent_finding, consent.list_refused_columns(spec.optional_columns)),
    ]
    faulty = {
        partition
        for message, affected, _ in findings
        if message.is_fault and not consent.allows_finding(message.kind, message.column)
        for partition in affected
    }
    used_entries = [entry for entry in filled if entry.partition not in faulty]
    used = [entry.partition for entry in used_entries]
    findings += check_copies(used_entries, count_distinct_rows(used))
    checksums = {fault.checksum for fault in history.faults}
    if readmitted := [partition for partition in used if partition.checksum in checksums]:
        text = "this job uses files that an earlier release left out; repair them if they are wrong"
        findings.append(PartitionFinding(DataFinding(kind="source", text=text), readmitted))

    job = replace(
        job,
        new_data_job_id=job.job_id,
        row_count=sum(sum_row_counts(partitions)),
        partitions=list(map(_create_record, used_entries)),
        reserved_checksums=[
            item.checksum
            for item in (entry.partition for entry in entries)
            if item.has_reserved_rows and not any(item.row_counts)
        ],
        finding_levels={item.key: item.level for item in findings if item.level},
    )
    earlier_jobs, levels, has_new_data = history.list_jobs(job.label), {}, False
    if earlier_jobs:
        previous, levels = earlier_jobs[-1], earlier_jobs[-1].finding_levels
        passed = [entry.partition for entry in entries if entry.partition not in faulty]
        findings += compare_counts(passed, job, previous)
        has_new_data = _has_new_rows(list(map(_create_record, filled)), earlier_jobs)
        known = {*previous.reserved_checksums, *(item.checksum for item in previous.partitions)}
        has_new_data |= not known.issuperset(job.reserved_checksums)
        older_counts = previous.older_counts
        if previous.new_data_job_id == previous.job_id:
            counts = add_counts(*(record.row_counts for record in previous.partitions))
            older_counts = [*older_counts, counts][-MAX_OLDER_JOB_COUNT:]
        job = replace(job, older_counts=older_counts)
        if not has_new_data:
            job = replace(job, new_data_job_id=previous.new_data_job_id)
        if partitions and not has_new_data:
            # A file of fraud cases may have no new case. A file of transactions changes daily.
            is_case_file = all(item.row_counts[0] > item.row_counts[1] for item in partitions)
            text = f"the files have no new rows since job {job.new_data_job_id}"
            message = DataFinding(kind="unchanged", text=text, is_steady=is_case_file)
            findings.append(PartitionFinding(message))
    reported = [_create_local_finding(item, consent, levels, len(entries)) for item in findings]
    return CheckResult(used, reported, job, has_new_data, days)


def _create_consent_finding(column: str) -> PartitionFinding:
    text = f"no consent to the optional column {column!r:.200}, so it is withheld"
    return PartitionFinding(DataFinding(kind="consent", column=column, text=text), level=1)


def _create_local_finding(
    finding: PartitionFinding, consent: Consent, previous_levels: dict[str, int], file_count: int
) -> LocalFinding:
    message, partitions, level = finding
    if consent.allows_finding(message.kind, message.column):
        message = replace(message, is_fault=False, is_steady=True)
    elif level is not None and level <= previous_levels.get(finding.key, 0):
        message = replace(message, is_steady=True)
    # The job report lists equal steady findings of several members once.
    if not partitions or file_count == 1 or (message.is_steady and not message.is_fault):
        return LocalFinding(message)
    outcome = "left out" if message.is_fault else "affected"
    text = f"{message.text}; partitions {outcome}: {len(partitions)} of {file_count}"
    paths = sorted(partition.path for partition in partitions)
    return LocalFinding(replace(message, text=text), " to ".join(sorted({paths[0], paths[-1]})))


def _create_record(entry: CacheEntry) -> PartitionRecord:
    item, hashes = entry.partition, entry.summary.fraud_hashes
    return PartitionRecord(os.fsencode(item.path), item.checksum, item.row_counts, hashes)


def _has_new_rows(records: Sequence[PartitionRecord], earlier_jobs: Sequence[JobRecord]) -> bool:
    """The fraud rows identify a file that was exported again, also in part or in another order."""
    earlier = {record.checksum: record for job in earlier_jobs for record in job.partitions}
    known_hashes: set[int] = set().union(*(record.fraud_hashes for record in earlier.values()))
    known_counts = {record.row_counts for record in earlier.values()}

    def is_known(record: PartitionRecord) -> bool:
        min_count = 1 if record.row_counts in known_counts else MIN_STALE_FRAUD_COUNT
        hashes = record.fraud_hashes
        return len(hashes) >= min_count and known_hashes.issuperset(hashes)

    return not all(record.checksum in earlier or is_known(record) for record in records)
