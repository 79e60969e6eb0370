"""Finds the labels that the rows of a rewritten partition had in an earlier job.

A name and a row count only suggest a predecessor: `monday.csv` and `part-00011-` hold other rows in
each export. The predecessor's fraud rows show whether the rows are the same.
See journal/rewrite-of-other-rows.md.
"""

import dataclasses
from collections import Counter
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

from fedauc.data.errors import DataError
from fedauc.data.partition_summary import count_matching_rows, summarize_partitions
from fedauc.data.partitions import Partition, RowCounts
from fedauc.data.tables import report_read_errors
from fedauc.member.baselines import MIN_REWRITTEN_ROW_SHARE, Baselines
from fedauc.member.data_history import PartitionRecord
from fedauc.member.label_checks import LABEL_RATE_FACTOR
from fedauc.member.partition_cache import CacheEntry, compute_checksum

# Of the predecessor's fraud rows. If the columns have few distinct values, an unrelated file has
# exactly one equal row for at most 1/e of them, on average.
MIN_MATCHED_SHARE = 0.75
MAX_LEGITIMATE_HASH_COUNT = 64
# A file with a lower share of legitimate rows may hold cases, whose open ones are all confirmed.
MIN_LEGITIMATE_SHARE = 0.1


class PreviousLabels(NamedTuple):
    row_counts: dict[str, RowCounts]  # By path: what the rows of a changed partition had at least.
    unlabelled_records: list[PartitionRecord]  # See `_find_unlabelled_window`.


def find_previous_labels(entries: Sequence[CacheEntry], baselines: Baselines) -> PreviousLabels:
    """Reads a changed file again if it has far fewer fraud rows than expected."""
    if len(entries) == 1 or not baselines.recent_jobs:
        return PreviousLabels({}, [])
    changed = [e for e in entries if not baselines.get_check_state(e.partition).is_accepted]
    previous, records = _find_unlabelled_window(changed, entries, baselines)
    for entry in changed:
        record = baselines.get_previous_record(entry.partition)
        if record and (counts := _compare_with_predecessor(entry, record, entries, baselines)):
            previous[entry.partition.path] = counts
    previous |= {item.path: item.row_counts for item in _list_fraud_parts(entries, baselines)}
    return PreviousLabels(previous, records)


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
        if MIN_REWRITTEN_ROW_SHARE * growth > 1:
            return None  # Unlabelled transactions may have the earlier name of their cases.
    elif partition.path in baselines.used_paths and growth == 1:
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


def _find_unlabelled_window(
    changed: Sequence[CacheEntry], entries: Sequence[CacheEntry], baselines: Baselines
) -> PreviousLabels:
    """Find earlier fraud rows in any changed file, if the whole source has lost most of its fraud.

    The rows of a moving window are in other parts in each export. The matched records must hold
    most rows of the last job: fewer may be alerts, whose rows other files always had unlabelled.
    Later jobs search for those records again, until they no longer match.
    """
    job = baselines.recent_jobs[-1]
    fraud_count = sum(entry.partition.row_counts[0] for entry in entries)
    earlier_count = sum(record.row_counts[0] for record in job.partitions)
    added = job.partitions if LABEL_RATE_FACTOR * fraud_count < earlier_count else []
    hashes = {key for item in job.unlabelled_partitions + added for key in item.fraud_hashes}
    if not hashes:
        return PreviousLabels({}, [])
    hashes.difference_update(*(entry.summary.fraud_hashes for entry in entries))
    matches = {
        entry.partition.path: _match_rows(entry.partition, hashes)
        for entry in changed
        # An export that still has fraud in its parts may correct an excess.
        if job.unlabelled_partitions or not entry.partition.row_counts[0]
    }
    match_counts = Counter(key for counts in matches.values() for key in counts.elements())
    unique_hashes = {key for key, count in match_counts.items() if count == 1}
    records, added = (
        [record for record in group if _contains_most(unique_hashes, record.fraud_hashes)]
        for group in (job.unlabelled_partitions, added)
    )
    if 2 * sum(sum(record.row_counts) for record in added) > job.row_count:
        records += added
    lost_hashes = {key for record in records for key in record.fraud_hashes}
    counts = {path: len(lost_hashes.intersection(keys)) for path, keys in matches.items()}
    return PreviousLabels({path: (count, 0) for path, count in counts.items() if count}, records)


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
        return any(_contains_most(added_hashes, record.legitimate_hashes) for record in replaced)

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
