"""Finds the labels that the rows of a rewritten partition had in an earlier job.

A name and a row count only suggest a predecessor: `monday.csv` and `part-00011-` hold other rows in
each export. The predecessor's fraud rows show whether the rows are the same.
See journal/rewrite-of-other-rows.md.
"""

from collections.abc import Sequence
from pathlib import Path

from fedauc.data.errors import DataError
from fedauc.data.partition_summary import count_matching_rows
from fedauc.data.partitions import Partition, RowCounts
from fedauc.data.tables import report_read_errors
from fedauc.member.baselines import Baselines
from fedauc.member.data_history import PartitionRecord
from fedauc.member.label_checks import LABEL_RATE_FACTOR
from fedauc.member.partition_cache import CacheEntry, compute_checksum

# Of the predecessor's fraud rows. If the columns have few distinct values, an unrelated file has
# exactly one equal row for at most 1/e of them, on average.
MIN_MATCHED_SHARE = 0.75


def map_previous_counts(
    entries: Sequence[CacheEntry], baselines: Baselines
) -> dict[str, RowCounts]:
    """Return, by path, the class counts that the rows of a changed partition had at least.

    Reads a file again if it has far fewer fraud rows than its predecessor.
    """
    if len(entries) == 1:
        return {}
    previous: dict[str, RowCounts] = {}
    for entry in entries:
        partition = entry.partition
        record = baselines.get_previous_record(partition)
        if record is None or baselines.get_check_state(partition).is_accepted:
            continue
        has_less_fraud = LABEL_RATE_FACTOR * partition.row_counts[0] < record.row_counts[0]
        if has_less_fraud and _has_moved(record, entries, baselines):
            continue
        is_renamed = partition.path not in baselines.used_paths
        if not is_renamed and sum(record.row_counts) == sum(partition.row_counts):
            # Hashes would not match after a change of the job's columns or of a column's values.
            previous[partition.path] = record.row_counts
        elif has_less_fraud and (fraud_count := _count_kept_rows(partition, record)):
            previous[partition.path] = fraud_count, 0
    return previous | {item.path: item.row_counts for item in _list_fraud_parts(entries, baselines)}


def _list_fraud_parts(entries: Sequence[CacheEntry], baselines: Baselines) -> list[Partition]:
    """Return the parts that hold the fraud rows of replaced files, as in a window sorted by label.

    They lack no legitimate rows, unless the whole source does.
    """
    records = [record for job in baselines.recent_jobs[-1:] for record in job.partitions]
    legitimate_count = sum(entry.partition.row_counts[1] for entry in entries)
    if 2 * legitimate_count < sum(record.row_counts[1] for record in records):
        return []
    checksums = {entry.partition.checksum for entry in entries}
    hashes = {
        key for item in records if item.checksum not in checksums for key in item.fraud_hashes
    }
    return [
        entry.partition
        for entry in entries
        if 2 * len(hashes.intersection(entry.summary.fraud_hashes))
        > sum(entry.partition.row_counts)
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


def _count_kept_rows(partition: Partition, record: PartitionRecord) -> int:
    """Return how many fraud rows of `record` the file has with any label, or 0 if too few."""
    if not record.fraud_hashes:
        return 0
    with report_read_errors(partition.path):
        counts = count_matching_rows(partition, record.fraud_hashes)
        if compute_checksum(Path(partition.path)) != partition.checksum:
            raise DataError("the file changed while it was read", partition.path)
    count = list(counts.values()).count(1)
    return count if count >= MIN_MATCHED_SHARE * len(record.fraud_hashes) else 0
