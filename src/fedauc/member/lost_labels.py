"""Finds the labels that the rows of a rewritten partition had in an earlier job.

A name and a row count only suggest a predecessor: `monday.csv` and `part-00011-` hold other rows in
each export. The predecessor's fraud rows show whether the rows are the same.
See journal/rewrite-of-other-rows.md.
"""

import dataclasses
from collections import Counter
from collections.abc import Collection, Sequence
from pathlib import Path

from fedauc.data.errors import DataError
from fedauc.data.partition_summary import count_matching_rows, summarize_partitions
from fedauc.data.partitions import Partition, RowCounts
from fedauc.data.tables import report_read_errors
from fedauc.member.baselines import Baselines
from fedauc.member.data_history import PartitionRecord
from fedauc.member.label_checks import LABEL_RATE_FACTOR
from fedauc.member.partition_cache import CacheEntry, compute_checksum

# Of the predecessor's fraud rows. If the columns have few distinct values, an unrelated file has
# exactly one equal row for at most 1/e of them, on average.
MIN_MATCHED_SHARE = 0.75
MAX_LEGITIMATE_HASH_COUNT = 64
# A file with a lower share of legitimate rows may hold cases, whose open ones are all confirmed.
MIN_LEGITIMATE_SHARE = 0.1
MIN_RELABELLED_ROW_COUNT = 13  # The loss of fewer rows is within `FAULT_STANDARD_ERRORS`.


def map_previous_counts(
    entries: Sequence[CacheEntry], baselines: Baselines
) -> dict[str, RowCounts]:
    """Return, by path, the class counts that the rows of a changed partition had at least.

    Reads a file again if it has far fewer fraud rows than its predecessor, unless they have moved.
    """
    if len(entries) == 1 or not baselines.recent_jobs:
        return {}
    changed = [e for e in entries if not baselines.get_check_state(e.partition).is_accepted]
    previous: dict[str, RowCounts] = {}
    for entry in changed:
        record = baselines.get_previous_record(entry.partition)
        if record and (counts := _compare_with_predecessor(entry, record, entries, baselines)):
            previous[entry.partition.path] = counts
    return previous | {item.path: item.row_counts for item in _list_fraud_parts(entries, baselines)}


def hash_legitimate_minority(entry: CacheEntry) -> list[int]:
    """Return the hashes that tell a relabelled file of mostly fraud from a sorted part."""
    counts = entry.partition.row_counts
    if entry.summary.fraud_hashes and MIN_LEGITIMATE_SHARE * sum(counts) <= counts[1] < counts[0]:
        return _hash_legitimate_sample(entry.partition)
    return []


def _compare_with_predecessor(
    entry: CacheEntry, record: PartitionRecord, entries: Sequence[CacheEntry], baselines: Baselines
) -> RowCounts | None:
    """Return the counts of `record` that apply to `entry`, or None if it has other rows."""
    partition = entry.partition
    growth = sum(partition.row_counts) / sum(record.row_counts)
    has_less_fraud = LABEL_RATE_FACTOR * partition.row_counts[0] < record.row_counts[0]
    if has_less_fraud and _has_moved(record, entries, baselines):
        return None
    if partition.path in baselines.used_paths and growth == 1:
        # Hashes would not match after a change of the job's columns or of a column's values.
        return record.row_counts
    if has_less_fraud:
        fraud_count = _count_kept_rows(partition, record, round(growth))
        return (fraud_count, 0) if fraud_count else None
    return (0, record.row_counts[1]) if _is_inverted(entry, record) else None


def _is_inverted(entry: CacheEntry, record: PartitionRecord) -> bool:
    """Whether the file's few legitimate rows are the fraud rows of `record`."""
    count, old_counts = entry.partition.row_counts[1], record.row_counts
    if not 0 < MIN_MATCHED_SHARE * old_counts[0] <= count < old_counts[1] / LABEL_RATE_FACTOR:
        return False
    lost_hashes = set(record.fraud_hashes).difference(entry.summary.fraud_hashes)
    return _contains_most(lost_hashes, _hash_legitimate_sample(entry.partition))


def _list_fraud_parts(entries: Sequence[CacheEntry], baselines: Baselines) -> list[Partition]:
    """Return the parts that hold the fraud rows of replaced files, as in a window sorted by label.

    They lack no legitimate rows, unless the whole source does, or they have those rows as fraud.
    """
    job = baselines.recent_jobs[-1]
    legitimate_count = sum(entry.partition.row_counts[1] for entry in entries)
    if 2 * legitimate_count < sum(record.row_counts[1] for record in job.partitions):
        return []
    checksums = {entry.partition.checksum for entry in entries}
    replaced = [record for record in job.partitions if record.checksum not in checksums]
    hashes = {key for record in replaced for key in record.fraud_hashes}

    def is_relabelled(entry: CacheEntry) -> bool:
        added_hashes = set(entry.summary.fraud_hashes) - hashes
        relabelled_count = sum(
            record.row_counts[1]
            for record in replaced
            if _contains_most(added_hashes, record.legitimate_hashes)
        )
        row_count = sum(entry.partition.row_counts)
        return relabelled_count >= max(MIN_RELABELLED_ROW_COUNT, MIN_LEGITIMATE_SHARE * row_count)

    return [
        entry.partition
        for entry in entries
        if 2 * len(hashes.intersection(entry.summary.fraud_hashes))
        > sum(entry.partition.row_counts)
        and not is_relabelled(entry)
    ]


def _has_moved(
    record: PartitionRecord, entries: Sequence[CacheEntry], baselines: Baselines
) -> bool:
    """Whether most fraud rows of `record` are still fraud, in files that did not have them."""
    hashes = set(record.fraud_hashes)
    siblings = baselines.list_sibling_records(record)
    unique_hashes = hashes.difference(*(item.fraud_hashes for item in siblings))
    lost_hashes = unique_hashes.difference(*(entry.summary.fraud_hashes for entry in entries))
    return 2 * len(unique_hashes - lost_hashes) > len(hashes)


def _count_kept_rows(partition: Partition, record: PartitionRecord, copy_count: int) -> int:
    """Return how many fraud rows of `record` the file has with any label, or 0 if too few.

    They must occur once each, or `copy_count` times each, as after a wrong join.
    """
    counts = list(_match_rows(partition, record.fraud_hashes).values())
    count = max(counts.count(1), counts.count(copy_count))
    return count if count >= MIN_MATCHED_SHARE * len(record.fraud_hashes) else 0


def _match_rows(partition: Partition, hashes: Collection[int]) -> Counter[int]:
    if not hashes:
        return Counter()
    with report_read_errors(partition.path):
        counts = count_matching_rows(partition, hashes)
        if compute_checksum(Path(partition.path)) != partition.checksum:
            raise DataError("the file changed while it was read", partition.path)
    return counts


def _contains_most(hashes: set[int], sample: list[int]) -> bool:
    """Copies in `sample` match once, so rows with few distinct values do not match by chance."""
    return len(hashes.intersection(sample)) >= MIN_MATCHED_SHARE * len(sample) > 0


def _hash_legitimate_sample(partition: Partition) -> list[int]:
    """Return the `fraud_hashes` that some legitimate rows would have, padded to their row count."""
    rows = partition.get_class_rows(1, MAX_LEGITIMATE_HASH_COUNT)
    sample, priorities = partition.sample.take_rows(rows), partition.priorities[rows] - 1
    relabelled = dataclasses.replace(
        partition, row_counts=(len(sample), 0), sample=sample, priorities=priorities
    )
    hashes = sorted(summarize_partitions([relabelled]).fraud_hashes)
    return hashes + hashes[:1] * (len(sample) - len(hashes))
