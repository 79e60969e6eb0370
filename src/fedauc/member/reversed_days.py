"""A day whose labels are inverted or belong to other rows, or whose column is negated, is left out.

Invariant: only whole days are left out, and only if several other days of the member differ. A
file of fraud cases or of refunds can look reversed, but it is small or its day has other files.
A file without a date counts as a day only if its fraud rows equal other files' legitimate rows,
and differ from its own.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import compress

import numpy as np

from fedauc.data.features.column_statistics import (
    DISTINCT,
    MAGNITUDES,
    QUANTILES,
    Profile,
    Values,
    compare_profiles,
)
from fedauc.data.fitting.profiling import MIN_TAIL_DISTINCT_COUNT
from fedauc.data.partitions.samples import Partition
from fedauc.member.count_findings import MIN_EXCESS_FRAUD_COUNT, VOLUME_FACTOR
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_finding import PartitionFinding
from fedauc.member.unlabelled_days import MIN_OTHER_DAY_COUNT, Day, parse_day
from fedauc.protocol.data_report import DataFinding

MAX_MAGNITUDE_FACTOR = 3.0  # Between a negated column's median and the table's.
MIN_JUMP_FACTOR = 3.0  # Between a column's change to a negated day, and its usual daily change.
# Positions on the line from the other days' legitimate rows, at 0, to their fraud rows, at 1.
MAX_FRAUD_POSITION, MIN_LEGITIMATE_POSITION = 0.25, 0.5
MIN_OFFSET_FRAUD_COUNT, MIN_OFFSET_FILE_COUNT = 50, 6  # Fewer give uncertain positions.
MIN_DEVIATIONS = 6.0  # Median absolute ones, or four standard deviations.
MIN_INVERSION_DEVIATIONS = 4.0  # Fewer suffice, because both classes must have moved.
MIN_USUAL_POSITION = 0.8  # Of the median file. Sampling error alone can give 0.5.
MAX_OFFSET_SEPARATION = 0.5  # Between a file's two positions. A weekend can lower both.
MAX_OFFSET_RATE_FACTOR = 1.5  # An attack adds fraud rows to the usual ones, but an offset does not.
_CENTRAL_QUANTILES = slice(QUANTILES.start + 2, QUANTILES.stop - 2)


def select_whole_days(
    suspects: Collection[Partition], partitions: Sequence[Partition], includes_undated: bool = False
) -> list[Partition]:
    """Return the `suspects` that have a day's volume, on days without an ordinary file."""
    days: dict[Partition, Day | str] = {
        item: day or item.path
        for item in partitions
        if (day := parse_day(item.path)) or includes_undated
    }
    suspect_sizes, other_sizes = Counter[Day | str](), Counter[Day | str]()
    for item, key in days.items():
        if item in suspects:
            suspect_sizes[key] += sum(item.row_counts)
        elif item.row_counts[0] < item.row_counts[1]:
            other_sizes[key] += sum(item.row_counts)
    if len(other_sizes) < MIN_OTHER_DAY_COUNT:
        return []
    min_size = np.median(list(other_sizes.values())) / VOLUME_FACTOR
    return [
        item
        for item, key in days.items()
        if item in suspects and key not in other_sizes and suspect_sizes[key] >= min_size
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


def changes_gradually(suspects: Collection[Partition], values: Mapping[Partition, Values]) -> bool:
    """Return whether a trend or a cycle leads from the other days to those of `suspects`.

    `values` has one column's fields of each partition's legitimate rows.
    """
    medians, suspect_days = defaultdict(list), {parse_day(item.path) for item in suspects}
    for item, fields in values.items():
        if (day := parse_day(item.path)) and np.isfinite(median := np.median(fields[QUANTILES])):
            medians[day].append(median)
    days = sorted(medians)
    changes = abs(np.diff([np.median(medians[day]) for day in days]))
    is_boundary = np.diff([day in suspect_days for day in days])
    if is_boundary.all() or not is_boundary.any():
        return False
    return bool(
        np.median(changes[is_boundary]) < MIN_JUMP_FACTOR * np.median(changes[~is_boundary])
    )


def check_inverted_labels(entries: Sequence[CacheEntry]) -> Iterator[PartitionFinding]:
    """In such a file, each class resembles the other one of the other days."""
    others = [item for item in entries if np.less(*item.partition.row_counts)]
    candidates = [
        item
        for item in entries
        if (counts := item.partition.row_counts)[0] >= max(MIN_EXCESS_FRAUD_COUNT, counts[1])
    ]
    if not candidates or len(others) < MIN_OTHER_DAY_COUNT:
        return
    positions, legitimate_positions = _locate_classes(candidates, others).T
    is_suspect = (positions < MAX_FRAUD_POSITION) & (legitimate_positions > MIN_LEGITIMATE_POSITION)
    suspects = list(compress(candidates, is_suspect))
    outliers = compress(candidates, is_suspect & (positions < _compute_outlier_limit(others)))
    # Only these are compared with undated files. Equal classes have positions by sampling error.
    confirmed = {
        item.partition
        for item in suspects
        if _has_legitimate_values(item, others) and not _has_legitimate_values(item, [item])
    }
    partitions = [entry.partition for entry in entries]
    found = select_whole_days({item.partition for item in outliers}, partitions)
    found += select_whole_days(confirmed, partitions, includes_undated=True)
    if found := list(dict.fromkeys(found)):
        text = "a day's labels are inverted: each class resembles the other class of the other days"
        yield PartitionFinding(DataFinding(kind="label_excess", text=text, is_fault=True), found)


def check_offset_labels(entries: Sequence[CacheEntry]) -> Iterator[PartitionFinding]:
    """In such a file, the fraud rows are a random sample of all rows."""
    files = [
        item
        for item in entries
        if MIN_OFFSET_FRAUD_COUNT <= item.partition.row_counts[0] < item.partition.row_counts[1]
    ]
    if len(files) < MIN_OFFSET_FILE_COUNT:
        return
    positions, legitimate_positions = _locate_across_halves(files).T
    median = np.median(positions)
    limit = min(MAX_FRAUD_POSITION, median - MIN_DEVIATIONS * np.median(abs(positions - median)))
    if not limit > 0 or median < MIN_USUAL_POSITION:
        return  # The columns do not separate this member's classes clearly enough.
    rates = np.array([np.divide(*item.partition.row_counts) for item in files])
    is_suspect = (positions < limit) & (rates <= MAX_OFFSET_RATE_FACTOR * np.median(rates))
    is_suspect &= positions - legitimate_positions < MAX_OFFSET_SEPARATION
    suspects = {
        item.partition
        for item in compress(files, is_suspect)
        if _has_legitimate_values(item, [item])
    }
    if found := select_whole_days(suspects, [entry.partition for entry in entries]):
        text = "a day's labels belong to other rows: unlike on other days, its classes are alike"
        yield PartitionFinding(DataFinding(kind="label_offset", text=text, is_fault=True), found)


def _compute_outlier_limit(entries: Sequence[CacheEntry]) -> float:
    """Return the position below which a large sample differs from the fraud rows of `entries`.

    If their classes are alike, positions are sampling error, which the legitimate rows measure.
    """
    positions = _locate_across_halves(entries)
    fraud, legitimate = (item[np.isfinite(item)] for item in positions.T)
    if not (len(fraud) and len(legitimate)):
        return -np.inf
    return float(np.median(fraud) - MIN_INVERSION_DEVIATIONS * np.median(abs(legitimate)))


def _locate_across_halves(entries: Sequence[CacheEntry]) -> Values:
    """A file's own sampling error would make its classes look separate."""
    positions, halves = np.empty((len(entries), 2), np.float32), (entries[::2], entries[1::2])
    for index in 0, 1:
        positions[index::2] = _locate_classes(halves[index], halves[1 - index])
    return positions


def _locate_classes(entries: Sequence[CacheEntry], others: Sequence[CacheEntry]) -> Values:
    """Return [entry, class] of the positions between the classes of `others`, or NaN."""
    usual = np.ma.median(_stack_quantiles(others), axis=0)  # type: ignore[no-untyped-call]
    fraud, legitimate = usual
    spreads = np.ma.masked_equal(usual.ptp(axis=(0, 2)), 0)[:, None]
    direction = (fraud - legitimate) / spreads
    offsets = (_stack_quantiles(entries) - legitimate) / spreads
    return np.ma.filled((offsets * direction).sum(axis=(2, 3)) / (direction**2).sum(), np.nan)


def _stack_quantiles(entries: Sequence[CacheEntry]) -> np.ma.MaskedArray:
    """Return [entry, class, column, quantile]."""
    values = np.stack([entry.summary.values[..., _CENTRAL_QUANTILES] for entry in entries])
    return np.ma.masked_invalid(values.swapaxes(1, 2))


def _has_legitimate_values(entry: CacheEntry, others: Sequence[CacheEntry]) -> bool:
    """Return whether no column tells the fraud rows from the legitimate ones of one of `others`."""

    def get_profile(item: CacheEntry, class_index: int) -> Profile:
        return Profile(item.summary.row_counts[class_index], item.summary.values[:, class_index])

    columns = [name for name, _ in entry.summary.columns]
    profiles = [get_profile(item, 1) for item in others]
    # A few rows differ significantly from no class.
    min_row_count = max(item.row_count for item in profiles) / 2
    profiles = [item for item in profiles if item.row_count >= min_row_count]
    return not all(compare_profiles(profiles, get_profile(entry, 0), columns))
