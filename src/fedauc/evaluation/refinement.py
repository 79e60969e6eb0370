"""Divides the bins whose ties could change an AUC by more than `MAX_AUC_ERROR`.

No fixed bins resolve every distribution: a broken feed can put most scores into one of them. So the
members count again under a finer layout. It drops the added edges that separate no two classes, and
gives each segment its own edges if shared ones are too few. See
journal/decisions/member-evaluation.md.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.evaluation.holders import add_absence_bin
from fedauc.evaluation.layout import CountVectors, Layout, convert_from_ranks

MAX_AUC_ERROR = 2e-4
MAX_REFINEMENT_COUNT = 12
MAX_ADDED_EDGE_COUNT = 32_768  # Per refinement.
ADDED_EDGE_SHARE = 7 / 8  # Of those that an update has room for.
MAX_CELL_COUNT = 400_000  # Of all histograms of a class. Both classes fit in an update of 4 MiB.

Ranks = NDArray[np.int64]


def compute_tie_errors(layout: Layout, histograms: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return the most that each bin can change the AUC. `histograms` is [2, ..., bin_count]."""
    counts = histograms.clip(0)
    positive, negative = counts / counts.sum(axis=-1, keepdims=True).clip(1)
    # The rows of a bin with one float32 value are true ties.
    return np.asarray(positive * negative / 2 * (np.diff(layout.edge_ranks) > 1))


def refine_layout(
    layout: Layout, sums: CountVectors, first_layout: Layout, number: int
) -> Layout | None:
    """Return the layout of refinement `number`, from 1. It has all edges of `first_layout`.

    Return None if the AUC of all rows, and that of each opened segment, is accurate enough.
    """
    if number > MAX_REFINEMENT_COUNT:
        return None
    refined = _divide_bins(layout, sums, first_layout)
    return add_absence_bin(refined) if refined and layout.has_absence_bin else refined


def _divide_bins(layout: Layout, sums: CountVectors, first_layout: Layout) -> Layout | None:
    histograms = np.concatenate([sums.histograms[:, None], sums.segments], axis=1)
    layouts = [layout, *layout.segment_layouts]
    errors = np.array([compute_tie_errors(x, histograms[:, i]) for i, x in enumerate(layouts)])
    errors[errors.sum(axis=1) <= MAX_AUC_ERROR] = 0
    if not errors.any():
        return None
    for row in errors:  # The bins with the smallest errors may keep a quarter of the limit.
        order = row.argsort(kind="stable")
        row[order[row[order].cumsum() <= MAX_AUC_ERROR / 4]] = 0

    def plan_edges(indexes: slice) -> tuple[Ranks, float]:
        """Return edges for those histograms, and the largest error that their bins would add."""
        ranks = layouts[indexes][0].edge_ranks
        kept = np.union1d(first_layout.edge_ranks, ranks[_mark_edges(histograms[:, indexes])])
        free_count = MAX_CELL_COUNT // len(layouts) - len(kept)
        edge_count = min(int(ADDED_EDGE_SHARE * free_count), MAX_ADDED_EDGE_COUNT)
        counts = _allocate_edges(errors[indexes].max(axis=0), edge_count)
        parts = [
            np.linspace(ranks[index], ranks[index + 1], counts[index] + 2)[1:-1].round()
            for index in np.flatnonzero(counts)
        ]
        refined = np.unique(np.concatenate([kept, *parts]).astype(np.int64))[1:-1]
        return refined, (errors[indexes] / (counts + 1)).sum(axis=1).max()

    if not layout.segment_edges:
        shared, error = plan_edges(slice(None))
        if error <= MAX_AUC_ERROR / 2 or not sums.segments.any():
            return replace(layout, edges=convert_from_ranks(shared).tobytes())
    plans = [plan_edges(slice(index, index + 1))[0] for index in range(len(layouts))]
    length = max(map(len, plans))  # A repeated edge adds an empty bin.
    edges, *segment_edges = (
        convert_from_ranks(np.pad(ranks, (0, length - len(ranks)), "edge")).tobytes()
        for ranks in plans
    )
    return replace(layout, edges=edges, segment_edges=tuple(segment_edges))


def _mark_edges(histograms: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Mark the `edge_ranks` that order two rows of different classes, or enclose such rows."""
    is_marked = np.zeros(histograms.shape[-1] + 1, np.bool_)
    for kinds in (histograms[0] > 0) + 2 * (histograms[1] > 0):
        bins = np.flatnonzero(kinds)
        is_marked[bins[1:][np.diff(kinds[bins]) != 0]] = True
        is_marked[:-1] |= kinds == 3
        is_marked[1:] |= kinds == 3
    return is_marked


def _allocate_edges(errors: NDArray[np.float64], edge_count: int) -> NDArray[np.int64]:
    """The error of n parts falls with 1 / n, so the best n follows the error's square root."""
    ends = np.sqrt(errors).cumsum()
    return np.asarray(np.diff(np.round(ends / (ends[-1] or 1) * edge_count), prepend=0), np.int64)
