"""Days that lack the fraud labels of the member's other days do not train.

Their fraud rows would train as legitimate ones. The rule needs only the row counts of the files
and the dates in their paths. Any other division of the rows, as by channel or by amount, may
depend on the label. See journal/decisions/lost-labels.md.
"""

import re
from collections import defaultdict
from collections.abc import Mapping
from itertools import groupby
from pathlib import PurePath

import numpy as np

from fedauc.data.features.spec import normalize_column_name
from fedauc.data.partitions.samples import RowCounts, add_counts
from fedauc.data.storage.hive import parse_partitions

MIN_EXPECTED_FRAUD_COUNT = 50  # Of a run of consecutive days.
MAX_KEPT_LABEL_SHARE = 0.1
NEWEST_DAY_WEIGHT = 0.5  # Most of its labels may still be due.
# The days outside a run must be this many, and this share of all days: fewer may be one attack.
MIN_OTHER_DAY_COUNT, MIN_OTHER_DAY_SHARE = 3, 1 / 3

_DATE_KEY = re.compile(r"(.*_)?(year|month|week|day|date|dt|ds)")
_DATE = re.compile(r"(?<!\d)(20\d\d)[-_./]?(0[1-9]|1[0-2])[-_./]?([0-3]\d)")
_DAY_NUMBER = re.compile(r"\bday[-_]?(\d+)")

Day = tuple[int, ...]


def parse_day(path: str) -> Day:
    """Return the numbers of the path's Hive date keys, else of its last date or `day-N`, if any."""
    partitions = parse_partitions(PurePath(path).parts[:-1]).items()
    values = [v for key, v in partitions if v and _DATE_KEY.fullmatch(normalize_column_name(key))]
    text = " ".join(values) or path
    if dates := _DATE.findall(text):
        return tuple(map(int, dates[-1]))
    return tuple(map(int, re.findall(r"\d+", text) if values else _DAY_NUMBER.findall(path)[-1:]))


def list_unlabelled_paths(row_counts: Mapping[str, RowCounts]) -> list[str]:
    """`row_counts` has the counts of each file of the source, by path."""
    paths: dict[Day, list[str]] = defaultdict(list)
    for path in row_counts:
        paths[parse_day(path)].append(path)
    counts = {day: add_counts(*map(row_counts.__getitem__, paths[day])) for day in paths if day}
    # A day of mostly fraud holds cases, and not transactions.
    if not (days := sorted(day for day in counts if counts[day][0] < counts[day][1])):
        return []
    fraud_counts, legitimate_counts = np.array([counts[day] for day in days], float).T
    rates = fraud_counts / legitimate_counts
    legitimate_counts[-1] *= NEWEST_DAY_WEIGHT
    is_low, unlabelled_paths = rates <= MAX_KEPT_LABEL_SHARE * np.median(rates), []
    for is_candidate, indexes in groupby(range(len(days)), is_low.item):
        run = list(indexes)
        min_count = max(MIN_OTHER_DAY_COUNT, MIN_OTHER_DAY_SHARE * len(days))
        if not is_candidate or len(days) - len(run) < min_count:
            continue
        other_rates = np.delete(rates, [*run, -1])  # The newest day's rate is not final.
        # Fraud comes in bursts, so a mean would overestimate the rate of a day without one.
        expected = np.quantile(other_rates, 0.25, method="lower") * legitimate_counts[run].sum()
        if expected >= max(
            MIN_EXPECTED_FRAUD_COUNT, fraud_counts[run].sum() / MAX_KEPT_LABEL_SHARE
        ):
            unlabelled_paths += [path for index in run for path in paths[days[index]]]
    return unlabelled_paths
