"""Runs the data checks of one job, and selects the partitions that it uses.

The checks compare the partitions that changed with those that earlier jobs used. A fault leaves
out its partitions, not the member. Rows that are old but valid are a finding, and never a fault.
Findings hold coarse shares, counts and powers of ten, but no cell value and no file name.
"""

import math
import os
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedauc.data.column_statistics import MIN_ROW_COUNT
from fedauc.data.partition_summary import summarize_partitions
from fedauc.data.partitions import Partition, sum_row_counts
from fedauc.data.spec import FeatureSpec
from fedauc.member import label_checks
from fedauc.member.column_checks import HoldoutComparison, check_columns
from fedauc.member.consent import Consent
from fedauc.member.data_history import JobRecord, PartitionRecord, ProfileRecord
from fedauc.member.file_end_check import check_file_end, profile_file_end
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_profiles import (
    PartitionFinding,
    PartitionProfile,
    PartitionWindow,
    create_profiles,
)
from fedauc.protocol.data_report import DataFinding

# A file that holds a 30-day window with this many fraud rows gains one on 99% of the days.
MIN_STALE_FRAUD_COUNT = 150
MAX_PARTITION_KIND_COUNT = 32


class LocalFinding(NamedTuple):
    message: DataFinding
    detail: str = ""  # Names files, so only the member's own log has it.

    def format_text(self) -> str:
        return f"{self.message.text} ({self.detail})" if self.detail else self.message.text


class CheckResult(NamedTuple):
    partitions: list[Partition]  # Those that have rows and no fault.
    findings: list[LocalFinding]
    job: JobRecord


def check_partitions(
    job_id: int,
    entries: Sequence[CacheEntry],
    earlier_jobs: Sequence[JobRecord],
    spec: FeatureSpec,
    consent: Consent,
) -> CheckResult:
    findings = _check_emptied_partitions(entries, earlier_jobs, consent)
    entries = [entry for entry in entries if any(entry.partition.row_counts)]
    comparison = HoldoutComparison(spec)
    column_keys = comparison.columns
    window = _create_window(entries, earlier_jobs, spec, column_keys)
    faulty: set[Partition] = set()
    for message, profiles in _run_checks(window, earlier_jobs, spec, comparison):
        partitions = [partition for profile in profiles for partition in profile.partitions]
        if consent.allows_finding(message.kind, message.column):
            message = replace(message, is_fault=False, is_steady=True)
        if message.is_fault:
            faulty.update(partitions)
        findings.append(_name_partitions(message, partitions, len(entries)))
    file_end = profile_file_end(window, spec) if earlier_jobs and not faulty else None
    if file_end:
        columns = {message.column for message, _ in findings if not message.is_steady}
        messages = check_file_end(file_end, window, earlier_jobs, comparison)
        findings += [
            LocalFinding(item)
            for item in messages
            if item.column not in columns and not consent.allows_finding(item.kind, item.column)
        ]

    records = {entry.partition: _create_record(entry) for entry in entries}
    new_data_job_id = job_id
    if earlier_jobs and not _has_new_rows(list(records.values()), earlier_jobs):
        new_data_job_id = earlier_jobs[-1].new_data_job_id
        # A file of fraud cases may have no new case. A file of transactions changes daily.
        is_case_file = not any(profile.main_class for profile in window.present)
        is_steady = is_case_file or consent.allows_finding("unchanged", "")
        text = f"the files have no new rows since job {new_data_job_id}"
        if entries:
            findings.append(
                LocalFinding(DataFinding(kind="unchanged", text=text, is_steady=is_steady))
            )
    used = [partition for partition in records if partition not in faulty]
    changed = [profile for profile in window.changed if faulty.isdisjoint(profile.partitions)]
    accepted = [profile for profile in window.accepted if faulty.isdisjoint(profile.partitions)]
    job = JobRecord(
        job_id=job_id,
        new_data_job_id=new_data_job_id,
        row_count=sum(sum_row_counts(list(records))),
        partitions=[records[partition] for partition in used],
        profile=ProfileRecord.encode_profile(changed[-1], column_keys) if changed else None,
        other_profiles={
            profile.partitions[0].checksum: ProfileRecord.encode_profile(profile, column_keys)
            for profile in _select_distinct_profiles(accepted + changed, comparison)
            if profile not in changed[-1:]
        },
        end_profile=ProfileRecord.encode_profile(file_end, column_keys) if file_end else None,
    )
    return CheckResult(used, findings, job)


def _create_window(
    entries: Sequence[CacheEntry],
    earlier_jobs: Sequence[JobRecord],
    spec: FeatureSpec,
    column_keys: list[str],
) -> PartitionWindow:
    checksums = {record.checksum for job in earlier_jobs for record in job.partitions}
    small = [e.partition for e in entries if sum(e.partition.row_counts) < MIN_ROW_COUNT]
    groups = [
        group
        for is_accepted in (True, False)
        if (group := [item for item in small if (item.checksum in checksums) == is_accepted])
    ]
    summaries = list(map(summarize_partitions, groups))
    for entry in entries:
        if sum(entry.partition.row_counts) >= MIN_ROW_COUNT:
            groups.append([entry.partition])
            summaries.append(entry.summary)
    profiles = create_profiles(groups, summaries, spec)
    replaced = dict(earlier_jobs[-1].other_profiles) if earlier_jobs else {}
    for entry in entries:
        replaced.pop(entry.partition.checksum, None)
    return PartitionWindow(
        [profile for profile in profiles if profile.partitions[0].checksum not in checksums],
        [profile for profile in profiles if profile.partitions[0].checksum in checksums],
        [job.profile.decode_profile(column_keys) for job in earlier_jobs if job.profile],
        [record.decode_profile(column_keys) for record in replaced.values()],
    )


def _select_distinct_profiles(
    profiles: list[PartitionProfile], comparison: HoldoutComparison
) -> list[PartitionProfile]:
    """Return the last profile of each kind: the same shifts, and the same order of fraud rate."""
    by_kind = {}
    for class_index in range(2):
        selected = [profile for profile in profiles if profile.main_class == class_index]
        for profile, shifts in zip(
            selected, comparison.list_shifts(selected, class_index), strict=True
        ):
            positive_count, negative_count = profile.row_counts
            order = round(math.log10((positive_count + 1) / (negative_count + 1)))
            kinds = frozenset((key, item.direction, item.is_gross) for key, item in shifts.items())
            by_kind[order, kinds] = profile
    return list(by_kind.values())[-MAX_PARTITION_KIND_COUNT:]


def _run_checks(
    window: PartitionWindow,
    earlier_jobs: Sequence[JobRecord],
    spec: FeatureSpec,
    comparison: HoldoutComparison,
) -> Iterator[PartitionFinding]:
    counts = {
        os.fsdecode(record.path): record.row_counts
        for job in earlier_jobs
        for record in job.partitions
    }
    yield from label_checks.check_label_spellings(window, spec)
    yield from label_checks.check_label_rates(window, counts)
    yield from label_checks.check_label_signal(window, counts)
    yield from label_checks.check_volume(
        window, earlier_jobs[-1].row_count if earlier_jobs else None
    )
    partitions = [item for profile in window.present for item in profile.partitions]
    if copy_count := len(partitions) - len({partition.checksum for partition in partitions}):
        text = f"partitions that are copies of others, and repeat their rows: {copy_count}"
        yield PartitionFinding(DataFinding(kind="volume", text=text))
    yield from check_columns(window, comparison)


def _check_emptied_partitions(
    entries: Sequence[CacheEntry], earlier_jobs: Sequence[JobRecord], consent: Consent
) -> list[LocalFinding]:
    """A CSV file that a failed export truncated is a valid table without rows."""
    paths = {os.fsdecode(record.path) for job in earlier_jobs for record in job.partitions}
    partitions = (entry.partition for entry in entries)
    if not (emptied := [p for p in partitions if p.path in paths and not any(p.row_counts)]):
        return []
    text, is_allowed = "a file that had rows now has none", consent.allows_finding("volume", "")
    message = DataFinding(kind="volume", text=text, is_steady=is_allowed)
    return [_name_partitions(message, emptied, len(entries))]


def _name_partitions(message: DataFinding, partitions: list[Partition], total: int) -> LocalFinding:
    if not partitions or total == 1 or message.is_steady:
        return LocalFinding(message)
    outcome = "left out" if message.is_fault else "affected"
    text = f"{message.text}; partitions {outcome}: {len(partitions)} of {total}"
    paths = sorted(partition.path for partition in partitions)
    return LocalFinding(replace(message, text=text), " to ".join(sorted({paths[0], paths[-1]})))


def _create_record(entry: CacheEntry) -> PartitionRecord:
    partition, hashes = entry.partition, entry.summary.fraud_hashes
    return PartitionRecord(
        os.fsencode(partition.path), partition.checksum, partition.row_counts, hashes
    )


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
