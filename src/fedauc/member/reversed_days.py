"""A day whose labels are inverted or belong to other rows, or whose column is negated, is left out.

Invariant: only whole days are left out, and only if several other days of the member differ. A
file of fraud cases or of refunds can look reversed, but it is small or its day has other files.

A file's *contrast* is the difference between its classes' distributions in every column. Inverted
labels negate the member's usual contrast, and labels of other rows leave only sampling error. A new
fraud pattern does neither, because it has a contrast of its own.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedauc.data.features.column_statistics import (
    DISTINCT,
    MAGNITUDES,
    MIN_ROW_COUNT,
    MISSING,
    QUANTILE_COUNT,
    QUANTILES,
    Values,
)
from fedauc.data.fitting.profiling import MIN_TAIL_DISTINCT_COUNT
from fedauc.data.partitions.samples import Partition
from fedauc.member.count_findings import MIN_EXCESS_FRAUD_COUNT, VOLUME_FACTOR
from fedauc.member.label_model import MIN_EXPECTED_FRAUD_COUNT, MIN_OTHER_DAY_COUNT
from fedauc.member.labelled_days import Day, LabelledDays, parse_day
from fedauc.member.partition_cache import CacheEntry
from fedauc.member.partition_finding import PartitionFinding
from fedauc.protocol.data_report import DataFinding

MAX_MAGNITUDE_FACTOR = 3.0  # Between a negated column's median and the table's.
MIN_JUMP_FACTOR = 3.0  # Between a column's change to a negated day, and its usual daily change.
MIN_STANDARD_ERRORS = 4.0  # Between a faulty file's contrast and the usual one.
# What the fault leaves unexplained: in all columns over the other files' mean square, and in any
# column as Kuiper's statistic.
MAX_RESIDUAL_RATIO, MAX_COLUMN_STATISTIC = 1.4, 2.5
MAX_OFFSET_CONTRAST = 0.15  # Of the usual one. A shopping holiday can lower that to a fifth.
MAX_OFFSET_RATE_FACTOR = 1.5  # An attack adds fraud rows to the expected ones. An offset does not.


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


def check_contrasts(
    entries: Sequence[CacheEntry], days: LabelledDays
) -> Iterator[PartitionFinding]:
    def may_be_inverted(item: Partition) -> bool:
        return item.row_counts[0] >= max(MIN_EXCESS_FRAUD_COUNT, item.row_counts[1])

    def may_be_offset(item: Partition) -> bool:
        max_rate = MAX_OFFSET_RATE_FACTOR * days.get_expected_rate(item.path)
        return MIN_EXPECTED_FRAUD_COUNT <= item.row_counts[0] <= max_rate * item.row_counts[1]

    partitions = [entry.partition for entry in entries]
    entries = [entry for entry in entries if min(entry.summary.row_counts) >= MIN_ROW_COUNT]
    is_usual = np.array([np.less(*entry.partition.row_counts) for entry in entries], np.bool_)
    files = [entry.partition for entry in entries]
    if is_usual.sum() < MIN_OTHER_DAY_COUNT or not any(
        may_be_inverted(item) or may_be_offset(item) for item in files
    ):
        return
    is_inverted, is_offset = _classify_contrasts(entries, is_usual)
    inverted = set(filter(may_be_inverted, compress(files, is_inverted)))
    if found := select_whole_days(inverted, partitions, includes_undated=True):
        text = "a day's labels are inverted: each class resembles the other class of the other days"
        yield PartitionFinding(DataFinding(kind="label_excess", text=text, is_fault=True), found)
    offset = set(filter(may_be_offset, compress(files, is_offset)))
    if found := select_whole_days(offset, partitions):
        text = "a day's labels belong to other rows: unlike on other days, its classes are alike"
        yield PartitionFinding(DataFinding(kind="label_offset", text=text, is_fault=True), found)


def _classify_contrasts(
    entries: Sequence[CacheEntry], is_usual: NDArray[np.bool_]
) -> Iterator[NDArray[np.bool_]]:
    """Yield which files have the negated contrast of the files `is_usual`, and which have none."""
    contrasts = np.stack([_compute_contrast(entry.summary.values) for entry in entries])
    errors = np.sqrt([[sum(1 / count for count in entry.summary.row_counts)] for entry in entries])
    # Each file is compared with the others, or its own sampling error would seem to be usual.
    weights = is_usual[:, None] / errors**2
    usual = ((weights * contrasts).sum(axis=0) - weights * contrasts) / (weights.sum() - weights)
    norms = np.linalg.norm(usual, axis=1, keepdims=True).clip(1e-9)
    projections = (contrasts * usual).sum(axis=1, keepdims=True) / norms
    median = np.median(projections[is_usual])
    deviations = (median - projections) / errors
    # The lower limit is the deviation of a Brownian bridge along its first principal component.
    spread = max(1.5 * np.median(abs(deviations[is_usual])), QUANTILE_COUNT**0.5 / np.pi)

    def measure_residuals(factor: int) -> NDArray[np.float64]:
        """Return each file's mean square, and the highest Kuiper's statistic of its columns."""
        columns = ((contrasts - factor * usual) / errors).reshape(
            len(errors), -1, QUANTILE_COUNT + 1
        )
        statistics = columns.max(axis=2, initial=0) - columns.min(axis=2, initial=0)
        statistics -= 1 / QUANTILE_COUNT / errors  # The quantiles' resolution.
        return np.stack([np.square(columns).mean(axis=(1, 2)), statistics.max(axis=1)], axis=1)

    # Without a contrast, only sampling error remains. A negated one also varies from day to day.
    square, statistic = np.quantile(measure_residuals(1)[is_usual], [0.5, 0.9], axis=0).T
    limits = {
        -1: (MAX_RESIDUAL_RATIO**2 * square[1], max(statistic[1], MAX_COLUMN_STATISTIC)),
        0: (MAX_RESIDUAL_RATIO * square[0], MAX_COLUMN_STATISTIC),
    }
    for factor, limit in limits.items():
        yield (
            (deviations[:, 0] >= MIN_STANDARD_ERRORS * spread)
            & (projections[:, 0] <= (factor / 2 + MAX_OFFSET_CONTRAST) * median)
            & (measure_residuals(factor) <= limit).all(axis=1)
        )


def _compute_contrast(values: Values) -> NDArray[np.float64]:
    """`values` is [column, class, field]. Exchanging the classes negates the result.

    A column gives the difference of the classes' distribution functions at `QUANTILE_COUNT` points,
    and that of their missing shares.
    """
    quantiles, missing_shares = values[..., QUANTILES], values[..., MISSING]
    points = np.sort(quantiles.reshape(len(values), 1, -1, 1), axis=2)[:, :, ::2]
    shares = (quantiles[:, :, None] <= points).mean(axis=3)
    is_measured = ~np.isnan(quantiles).any(axis=(1, 2))
    factors = (is_measured * (1 - missing_shares.max(axis=1)))[:, None]
    return np.hstack([factors * (shares[:, 0] - shares[:, 1]), np.diff(missing_shares)]).ravel()
