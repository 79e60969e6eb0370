"""Checks the labels and row counts of a member's files. No fault depends on an earlier job."""

import math
import os
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from fedauc.data.encoding.labels import AMBIGUOUS_LABEL_REASON, lists_label_f
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.partitions.samples import Partition, RowCounts, add_counts, sum_row_counts
from fedauc.member.data_history import JobRecord
from fedauc.member.labelled_days import LabelledDays
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_finding import PartitionFinding
from fedauc.protocol.data_report import LABEL_RATE, DataFinding

CEILING_FACTOR, MIN_EXCESS_FRAUD_COUNT = 5, 100
VOLUME_FACTOR = 3.0
FRAUD_SHARE_FACTOR = 1.25  # Consecutive windows share most of their rows.
MIN_STANDARD_ERRORS = 5.0


def check_labels(
    partitions: Sequence[Partition],
    days: LabelledDays,
    spec: FeatureSpec,
    row_ceilings: RowCounts | None,
) -> Iterator[PartitionFinding]:
    # `F` means false only if the member also writes `T`, or the held-out table writes `F`.
    is_f_known = lists_label_f(spec.labels) or (spec.statistics and spec.statistics.has_label_f)
    has_t = any("t" in item.label_spellings for item in partitions)
    if (found := [p for p in partitions if "f" in p.label_spellings]) and not (is_f_known or has_t):
        message = DataFinding(kind="label_spelling", text=AMBIGUOUS_LABEL_REASON, is_fault=True)
        yield PartitionFinding(message, found)

    paths = set(days.list_unlabelled_paths())
    if found := [item for item in partitions if item.path in paths]:
        others = sum_row_counts([item for item in partitions if item.path not in paths])
        message = _create_rate_finding(sum_row_counts(found), others, "on the other days")
        message = replace(message, text=f"days lack labels: {message.text}", is_fault=True)
        yield PartitionFinding(message, found, len(found))

    if row_ceilings:
        limit = max(CEILING_FACTOR * row_ceilings[0], MIN_EXCESS_FRAUD_COUNT)
        # Without a file within the ceiling, it is the ceiling that may be wrong.
        is_ceiling_met = any(0 < item.row_counts[0] <= row_ceilings[0] for item in partitions)
        if is_ceiling_met and (found := [p for p in partitions if p.row_counts[0] > limit]):
            text = (
                f"a file has {found[-1].row_counts[0]:,} fraud rows, over {CEILING_FACTOR} times "
                f"the member's enrolled ceiling of {row_ceilings[0]:,}"
            )
            yield PartitionFinding(
                DataFinding(kind="label_excess", text=text, is_fault=True), found
            )


def compare_counts(
    partitions: Sequence[Partition], job: JobRecord, previous: JobRecord
) -> Iterator[PartitionFinding]:
    """`partitions` are those of `job`, and the files without rows."""
    old_sizes = {os.fsdecode(item.path): sum(item.row_counts) for item in previous.partitions}
    whole = [item for item in partitions if not item.has_reserved_rows]
    if found := [p for p in whole if p.path in old_sizes and not any(p.row_counts)]:
        text = "a file that had rows now has none"
        yield PartitionFinding(DataFinding(kind="volume", text=text), found)
    if _has_changed(job.row_count, previous.row_count, VOLUME_FACTOR):
        text = f"{job.row_count:,} rows, against {previous.row_count:,} in the previous job"
        yield PartitionFinding(DataFinding(kind="volume", text=text))
    elif old_sizes:
        low, high = min(old_sizes.values()), max(old_sizes.values())
        sizes = {item: size for item in whole if (size := sum(item.row_counts))}
        if found := [
            item
            for item, size in sizes.items()
            if _has_changed(size, min(max(size, low), high), VOLUME_FACTOR)
        ]:
            text = (
                f"a partition has {sizes[found[-1]]:,} rows, "
                f"against {low:,} to {high:,} in earlier ones"
            )
            yield PartitionFinding(DataFinding(kind="volume", text=text), found)
    yield from _compare_fraud_counts(partitions, previous)


def _compare_fraud_counts(
    partitions: Sequence[Partition], previous: JobRecord
) -> Iterator[PartitionFinding]:
    """Compare the files that have lost all their fraud rows, and then the whole source.

    A loss that grows by one day in each job shows only against an older job.
    """
    old_counts = {os.fsdecode(item.path): item.row_counts for item in previous.partitions}
    cleared = [p for p in partitions if not p.row_counts[0] and old_counts.get(p.path, (0,))[0]]
    for affected, new, old in (
        (cleared, sum_row_counts(cleared), add_counts(*(old_counts[p.path] for p in cleared))),
        ([], sum_row_counts(partitions), add_counts(*old_counts.values())),
    ):
        if _has_other_rate(new, old):
            yield PartitionFinding(_create_rate_finding(new, old, "in the previous job"), affected)
            return
    if older_counts := sorted(filter(any, previous.older_counts), key=lambda n: n[0] / sum(n)):
        old = older_counts[(len(older_counts) - 1) // 2]  # The median rate.
        message = _create_rate_finding(new, old, "in an older job")
        if message.fraud_count and _has_other_rate(new, old):
            yield PartitionFinding(message, (), 1)


def _has_other_rate(counts: RowCounts, earlier: RowCounts) -> bool:
    growth = sum(counts) / sum(earlier) if any(earlier) else 0
    return growth > 0 and _has_changed(counts[0], earlier[0] * growth, FRAUD_SHARE_FACTOR, growth)


def check_copies(
    entries: Sequence[CacheEntry], distinct_counts: RowCounts
) -> Iterator[PartitionFinding]:
    if sketches := [entry.partition.id_sketch for entry in entries if entry.partition.id_sketch]:
        row_count = sum(sketch.row_count for sketch in sketches)
        if (copy_count := row_count - sum(distinct_counts)) > 0:
            text = f"{copy_count:,} of {row_count:,} rows repeat another row's ID, and do not count"
            level = 1 + 10 * copy_count // row_count
            yield PartitionFinding(DataFinding(kind="copies", text=text), (), level)
        return
    # The fraud rows also identify a copy in another format or order.
    contents = {
        (partition.row_counts, frozenset(hashes) or partition.checksum)
        for partition, hashes in ((item.partition, item.summary.fraud_hashes) for item in entries)
    }
    if copy_count := len(entries) - len(contents):
        text = f"partitions that are copies of others, and repeat their rows: {copy_count}"
        yield PartitionFinding(DataFinding(kind="volume", text=text))


def _create_rate_finding(counts: RowCounts, expected: RowCounts, origin: str) -> DataFinding:
    text = (
        f"{counts[0]:,} of {sum(counts):,} rows are fraud, "
        f"against {expected[0]:,} of {sum(expected):,} {origin}"
    )
    lost_count = sum(counts) * expected[0] // sum(expected) - counts[0]
    return DataFinding(kind=LABEL_RATE, text=text, fraud_count=max(lost_count, 0))


def _has_changed(count: int, expected: float, factor: float, growth: float = 1) -> bool:
    """`expected` is an earlier count times `growth`.

    The square root of a Poisson count has a variance of about 1/4.
    """
    low, high = sorted((count, expected))
    distance = 2 * (math.sqrt(high) - math.sqrt(low)) / math.sqrt(1 + growth)
    return high >= factor * low and distance >= MIN_STANDARD_ERRORS
