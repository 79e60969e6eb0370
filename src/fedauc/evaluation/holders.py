"""Counts the members that have rows of each segment, so that no segment is one member's.

A repeated last edge gives each histogram an empty bin. A member that has rows of a class puts 1
there for each segment in which it has none. The histogram of all rows does so for the rows in no
segment.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.evaluation.layout import CountVectors, Layout

ABSENCE_BIN = -2


def add_absence_bin(layout: Layout) -> Layout:
    edges, *segment_edges = (item + item[-4:] for item in (layout.edges, *layout.segment_edges))
    return replace(layout, edges=edges, segment_edges=tuple(segment_edges), has_absence_bin=True)


def mark_absences(counts: CountVectors) -> None:
    totals = counts.histograms.sum(axis=1, keepdims=True)
    other_counts = totals - counts.segment_totals.sum(axis=1, keepdims=True)
    is_absent = (np.hstack([other_counts, counts.segment_totals]) == 0) & (totals > 0)
    write_absences(counts, is_absent)


def write_absences(counts: CountVectors, values: NDArray[np.generic] | int) -> None:
    """`values` is [vector_count, 1 + segment_count], as is the result of `take_absences`."""
    table = np.broadcast_to(values, (len(counts.values), 1 + counts.segments.shape[1]))
    counts.histograms[:, ABSENCE_BIN], counts.segments[..., ABSENCE_BIN] = table[:, 0], table[:, 1:]


def take_absences(counts: CountVectors) -> NDArray[np.int64]:
    """Return them, and leave only rows in `counts`."""
    values = np.c_[counts.histograms[:, ABSENCE_BIN], counts.segments[..., ABSENCE_BIN]]
    write_absences(counts, 0)
    return np.asarray(values, np.int64)


def find_shared_parts(
    absences: NDArray[np.int64], holder_counts: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """`holder_counts` is by class. The parts of a class with one holder reveal no other member."""
    return np.asarray((holder_counts[:, None] - absences > 1) | (holder_counts[:, None] == 1))
