"""The compiled loops. Importing Numba is slow, so callers import this module on first use.

Rows are matched against 256 nodes at once, as in QuickScorer (Lucchese et al., SIGIR 2015): the
matching nodes are the AND of one bitset per column. See `MatchTable`.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
from numba import njit
from numba.cpython.unsafe.numbers import trailing_zeros

from fedauc.algorithms.scores import GRID_POINTS_PER_UNIT, SCORE_LIMIT

BLOCK_NODE_COUNT = 256
ONE, ALL_BITS = np.uint64(1), np.uint64(2**64 - 1)
INTERVAL_PENALTY, SUBSET_PENALTY = 3.0, 1.4  # In squared standard deviations.


def compile_loop(function: Callable[..., Any]) -> Callable[..., Any]:
    """Without a writable cache directory, each process compiles the function itself."""
    dispatcher = njit(function, nogil=True, error_model="numpy")
    with suppress(RuntimeError):
        dispatcher.enable_caching()
    return dispatcher


@compile_loop
def clear_excluded_bins(words, starts, column_indexes, masks):
    for node in range(len(starts) - 1):
        block, word, bit = node >> 8, node >> 6 & 3, np.uint64(node & 63)
        for condition in range(starts[node], starts[node + 1]):
            index = column_indexes[condition]
            for value in range(256):
                is_excluded = np.uint64(~masks[condition, value >> 3] >> (value & 7) & 1)
                words[block, index, value, word] &= ~(is_excluded << bit)


@compile_loop
def list_matches(bins, row, columns, words, block, node_count, matches, count):
    """Append the block's nodes that match `row` to `matches[:count]`, and return the new count."""
    first = second = third = fourth = ALL_BITS
    for index in range(len(columns)):
        value = bins[row, columns[index]]
        first &= words[block, index, value, 0]
        second &= words[block, index, value, 1]
        third &= words[block, index, value, 2]
        fourth &= words[block, index, value, 3]
    start = BLOCK_NODE_COUNT * block
    for word in (first, second, third, fourth):
        if start + 64 > node_count:
            word &= (ONE << np.uint64(max(node_count - start, 0))) - ONE
        while word:
            matches[np.uint32(count)] = start + np.int64(trailing_zeros(word))
            word, count = word & (word - ONE), count + 1
        start += 64
    return count


@compile_loop
def add_rule_values(bins, columns, words, values, scores):
    matches = np.empty(BLOCK_NODE_COUNT, np.uint32)
    for block in range(len(words)):
        for row in range(len(bins)):
            count = list_matches(
                bins, row, columns, words, block, len(values), matches, np.int64(0)
            )
            total = 0.0
            for index in range(count):
                total += values[matches[index]]
            scores[row] += total


@compile_loop
def add_row_terms(
    sums,
    row_weights,
    bins,
    scores,
    table,
    floor,
    sampling_offset,
    is_sampled,
    norm_limit,
    columns,
    words,
    proposed_values,
    scales,
    segment_starts,
    segment_columns,
    cell_starts,
    cell_maps,
):
    """Add the clipped terms of a sample, which is systematic if `is_sampled` is empty."""
    matches, leaf_count = np.empty(len(scales), np.uint32), len(proposed_values)
    for row in range(len(bins)):
        position = (scores[row] + SCORE_LIMIT) * GRID_POINTS_PER_UNIT + 0.5
        weight = float(table[int(min(position, len(table) - 1)) if position > 0 else 0])
        if len(is_sampled):
            if not is_sampled[row]:
                continue
            weight = floor
        elif weight < floor:
            sampling_offset += weight / floor
            if sampling_offset < 1:
                continue
            sampling_offset, weight = sampling_offset - 1, floor
        count = np.int64(0)
        for block in range(len(words)):
            count = list_matches(bins, row, columns, words, block, len(scales), matches, count)
        step, squared_norm, matched_leaf_count = 0.0, 0.0, 0
        for index in range(count):
            node = np.int64(matches[index])
            coordinate_count = 1
            if node < leaf_count:
                step += proposed_values[node]
                matched_leaf_count += 1
            else:
                probe = node - leaf_count
                coordinate_count = np.int64(segment_starts[probe + 1] - segment_starts[probe])
            squared_norm += coordinate_count * scales[node] ** 2
        weight *= min(norm_limit / math.sqrt(squared_norm + matched_leaf_count * step**2), 1.0)
        if len(row_weights):
            row_weights[row] = weight
        for index in range(count):
            node = np.int64(matches[index])
            scaled_weight = weight * scales[node]
            if node < leaf_count:
                sums[2 * node] += scaled_weight
                sums[2 * node + 1] += weight * step
                continue
            probe = node - leaf_count
            for segment in range(segment_starts[probe], segment_starts[probe + 1]):
                cell = cell_maps[segment, bins[row, segment_columns[segment]]]
                sums[cell_starts[segment] + cell] += scaled_weight


@compile_loop
def find_splits(residuals, masses, starts, is_ordered, dispersion, noise_variances, ridge):
    """Return each segment's best squared z-score less a search penalty, and that split's cells.

    A split selects a run of a segment's cells, which the caller has sorted if they are unordered.
    """
    gains, is_selected = np.zeros(len(is_ordered)), np.zeros(len(masses), np.bool_)
    for segment in range(len(is_ordered)):
        first, count = starts[segment], starts[segment + 1] - starts[segment]
        total, best_start, best_end = 1e-9, 0, 0
        for cell in range(first, first + count):
            total += masses[cell]
        for start in range(count if is_ordered[segment] else 1):
            residual = mass = 0.0
            for end in range(start + 1, count + (start > 0)):
                residual += residuals[first + end - 1]
                mass += masses[first + end - 1]
                size, share = end - start, mass / total
                noise_count = size * (1 - share) ** 2 + (count - size) * share**2
                variance = dispersion * mass * (1 - share) + noise_variances[segment] * noise_count
                gain = residual**2 / (variance + ridge)
                if start > 0 and end < count:
                    gain -= INTERVAL_PENALTY
                if not is_ordered[segment]:
                    subsets = math.lgamma(count) - math.lgamma(size + 1)
                    subsets -= math.lgamma(count - size + 1)
                    gain -= SUBSET_PENALTY * subsets + max(2 * math.log(count / 8), 0.0)
                if gain > gains[segment]:
                    gains[segment], best_start, best_end = gain, start, end
        for cell in range(first + best_start, first + best_end):
            is_selected[cell] = True
    return gains, is_selected
