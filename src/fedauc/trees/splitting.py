"""Turns the probes' histograms into new leaves.

Invariant: a child has its probe's conditions and one more, which is merged into an existing
condition on the same column.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.growth_rates import GrowthRates
from fedauc.trees.nodes import pack_masks
from fedauc.trees.request import RoundRequest
from fedauc.trees.state import Candidates, GrowerState

ROOT_SPLIT_COUNT = 24  # This many trees start in each round.
# A split needs this gain, in squared standard deviations after the search penalties, unless it is
# among the round's best `MIN_SPLIT_COUNT`.
MIN_SPLIT_GAIN, MIN_SPLIT_COUNT = 4.0, 40
# Weak splits overfit a smooth signal. So each needs this mass, and one of the last two rounds must
# have had this measured gain.
MASS_PER_WEAK_SPLIT, MIN_WEAK_SPLIT_GAIN = 5, 0.01
MIN_VALUE_SPLIT_GAIN = 7.0  # Of a split that selects one value of a large vocabulary.
# Of its split's gain. A child with less has most of its probe's rows, and would only add noise.
MIN_CHILD_GAIN_SHARE = 0.25
REPEATED_PRIORITY_SHARE = 0.7  # Of a probe's best gain: its other columns may have more.
MAX_STORED_GAIN = 60_000  # Within float16.
MAX_NEWTON_STEP = 2.0

Array = NDArray[np.float64]


class OpenedSums(NamedTuple):
    """The class sums of a round, without the nodes' scales."""

    residuals: Array  # By coordinate: the fraud sum less the legitimate sum.
    masses: Array  # By coordinate: their mean.
    noise_variances: Array  # By leaf, then by probe: of one residual.
    total_mass: float
    ridge: float  # Is added to a node's mass.


def split_probes(
    state: GrowerState, request: RoundRequest, sums: OpenedSums, rates: GrowthRates
) -> Candidates:
    """Return the children of each probe's best splits, and record their gains in `state`."""
    from fedauc.trees import kernels

    probes, columns = state.list_probes(request.queue_indexes), request.segments.columns
    probe_indexes = np.arange(len(probes)).repeat(request.segment_counts)
    starts, cell_sums = request.cell_starts.astype(np.intp), np.array(sums[:2])
    noise_variances = sums.noise_variances[request.leaf_count + probe_indexes]
    gains, is_selected, cell_gains = kernels.find_splits(
        *cell_sums,
        starts,
        state.is_ordered[columns],
        request.dispersion,
        noise_variances,
        sums.ridge,
    )
    probes.column_gains[probe_indexes, columns] = gains.clip(max=MAX_STORED_GAIN).round()
    segments, priorities = _select_segments(state, request, sums, gains, rates)
    totals = np.add.reduceat(cell_sums, starts[:-1], axis=1)
    node_masses = np.bincount(probe_indexes, totals[1]) / request.segment_counts
    state.queue.shares[request.queue_indexes] = node_masses[1:] / sums.total_mass
    best_gains = np.zeros(len(probes), np.float32)
    np.maximum.at(best_gains, probe_indexes[segments], priorities)
    # A gain is not confirmed yet, so it cannot raise its probe's priority.
    best_gains = np.minimum(best_gains[1:], state.queue.priorities[request.queue_indexes])
    state.queue.priorities[request.queue_indexes] = REPEATED_PRIORITY_SHARE * best_gains
    state.queue.column_gains[request.queue_indexes] = probes.column_gains[1:]
    np.add.at(state.column_totals, columns[segments], gains[segments])

    cell_gains[starts[0] :] *= state.has_many_values[columns].repeat(np.diff(starts))
    cells = select_largest(cell_gains, MIN_VALUE_SPLIT_GAIN, round(rates.value_split_count))
    split_count, selected_sums = (
        len(segments),
        np.add.reduceat(cell_sums * is_selected, starts[:-1], 1),
    )
    first_sums = np.hstack([selected_sums[:, segments], cell_sums[:, cells]])
    segments = np.append(segments, starts.searchsorted(cells, "right") - 1)
    bin_cells = starts[segments, None] + request.cell_maps[segments]
    flags = is_selected[bin_cells[:split_count]], bin_cells[split_count:] == cells[:, None]
    masks = pack_masks(np.concatenate(flags))

    residuals, masses = np.stack([first_sums, totals[:, segments] - first_sums], axis=2)
    masses = masses.clip(1e-9)
    gain_shares = masses[:, ::-1] / masses.sum(axis=1, keepdims=True)
    splits, sides = kept = np.nonzero(gain_shares >= MIN_CHILD_GAIN_SHARE)
    children = probes.select_nodes(probe_indexes[segments[splits]])
    children.add_conditions(columns[segments[splits]], np.stack([masks, ~masks])[sides, splits])
    children.priorities[:] = np.append(priorities, cell_gains[cells])[splits] * gain_shares[kept]
    children.shares[:] = masses[kept] / sums.total_mass
    children.proposed_values[:] = compute_newton_steps(residuals[kept], masses[kept], sums.ridge)
    return children


def compute_newton_steps(residuals: Array, masses: Array, ridge: float) -> Array:
    return np.asarray(residuals / (masses.clip(0) + ridge)).clip(-MAX_NEWTON_STEP, MAX_NEWTON_STEP)


def select_largest(gains: Array, min_gain: float, max_count: int) -> NDArray[np.intp]:
    """Return the ascending indexes of the largest `gains` above `min_gain`."""
    indexes = np.flatnonzero(gains > min_gain)
    return np.sort(indexes[np.argsort(-gains[indexes], kind="stable")[:max_count]])


def _select_segments(
    state: GrowerState, request: RoundRequest, sums: OpenedSums, gains: Array, rates: GrowthRates
) -> tuple[NDArray[np.intp], Array]:
    """Return the segments to split, and their gains after a discount for repeated columns."""
    from fedauc.trees import kernels

    limits = np.full(len(request.segment_counts), round(rates.probe_split_count))
    limits[0] = ROOT_SPLIT_COUNT
    priorities = kernels.discount_gains(
        gains, request.segment_starts, request.segments.columns, limits
    )
    gains = gains * (priorities > 0)
    min_count = min(MIN_SPLIT_COUNT, round(sums.total_mass / MASS_PER_WEAK_SPLIT))
    min_count *= max(state.gains[-2:], default=0) > MIN_WEAK_SPLIT_GAIN
    count = np.clip((gains > MIN_SPLIT_GAIN).sum(), min_count, round(rates.split_count))
    segments = select_largest(gains, 0, count)
    return segments, priorities[segments]
