"""Divides the bins whose ties could change an AUC by more than `MAX_AUC_ERROR`.

No fixed bins resolve every distribution: a broken feed can put most scores into one of them. So the
members count again under a finer layout. See journal/decisions/member-evaluation.md.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.evaluation.layout import SPACED_EDGE_COUNT, CountVectors, Layout, convert_from_ranks

MAX_AUC_ERROR = 2e-4
MAX_REFINEMENT_COUNT = 4
MAX_ADDED_EDGE_COUNT = 32_768  # Per refinement.
MAX_CELL_COUNT = 400_000  # Of all histograms of a class. Both classes fit in an update of 4 MiB.


def compute_tie_errors(layout: Layout, histograms: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return the most that each bin can change the AUC. `histograms` is [2, ..., bin_count]."""
    counts = histograms.clip(0)
    positive, negative = counts / counts.sum(axis=-1, keepdims=True).clip(1)
    # The rows of a bin with one float32 value are true ties.
    return np.asarray(positive * negative / 2 * (np.diff(layout.edge_ranks) > 1))


def refine_layout(layout: Layout, sums: CountVectors) -> Layout | None:
    """Return None if the AUC of all rows, and that of each opened segment, is accurate enough."""
    histograms = np.concatenate([sums.histograms[:, None], sums.segments], axis=1)
    errors = compute_tie_errors(layout, histograms)
    errors = errors[errors.sum(axis=1) > MAX_AUC_ERROR]
    if not len(errors):
        return None
    for row in errors:  # The bins with the smallest errors may keep half of the limit.
        order = row.argsort(kind="stable")
        row[order[row[order].cumsum() <= MAX_AUC_ERROR / 2]] = 0
    max_bin_count = MAX_CELL_COUNT // (1 + layout.segment_count)
    edge_count = (max_bin_count - SPACED_EDGE_COUNT) // MAX_REFINEMENT_COUNT
    # The error of n parts falls with 1 / n, so the best n follows the error's square root.
    weights = np.sqrt(errors.max(axis=0))
    shares = weights.cumsum() / weights.sum()
    counts = np.diff(np.round(shares * min(edge_count, MAX_ADDED_EDGE_COUNT)), prepend=0)
    ranks = layout.edge_ranks
    parts = [
        np.linspace(ranks[index], ranks[index + 1], int(counts[index]) + 2)[1:-1].round()
        for index in np.flatnonzero(counts)
    ]
    refined = np.unique(np.concatenate([ranks, *parts]).astype(np.int64))[1:-1]
    return replace(layout, edges=convert_from_ranks(refined).tobytes())
