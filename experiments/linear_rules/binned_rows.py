"""Pooled rows for the kernels of row_kernels.c, which this module compiles on first use."""

import ctypes
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np

BLOCK_ROWS = 256


def load_library():
    source = Path(__file__).with_name("row_kernels.c")
    path = Path(tempfile.gettempdir(), f"row_kernels_{source.stat().st_mtime_ns}.so")
    if not path.exists():
        options = "-O3 -march=native -fno-strict-aliasing -fno-math-errno -ffinite-math-only"
        partial_path = f"{path}.{os.getpid()}"
        command = ["cc", *options.split(), "-shared", "-fPIC", "-o", partial_path, source, "-lm"]
        subprocess.run(command, check=True)
        Path(partial_path).rename(path)
    return ctypes.CDLL(str(path))


LIBRARY = load_library()


def call_kernel(name, *arguments):
    def convert_argument(value):
        if isinstance(value, np.ndarray):
            assert value.flags.c_contiguous, f"an argument of {name} is not C-contiguous"
            return ctypes.c_void_p(value.ctypes.data)
        if isinstance(value, float):
            return ctypes.c_double(value)
        if isinstance(value, int | np.integer):
            return ctypes.c_int64(value)
        arrays = value.starts, value.columns, value.masks
        return (ctypes.c_int64 * 4)(len(value), *(array.ctypes.data for array in arrays))

    getattr(LIBRARY, name)(*map(convert_argument, arguments))


def create_blocks(bins):
    """Convert [row, column] to [block, column, BLOCK_ROWS]."""
    blocks = np.zeros((-(-len(bins) // BLOCK_ROWS), bins.shape[1], BLOCK_ROWS), np.uint8)
    for index, block in enumerate(blocks):
        rows = bins[index * BLOCK_ROWS : (index + 1) * BLOCK_ROWS]
        block[:, : len(rows)] = rows.T
    return blocks


class BinnedRows:
    def __init__(self, blocks, network_scores):
        self.blocks, self.network_scores = blocks, np.array(network_scores)
        self.padded_scores = self.pad_values(network_scores)
        self.scores = self.padded_scores[: len(network_scores)]
        self.weights = None

    def __len__(self):
        return len(self.scores)

    def pad_values(self, values):
        padded = np.zeros(len(self.blocks) * BLOCK_ROWS, np.float32)
        padded[: len(values)] = values
        return padded

    def set_weights(self, weights):
        """A member that holds a sample of its rows has a weight above 1."""
        self.weights = self.pad_values(weights / weights.mean())
        self.cumulative_weights = weights.cumsum() / weights.sum()

    def draw_scores(self, count, generator):
        levels = (np.arange(count) + generator.random(count)) / count
        return self.scores[self.cumulative_weights.searchsorted(levels).clip(max=len(self) - 1)]

    def add_rules(self, nodes, values, weight_change=0.0):
        if weight_change:
            self.scores += np.float32(weight_change) * self.network_scores
        arguments = nodes, values.astype(np.float32), self.padded_scores
        call_kernel("add_rule_values", self.blocks, *self.blocks.shape[:2], *arguments)

    def sample_coefficients(self, request, class_index, generator):
        weights = self.pad_values([])
        arguments = request.tables[class_index], request.floors[class_index], generator.random()
        call_kernel("sample_coefficients", self.scores, len(self), *arguments, weights)
        return weights if self.weights is None else weights * self.weights

    def compute_sums(self, request, weights, overlap_scale=1.0, part="all", norm_limit=None):
        """Return the sums of `compute_mean_vector`, without the leaves' odd coordinates."""
        leaf_count, scales = len(request.proposed_values), request.scales.astype(np.float32)
        squares = np.append(np.ones(leaf_count), request.segment_counts) * scales**2
        nodes, squares, used_leaf_count = {
            "all": (request.nodes, squares, leaf_count),
            "leaves": (request.leaves, squares, leaf_count),
            "probes": (request.probes, squares[leaf_count:], 0),
        }[part]
        sums = np.zeros(request.length)
        call_kernel(
            "add_row_terms", self.blocks, *self.blocks.shape[:2], nodes, used_leaf_count, weights,
            squares.astype(np.float32), request.proposed_values.astype(np.float32) * overlap_scale,
            float(norm_limit or request.norm_limit), request.segment_starts,
            request.segments.columns, request.cell_starts, request.cell_maps, sums,
        )  # fmt: skip
        probe_sizes = np.diff(request.cell_starts[request.segment_starts])
        return sums * scales.repeat(np.append(np.full(leaf_count, 2), probe_sizes))


class MatchMatrix:
    """The 0/1 matrix [row, node] of several `BinnedRows`, with their padding rows."""

    def __init__(self, class_rows, nodes):
        blocks = np.concatenate([rows.blocks for rows in class_rows])
        self.flags = np.empty((len(blocks), len(nodes), BLOCK_ROWS // 64), np.uint64)
        call_kernel("match_rows", blocks, *blocks.shape[:2], nodes, self.flags)

    def multiply_values(self, values):
        output = np.zeros(len(self.flags) * BLOCK_ROWS, np.float32)
        arguments = *self.flags.shape[:2], values.astype(np.float32), output
        call_kernel("multiply_flags", self.flags, *arguments)
        return output

    def sum_weights(self, weights):
        output = np.zeros(self.flags.shape[1], np.float32)
        arguments = *self.flags.shape[:2], weights.astype(np.float32), output
        call_kernel("multiply_transposed_flags", self.flags, *arguments)
        return output.astype(np.float64)
