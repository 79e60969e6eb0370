"""Keeps rules from learning the absences that `missing_rows.py` has found.

Invariant: a residual that missing rows can have caused counts only if the step rows confirm it.

A few distorted bins leave the rest of their feature usable. The confirmation lets later rules undo
those that a false sum gave a feature before it became biased. It only selects among the sum's
residuals, so a rule's value still has the sum's noise.
See journal/bugs/trees/blocked-features-exceed-the-margin.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.columns import BIN_COUNT
from fedauc.trees.missing_rows import Array, StepMeans, count_effective_rows
from fedauc.trees.nodes import NO_COLUMN, unpack_masks
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums
from fedauc.trees.state import GrowerState

MAX_DISTORTED_SHARE = 0.25  # Of the step rows that match one of a node's conditions.
MIN_CONFIRMED_ERRORS = 2.0  # In the step rows' standard errors.
MIN_CONFIRMED_SHARE = 0.5  # Of the sum's residual.


def remove_biased_residuals(
    state: GrowerState,
    request: RoundRequest,
    sums: OpenedSums,
    step_rows: Sequence[ScoredRows],
    step: StepMeans,
) -> None:
    """Set to 0 the unconfirmed deficits of distorted cells, and the unconfirmed residuals of the
    nodes that isolate such cells, and of the nodes and segments that read a biased feature.
    """
    if not state.distorted_bins.any():
        return
    is_biased = np.isin(state.feature_keys, state.feature_keys[state.is_biased])
    is_biased_node = _find_biased_nodes(state, request, step_rows, is_biased)
    leaves, probes = np.split(is_biased_node, [request.leaf_count])
    segments = probes.repeat(request.segment_counts) | is_biased[request.segments.columns]
    is_removed = np.append(leaves, segments.repeat(np.diff(request.cell_starts)))
    for class_index, deficit_sign in enumerate([-1, 1]):
        distorted_bins = state.distorted_bins[request.segments.columns, class_index]
        indexes, bins = np.nonzero(distorted_bins & request.has_bins)
        cells = request.cell_starts[indexes] + request.cell_maps[indexes, bins]
        is_removed[cells] |= deficit_sign * sums.residuals[cells] > 0
    is_removed &= ~_find_confirmed(request, sums.residuals / sums.total_mass, step_rows, step)
    sums.residuals[is_removed] = 0


def _find_biased_nodes(
    state: GrowerState,
    request: RoundRequest,
    step_rows: Sequence[ScoredRows],
    is_biased: NDArray[np.bool_],
) -> NDArray[np.bool_]:
    """Return whether each node reads a column of `is_biased`, or isolates distorted bins."""
    columns, masks = request.nodes.pad_conditions()
    is_biased_condition = is_biased[columns] & (columns != NO_COLUMN)
    for column in np.flatnonzero(state.distorted_bins.any(axis=(1, 2)) & ~is_biased):
        shares = sum(
            np.bincount(rows.bins[:, column], minlength=BIN_COUNT) / len(rows) for rows in step_rows
        )
        matched_shares = unpack_masks(masks[columns == column]) * (shares + 1e-9)
        distorted_shares = matched_shares @ state.distorted_bins[column].any(axis=0)
        max_shares = MAX_DISTORTED_SHARE * matched_shares.sum(axis=1)
        is_biased_condition[columns == column] = distorted_shares > max_shares
    return np.asarray(is_biased_condition.any(axis=1))


def _find_confirmed(
    request: RoundRequest, residuals: Array, step_rows: Sequence[ScoredRows], step: StepMeans
) -> NDArray[np.bool_]:
    """Return whether the step rows have each of `residuals`, which are shares of the total mass."""
    leaf_sizes = np.ones(request.leaf_count, np.intp)
    probe_sizes = np.diff(request.cell_starts[request.segment_starts])
    values = step.values / request.scales.repeat(np.append(leaf_sizes, probe_sizes))
    totals = values[:, slice(*request.cell_starts[:2])].sum(axis=1, keepdims=True)
    shares = (values / totals.clip(1e-30)).clip(0)
    row_counts = [count_effective_rows(request, rows, i) for i, rows in enumerate(step_rows)]
    errors = np.sqrt(shares.max(axis=0) * np.reciprocal(row_counts).sum())
    minimums = np.maximum(MIN_CONFIRMED_ERRORS * errors, MIN_CONFIRMED_SHARE * abs(residuals))
    return np.asarray(np.sign(residuals) * (shares[0] - shares[1]) > minimums)
