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
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.distinct_ids import IdSketch, merge_fraud_keys
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.partitions.samples import RowCounts, add_counts
from fedauc.data.storage.hive import parse_partitions

MIN_EXPECTED_FRAUD_COUNT = 50  # Of a run of consecutive days.
MAX_KEPT_LABEL_SHARE = 0.1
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


class _Transfer(NamedTuple):
    """The effect of the fraud rows that repeat another file's legitimate rows on one file."""

    fraud_change: float = 0.0
    sketched_share: float = 1.0  # `fraud_change` is estimated from this share of the file's IDs.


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
    transfers = _compute_transfers(sketches or {})
    by_day = [np.array([transfers.get(path, _Transfer()) for path in paths[day]]) for day in days]
    fraud_counts = (file_counts + [item[:, 0].sum() for item in by_day]).clip(0)
    sketched_shares = np.array([item[:, 1].min() for item in by_day])
    # The newest days' labels may be due in later files, so the labels that arrived then count too.
    is_low = _mark_low_rates(fraud_counts / legitimate_counts)
    is_due = np.logical_and.accumulate(is_low[::-1])[::-1]
    fraud_counts = np.maximum(fraud_counts, is_due * file_counts)
    rates = fraud_counts / legitimate_counts
    legitimate_counts[-1] *= NEWEST_DAY_WEIGHT
    unlabelled_paths = []
    for is_candidate, indexes in groupby(range(len(days)), _mark_low_rates(rates).item):
        run = list(indexes)
        min_count = max(MIN_OTHER_DAY_COUNT, MIN_OTHER_DAY_SHARE * len(days))
        if not is_candidate or len(days) - len(run) < min_count:
            continue
        other_rates = np.delete(rates, [*run, -1])  # The newest day's rate is not final.
        # Fraud comes in bursts, so a mean would overestimate the rate of a day without one.
        expected = np.quantile(other_rates, 0.25, method="lower") * legitimate_counts[run].sum()
        max_kept_count = MAX_KEPT_LABEL_SHARE * expected
        if (
            expected >= MIN_EXPECTED_FRAUD_COUNT
            and expected * sketched_shares[run].min() >= MIN_SKETCHED_FRAUD_COUNT
            and fraud_counts[run].sum() <= max_kept_count
        ):
            # A file with more fraud rows holds the labels of other days.
            run_paths = (path for index in run for path in paths[days[index]])
            unlabelled_paths += [
                path
                for path in run_paths
                if row_counts[path][0] <= max_kept_count and row_counts[path][1]
            ]
    return unlabelled_paths


def _mark_low_rates(rates: NDArray[np.float64]) -> NDArray[np.bool_]:
    return np.asarray(rates <= MAX_KEPT_LABEL_SHARE * np.median(rates))


def _compute_transfers(sketches: Mapping[str, IdSketch]) -> dict[str, _Transfer]:
    """Return nothing if no fraud row repeats a legitimate row of another file."""
    if not sketches:
        return {}
    fraud_keys, transfers, max_key = merge_fraud_keys(list(sketches.values())), {}, 1.0
    is_repeated = np.zeros(len(fraud_keys), np.bool_)
    for path, sketch in sketches.items():
        keys, share = sketch.legitimate_keys, 1.0
        if len(keys) < sketch.legitimate_count:
            share, max_key = len(keys) / sketch.legitimate_count, min(max_key, keys[-1])
        is_fraud = fraud_keys.searchsorted(keys, "right") > fraud_keys.searchsorted(keys)
        repeated_keys = np.setdiff1d(keys[is_fraud], sketch.fraud_keys)
        is_repeated[fraud_keys.searchsorted(repeated_keys)] = True
        transfers[path] = _Transfer(len(repeated_keys) / share, share)
    for path, (gain, share) in transfers.items():
        keys = sketches[path].fraud_keys
        sample = is_repeated[fraud_keys.searchsorted(keys[keys <= max_key])]  # Each sketch's range.
        transfers[path] = _Transfer(gain - len(keys) * sample.sum() / max(len(sample), 1), share)
    return transfers if is_repeated.any() else {}
