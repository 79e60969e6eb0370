"""The compiled loops. Importing Numba is slow, so callers import this module on first use.

Rows are matched against 512 nodes at once, as in QuickScorer (Lucchese et al., SIGIR 2015): the
matching nodes are the AND of one bitset per column. See `CompactTable`.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
from numba import njit
from numba.core.caching import FunctionCache
from numba.core.runtime import rtsys
from numba.cpython.unsafe.numbers import trailing_zeros

from fedauc.algorithms.scores import GRID_POINTS_PER_UNIT, SCORE_LIMIT
from fedauc.trees.intrinsics import WORD_COUNT, add_to_matched_sums, match_block, sum_matched_values

BLOCK_NODE_COUNT = 256  # Of a `MatchTable`.
ONE, ALL_BITS = np.uint64(1), np.uint64(2**64 - 1)
INTERVAL_PENALTY, SUBSET_PENALTY = 3.0, 1.4  # In squared standard deviations.


class _OptionalCache(FunctionCache):
    """Numba writes its cache without a sync, so a power loss or a full disk can damage it."""

    def load_overload(self, signature, target_context):
        """The base class also imports all that the compiler needs, which takes 0.6 s."""
        rtsys.initialize(target_context)
        try:
            return self._load_overload(signature, target_context)
        except Exception:  # Unpickling can raise anything.
            with suppress(OSError):
                self.flush()
            return None

    def save_overload(self, signature, result):
        with suppress(Exception):
            super().save_overload(signature, result)


def compile_loop(function: Callable[..., Any]) -> Callable[..., Any]:
    """Without a usable cache, each process compiles the function itself."""
    dispatcher = njit(function, nogil=True, error_model="numpy")
    with suppress(RuntimeError):  # No directory is writable.
        dispatcher._cache = _OptionalCache(function)
    return dispatcher


@compile_loop
def clear_excluded_bins(words, starts, column_indexes, masks):
    for node in range(len(starts) - 1):
        (block, word), bit = divmod(node >> 6, words.shape[3]), np.uint64(node & 63)
        for condition in range(starts[node], starts[node + 1]):
            index = column_indexes[condition]
            for value in range(256):
                is_excluded = np.uint64(~masks[condition, value >> 3] >> (value & 7) & 1)
                words[block, index, value, word] &= ~(is_excluded << bit)


@compile_loop
def add_rule_values(bins, columns, indexes, words, values, scores):
    """`values` is padded to whole blocks."""
    bitsets = np.empty((len(indexes), WORD_COUNT), np.uint64)
    for block in range(len(indexes)):
        for row in range(len(bins)):
            match_block(bitsets, block, bins, row, columns, indexes, words)
            scores[row] += sum_matched_values(bitsets, block, values)


@compile_loop
def add_row_terms(
    sums,
    leaf_sums,
    row_weights,
    bins,
    scores,
    table,
    floor,
    sampling_offset,
    is_sampled,
    norm_limit,
    leaf_columns,
    leaf_indexes,
    leaf_words,
    proposed_values,
    leaf_squares,
    probe_columns,
    probe_indexes,
    probe_words,
    probe_squares,
    probe_scales,
    segment_starts,
    segment_columns,
    cell_starts,
    cell_maps,
):
    """Add the clipped terms of a sample, which is systematic if `is_sampled` is empty.

    `leaf_sums` gets the leaves' even and odd coordinates without scales. The `squares` are each
    node's part of a row's squared norm. Those and `proposed_values` are padded to whole blocks.
    """
    leaves = np.empty((len(leaf_indexes), WORD_COUNT), np.uint64)
    probes = np.empty((len(probe_indexes), WORD_COUNT), np.uint64)
    weight_sums, step_sums, leaf_flags = leaf_sums[0], leaf_sums[1], leaf_squares[1]
    scale_squares = leaf_squares[0]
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
        step = squared_norm = leaf_count = 0.0
        for block in range(len(leaves)):
            match_block(leaves, block, bins, row, leaf_columns, leaf_indexes, leaf_words)
            step += sum_matched_values(leaves, block, proposed_values)
            squared_norm += sum_matched_values(leaves, block, scale_squares)
            leaf_count += sum_matched_values(leaves, block, leaf_flags)
        for block in range(len(probes)):
            match_block(probes, block, bins, row, probe_columns, probe_indexes, probe_words)
            squared_norm += sum_matched_values(probes, block, probe_squares)
        weight *= min(norm_limit / math.sqrt(squared_norm + leaf_count * step**2), 1.0)
        if len(row_weights):
            row_weights[row] = weight
        for block in range(len(leaves)):
            add_to_matched_sums(leaves, block, weight_sums, weight)
            add_to_matched_sums(leaves, block, step_sums, weight * step)
        for start in range(0, len(probe_scales), 64):
            word = probes[start // 64 // WORD_COUNT, start // 64 % WORD_COUNT]
            if start + 64 > len(probe_scales):
                word &= (ONE << np.uint64(len(probe_scales) - start)) - ONE
            while word:
                probe = np.uint64(start) + trailing_zeros(word)
                word &= word - ONE
                scaled_weight = weight * probe_scales[probe]
                for segment in range(segment_starts[probe], segment_starts[probe + ONE]):
                    cell = cell_maps[segment, bins[np.uint64(row), segment_columns[segment]]]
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
