"""Selects a round's probes and their columns.

Invariant: apart from the root's first segment, a request has at most `max_length` coordinates.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.coefficients import compute_round_coefficients
from fedauc.trees.columns import MISSING_BIN
from fedauc.trees.growth_rates import compute_growth_rates
from fedauc.trees.nodes import NO_COLUMN, unpack_masks
from fedauc.trees.request import RoundRequest, Segments
from fedauc.trees.state import Candidates, GrowerState

NOMINAL_FRAUD_ROWS = 40_000  # With fewer, the probe count follows their square root.
MIN_PROBE_COUNT = 40
PROBE_COLUMN_COUNT = 12
ORDERED_CELL_COUNT = 10
NORM_LIMIT_FACTOR = 0.9  # Of the root mean square of the rows' norms.
LEAF_SCALE = 1.5  # A leaf's sum sets a value, so it gets less relative noise than a cell.
SCALE_EXPONENT = 0.33
MIN_SCALED_SHARE = 0.003


def create_request(
    state: GrowerState, histograms: NDArray[np.floating], row_counts: tuple[float, float]
) -> RoundRequest:
    generator, leaves = state.create_generator(0), state.leaves
    rates = compute_growth_rates(row_counts[0])
    probe_limit = round(rates.probe_count * min(row_counts[0] / NOMINAL_FRAUD_ROWS, 1) ** 0.5)
    queue_indexes = draw_order(state.queue.priorities, generator)[
        : max(probe_limit, MIN_PROBE_COUNT)
    ]
    probes = state.list_probes(queue_indexes)

    lows, highs = _compute_bin_ranges(state, probes)
    widths = highs - lows + 1
    cell_counts = np.where(state.is_ordered, widths.clip(max=ORDERED_CELL_COUNT), widths)
    sizes = cell_counts + state.has_missing
    weights = (state.column_weights + probes.column_gains / 4) / (sizes / ORDERED_CELL_COUNT).clip(
        1
    )
    usable = np.flatnonzero(state.is_splittable)
    order = usable[draw_order(weights[:, usable], generator)]
    ends = np.take_along_axis(sizes, order, axis=1).cumsum(axis=1)
    segment_counts = np.full(len(probes), min(PROBE_COLUMN_COUNT, order.shape[1]))
    segment_counts[0] = (ends[0] <= rates.root_length).sum()
    lengths = len(leaves) + ends[np.arange(len(probes)), segment_counts - 1].cumsum()
    probe_count = max(int((lengths <= rates.max_length).sum()), 1)
    probes, segment_counts = (
        probes.select_nodes(np.arange(probe_count)),
        segment_counts[:probe_count],
    )
    probe_indexes, ranks = np.nonzero(np.arange(order.shape[1]) < segment_counts[:, None])
    columns = order[probe_indexes, ranks]

    shares = np.concatenate([leaves.shares, probes.shares]).clip(MIN_SCALED_SHARE, 1)
    scales = shares**-SCALE_EXPONENT * np.repeat([LEAF_SCALE, 1], [len(leaves), probe_count])
    coordinate_counts = np.append(np.ones(len(leaves)), segment_counts)
    coefficients = compute_round_coefficients(histograms, row_counts)
    return RoundRequest(
        round_index=state.round_index,
        half_tables=coefficients.tables,
        floors=coefficients.floors,
        dispersion=coefficients.dispersion,
        norm_limit=NORM_LIMIT_FACTOR * float(np.sqrt(shares @ (coordinate_counts * scales**2))),
        leaf_arrays=leaves.create_nodes().encode_arrays(),
        proposed_values=leaves.proposed_values,
        probe_arrays=probes.create_nodes().encode_arrays(),
        queue_indexes=queue_indexes[: probe_count - 1].astype(np.uint16),
        segment_counts=segment_counts.astype(np.uint16),
        scales=scales.astype(np.float16),
        segments=Segments(
            columns.astype(np.int16),
            lows=lows[probe_indexes, columns].astype(np.uint8),
            highs=highs[probe_indexes, columns].astype(np.uint8),
            cell_counts=cell_counts[probe_indexes, columns].astype(np.uint8),
            has_missing=state.has_missing[columns],
        ),
    )


def draw_order(weights: NDArray[np.floating], generator: np.random.Generator) -> NDArray[np.intp]:
    """Sample all indexes of the last axis without replacement, in proportion to `weights`."""
    return np.argsort(generator.exponential(size=weights.shape) / weights, kind="stable")


def _compute_bin_ranges(
    state: GrowerState, probes: Candidates
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return [probe_count, column_count] twice: the lowest and highest bins that rows can have."""
    highs = np.tile(state.last_bins.astype(np.intp), (len(probes), 1))
    lows = np.zeros_like(highs)
    indexes, depths = np.nonzero(probes.columns != NO_COLUMN)
    columns = probes.columns[indexes, depths]
    masks = unpack_masks(probes.masks[indexes, depths])[:, :MISSING_BIN]
    masks &= np.arange(MISSING_BIN) <= state.last_bins[columns, None]
    lows[indexes, columns] = masks.argmax(axis=1)
    highs[indexes, columns] = (masks * np.arange(MISSING_BIN)).max(axis=1)
    return lows, highs
