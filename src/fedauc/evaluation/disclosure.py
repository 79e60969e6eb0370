"""Selects the segments and amounts that an evaluation opens.

They divide a class into *parts*: the segments and the remainder, or the bands between thresholds.
Evaluations of the same weights in which each member has the same row count are taken to have the
same rows, and share one division.

Invariant: no part has under `min_sum_rows` rows, and no difference between the parts of two
divisions has, unless it is empty. No segment or remainder is one member's, unless its class is.
The exceptions are the bins of an opened histogram, and the row counts of segments and amounts,
which only the leader learns. `differences` covers the whole sums, and `sketches` the differences
that row counts do not show.
"""

import math
from collections.abc import Sequence
from itertools import compress, pairwise
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.thresholds import ALERT_RATE
from fedauc.data.encoding.segments import SegmentKey, SegmentMatcher
from fedauc.data.features.spec import FeatureSpec, normalize_column_name
from fedauc.evaluation.differences import RowCounts
from fedauc.evaluation.layout import CountVectors, EvaluationSettings, Layout
from fedauc.evaluation.result import EvaluationResult, OpenedParts

MAX_COMPARED_PART_COUNT = 10  # Every union of that many parts is compared.

RowSet = frozenset[tuple[str, int]]  # The members that have rows of a class, with their counts.
Segments = dict[SegmentKey, int]  # The row counts of a class's opened segments.
# By the score of each opened threshold: its fraud alerts that have an amount, and all of them.
Amounts = dict[float, NDArray[np.int64]]
Opened = TypeVar("Opened", Segments, Amounts)


class Openings(NamedTuple):
    """What has been opened of the columns that the current evaluation uses."""

    keys: Sequence[SegmentKey]  # Of the current segments.
    # In each list, the first item is that of the current rows. Segments have their class's rows.
    segments: Sequence[Sequence[tuple[int, Segments]]] = ([(0, {})], [(0, {})])  # By class.
    amounts: Sequence[Amounts] = ({},)


class OpeningHistory:
    """Collects the earlier evaluations of the same weights, from the oldest."""

    def __init__(self, settings: EvaluationSettings, spec: FeatureSpec) -> None:
        self.row_counts: dict[int, RowCounts] = {}  # By job ID.
        self.sketches: list[bytes] = []
        self._settings, self._spec = settings, spec
        self._segments: list[dict[RowSet, Segments]] = [{}, {}]  # By class.
        self._amounts: dict[RowSet, Amounts] = {}

    def add_result(
        self, result: EvaluationResult, amount_row_counts: Sequence[int], sketches: bytes
    ) -> None:
        """The arguments are fields of `EvaluationCommitted`."""
        counts = {member.name: member.row_counts for member in result.members}
        self.row_counts[result.job_id], total = counts, result.fraud_row_count
        segments = map(result.segments.__getitem__, result.settings.segment_values)
        sizes = [(item.fraud_row_count or 0, item.legitimate_row_count or 0) for item in segments]
        alerts = [*(round((item.recall or 0) * total) for item in result.thresholds), total]
        scores = [*(item.score for item in result.thresholds), -math.inf]
        is_opened = [item.weighted_recall is not None for item in result.thresholds]
        is_opened.append(any(is_opened) or any(amount_row_counts))
        amounts = compress(zip(scores, amount_row_counts or alerts, alerts, strict=True), is_opened)
        self.add_parts(counts, OpenedParts(result.settings, sizes, list(amounts), sketches))

    def add_parts(self, counts: RowCounts, parts: OpenedParts) -> None:
        """The sum need not have a result."""
        self.sketches.append(parts.sketches)
        if _is_same_column(parts.settings.segment_column, self._settings.segment_column):
            keys = self._list_keys(parts.settings)
            for key, sizes in zip(keys, parts.segment_sizes, strict=True):
                for index, size in enumerate(sizes):
                    if size:
                        rows = _create_row_set(counts, index)
                        self._segments[index].setdefault(rows, {})[key] = size
        if _is_same_column(parts.settings.weight_column, self._settings.weight_column):
            for score, *pair in parts.amounts:
                self._amounts.setdefault(_create_row_set(counts, 0), {})[score] = np.array(pair)

    def list_openings(self, current: RowCounts) -> Openings:
        return Openings(
            self._list_keys(self._settings),
            [_list_items(items, current, index) for index, items in enumerate(self._segments)],
            [amounts for _, amounts in _list_items(self._amounts, current, 0)],
        )

    def _list_keys(self, settings: EvaluationSettings) -> list[SegmentKey]:
        values = settings.segment_values
        matcher = SegmentMatcher(self._spec, settings.segment_column or "", values)
        return list(map(matcher.compute_key, values))


def select_opened_counts(
    layout: Layout,
    sums: CountVectors,
    min_sum_rows: int,
    openings: Openings | None = None,
    is_shared: NDArray[np.bool_] | None = None,
) -> CountVectors:
    """Return which counts to open. `sums` needs the always opened ones, and `amount_row_counts`.

    `is_shared` is [2, 1 + segment_count]: whether several members have rows in no segment, and in
    each segment. It defaults to true.
    """
    openings = openings or Openings(layout.settings.segment_values)
    is_opened = CountVectors(layout, np.zeros((2, layout.length), np.bool_))
    is_opened.values[:, : layout.open_length] = True
    for index, totals in enumerate(sums.segment_totals.tolist()):
        sizes, total = dict(zip(openings.keys, totals, strict=True)), sums.histograms[index].sum()
        parts = [None, *openings.keys]
        shared = set(parts if is_shared is None else compress(parts, is_shared[index]))
        keys = _select_segments(sizes, total, openings.segments[index], min_sum_rows, shared)
        is_opened.segments[index, [key in keys for key in openings.keys]] = True
    if layout.settings.weight_column:
        is_opened.amounts[0, _select_amounts(layout, sums, openings.amounts, min_sum_rows)] = True
    return is_opened


def describe_parts(
    layout: Layout, sums: CountVectors, is_opened: CountVectors, sketches: bytes
) -> OpenedParts:
    """`is_opened` is the result of `select_opened_counts`."""
    sizes = (sums.segment_totals * is_opened.segments[..., 0]).T.tolist()
    scores, pairs = _count_alerts(layout, sums)
    amounts = [(score, a, b) for score, (a, b) in zip(scores, pairs.tolist(), strict=True)]
    amounts = list(compress(amounts, is_opened.amounts[0, :, 0]))
    return OpenedParts(layout.settings, list(map(tuple, sizes)), amounts, sketches)


def _count_alerts(layout: Layout, sums: CountVectors) -> tuple[list[float], NDArray[np.int64]]:
    """Return the keys and the values of `Amounts`, for each threshold and then for all rows."""
    scores = [*(threshold.score for threshold in layout.thresholds), -math.inf]
    alerts = [sums.histograms[0, first:].sum() for first in (*layout.first_alert_bins, 0)]
    # A stored sum can lack the amount counts of members of 0.5.0, so all rows are compared too.
    return scores, np.array([sums.amount_row_counts[0], alerts]).T


def _select_segments(
    sizes: Segments,
    total: int,
    earlier: Sequence[tuple[int, Segments]],
    min_sum_rows: int,
    shared_keys: set[SegmentKey | None],
) -> Segments:
    """`shared_keys` are the parts that several members hold. None is the part in no segment."""
    (_, known), *others = earlier

    def list_own_parts(opened: Segments, row_count: int, other: Segments) -> list[int]:
        own_sizes = [size for key, size in opened.items() if key not in other]
        return [*own_sizes, row_count - sum(opened.values())]

    def is_safe(opened: Segments) -> bool:
        if (remainder := total - sum(opened.values())) and shared_keys <= opened.keys():
            return False  # The remainder may be one member's.
        return not _is_small(remainder, min_sum_rows) and all(
            _can_subtract_parts(
                list_own_parts(opened, total, other),
                list_own_parts(other, other_total, opened),
                min_sum_rows,
            )
            for other_total, other in others
        )

    added = {
        key: size
        for key, size in sizes.items()
        if size >= min_sum_rows and key not in known and key in shared_keys
        if not any(
            _is_small(size - other[key], min_sum_rows) for _, other in others if key in other
        )
    }
    opened_before = {key for _, other in others for key in other}
    while added and not is_safe(known | added):
        del added[min(added, key=lambda key: (key in opened_before, added[key]))]
    return added | {key: size for key, size in known.items() if sizes.get(key) == size}


def _select_amounts(
    layout: Layout, sums: CountVectors, earlier: Sequence[Amounts], min_sum_rows: int
) -> list[int]:
    """The thresholds that are nearest to `ALERT_RATE` take precedence."""
    if sums.amount_row_counts[0, -1] < min_sum_rows:
        return []
    scores, pairs = _count_alerts(layout, sums)
    known, *others = ({math.inf: np.zeros(2, np.int64)} | amounts for amounts in earlier)

    def list_bands(opened: Amounts, low: float, high: float) -> list[list[int]]:
        counts = [opened[score] for score in sorted(opened, reverse=True) if low <= score <= high]
        return list(np.diff(counts, axis=0).T.tolist())

    def is_safe(opened: Amounts) -> bool:
        own_bands = np.ravel(list_bands(opened, -math.inf, math.inf))
        return not any(_is_small(count, min_sum_rows) for count in own_bands) and all(
            _can_subtract_parts(*bands, min_sum_rows)
            for other in others
            for bounds in pairwise(sorted(opened.keys() & other.keys()))
            for bands in zip(list_bands(opened, *bounds), list_bands(other, *bounds), strict=True)
        )

    rates = np.array([threshold.false_positive_rate for threshold in layout.thresholds])
    indexes = []
    for index in [len(rates), *np.abs(np.log(rates / ALERT_RATE)).argsort(kind="stable").tolist()]:
        if is_safe(extended := known | {scores[index]: pairs[index]}):
            known = extended
            indexes.append(index)
        elif not indexes:  # Each figure is a share of the total.
            break
    return indexes


def _can_subtract_parts(first: list[int], second: list[int], min_sum_rows: int) -> bool:
    """Both divide the same kind of rows. The rows of the smaller sum may all be in the larger.

    A difference of two unions of parts has at least as many rows as their counts differ.
    """
    smaller, larger = sorted(([size for size in x if size] for x in (first, second)), key=sum)
    if _is_small(sum(larger) - sum(smaller), min_sum_rows):
        return False
    if len(larger) <= 1:  # Each difference that has this part has all of its added rows.
        return True
    if max(len(smaller), len(larger)) > MAX_COMPARED_PART_COUNT:
        return False
    differences = np.subtract.outer(_list_subset_sums(larger)[1:-1], _list_subset_sums(smaller)[1:])
    return bool((np.abs(differences) >= min_sum_rows).all())


def _list_subset_sums(sizes: list[int]) -> list[int]:
    """The first is that of the empty subset, and the last that of all."""
    sums = [0]
    for size in sizes:
        sums += [total + size for total in sums]
    return sums


def _is_small(row_count: int, min_sum_rows: int) -> bool:
    return 0 < abs(row_count) < min_sum_rows


def _list_items(
    items: dict[RowSet, Opened], current: RowCounts, class_index: int
) -> list[tuple[int, Opened]]:
    own: RowSet = _create_row_set(current, class_index)
    row_sets = [own, *(rows for rows in items if rows != own)]
    return [(sum(size for _, size in rows), items.get(rows, {})) for rows in row_sets]


def _create_row_set(counts: RowCounts, class_index: int) -> RowSet:
    return frozenset(
        (name, pair[class_index]) for name, pair in counts.items() if pair[class_index]
    )


def _is_same_column(first: str | None, second: str | None) -> bool:
    return bool(first and second and normalize_column_name(first) == normalize_column_name(second))
