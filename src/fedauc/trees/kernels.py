"""The compiled loops. Importing Numba is slow, so callers import this module on first use.

Scoring matches one row against 512 nodes at once, as in QuickScorer (Lucchese et al., SIGIR 2015):
the matching nodes are the AND of one bitset per column. See `CompactTable`. Training has many rows
and new nodes in each round, so it matches 512 rows against one node. See `conditions.py`.
"""

import inspect
import math
from collections.abc import Callable
from contextlib import suppress
from numbers import Number
from pathlib import Path
from typing import Any

import numpy as np
from numba import njit
from numba.core.caching import FunctionCache, IndexDataCacheFile
from numba.core.runtime import rtsys
from numba.cpython.unsafe.numbers import trailing_zeros
from xxhash import xxh3_64_intdigest

from fedauc import __version__
from fedauc.algorithms.scores import GRID_POINTS_PER_UNIT, SCORE_LIMIT
from fedauc.trees import intrinsics
from fedauc.trees.intrinsics import (
    BLOCK_SIZE,
    WORD_COUNT,
    add_matched_terms,
    compare_bytes,
    intersect_bitsets,
    match_block,
    sum_matched_values,
    transpose_tile,
)

BLOCK_NODE_COUNT = 256  # Of a `MatchTable`.
ONE, ALL_BITS = np.uint64(1), np.uint64(2**64 - 1)
INTERVAL_PENALTY, SUBSET_PENALTY = 3.0, 1.4  # In squared standard deviations.


class _DigestCacheFile(IndexDataCacheFile):
    """Names each file by all inputs of its code. Numba's index can name a file of older code."""

    def load(self, key):
        return self._load_data(self._format_name(key))

    def save(self, key, data):
        self._save_data(self._format_name(key), data)

    def _format_name(self, key):
        inputs = key, self._source_stamp, self._version
        return self._data_name(xxh3_64_intdigest(repr(inputs).encode()))


class _OptionalCache(FunctionCache):
    """Numba writes its cache without a sync, so a power loss or a full disk can damage it."""

    def __init__(self, function):
        """Numba tracks only the function's file, but inlines intrinsics and imported constants."""
        super().__init__(function)
        paths = inspect.getfile(function), __file__, intrinsics.__file__
        digests = [xxh3_64_intdigest(Path(path).read_bytes()) for path in paths]
        constants = [item for item in function.__globals__.items() if isinstance(item[1], Number)]
        stamp = __version__, digests, constants
        self._cache_file = _DigestCacheFile(self.cache_path, self._impl.filename_base, stamp)

    def load_overload(self, signature, target_context):
        """The base class also imports all that the compiler needs, which takes 0.6 s."""
        rtsys.initialize(target_context)
        try:
            return self._load_overload(signature, target_context)
        except Exception:  # The file is absent, or damaged. Unpickling can raise anything.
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
            scores[row] += sum_matched_values(bitsets, block, values, block)


@compile_loop
def match_rows(bitsets, table, bins, rows):
    """Set `bitsets[node]` to the matches of up to `BLOCK_SIZE` `rows` of `bins`."""
    lookup_count, column_count, test_count = len(table.lookups), bins.shape[1], len(table.sources)
    buffer = np.empty((lookup_count + column_count + 1) * BLOCK_SIZE, np.uint8)
    sources = buffer[-buffer.ctypes.data % 64 :]  # An unaligned vector spans two cache lines.
    tile_row_count = len(rows) & ~7 if column_count >= 8 else 0
    for start in range(0, column_count, 8):
        column = min(start, column_count - 8)
        for first in range(0, tile_row_count, 8):
            position = (lookup_count + column) * BLOCK_SIZE + first
            transpose_tile(sources, position, bins, rows, first, column)
    for index in range(tile_row_count, len(rows)):
        for column in range(column_count):
            sources[(lookup_count + column) * BLOCK_SIZE + index] = bins[rows[index], column]
    for source, column in enumerate(table.lookup_columns):
        start, output = (
            np.uint64((lookup_count + column) * BLOCK_SIZE),
            np.uint64(source * BLOCK_SIZE),
        )
        for index in range(np.uint64(len(rows))):
            sources[output + np.uint64(index)] = table.lookups[
                source, sources[start + np.uint64(index)]
            ]
    tests = np.empty((test_count + 1, WORD_COUNT), np.uint64)  # The last bitset has all `rows`.
    for test, source in enumerate(table.sources):
        operands = table.operands
        compare_bytes(
            tests, test, sources, source, operands[test, 0], operands[test, 1], operands[test, 2]
        )
    for word in range(WORD_COUNT):
        count = max(len(rows) - 64 * word, 0)
        tests[test_count, word] = (ONE << np.uint64(count)) - ONE if count < 64 else ALL_BITS
    for node in range(len(bitsets)):
        intersect_bitsets(bitsets, node, tests, test_count, tests, test_count)
        for condition in range(table.node_starts[node], table.node_starts[node + 1]):
            intersect_bitsets(bitsets, node, bitsets, node, tests, table.node_tests[condition])


@compile_loop
def add_node_values(table, values, bins, scores):
    """Add to each row's score the `values` of the nodes that it matches."""
    bitsets, sums = np.empty((len(values), WORD_COUNT), np.uint64), np.zeros(BLOCK_SIZE)
    for start in range(0, len(bins), BLOCK_SIZE):
        rows = np.arange(start, min(start + BLOCK_SIZE, len(bins)))
        match_rows(bitsets, table, bins, rows)
        for index, row in enumerate(rows):
            sums[index] = scores[row]
        add_matched_terms(bitsets, values, sums, 0)
        for index, row in enumerate(rows):
            scores[row] = sums[index]


@compile_loop
def match_blocks(table, bins, rows):
    """Return [block, node, WORD_COUNT]: the matches of each block of `rows`."""
    shape = -(-len(rows) // BLOCK_SIZE), len(table.node_starts) - 1, WORD_COUNT
    bitsets = np.empty(shape, np.uint64)
    for block in range(len(bitsets)):
        match_rows(bitsets[block], table, bins, rows[block * BLOCK_SIZE :][:BLOCK_SIZE])
    return bitsets


@compile_loop
def multiply_matches(bitsets, values):
    """Return each row's sum of its nodes' `values`. `bitsets` are from `match_blocks`."""
    sums = np.zeros(len(bitsets) * BLOCK_SIZE, np.float32)
    for block in range(len(bitsets)):
        add_matched_terms(bitsets[block], values, sums, block)
    return sums


@compile_loop
def sum_node_weights(bitsets, weights):
    """Return each node's sum of its rows' `weights`, which are padded to whole blocks."""
    sums = np.zeros(bitsets.shape[1], np.float32)
    for block in range(len(bitsets)):
        for node in range(len(sums)):
            sums[node] += sum_matched_values(bitsets, block * len(sums) + node, weights, block)
    return sums


@compile_loop
def sample_rows(scores, table, floor, offset):
    """Return the indexes and the coefficients of a systematic sample."""
    rows, weights, count = np.empty(len(scores), np.int64), np.empty(len(scores), np.float32), 0
    for row in range(len(scores)):
        position = (scores[row] + SCORE_LIMIT) * GRID_POINTS_PER_UNIT + 0.5
        weight = table[int(min(position, len(table) - 1)) if position > 0 else 0]
        rows[count], weights[count] = row, max(weight, floor)
        offset += min(weight / floor, 1.0)
        count += int(offset) > count
    return rows[:count], weights[:count]


@compile_loop
def add_row_terms(
    sums,
    bins,
    sampled_rows,
    sampled_weights,
    norm_limit,
    table,
    squares,
    scales,
    segment_starts,
    segment_columns,
    cell_starts,
    cell_maps,
):
    """Add the sampled rows' clipped terms to `sums`.

    The nodes of `table` are the leaves and the probes. `squares` are their parts of a squared norm.
    """
    bitsets, leaf_count = np.empty((len(scales), WORD_COUNT), np.uint64), cell_starts[0]
    for start in range(0, len(sampled_rows), BLOCK_SIZE):
        rows, weights = sampled_rows[start : start + BLOCK_SIZE], np.zeros(BLOCK_SIZE, np.float32)
        match_rows(bitsets, table, bins, rows)
        add_matched_terms(bitsets, squares, weights, 0)
        for index in range(len(rows)):
            factor = min(norm_limit / math.sqrt(weights[index]), 1.0)
            weights[index] = factor * sampled_weights[start + index]
        for leaf in range(leaf_count):
            sums[leaf] += scales[leaf] * sum_matched_values(bitsets, leaf, weights, 0)
        for probe in range(len(scales) - leaf_count):
            first, end = segment_starts[probe], segment_starts[probe + 1]
            for word_index in range(WORD_COUNT):
                word = bitsets[leaf_count + probe, word_index]
                while word:
                    index = np.uint64(64 * word_index) + trailing_zeros(word)
                    word &= word - ONE
                    row, weight = (
                        np.uint64(rows[index]),
                        weights[index] * scales[leaf_count + probe],
                    )
                    for segment in range(first, end):
                        cell = cell_maps[segment, bins[row, segment_columns[segment]]]
                        sums[cell_starts[segment] + cell] += weight


@compile_loop
def find_splits(residuals, masses, starts, is_ordered, dispersion, noise_variances, ridge):
    """Return each segment's best squared z-score less a search penalty, whether each cell is on
    that split's first side, and each cell's own squared z-score.

    A split selects a run of a segment's cells, which are sorted by z-score if they are unordered.
    """
    gains, is_selected = np.zeros(len(is_ordered)), np.zeros(len(masses), np.bool_)
    cell_gains, (centered, clipped, z_scores) = np.zeros(len(masses)), np.empty((3, 256))
    log_factorials = np.array([math.lgamma(number + 1) for number in range(257)])
    for segment in range(len(is_ordered)):
        first, count = starts[segment], starts[segment + 1] - starts[segment]
        total_residual, total, noise_variance = 0.0, 1e-9, noise_variances[segment]
        for cell in range(count):
            clipped[cell] = max(masses[first + cell], 0)
            total_residual, total = total_residual + residuals[first + cell], total + clipped[cell]
        for cell in range(count):
            mass, share = clipped[cell], clipped[cell] / total
            centered[cell] = residuals[first + cell] - share * total_residual
            variance = dispersion * mass * (1 - share) + noise_variance + ridge
            z_scores[cell] = centered[cell] / math.sqrt(variance)
            cell_gains[first + cell] = z_scores[cell] ** 2
        order = np.arange(count) if is_ordered[segment] else z_scores[:count].argsort()
        best_start, best_end, size_penalty = 0, 0, max(2 * math.log(count / 8), 0.0)
        for start in range(count if is_ordered[segment] else 1):
            residual = mass = 0.0
            for end in range(start + 1, count + (start > 0)):
                residual, mass = residual + centered[order[end - 1]], mass + clipped[order[end - 1]]
                size, share = end - start, mass / total
                noise_count = size * (1 - share) ** 2 + (count - size) * share**2
                variance = dispersion * mass * (1 - share) + noise_variance * noise_count
                gain = residual**2 / (variance + ridge)
                if start > 0 and end < count:
                    gain -= INTERVAL_PENALTY
                if not is_ordered[segment]:
                    subsets = log_factorials[count - 1] - log_factorials[size]
                    gain -= SUBSET_PENALTY * (subsets - log_factorials[count - size]) + size_penalty
                if gain > gains[segment]:
                    gains[segment], best_start, best_end = gain, start, end
        for cell in order[best_start:best_end]:
            is_selected[first + cell] = True
    return gains, is_selected, cell_gains


@compile_loop
def discount_gains(gains, segment_starts, columns, limits):
    """Return the discounted gains of each probe's best `limits` segments, and 0 for the others.

    Without the discount, all probes would split on the column with the largest main effect.
    """
    priorities, split_counts = np.zeros(len(gains)), np.zeros(2**15, np.int32)
    for probe, limit in enumerate(limits):
        for _ in range(limit):
            best_segment, best_gain = 0, 0.0
            for segment in range(segment_starts[probe], segment_starts[probe + 1]):
                gain = gains[segment] / (1 + split_counts[columns[segment]])
                if gain > best_gain and not priorities[segment]:
                    best_segment, best_gain = np.int64(segment), gain
            priorities[best_segment] += best_gain
            split_counts[columns[best_segment]] += best_gain > 0
    return priorities
