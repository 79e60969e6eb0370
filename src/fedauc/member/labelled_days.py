"""Adds up a member's files by day for its label model, and applies that model to them.

It needs only the files' row counts, their IDs, and the dates in their paths. Any other division of
the rows, as by channel or by amount, may depend on the label. A fraud row that repeats another
file's transaction counts for that file's day. See journal/decisions/lost-labels.md.
"""

import datetime
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import PurePath

import numpy as np
from numpy.typing import NDArray

from fedauc.data.encoding.distinct_ids import IdSketch, Keys, compute_max_key, merge_fraud_keys
from fedauc.data.features.spec import normalize_column_name
from fedauc.data.partitions.samples import RowCounts, add_counts
from fedauc.data.storage.hive import parse_partitions
from fedauc.member.label_model import (
    MAX_KEPT_LABEL_SHARE,
    MIN_EXPECTED_FRAUD_COUNT,
    DailyCounts,
    Floats,
    fit_label_model,
)
from fedauc.training.contract.fraud_weights import MAX_WEIGHT_RATIO

MIN_SKETCHED_FRAUD_COUNT = 20  # Of a gap's expected labels, among the IDs in the files' sketches.
MAX_AGE_STEP_DAYS = 31  # One file with a date far in the future must not make all others old.
MIN_FEED_SHARE = 0.2  # Of the median day's labels: those that arrive in other files.

_DAY_KEY = re.compile(r"(.*_)?(day|date|dt|ds)")
_PERIOD_KEY = re.compile(r"(.*_)?(year|month|week)")
_PERIOD_DIRECTORY = re.compile(r"(?<![a-z])(?:year|month|week)=[^/]*/", re.IGNORECASE)
_DATE = re.compile(r"(?<!\d)(20\d\d)[-_./]?(0[1-9]|1[0-2])[-_./]?([0-3]\d)")
_DAY_NUMBER = re.compile(r"\bday[-_]?(\d+)")

Day = tuple[int, ...]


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


class LabelledDays:
    """`row_counts` and `sketches` are by path. The latter has every file, given an `id_column`."""

    def __init__(
        self,
        row_counts: Mapping[str, RowCounts],
        sketches: Mapping[str, IdSketch],
        delay_quantiles: Sequence[float] = (),
    ) -> None:
        self._row_counts, self._sketches = row_counts, sketches
        paths: dict[Day, list[str]] = defaultdict(list)
        for path in row_counts:
            paths[parse_day(path)].append(path)
        counts = {day: add_counts(*map(row_counts.__getitem__, paths[day])) for day in paths if day}
        ages = _compute_ages(sorted(counts, reverse=True))
        # A day of mostly fraud holds cases, and not transactions. A unit that has only cases has no
        # volume to compare them with, so all its days count equally, and none can be lost.
        has_only_cases = np.greater(*add_counts(*row_counts.values()))
        days = [day for day in ages if counts[day][0] < counts[day][1] or has_only_cases]
        # The last index of each array stands for all rows without such a day.
        self._day_count = len(days)
        self._day_indexes = dict.fromkeys(row_counts, len(days))
        self._day_indexes |= {path: index for index, day in enumerate(days) for path in paths[day]}
        self._weights, self._legitimate_shares = np.ones((2, len(days) + 1))
        self._expected_rates, self._lost_counts = np.zeros((2, len(days) + 1))
        self.has_delay = False
        self.unlabelled_age = 0.0  # Newer days have hardly any labels yet.
        if not days:
            return
        self._moved_keys, self._moved_indexes, self._max_key = self._match_chargebacks()
        file_counts, volumes = np.array([counts[day] for day in days], float).T
        moved_counts = np.bincount(self._moved_indexes, minlength=len(days))[: len(days)]
        # A feed also has chargebacks of days before the window, which would count for its own days.
        min_count = MIN_FEED_SHARE * np.median(file_counts) * self._max_key
        self._has_feed = bool(np.median(moved_counts) > min_count)
        # Chargebacks are pending, unless their files have paused for longer than ever before.
        arrival_ages = [age for day, age in ages.items() if counts[day][0]]
        has_stopped = len(arrival_ages) > 1 and arrival_ages[0] >= max(np.diff(arrival_ages))
        day_ages = np.array([ages[day] for day in days])
        volumes = np.ones(len(days)) if has_only_cases else volumes
        model = fit_label_model(
            DailyCounts(day_ages, self._count_fraud_rows()[:-1], volumes),
            delay_quantiles,
            len(self._moved_keys) > 0 and not has_stopped,
            max(MIN_EXPECTED_FRAUD_COUNT, MIN_SKETCHED_FRAUD_COUNT / self._max_key),
        )
        self.has_delay = bool(model.maturities[0] < model.maturities[-1])
        self._weights[:-1] = model.weights
        if self.has_delay:
            shares = MAX_WEIGHT_RATIO * model.maturities / model.maturities[-1]
            self._legitimate_shares[:-1] = shares.clip(max=1)
            self.unlabelled_age = float(day_ages[np.argmax(shares >= 1 / 2)])
        if not has_only_cases:
            self._expected_rates[:-1] = model.expected_counts / volumes
            self._lost_counts[:-1] = model.lost_counts

    def list_unlabelled_paths(self) -> list[str]:
        """A lost day's file with more fraud rows holds the labels of other days."""
        return [
            path
            for path, (fraud_count, legitimate_count) in self._row_counts.items()
            if legitimate_count
            and fraud_count < MAX_KEPT_LABEL_SHARE * self._lost_counts[self._day_indexes[path]]
        ]

    def get_expected_rate(self, path: str) -> float:
        """Return the fraud rows per legitimate row of the file's day, or 0 if it has none."""
        return float(self._expected_rates[self._day_indexes[path]])

    def get_legitimate_share(self, path: str) -> float:
        """Return the share of the file's day for which its weighted fraud rows can stand."""
        return float(self._legitimate_shares[self._day_indexes[path]])

    def compute_fraud_weights(self, path: str, keys: Keys) -> Floats:
        """`keys` are of the file's fraud rows. One beyond the sketches gets the file's mean."""
        weights = np.full(len(keys), self._weights[self._sample_day_indexes(path)].mean())
        if len(self._moved_keys):
            is_known = keys <= self._max_key
            weights[is_known] = self._weights[self._find_day_indexes(path, keys[is_known])]
        return weights

    def _match_chargebacks(self) -> tuple[Keys, NDArray[np.intp], float]:
        """Return the sorted fraud keys that are legitimate in another file, and that file's day.

        Also return the key up to which they are complete.
        """
        if not (sketches := list(self._sketches.values())):
            return np.empty(0), np.empty(0, np.intp), 1.0
        fraud_keys = merge_fraud_keys(sketches)
        indexes = np.full(len(fraud_keys), -1)
        # Every sketch is complete up to this key, although a trimmed one may have no key left.
        max_key = min(1.0, compute_max_key(sketches), *(sketch.max_key for sketch in sketches))
        for path, sketch in self._sketches.items():
            keys = sketch.legitimate_keys[: sketch.legitimate_keys.searchsorted(max_key, "right")]
            is_fraud = fraud_keys.searchsorted(keys, "right") > fraud_keys.searchsorted(keys)
            keys = np.setdiff1d(keys[is_fraud], sketch.fraud_keys)
            indexes[fraud_keys.searchsorted(keys)] = self._day_indexes[path]
        is_moved = indexes >= 0
        return fraud_keys[is_moved], indexes[is_moved], max_key if is_moved.any() else 1.0

    def _count_fraud_rows(self) -> Floats:
        counts = np.zeros(self._day_count + 1)
        for path, (count, _) in self._row_counts.items():
            indexes = self._sample_day_indexes(path)
            counts += np.bincount(indexes, minlength=len(counts)) * count / len(indexes)
        return counts

    def _sample_day_indexes(self, path: str) -> NDArray[np.intp]:
        """Return the days of a uniform sample of the file's fraud rows, or else the file's day."""
        keys = self._sketches[path].fraud_keys if len(self._moved_keys) else np.empty(0)
        if not len(keys := keys[keys <= self._max_key]):
            return np.array([self._day_indexes[path]])
        return self._find_day_indexes(path, keys)

    def _find_day_indexes(self, path: str, fraud_keys: Keys) -> NDArray[np.intp]:
        positions = self._moved_keys[:-1].searchsorted(fraud_keys)
        is_moved = self._moved_keys[positions] == fraud_keys
        own_index = self._day_count if self._has_feed else self._day_indexes[path]
        return np.where(is_moved, self._moved_indexes[positions], own_index)


def _compute_ages(days: Sequence[Day]) -> dict[Day, float]:
    """`days` descend. Unless all are calendar dates, each is one day older than the last."""
    try:
        numbers = [datetime.date(*day).toordinal() for day in days]
    except (TypeError, ValueError, OverflowError):
        numbers = list(range(len(days), 0, -1))
    steps = -np.diff(numbers, prepend=numbers[:1]).astype(float)
    return dict(zip(days, steps.clip(max=MAX_AGE_STEP_DAYS).cumsum().tolist(), strict=True))
