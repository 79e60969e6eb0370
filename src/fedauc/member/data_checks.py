"""Runs the data checks of one job, and selects the partitions that it uses.

The checks compare the partitions that changed with those that earlier jobs used. A fault leaves
out its partitions, not the member. Rows that are old but valid are a finding, and never a fault.
Findings hold coarse shares, counts and powers of ten, but no cell value and no file name.
"""

import dataclasses
import math
import os
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedauc.data.column_statistics import MIN_ROW_COUNT
from fedauc.data.partition_summary import summarize_partitions
from fedauc.data.partitions import Partition, sum_row_counts
from fedauc.data.spec import FeatureSpec
from fedauc.member import label_checks
from fedauc.member.baselines import Baselines
from fedauc.member.cent_block_check import check_cent_blocks
from fedauc.member.column_checks import HoldoutComparison, check_columns
from fedauc.member.consent import Consent
from fedauc.member.data_history import (
    MAX_JOB_COUNT,
    FaultRecord,
    JobRecord,
    PartitionRecord,
    ProfileRecord,
)
from fedauc.member.file_end_check import check_file_end, profile_file_end
from fedauc.member.lost_labels import hash_legitimate_minority, map_previous_counts
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_profiles import (
    CheckState,
    PartitionFinding,
    PartitionProfile,
    PartitionWindow,
    create_profiles,
)
from fedauc.protocol.data_report import DataFinding

# A file that holds a 30-day window with this many fraud rows gains one on 99% of the days.
MIN_STALE_FRAUD_COUNT = 150
MAX_PARTITION_KIND_COUNT = 32
MAX_ABSENT_FAULT_COUNT = 1000  # Stored faults of files that are gone, but may return.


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
    faults: list[FaultRecord]  # With those of earlier jobs that still apply.


def check_partitions(
    job_id: int,
    entries: Sequence[CacheEntry],
    unreadable_paths: Collection[str],
    baselines: Baselines,
    spec: FeatureSpec,
    consent: Consent,
) -> CheckResult:
    earlier_jobs = baselines.all_jobs
    findings = _check_emptied_partitions(entries, baselines.recent_jobs, consent)
    entries = [entry for entry in entries if any(entry.partition.row_counts)]
    comparison = HoldoutComparison(spec, consent)
    window = _create_window(entries, baselines, spec)
    faulty: set[Partition] = set()
    faults: list[FaultRecord] = []
    results = list(_run_checks(entries, window, baselines, spec, comparison, consent))
    results, cent_block_sizes, usual_block_sizes = check_cent_blocks(window, baselines, results)
    for message, profiles in results:
        partitions = [partition for profile in profiles for partition in profile.partitions]
        if consent.allows_finding(message.kind, message.column):
            message = replace(message, is_fault=False, is_steady=True)
        if message.is_fault:
            faulty.update(partitions)
            key = message.kind, message.column
            faults += [
                FaultRecord(
                    item.checksum,
                    baselines.label,
                    item.row_counts,
                    *key,
                    os.fsencode(item.path),
                    comparison.measure_shift_sizes(profile, key),
                    usual_block_sizes.get((profile, key)),
                )
                for profile in profiles
                for item in profile.partitions
            ]
        findings.append(_name_partitions(message, partitions, len(entries)))
    file_end = profile_file_end(window, spec) if earlier_jobs and not faulty else None
    if file_end:
        columns = {message.column for message, _ in findings if not message.is_steady}
        messages = check_file_end(file_end, window, baselines.recent_jobs, comparison)
        findings += [
            LocalFinding(item)
            for item in messages
            if item.column not in columns and not consent.allows_finding(item.kind, item.column)
        ]

    records = {entry.partition: _create_record(entry) for entry in entries}
    new_data_job_id = job_id
    has_new_data = bool(earlier_jobs) and _has_new_rows(list(records.values()), earlier_jobs)
    if earlier_jobs and not has_new_data:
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
    passed = [profile for profile in window.present if faulty.isdisjoint(profile.partitions)]
    checked = [item for item in passed if not baselines.read_keys <= item.state.label_columns]
    left_out_paths = {*unreadable_paths, *(partition.path for partition in faulty)}
    column_sets: dict[frozenset[str], int] = {}
    for partition in used:
        keys = baselines.read_keys | baselines.get_passed_columns(partition)
        index = column_sets.setdefault(keys, len(column_sets))
        records[partition] = replace(records[partition], column_set_index=index)
    job = JobRecord(
        job_id=job_id,
        label=baselines.label,
        label_values=baselines.label_values,
        column_keys=baselines.read_keys,
        holdout_magnitudes=comparison.median_magnitudes,
        new_data_job_id=new_data_job_id,
        row_count=sum(sum_row_counts(list(records))),
        partitions=[records[partition] for partition in used],
        column_sets=list(column_sets),
        superseded_partitions=[
            record for path, record in baselines.previous_records.items() if path in left_out_paths
        ],
        profile=_encode_profile(checked[-1], baselines) if checked else None,
        other_profiles=_encode_partition_kinds(
            passed, baselines, comparison, is_aging=bool(checked) and not left_out_paths
        ),
        end_profile=_encode_profile(file_end, baselines) if file_end else None,
        cent_block_sizes=cent_block_sizes,
    )
    faults = _merge_faults(baselines, faults, used, faulty)
    return CheckResult(used, findings, job, has_new_data, faults)


def _create_window(
    entries: Sequence[CacheEntry], baselines: Baselines, spec: FeatureSpec
) -> PartitionWindow:
    small_partitions: dict[CheckState, list[Partition]] = defaultdict(list)
    for entry in entries:
        if sum(entry.partition.row_counts) < MIN_ROW_COUNT:
            small_partitions[baselines.get_check_state(entry.partition)].append(entry.partition)
    groups = list(small_partitions.values())
    summaries = list(map(summarize_partitions, groups))
    for entry in entries:
        if sum(entry.partition.row_counts) >= MIN_ROW_COUNT:
            groups.append([entry.partition])
            summaries.append(entry.summary)
    profiles = [
        dataclasses.replace(profile, state=baselines.get_check_state(profile.partitions[0]))
        for profile in create_profiles(groups, summaries, spec)
    ]
    return PartitionWindow(
        [profile for profile in profiles if not profile.state.is_accepted],
        [profile for profile in profiles if profile.state.is_accepted],
        baselines.historical,
        list(baselines.replaced),
        list(baselines.list_column_baselines()),
        [job.holdout_magnitudes for job in baselines.recent_jobs],
        baselines.fault_sizes,
    )


def _merge_faults(
    baselines: Baselines, added: list[FaultRecord], used: list[Partition], faulty: set[Partition]
) -> list[FaultRecord]:
    """A fault ends when a job with its label and its column uses the partition."""
    used_keys = {(item.checksum, baselines.label, item.row_counts) for item in used}
    used_paths = {os.fsencode(partition.path) for partition in used}
    faults: dict[FaultRecord, FaultRecord] = {}  # With the newest `shift_sizes` of each.
    for fault in baselines.faults + added:
        if not fault.column or fault.column in baselines.read_keys:
            if (fault.checksum, fault.label, fault.row_counts) in used_keys:
                continue
            if fault.label == baselines.label and fault.path in used_paths:
                fault = replace(fault, path=b"")
        faults[replace(fault, shift_sizes=(0, 0))] = fault
    checksums = {partition.checksum for partition in (*used, *faulty)}
    absent = [fault for fault in faults.values() if fault.checksum not in checksums]
    present = [fault for fault in faults.values() if fault.checksum in checksums]
    return absent[-MAX_ABSENT_FAULT_COUNT:] + present


def _encode_profile(profile: PartitionProfile, baselines: Baselines) -> ProfileRecord:
    return ProfileRecord.encode_profile(profile, baselines.column_keys, baselines.read_keys)


def _encode_partition_kinds(
    passed: list[PartitionProfile],
    baselines: Baselines,
    comparison: HoldoutComparison,
    is_aging: bool,
) -> dict[str, ProfileRecord]:
    """A kind that `passed` lacks stays for MAX_JOB_COUNT jobs with `is_aging`."""
    absent = {
        profile: (checksum, replace(record, absent_job_count=count))
        for profile, (checksum, record) in baselines.replaced.items()
        if (count := record.absent_job_count + is_aging) < MAX_JOB_COUNT
    }
    return dict(
        absent.get(profile) or (profile.partitions[0].checksum, _encode_profile(profile, baselines))
        for profile in _select_distinct_profiles([*absent, *passed], comparison)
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
    return list(filter(set(by_kind.values()).__contains__, profiles))[-MAX_PARTITION_KIND_COUNT:]


def _run_checks(
    entries: Sequence[CacheEntry],
    window: PartitionWindow,
    baselines: Baselines,
    spec: FeatureSpec,
    comparison: HoldoutComparison,
    consent: Consent,
) -> Iterator[PartitionFinding]:
    earlier_jobs = baselines.recent_jobs
    column_findings = list(check_columns(window, comparison))
    column_faults = {
        (profile, message.column)
        for message, profiles in column_findings
        if message.is_fault and not consent.allows_finding(message.kind, message.column)
        for profile in profiles
    }
    yield from label_checks.check_label_spellings(window, spec)
    previous_counts = map_previous_counts(entries, baselines)
    yield from label_checks.check_label_rates(window, baselines, previous_counts)
    yield from label_checks.check_label_signal(
        window, baselines.used_paths, comparison.columns, column_faults
    )
    yield from label_checks.check_volume(
        window, earlier_jobs[-1].row_count if earlier_jobs else None
    )
    # The fraud rows also identify a copy in another format or order.
    contents = {
        (partition.row_counts, frozenset(hashes) or partition.checksum)
        for partition, hashes in ((item.partition, item.summary.fraud_hashes) for item in entries)
    }
    if copy_count := len(entries) - len(contents):
        text = f"partitions that are copies of others, and repeat their rows: {copy_count}"
        yield PartitionFinding(DataFinding(kind="volume", text=text))
    yield from column_findings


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
        os.fsencode(partition.path),
        partition.checksum,
        partition.row_counts,
        hashes,
        legitimate_hashes=hash_legitimate_minority(entry),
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
