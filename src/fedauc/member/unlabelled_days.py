"""Days that lack the fraud labels of the member's other days do not train.

Their fraud rows would train as legitimate ones. The rule needs only the files' row counts, their
IDs, and the dates in their paths. Any other division of the rows, as by channel or by amount, may
depend on the label. A fraud row that repeats another file's transaction counts for that file's
day. See journal/decisions/lost-labels.md.
"""

import re
from collections import defaultdict
from collections.abc import Mapping
from itertools import groupby
from pathlib import PurePath

import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.distinct_ids import IdSketch, compute_max_key, merge_fraud_keys
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.partitions.samples import RowCounts, add_counts
from fedauc.data.storage.hive import parse_partitions

MIN_EXPECTED_FRAUD_COUNT = 50  # Of a run of consecutive days.
MAX_KEPT_LABEL_SHARE, MIN_COMPLETE_LABEL_SHARE = 0.1, 0.5
MIN_SKETCHED_FRAUD_COUNT = 20  # Of those, among the IDs that the sketches of large files hold.
NEWEST_DAY_WEIGHT = 0.5  # Most of its labels may still be due.
# The days outside a run must be this many, and this share of all days: fewer may be one attack.
MIN_OTHER_DAY_COUNT, MIN_OTHER_DAY_SHARE = 3, 1 / 3

_DAY_KEY = re.compile(r"(.*_)?(day|date|dt|ds)")
_PERIOD_KEY = re.compile(r"(.*_)?(year|month|week)")
_PERIOD_DIRECTORY = re.compile(r"(?<![a-z])(?:year|month|week)=[^/]*/", re.IGNORECASE)
_DATE = re.compile(r"(?<!\d)(20\d\d)[-_./]?(0[1-9]|1[0-2])[-_./]?([0-3]\d)")
_DAY_NUMBER = re.compile(r"\bday[-_]?(\d+)")

Day = tuple[int, ...]
Counts = NDArray[np.float64]
Mask = NDArray[np.bool_]


def parse_day(path: str) -> Day:
    """Return the numbers of the path's most precise date, if it has any.

    In order, that is its Hive key of a day, its last date, its `day-N`, or its other Hive keys.
    """
    partitions = parse_partitions(PurePath(path).parts[:-1]).items()
    values = {normalize_column_name(key): value for key, value in partitions if value}
    text = " ".join(
        v for k, v in values.items() if _DAY_KEY.fullmatch(k) or _PERIOD_KEY.fullmatch(k)
    )
    has_day_key = any(map(_DAY_KEY.fullmatch, values))
    # Only a date below the Hive keys can be more precise than they are.
    lower_path = _PERIOD_DIRECTORY.split(path)[-1]
    if dates := _DATE.findall(text if has_day_key else lower_path):
        return tuple(map(int, dates[-1]))
    day_numbers = [] if has_day_key else _DAY_NUMBER.findall(lower_path)[-1:]
    return tuple(map(int, re.findall(r"\d+", text) + day_numbers))


def list_unlabelled_paths(
    row_counts: Mapping[str, RowCounts], sketches: Mapping[str, IdSketch] | None = None
) -> list[str]:
    """Both arguments are by path. `sketches` has every file if the job has an `id_column`."""
    paths: dict[Day, list[str]] = defaultdict(list)
    for path in row_counts:
        paths[parse_day(path)].append(path)
    counts = {day: add_counts(*map(row_counts.__getitem__, paths[day])) for day in paths if day}
    # A day of mostly fraud holds cases, and not transactions.
    if not (days := sorted(day for day in counts if counts[day][0] < counts[day][1])):
        return []
    file_counts, legitimate_counts = np.array([counts[day] for day in days], float).T
    transfers, sketched_share = _compute_transfers(sketches or {})
    by_day = [np.sum([transfers.get(path, (0, 0)) for path in paths[day]], axis=0) for day in days]
    added_counts, removed_counts = np.transpose(by_day)
    fraud_counts = (file_counts + added_counts - removed_counts).clip(0)
    max_kept_counts = _compute_max_kept_counts(fraud_counts, legitimate_counts, sketched_share)
    is_lost = ~np.isnan(max_kept_counts)
    if transfers:  # A day's chargebacks may be pending, unless a later day already has its own.
        usual_counts = np.median(fraud_counts / legitimate_counts) * legitimate_counts
        has_stopped = _mark_stopped_days(
            file_counts <= MAX_KEPT_LABEL_SHARE * usual_counts, is_lost
        )
        is_lost &= has_stopped | _mark_settled_days(added_counts, usual_counts, sketched_share)
    # A file with more fraud rows holds the labels of other days.
    return [
        path
        for index in np.flatnonzero(is_lost)
        for path in paths[days[index]]
        if row_counts[path][0] <= max_kept_counts[index] and row_counts[path][1]
    ]


def _compute_max_kept_counts(
    fraud_counts: Counts, legitimate_counts: Counts, sketched_share: float
) -> Counts:
    """Return by day the most fraud rows that its run may hold, or NaN unless it lacks labels."""
    rates, day_count = fraud_counts / legitimate_counts, len(fraud_counts)
    weights = np.append(legitimate_counts[:-1], NEWEST_DAY_WEIGHT * legitimate_counts[-1])
    min_count = max(MIN_OTHER_DAY_COUNT, MIN_OTHER_DAY_SHARE * day_count)
    max_kept_counts = np.full(day_count, np.nan)
    for run in _list_runs(rates <= MAX_KEPT_LABEL_SHARE * np.median(rates)):
        if day_count - len(run) < min_count:
            continue
        other_rates = np.delete(rates, [*run, -1])  # The newest day's rate is not final.
        # Fraud comes in bursts, so a mean would overestimate the rate of a day without one.
        expected = np.quantile(other_rates, 0.25, method="lower") * weights[run].sum()
        if (
            expected >= MIN_EXPECTED_FRAUD_COUNT
            and expected * sketched_share >= MIN_SKETCHED_FRAUD_COUNT
            and fraud_counts[run].sum() <= MAX_KEPT_LABEL_SHARE * expected
        ):
            max_kept_counts[run] = MAX_KEPT_LABEL_SHARE * expected
    return max_kept_counts


def _mark_settled_days(added_counts: Counts, usual_counts: Counts, sketched_share: float) -> Mask:
    """Mark the days up to the last one for which other files hold the usual count of labels."""
    is_complete = added_counts >= MIN_COMPLETE_LABEL_SHARE * usual_counts
    is_complete &= added_counts[::-1].cumsum()[::-1] * sketched_share >= MIN_SKETCHED_FRAUD_COUNT
    return np.asarray(np.logical_or.accumulate(is_complete[::-1])[::-1])


def _mark_stopped_days(lacks_arrivals: Mask, is_lost: Mask) -> Mask:
    """Mark the lost runs without arriving labels that are longer than each gap on other days."""
    gap_length = max(map(len, _list_runs(lacks_arrivals & ~is_lost)), default=0)
    has_stopped = np.zeros_like(is_lost)
    for run in _list_runs(lacks_arrivals & is_lost):
        has_stopped[run] = len(run) > gap_length
    return has_stopped


def _list_runs(mask: Mask) -> list[list[int]]:
    return [list(indexes) for is_set, indexes in groupby(range(len(mask)), mask.item) if is_set]


def _compute_transfers(
    sketches: Mapping[str, IdSketch],
) -> tuple[dict[str, tuple[float, float]], float]:
    """Return each file's added and removed fraud counts, and the share of IDs that estimates them.

    There are no counts if no fraud row repeats a legitimate row of another file.
    """
    if not (items := list(sketches.values())):
        return {}, 1.0
    # Every sketch is complete up to this key, although a trimmed one may have no key left.
    max_key = min(1.0, compute_max_key(items), *(sketch.max_key for sketch in items))
    fraud_keys, added_counts, transfers = merge_fraud_keys(items), {}, {}
    is_repeated = np.zeros(len(fraud_keys), np.bool_)
    for path, sketch in sketches.items():
        keys = sketch.legitimate_keys[: sketch.legitimate_keys.searchsorted(max_key, "right")]
        is_fraud = fraud_keys.searchsorted(keys, "right") > fraud_keys.searchsorted(keys)
        repeated_keys = np.setdiff1d(keys[is_fraud], sketch.fraud_keys)
        is_repeated[fraud_keys.searchsorted(repeated_keys)] = True
        added_counts[path] = len(repeated_keys) / max_key
    for path, sketch in sketches.items():
        keys = sketch.fraud_keys
        sample = is_repeated[fraud_keys.searchsorted(keys[keys <= max_key])]
        transfers[path] = added_counts[path], len(keys) * sample.sum() / max(len(sample), 1)
    return (transfers, max_key) if is_repeated.any() else ({}, 1.0)
