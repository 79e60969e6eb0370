"""Turns the probes' histograms into new nodes.

Invariant: a child has its probe's conditions and one more, which is merged into an existing
condition on the same column.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.columns import BIN_COUNT
from fedauc.trees.nodes import NO_COLUMN, pack_masks
from fedauc.trees.planning import draw_order
from fedauc.trees.request import RoundRequest
from fedauc.trees.state import Candidates, GrowerState, join_candidates

ROOT_SPLIT_COUNT = 24  # This many trees start in each round.
# A split needs this gain, in squared standard deviations after the search penalties, unless it is
# among the round's best `MIN_SPLIT_COUNT`. The most children fill one block of a `CompactTable`.
MIN_SPLIT_GAIN, MIN_SPLIT_COUNT, MAX_SPLIT_COUNT = 4.0, 40, 256
# Weak splits overfit a smooth signal. So each needs this mass, and one of the last two rounds must
# have had this measured gain.
MASS_PER_WEAK_SPLIT, MIN_WEAK_SPLIT_GAIN = 5, 0.01
REPEATED_PRIORITY_SHARE = 0.7  # Of a probe's best gain: its other columns may have more.
MIN_PRIORITY_SHARE = 0.15  # Of a split's gain, for its larger child.
MIN_CONFIRMED_RATIO = 0.03  # Of a split's measured difference in values to its proposed one.
GENERALIZATION_PROBABILITY = 0.5
RETEST_GAIN = 1000  # Makes a probe include the column whose condition it has lost.
VALUE_NODE_COUNT, MIN_VALUE_NODE_BINS = 8, 32
MAX_STORED_GAIN = 60_000  # Within float16.


class OpenedSums(NamedTuple):
    """The class sums of a round, without the nodes' scales."""

    residuals: NDArray[np.float64]  # By coordinate: the fraud sum less the legitimate sum.
    masses: NDArray[np.float64]  # By coordinate: their mean.
    noise_variances: NDArray[np.float64]  # By leaf, then by probe: of one residual.
    total_mass: float
    ridge: float  # Is added to a node's mass.


def split_probes(
    state: GrowerState, request: RoundRequest, sums: OpenedSums, probe_split_count: int
) -> Candidates:
    """Return both children of each probe's best splits, and record their gains in `state`."""
    probes, columns = state.list_probes(request.queue_indexes), request.segments.columns
    probe_indexes = np.arange(len(probes)).repeat(request.segment_counts)
    gains, is_selected = _find_splits(state, request, sums, probe_indexes)
    probes.column_gains[probe_indexes, columns] = gains.clip(max=MAX_STORED_GAIN)
    min_count = min(MIN_SPLIT_COUNT, round(sums.total_mass / MASS_PER_WEAK_SPLIT))
    min_count *= max(state.gains[-2:], default=0) > MIN_WEAK_SPLIT_GAIN
    segments, priorities = _select_segments(
        request, gains, len(state.last_bins), min_count, probe_split_count
    )
    node_masses = np.add.reduceat(sums.masses, request.cell_starts[request.segment_starts[:-1]])
    measured_shares = node_masses / request.segment_counts / sums.total_mass
    state.queue.shares[request.queue_indexes] = measured_shares[1:]
    best_gains = np.zeros(len(probes), np.float32)
    np.maximum.at(best_gains, probe_indexes[segments], priorities)
    # A gain is not confirmed yet, so it cannot raise its probe's priority.
    best_gains = np.minimum(best_gains[1:], state.queue.priorities[request.queue_indexes])
    state.queue.priorities[request.queue_indexes] = REPEATED_PRIORITY_SHARE * best_gains
    state.queue.column_gains[request.queue_indexes] = probes.column_gains[1:]
    np.add.at(state.column_totals, columns[segments], gains[segments])

    starts = request.cell_starts[:-1]
    residuals, masses = (
        np.add.reduceat([array * is_selected, array * ~is_selected], starts, axis=1)[:, segments].T
        for array in (sums.residuals, sums.masses)
    )
    masses = masses.clip(1e-9)
    masks = pack_masks(is_selected[starts[segments, None] + request.cell_maps[segments]])
    children = probes.select_nodes(probe_indexes[segments].repeat(2))
    _add_conditions(children, columns[segments].repeat(2), np.stack([masks, ~masks], axis=1))
    other_shares = masses[:, ::-1] / masses.sum(axis=1, keepdims=True)
    children.priorities[:] = (priorities[:, None] * other_shares.clip(MIN_PRIORITY_SHARE)).ravel()
    children.shares[:] = masses.ravel() / sums.total_mass
    children.proposed_values[:] = (residuals / (masses + sums.ridge)).clip(-2, 2).ravel()
    return children


def prioritize_children(
    leaves: Candidates, new_children: Candidates, sums: OpenedSums
) -> Candidates:
    """Return both, each with the part of its split's gain that the `leaves`' sums confirm.

    A gain can be false, or another rule can have taken it. Colluders can put a whole offset into
    one cell, but the limit on their effect along the proposed values covers all leaves together.
    `new_children` have no sums yet, so they get only the probes that no confirmed node needs.
    """
    children, end = join_candidates([leaves, new_children]), 2 * len(leaves)
    values = (sums.residuals[:end:2] / (sums.masses[:end:2].clip(0) + sums.ridge)).clip(-2, 2)
    measured, proposed = (array[::2] - array[1::2] for array in (values, leaves.proposed_values))
    ratios = np.divide(measured, proposed, out=np.zeros(len(measured)), where=proposed != 0)
    ratios = np.pad(ratios.repeat(2), (0, len(new_children)))
    children.priorities[:] *= np.square(ratios.clip(MIN_CONFIRMED_RATIO, 1))
    return children


def generalize_nodes(nodes: Candidates, generator: np.random.Generator) -> Candidates:
    """Remove the oldest condition of each full node and of others at random, to fit it again."""
    nodes = nodes.select_nodes(np.arange(len(nodes)))
    is_drawn = generator.random(len(nodes)) < GENERALIZATION_PROBABILITY
    is_used = nodes.columns != NO_COLUMN
    indexes = np.flatnonzero(is_drawn & is_used[:, 1] | is_used[:, -1])
    nodes.column_gains[indexes, nodes.columns[indexes, 0]] = RETEST_GAIN
    for array, unused in (nodes.columns, NO_COLUMN), (nodes.masks, 255):
        array[indexes, :-1], array[indexes, -1] = array[indexes, 1:], unused
    nodes.shares[indexes] **= 0.6
    return nodes


def create_value_nodes(
    state: GrowerState, request: RoundRequest, sums: OpenedSums, generator: np.random.Generator
) -> Candidates:
    """Draw nodes of one category each, because a pattern can have no main effect."""
    starts = request.cell_starts[: request.segment_counts[0] + 1].astype(np.intp)
    segments = np.arange(len(starts) - 1).repeat(np.diff(starts))
    columns, masses = request.segments.columns[segments], sums.masses[starts[0] : starts[-1]]
    is_large = ~state.is_ordered & (state.last_bins > MIN_VALUE_NODE_BINS)
    cells = np.flatnonzero(is_large[columns] & (masses > 0))
    cells = cells[draw_order(np.sqrt(masses[cells]), generator)[:VALUE_NODE_COUNT]]
    bins = starts[0] + cells - starts[segments[cells]]
    nodes = Candidates.create_roots(len(cells), len(state.last_bins))
    _add_conditions(nodes, columns[cells], pack_masks(np.arange(BIN_COUNT) == bins[:, None]))
    nodes.priorities[:] = np.append(state.leaves.priorities, 1).mean()
    nodes.shares[:] = masses[cells] / sums.total_mass
    return nodes


def _find_splits(
    state: GrowerState, request: RoundRequest, sums: OpenedSums, probe_indexes: NDArray[np.intp]
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Return each segment's gain, and by coordinate whether it is on its split's first side."""
    from fedauc.trees import kernels

    first = int(request.cell_starts[0])
    starts = request.cell_starts.astype(np.intp) - first
    segments = np.arange(len(probe_indexes)).repeat(np.diff(starts))
    residuals, masses = sums.residuals[first:], sums.masses[first:].clip(0)
    totals = np.add.reduceat([residuals, masses], starts[:-1], axis=1)
    residuals = residuals - masses * (totals[0] / (totals[1] + 1e-9))[segments]
    noise_variances = sums.noise_variances[len(request.proposed_values) + probe_indexes]
    is_ordered = state.is_ordered[request.segments.columns]
    z_scores = residuals / np.sqrt(
        request.dispersion * masses + noise_variances[segments] + sums.ridge
    )
    order = np.lexsort([z_scores * ~is_ordered[segments], segments])
    gains, is_sorted_selected = kernels.find_splits(
        residuals[order],
        masses[order],
        starts,
        is_ordered,
        request.dispersion,
        noise_variances,
        sums.ridge,
    )
    is_selected = np.zeros(request.length, np.bool_)
    is_selected[first + order] = is_sorted_selected
    return gains, is_selected


def _select_segments(
    request: RoundRequest,
    gains: NDArray[np.float64],
    column_count: int,
    min_count: int,
    probe_split_count: int,
) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
    """Return the segments to split, and their gains after a discount for repeated columns.

    Without the discount, all probes would split on the column with the largest main effect.
    """
    divisors, segments, priorities = np.ones(column_count), [], []
    starts, columns = request.segment_starts.tolist(), request.segments.columns
    for start, end in pairwise(starts):
        discounted = gains[start:end] / divisors[columns[start:end]]
        for index in np.argsort(-discounted, kind="stable")[
            : probe_split_count if start else ROOT_SPLIT_COUNT
        ]:
            if discounted[index] > 0:
                divisors[columns[start + index]] += 1
                segments.append(start + index)
                priorities.append(discounted[index])
    indexes = np.array(segments, np.intp)
    count = np.clip((gains[indexes] > MIN_SPLIT_GAIN).sum(), min_count, MAX_SPLIT_COUNT)
    kept = np.sort(np.argsort(-gains[indexes], kind="stable")[:count])
    return indexes[kept], np.array(priorities)[kept]


def _add_conditions(
    nodes: Candidates, columns: NDArray[np.int16], masks: NDArray[np.uint8]
) -> None:
    depths = ((nodes.columns == columns[:, None]) | (nodes.columns == NO_COLUMN)).argmax(axis=1)
    indexes = np.arange(len(nodes))
    nodes.columns[indexes, depths] = columns
    nodes.masks[indexes, depths] &= masks.reshape(-1, nodes.masks.shape[2])
