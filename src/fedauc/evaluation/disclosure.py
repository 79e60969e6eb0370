"""No opened count, and no difference of two, describes under `min_sum_rows` rows of a class.

The exceptions are the bins of an opened histogram, which are its sorted scores, and the segments'
row counts, which only the leader learns.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.thresholds import ALERT_RATE
from fedauc.evaluation.layout import CountVectors, Layout

RowCounts = Mapping[str, tuple[int, int]]  # By member name.


def select_opened_counts(layout: Layout, sums: CountVectors, min_sum_rows: int) -> CountVectors:
    """Return which counts to open. `sums` needs only the first `layout.open_length` of each."""
    is_opened = CountVectors(layout, np.zeros((2, layout.length), np.bool_))
    is_opened.values[:, : layout.open_length] = True
    for index, totals in enumerate(sums.segment_totals):
        row_count = int(sums.histograms[index].sum())
        is_opened.segments[index, _select_segments(totals, row_count, min_sum_rows)] = True
    if layout.settings.weight_column:
        is_opened.amounts[0, _select_amounts(layout, sums.histograms[0], min_sum_rows)] = True
    return is_opened


def count_differing_rows(earlier: RowCounts, current: RowCounts) -> list[int]:
    """Return for each class in how many rows two evaluations differ at least."""
    names = list({*earlier, *current})
    first, second = (
        np.array([counts.get(name, (0, 0)) for name in names]).reshape(-1, 2)
        for counts in (earlier, current)
    )
    return [int(count) for count in np.abs(first - second).sum(axis=0)]


def _select_segments(
    totals: NDArray[np.int64], row_count: int, min_sum_rows: int
) -> NDArray[np.bool_]:
    """The rows outside the opened segments are the difference from the histogram of all rows."""
    is_opened = totals >= min_sum_rows
    if is_opened.any() and 0 < row_count - totals[is_opened].sum() < min_sum_rows:
        is_opened[np.flatnonzero(is_opened)[totals[is_opened].argmin()]] = False
    return is_opened


def _select_amounts(layout: Layout, histogram: NDArray[np.int64], min_sum_rows: int) -> list[int]:
    """The thresholds that are nearest to `ALERT_RATE` take precedence."""
    rates = np.array([threshold.false_positive_rate for threshold in layout.thresholds])
    indexes, opened_counts = [len(rates)], [0, histogram.sum()]
    for index in np.abs(np.log(rates / ALERT_RATE)).argsort(kind="stable").tolist():
        count = histogram[layout.first_alert_bins[index] :].sum()
        if not any(0 < abs(count - other) < min_sum_rows for other in opened_counts):
            indexes.append(index)
            opened_counts.append(count)
    return indexes
