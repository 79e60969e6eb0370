"""Fits rows to one class's opened histogram sums, as a replica that knows the log but no row.

An estimate is one bin per column, and a free weight. The fit samples each bin in turn from its
likelihood at a falling temperature. Proposals come from the reference rows and from nearby bins.
"""

from typing import NamedTuple

import numpy as np
from numba import njit

from fedauc.algorithms.scores import GRID, GRID_POINTS_PER_UNIT, SCORE_LIMIT, interpolate_table
from fedauc.trees.columns import BIN_COUNT
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.nodes import join_nodes
from fedauc.trees.request import RoundRequest

PROPOSAL_COUNT = 12  # Per column and sweep, with the current bin.
FINAL_TEMPERATURE = 0.7

compile_loop = njit(cache=True, fastmath=True)


class OpenedRound(NamedTuple):
    request: RoundRequest
    sums: np.ndarray  # Of the members' rows of the class, with their noise.
    noise_deviation: float
    increment: Ensemble  # The rules that the round added.


class FitSettings(NamedTuple):
    sweep_count: int = 40
    initial_temperature: float = 4.0
    # The other rows' errors act as noise. This share of a cell's sampling variance stands for it.
    sampling_share: float = 0.3
    # Of the reference rows. Larger nodes take most of the time, and say little about any one row.
    max_node_share: float = 0.1


class Nodes(NamedTuple):
    """All rounds' leaves, probes and rules. A leaf has one segment of one cell, and a rule none."""

    rounds: np.ndarray
    scales: np.ndarray
    rule_values: np.ndarray
    segment_starts: np.ndarray
    is_used: np.ndarray  # Whether the fit reads the node's cells.
    condition_indexes: np.ndarray  # [column_count, node_count]; -1 without a condition.
    segment_indexes: np.ndarray  # The same for segments.
    masks: np.ndarray  # [BIN_COUNT, condition_count]
    segment_columns: np.ndarray
    first_cells: np.ndarray
    cell_maps: np.ndarray


def list_nodes(rounds, reference_bins, max_node_share):
    parts, offset, column_count = [], 0, reference_bins.shape[1]
    for index, (request, _, _, increment) in enumerate(rounds):
        leaf_count, rule_count = len(request.proposed_values), len(increment.values)
        parts.append(
            (
                np.full(len(request.nodes) + rule_count, index),
                np.r_[request.scales, np.zeros(rule_count)],
                np.r_[np.zeros(len(request.nodes)), increment.values],
                np.r_[np.ones(leaf_count), request.segment_counts, np.zeros(rule_count)],
                np.r_[np.zeros(leaf_count), request.segments.columns],
                offset + np.r_[np.arange(leaf_count), request.cell_starts[:-1]],
                np.vstack([np.zeros((leaf_count, BIN_COUNT), np.uint8), request.cell_maps]),
            )
        )
        offset += request.length
    indexes, scales, values, counts, columns, first_cells, cell_maps = map(
        np.concatenate, zip(*parts, strict=True)
    )
    counts, columns = counts.astype(np.int64), columns.astype(np.int64)
    nodes = join_nodes([n for item in rounds for n in (item.request.nodes, item.increment.nodes)])
    tables = np.full((2, column_count, len(nodes)), -1, np.int32)
    for table, keys, sizes in zip(
        tables, (nodes.columns, columns), (nodes.get_depths(), counts), strict=True
    ):
        table[keys, np.arange(len(nodes)).repeat(sizes)] = np.arange(len(keys))
    starts, shares = np.r_[0, counts.cumsum()], nodes.match_rows(reference_bins[:256]).mean(axis=0)
    masks, cell_maps = nodes.unpack_masks().T.copy(), cell_maps.T.copy()
    segment_arrays = columns, first_cells, cell_maps
    is_used = (counts > 0) & (shares <= max_node_share)
    return Nodes(indexes, scales, values, starts, is_used, *tables, masks, *segment_arrays)


@compile_loop
def count_misses(nodes, bins):
    misses, masks = np.zeros(len(nodes.rounds), np.int8), nodes.masks
    for column in range(len(bins)):
        for node, condition in enumerate(nodes.condition_indexes[column]):
            if condition >= 0 and not masks[bins[column], condition]:
                misses[node] += 1
    return misses


@compile_loop
def compute_profile(nodes, misses, initial_score, tables, norm_limits):
    """Return a row's clipped coefficient in each round, over the mean of all rounds."""
    squares, changes = np.zeros((2, len(tables)))
    rounds, scales, rule_values, starts = nodes[:4]
    for node in np.flatnonzero(misses == 0):
        squares[rounds[node]] += (starts[node + 1] - starts[node]) * scales[node] ** 2
        changes[rounds[node]] += rule_values[node]
    profile, score = np.empty(len(tables)), initial_score
    for index in range(len(tables)):
        position = int((score + SCORE_LIMIT) * GRID_POINTS_PER_UNIT + 0.5)
        coefficient = tables[index, min(max(position, 0), tables.shape[1] - 1)] + 1e-9
        profile[index] = coefficient * min(norm_limits[index] / np.sqrt(squares[index]), 1.0)
        score += changes[index]
    return profile / profile.mean()


@compile_loop
def add_row(nodes, misses, bins, weights, cells):
    rounds, scales, _, starts, is_used, _, _, _, columns, first_cells, cell_maps = nodes
    for node in np.flatnonzero((misses == 0) & is_used):
        weight = weights[rounds[node]] * scales[node]
        for segment in range(starts[node], starts[node + 1]):
            cell = first_cells[segment] + cell_maps[bins[columns[segment]], segment]
            cells[cell, 0] += weight * cells[cell, 1]


@compile_loop
def sample_row(nodes, misses, bins, weight, profile, cells, proposals, gumbel_noise):
    """Change `bins` and `misses`. Return the row's product with the residual, and its square.

    `cells` has each residual over its variance, and the inverse of that variance.
    """
    rounds, scales, _, starts, is_used, conditions, segments = nodes[:7]
    masks, columns, first_cells, cell_maps = nodes[7:]
    totals, has_total = np.zeros((len(misses), 2)), np.zeros(len(misses), np.bool_)
    products, squares = np.zeros(PROPOSAL_COUNT), np.zeros(PROPOSAL_COUNT)
    for column in range(len(bins)):
        values, current = proposals[column], bins[column]
        products[:], squares[:] = 0, 0
        candidates = np.flatnonzero((misses <= 1) & is_used)
        for node in candidates:
            condition, segment = conditions[column, node], segments[column, node]
            if condition < 0 and (misses[node] or segment < 0):
                continue
            if misses[node] and masks[current, condition]:
                continue
            if not has_total[node]:
                has_total[node] = True
                for index in range(starts[node], starts[node + 1]):
                    cell = first_cells[index] + cell_maps[bins[columns[index]], index]
                    totals[node, 0] += cells[cell, 0]
                    totals[node, 1] += cells[cell, 1]
            product, square = totals[node, 0], totals[node, 1]
            if segment >= 0:
                cell = first_cells[segment] + cell_maps[current, segment]
                product, square = product - cells[cell, 0], square - cells[cell, 1]
            scale = profile[rounds[node]] * scales[node]
            for index in range(PROPOSAL_COUNT):
                if condition < 0 or masks[values[index], condition]:
                    own_product = own_square = 0.0
                    if segment >= 0:
                        cell = first_cells[segment] + cell_maps[values[index], segment]
                        own_product, own_square = cells[cell, 0], cells[cell, 1]
                    products[index] += scale * (product + own_product)
                    squares[index] += scale**2 * (square + own_square)
        best = np.argmax(weight * products - weight**2 / 2 * squares + gumbel_noise[column])
        bins[column] = value = values[best]
        for node in range(len(misses) * (value != current)):
            condition, segment = conditions[column, node], segments[column, node]
            if condition >= 0:
                misses[node] += int(masks[current, condition]) - int(masks[value, condition])
            if has_total[node] and segment >= 0:
                old = first_cells[segment] + cell_maps[current, segment]
                new = first_cells[segment] + cell_maps[value, segment]
                totals[node, 0] += cells[new, 0] - cells[old, 0]
                totals[node, 1] += cells[new, 1] - cells[old, 1]
    product = square = 0.0
    for node in np.flatnonzero((misses == 0) & is_used):
        scale = profile[rounds[node]] * scales[node]
        for index in range(starts[node], starts[node + 1]):
            cell = first_cells[index] + cell_maps[bins[columns[index]], index]
            product += scale * cells[cell, 0]
            square += scale**2 * cells[cell, 1]
    return product + 1e-9, square + 1e-9


def draw_proposals(bins, reference_bins, is_ordered, last_bins, generator):
    """Return [column_count, PROPOSAL_COUNT]."""
    shape = len(bins), PROPOSAL_COUNT
    indexes = generator.integers(len(reference_bins), size=shape)
    proposals = np.take_along_axis(reference_bins.T, indexes, axis=1)
    nearby = bins[:, None] + generator.normal(0, [3, 8, 8, 20], (len(bins), 4)).round()
    is_moved = is_ordered & (bins <= last_bins)
    proposals[is_moved, 1:5] = nearby.clip(0, last_bins[:, None])[is_moved]
    proposals[:, 0] = bins
    return proposals


def fit_rows(rounds, class_index, columns, reference, row_count, settings):
    """Yield the estimated bins of `row_count` rows after each sweep.

    `reference` is the `ScoredRows` of the class's reference rows.
    """
    nodes = list_nodes(rounds, reference.bins, settings.max_node_share)
    generator = np.random.default_rng(0)
    requests = [item.request for item in rounds]
    round_arrays = (
        np.array([request.tables[class_index] for request in requests]),
        np.array([request.norm_limit for request in requests]),
    )
    max_weight = float(round_arrays[0].max(axis=1).mean())
    sums = np.concatenate([item.sums for item in rounds])
    sizes = np.diff(nodes.first_cells, append=len(sums))
    scales = nodes.scales.repeat(np.diff(nodes.segment_starts)).repeat(sizes)
    variances = np.concatenate([np.full(len(r.sums), r.noise_deviation**2) for r in rounds])
    variances += settings.sampling_share * max_weight * scales * (sums.clip(0) + scales)
    cells = np.stack([sums / variances, 1 / variances], axis=1).astype(np.float32)

    is_ordered = np.array([column.is_ordered for column in columns])
    last_bins = np.array([column.get_last_bin() for column in columns])
    indexes = generator.integers(len(reference), size=row_count)
    estimates = reference.bins[indexes]
    coefficients = round_arrays[0][0]

    def compute_row_profile(misses, weight):
        """The weight stands for the network's score, which the bins do not determine."""
        return compute_profile(
            nodes, misses, GRID[abs(coefficients - weight).argmin()], *round_arrays
        )

    weights = np.float64(interpolate_table(coefficients, reference.scores[indexes]))
    profiles = np.zeros((row_count, len(rounds)))
    for index, bins in enumerate(estimates):
        misses = count_misses(nodes, bins)
        profiles[index] = compute_row_profile(misses, weights[index])
        add_row(nodes, misses, bins, -weights[index] * profiles[index], cells)
    for temperature in np.geomspace(
        settings.initial_temperature, FINAL_TEMPERATURE, settings.sweep_count
    ):
        # A light row changes the sums little, so it is sampled less often.
        for index in np.flatnonzero(weights / max_weight + 0.1 > generator.random(row_count)):
            bins = estimates[index]
            misses, weight = count_misses(nodes, bins), weights[index]
            add_row(nodes, misses, bins, weight * profiles[index], cells)
            proposals = draw_proposals(bins, reference.bins, is_ordered, last_bins, generator)
            noise = generator.gumbel(0, temperature, proposals.shape)
            arguments = weight, profiles[index], cells, proposals, noise
            product, square = sample_row(nodes, misses, bins, *arguments)
            weight = generator.normal(product / square, (temperature / square) ** 0.5)
            weights[index] = min(max(weight, 0), max_weight)
            profiles[index] = compute_row_profile(misses, weights[index])
            add_row(nodes, misses, bins, -weights[index] * profiles[index], cells)
        yield estimates
