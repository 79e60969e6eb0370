"""Computes the bins of all columns in one pass over the rows.

Importing Numba is slow, so callers import this module on first use.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.parallel import map_in_parallel
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees.columns import BIN_COUNT, MISSING_BIN, NO_INPUT, Bins, Column, NumericColumn
from fedauc.trees.kernels import compile_loop

BLOCK_ROW_COUNT = 256  # A block of rows stays in the cache while all columns read it.


class BinTable:
    def __init__(self, columns: Sequence[Column]) -> None:
        self._column_count = len(columns)
        self._min_input_width = max((column.min_input_width for column in columns), default=0)
        self._edges = np.full((len(columns), BIN_COUNT), np.inf, np.float32)
        numeric, categorical, bins = [], [], bytearray()
        for index, column in enumerate(columns):
            if isinstance(column, NumericColumn):
                self._edges[index, : column.get_last_bin()] = column.get_edges()
                numeric.append((index, column.input_index, column.missing_input))
                continue
            indicators = column.indicator_start, column.indicator_count
            lookup = column.lookup_input, column.lookup_size
            fold_stride = len(column.bins) if column.fold_bins else 0
            categorical.append((index, *indicators, *lookup, len(bins), fold_stride))
            bins += column.bins + column.fold_bins
        self._numeric = np.array(numeric, np.int64).reshape(-1, 3)
        self._categorical = np.array(categorical, np.int64).reshape(-1, 7)
        self._bins = np.frombuffer(bins, np.uint8)

    def compute_bins(self, rows: FloatArray, folds: NDArray[np.uint8] | None = None) -> Bins:
        """`folds` are given for rows that enter sums."""
        if rows.shape[1] < self._min_input_width:
            raise ValueError(f"a column reads an input beyond the input width {rows.shape[1]}")
        bins = np.empty((len(rows), self._column_count), np.uint8)
        variants = np.zeros(len(rows), np.uint8) if folds is None else folds + np.uint8(1)
        tables = self._numeric, self._edges, self._categorical, self._bins

        def write_block(start: int) -> None:
            block = slice(start, start + BLOCK_ROW_COUNT)
            inputs = np.array(rows[block], np.float32, order="C")  # Each layout would be compiled.
            _write_bins(bins[block], inputs, variants[block], *tables)

        map_in_parallel(write_block, range(0, len(rows), BLOCK_ROW_COUNT))
        return bins


@compile_loop
def _write_bins(
    bins: Any, rows: Any, variants: Any, numeric: Any, edges: Any, categorical: Any, table: Any
) -> None:
    for entry in range(len(numeric)):
        column, value_input, missing_input = numeric[entry]
        for row in range(len(rows)):
            value, count = rows[row, value_input], 0
            for step in (128, 64, 32, 16, 8, 4, 2, 1):
                count += step * (edges[column, count + step - 1] < value)
            is_missing = missing_input != NO_INPUT and rows[row, missing_input] != 0
            bins[row, column] = MISSING_BIN if is_missing else count
    codes, previous_inputs = np.empty(len(rows), np.int64), (-1, -1, -1, -1)
    for entry in range(len(categorical)):
        column, start, count, lookup_input, lookup_size, offset, fold_stride = categorical[entry]
        inputs = start, count, lookup_input, lookup_size
        # The columns of one feature are adjacent, and have the same codes.
        for row in range(0 if inputs == previous_inputs else len(rows)):
            code, maximum = count, 0.5
            if lookup_size and rows[row, lookup_input] > 0:
                code += int(min(rows[row, lookup_input] / LOOKUP_INPUT_UNIT, lookup_size - 1))
            for index in range(count):
                if rows[row, start + index] > maximum:
                    code, maximum = index, rows[row, start + index]
            codes[row] = code
        for row in range(len(rows)):
            bins[row, column] = table[offset + fold_stride * variants[row] + codes[row]]
        previous_inputs = inputs
