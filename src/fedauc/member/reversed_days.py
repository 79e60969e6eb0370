"""A day whose labels are inverted, or whose column is negated, does not train.

Invariant: only whole days are left out, and only if several other days of the member differ. A
file of fraud cases or of refunds can look reversed, but it is small or its day has other files.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from fedauc.data.features.column_statistics import DISTINCT, MAGNITUDES, QUANTILES, Values
from fedauc.data.fitting.profiling import MIN_TAIL_DISTINCT_COUNT
from fedauc.data.partitions.samples import Partition
from fedauc.member.count_findings import MIN_EXCESS_FRAUD_COUNT, VOLUME_FACTOR
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_finding import PartitionFinding
from fedauc.member.unlabelled_days import MIN_OTHER_DAY_COUNT, Day, parse_day
from fedauc.protocol.data_report import DataFinding

MAX_MAGNITUDE_FACTOR = 3.0  # Between a negated column's median and the table's.
# Positions on the line from the other days' legitimate rows, at 0, to their fraud rows, at 1.
MAX_FRAUD_POSITION, MIN_LEGITIMATE_POSITION = 0.25, 0.5
_CENTRAL_QUANTILES = slice(QUANTILES.start + 2, QUANTILES.stop - 2)


def select_whole_days(
    suspects: Collection[Partition], partitions: Sequence[Partition]
) -> list[Partition]:
    """Return the dated `suspects` that have a day's volume, on days without an ordinary file."""
    days = {item: day for item in partitions if (day := parse_day(item.path))}
    suspect_sizes, other_sizes = Counter[Day](), Counter[Day]()
    for item, day in days.items():
        if item in suspects:
            suspect_sizes[day] += sum(item.row_counts)
        elif item.row_counts[0] < item.row_counts[1]:
            other_sizes[day] += sum(item.row_counts)
    if len(other_sizes) < MIN_OTHER_DAY_COUNT:
        return []
    min_size = np.median(list(other_sizes.values())) / VOLUME_FACTOR
    return [
        item
        for item, day in days.items()
        if item in suspects and day not in other_sizes and suspect_sizes[day] >= min_size
    ]


def is_negated(values: Values, holdout_values: Values) -> bool:
    """Both are one column's fields of a `Profile`. The table's values must have one sign."""
    signs = np.sign([values[QUANTILES], holdout_values[QUANTILES]])
    has_opposite_signs = bool((np.outer(*signs) <= 0).all())
    medians = values[MAGNITUDES][1], holdout_values[MAGNITUDES][1]
    return bool(
        has_opposite_signs
        and signs.any(axis=1).all()
        and values[DISTINCT] >= MIN_TAIL_DISTINCT_COUNT
        and np.max(medians) <= MAX_MAGNITUDE_FACTOR * np.min(medians)
    )


def check_inverted_labels(entries: Sequence[CacheEntry]) -> Iterator[PartitionFinding]:
    """In such a file, each class resembles the other one of the other days."""
    others = [item for item in entries if np.less(*item.partition.row_counts)]
    if len(others) in (0, len(entries)):
        return
    usual = np.ma.masked_invalid([_get_quantiles(item) for item in others]).mean(axis=0)
    fraud, legitimate = usual
    spreads = np.ma.masked_equal(usual.ptp(axis=(0, 2)), 0)[:, None]
    direction, suspects = (fraud - legitimate) / spreads, set()
    for entry in entries:
        fraud_count, legitimate_count = entry.partition.row_counts
        if fraud_count >= max(MIN_EXCESS_FRAUD_COUNT, legitimate_count):
            offsets = (np.ma.masked_invalid(_get_quantiles(entry)) - legitimate) / spreads
            positions = ((offsets * direction).sum(axis=(1, 2)) / (direction**2).sum()).filled(
                np.nan
            )
            if positions[0] < MAX_FRAUD_POSITION and positions[1] > MIN_LEGITIMATE_POSITION:
                suspects.add(entry.partition)
    if found := select_whole_days(suspects, [entry.partition for entry in entries]):
        text = "a day's labels are inverted: each class resembles the other class of the other days"
        yield PartitionFinding(DataFinding(kind="label_excess", text=text, is_fault=True), found)


def _get_quantiles(entry: CacheEntry) -> Values:
    """Return [class, column, quantile]."""
    return entry.summary.values[..., _CENTRAL_QUANTILES].swapaxes(0, 1)
