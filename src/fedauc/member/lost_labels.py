"""Finds the labels that the rows of a rewritten partition had in an earlier job.

A name and a row count only suggest a predecessor: `monday.csv` and `part-00011-` hold other rows in
each export. The predecessor's fraud rows show whether the rows are the same.
See journal/rewrite-of-other-rows.md.
"""

import os
from collections import Counter
from collections.abc import Collection, Sequence
from pathlib import Path
from statistics import median_low
from typing import NamedTuple

from fedauc.data.errors import DataError
from fedauc.data.partition_summary import count_matching_rows
from fedauc.data.partitions import Partition, RowCounts
from fedauc.data.tables import report_read_errors
from fedauc.member.baselines import MIN_REWRITTEN_ROW_SHARE, Baselines
from fedauc.member.data_history import PartitionRecord
from fedauc.member.label_checks import LABEL_RATE_FACTOR, compute_usual_fraud_share
from fedauc.member.partition_cache import CacheEntry, compute_checksum

# Of the predecessor's fraud rows. If the columns have few distinct values, an unrelated file has
# exactly one equal row for at most 1/e of them, on average.
MIN_MATCHED_SHARE = 0.75
# Records with fewer fraud rows are matched together, since one may reach that share by chance.
MIN_MATCHED_ROW_COUNT = 13


class PreviousLabels(NamedTuple):
    row_counts: dict[str, RowCounts]  # By path: what the rows of a changed partition had at least.
    lost_records: list[PartitionRecord]  # Their fraud rows are now legitimate, under any path.


def find_previous_labels(entries: Sequence[CacheEntry], baselines: Baselines) -> PreviousLabels:
    """Reads a changed file again if one class has far fewer rows than expected."""
    if len(entries) == 1 or not baselines.recent_jobs:
        return PreviousLabels({}, [])
    partitions = (entry.partition for entry in entries)
    changed = [item for item in partitions if not baselines.get_check_state(item).is_accepted]
    previous, lost_records = _find_shifted_losses(changed, entries, baselines)
    for partition in changed:
        record = baselines.get_previous_record(partition)
        if record and (counts := _compare_with_predecessor(partition, record, entries, baselines)):
            previous[partition.path] = counts
    previous |= {item.path: item.row_counts for item in _list_fraud_parts(entries, baselines)}
    return PreviousLabels(previous, lost_records)


def _compare_with_predecessor(
    partition: Partition,
    record: PartitionRecord,
    entries: Sequence[CacheEntry],
    baselines: Baselines,
) -> RowCounts | None:
    """Return the counts of `record` that apply to `partition`, or None if it has other rows."""
    has_less_fraud = _has_lost_class(partition, record, 0)
    is_renamed = partition.path not in baselines.used_paths
    if not is_renamed and sum(record.row_counts) == sum(partition.row_counts):
        # Hashes would not match after a change of the job's columns or of a column's values.
        has_moved = has_less_fraud and _has_moved(record, entries, baselines)
        return None if has_moved and not _count_kept_rows(partition, record) else record.row_counts
    if has_less_fraud:
        return (count, 0) if (count := _count_kept_rows(partition, record)) else None
    if _has_lost_class(partition, record, 1) and not _is_sorted_part(partition, record, baselines):
        return (0, record.row_counts[1]) if _count_kept_rows(partition, record) else None
    return None


def _find_shifted_losses(
    changed: list[Partition], entries: Sequence[CacheEntry], baselines: Baselines
) -> PreviousLabels:
    """Find the last job's fraud rows in all files with little fraud, if the export was replaced.

    The rows of a moving window are in other parts in each export.
    """
    job, checksums = baselines.recent_jobs[-1], {entry.partition.checksum for entry in entries}
    replaced = [record for record in job.partitions if record.checksum not in checksums]
    files = {(os.fsencode(entry.partition.path), entry.partition.checksum) for entry in entries}
    kept_count = sum((record.path, record.checksum) in files for record in job.partitions)
    if 2 * kept_count >= len(job.partitions) and not job.superseded_partitions:
        return PreviousLabels({}, [])
    # The rows of a file of fraud cases may also be in the files of transactions, without labels.
    records = [
        record
        for record in job.superseded_partitions + replaced
        if 0 < record.row_counts[0] < record.row_counts[1]
    ]
    lost_hashes = {key for record in records for key in record.fraud_hashes}.difference(
        *(entry.summary.fraud_hashes for entry in entries)
    )
    share = compute_usual_fraud_share(baselines)
    matches = {
        item: _match_rows(item, lost_hashes)
        for item in changed
        if lost_hashes and LABEL_RATE_FACTOR * item.row_counts[0] < share * sum(item.row_counts)
    }
    match_counts = Counter(key for counts in matches.values() for key in counts.elements())
    groups = [[item] for item in records if len(item.fraud_hashes) >= MIN_MATCHED_ROW_COUNT]
    groups.append([item for item in records if len(item.fraud_hashes) < MIN_MATCHED_ROW_COUNT])
    lost_records: list[PartitionRecord] = []
    for group in groups:
        counts = [match_counts[key] for record in group for key in record.fraud_hashes]
        if counts and counts.count(1) >= MIN_MATCHED_SHARE * len(counts):
            lost_records += group
    confirmed_hashes = {key for record in lost_records for key in record.fraud_hashes}
    previous = {
        partition.path: (count, 0)
        for partition, keys in matches.items()
        if (count := len(confirmed_hashes.intersection(keys)))
    }
    return PreviousLabels(previous, lost_records)


def _list_fraud_parts(entries: Sequence[CacheEntry], baselines: Baselines) -> list[Partition]:
    """Return the parts that hold the fraud rows of replaced files, as in a window sorted by label.

    They lack no legitimate rows, unless the whole source does, or they rewrite one file.
    """
    records = baselines.recent_jobs[-1].partitions
    legitimate_count = sum(entry.partition.row_counts[1] for entry in entries)
    if 2 * legitimate_count < sum(record.row_counts[1] for record in records):
        return []
    checksums = {entry.partition.checksum for entry in entries}
    replaced = [record for record in records if record.checksum not in checksums]
    hashes = {key for record in replaced for key in record.fraud_hashes}
    return [
        entry.partition
        for entry in entries
        if 2 * len(hashes.intersection(entry.summary.fraud_hashes))
        > sum(entry.partition.row_counts)
        and not any(
            _is_relabelled(entry, record)
            and not _is_sorted_part(entry.partition, record, baselines)
            for record in replaced
        )
    ]


def _is_relabelled(entry: CacheEntry, record: PartitionRecord) -> bool:
    """Whether the file has the size and the fraud rows of `record`, but not its legitimate rows."""
    partition, hashes = entry.partition, record.fraud_hashes
    return (
        _has_lost_class(partition, record, 1)
        and _is_similar_size(sum(partition.row_counts), sum(record.row_counts))
        and len(set(hashes).intersection(entry.summary.fraud_hashes))
        > MIN_MATCHED_SHARE * len(hashes)
    )


def _is_sorted_part(partition: Partition, record: PartitionRecord, baselines: Baselines) -> bool:
    """Whether `partition` may have the fraud rows of `record` because of an order by label.

    Such an export has at most one part with both classes. So has a source with one file of
    investigated cases, but that file keeps its name, and differs from the others in size.
    """
    counts = [item.row_counts for item in baselines.recent_jobs[-1].partitions]
    if len(counts) < 2 or sum(map(all, counts)) > 1:
        return False
    predecessor = baselines.get_previous_record(partition)
    if predecessor is None or predecessor.checksum != record.checksum:
        return True
    return _is_similar_size(sum(record.row_counts), median_low(map(sum, counts)))


def _is_similar_size(first_count: int, second_count: int) -> bool:
    low, high = sorted((first_count, second_count))
    return low >= MIN_REWRITTEN_ROW_SHARE * high


def _has_lost_class(partition: Partition, record: PartitionRecord, class_index: int) -> bool:
    return LABEL_RATE_FACTOR * partition.row_counts[class_index] < record.row_counts[class_index]


def _has_moved(
    record: PartitionRecord, entries: Sequence[CacheEntry], baselines: Baselines
) -> bool:
    """Whether most fraud rows of `record` are still fraud, in files that did not have them."""
    hashes = set(record.fraud_hashes)
    siblings = baselines.list_sibling_records(record)
    unique_hashes = hashes.difference(*(item.fraud_hashes for item in siblings))
    lost_hashes = unique_hashes.difference(*(entry.summary.fraud_hashes for entry in entries))
    return 2 * len(unique_hashes - lost_hashes) > len(hashes)


def _count_kept_rows(partition: Partition, record: PartitionRecord) -> int:
    """Return how many fraud rows of `record` the file has with any label, or 0 if too few."""
    if not record.fraud_hashes:
        return 0
    counts = list(_match_rows(partition, record.fraud_hashes).values())
    repeat_count = round(sum(partition.row_counts) / sum(record.row_counts))  # After a wrong join.
    count = max(counts.count(1), counts.count(repeat_count))
    return count if count >= MIN_MATCHED_SHARE * len(record.fraud_hashes) else 0


def _match_rows(partition: Partition, fraud_hashes: Collection[int]) -> Counter[int]:
    with report_read_errors(partition.path):
        counts = count_matching_rows(partition, fraud_hashes)
        if compute_checksum(Path(partition.path)) != partition.checksum:
            raise DataError("the file changed while it was read", partition.path)
    return counts
