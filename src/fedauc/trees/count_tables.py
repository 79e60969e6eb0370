"""The cells in which a counting round sums a feature's values, and each value's count from them.

Invariant: a fold's estimates depend only on the other folds' tables.

Most values have too few rows to show above the noise, so those of a large job share cells. Each
fold assigns them differently, as in a count-min sketch (Cormode and Muthukrishnan, 2005), and two
values that collide in one table rarely do so in another. See journal/decisions/count-sketch.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.parallel import map_in_parallel
from fedauc.trees.columns import FOLD_COUNT, FeatureInputs, compute_codes, count_codes

# A round has one cell for up to this many codes, unless that gives it fewer than `MIN_CELL_COUNT`.
CODES_PER_CELL, MIN_CELL_COUNT = 3, 65_536
# Shared cells lose a part of the counts' gain, which is at most the network's `1 - auc`. A network
# with this AUC or less gets a cell for each code, and a better one proportionally fewer.
MAX_UNSHARED_AUC = 0.7
MIN_CELLS_PER_VALUE = 2  # Of the values in the step rows.
CELL_COUNT_UNIT = 255  # Members receive a table's size, so it shows only a rough count of values.
ITERATION_COUNT = 4
MIN_CELL_DEVIATIONS = 0.3  # Of the noise. It is added to each cell, so that no share is zero.
PRIOR_ROW_COUNT = 3.0  # Of the rarer class. A count's noise deviation is added.
ALL_FOLDS = np.ones(FOLD_COUNT, np.bool_)

Array = NDArray[np.float64]
Cells = NDArray[np.intp]  # [fold, code]


def allocate_cells(
    features: Sequence[FeatureInputs], step_rows: Sequence[FloatArray], network_auc: float = 1.0
) -> list[int]:
    """Return the size of each feature's table, in proportion to its values in the step rows."""
    code_counts = list(map(count_codes, features))
    cells_per_code = max((1 - network_auc) / (1 - MAX_UNSHARED_AUC), 1 / CODES_PER_CELL)
    total = max(cells_per_code * sum(code_counts), MIN_CELL_COUNT)
    if sum(code_counts) <= total:
        return code_counts
    histograms = [
        np.bincount(np.concatenate([compute_codes(feature, rows) for rows in step_rows]))
        for feature in features
    ]
    # As many rows again would add about one value for each value that has a single row.
    value_counts = np.array([(item > 0).sum() + (item == 1).sum() for item in histograms])
    sizes = value_counts * max(total / value_counts.sum(), MIN_CELLS_PER_VALUE)
    sizes = CELL_COUNT_UNIT * np.ceil(sizes / CELL_COUNT_UNIT).astype(np.int64)
    return list(map(int, np.minimum(sizes, code_counts)))


def compute_cells(feature: FeatureInputs, cell_count: int) -> Cells:
    """Each fold rotates the later blocks of `cell_count` codes, so the cells compress well."""
    code_count = count_codes(feature)
    block_count = -(-code_count // cell_count)
    shifts = np.random.PCG64(0).random_raw((block_count, FOLD_COUNT)).T % np.uint64(cell_count)
    shifts[:, 0] = 0
    cells = np.arange(cell_count) + shifts[..., None].astype(np.intp)
    cells -= cell_count * (cells >= cell_count)
    return cells.reshape(FOLD_COUNT, -1)[:, :code_count]


def list_fold_sets(is_counted: NDArray[np.bool_]) -> list[NDArray[np.bool_]]:
    """Return the folds behind each row of `estimate_counts`."""
    return [is_counted & (np.arange(FOLD_COUNT) != index) for index in range(FOLD_COUNT + 1)]


def compute_prior(totals: Array, deviations: Array) -> float:
    """Return the share that a rate adds to both classes. The arguments are by class, in rows."""
    return float(PRIOR_ROW_COUNT / totals.min() + np.linalg.norm(deviations / totals))


def estimate_counts(
    sums: Array, cells: Cells, deviation: float, is_counted: NDArray[np.bool_] = ALL_FOLDS
) -> Array:
    """Return [FOLD_COUNT + 1, code]: the counts in all rows, from all but each fold, then from all.

    `sums` is one class's [fold, cell]. `deviation` is the noise of a total over the folds.
    """
    floor = MIN_CELL_DEVIATIONS * deviation / FOLD_COUNT**0.5 + 1e-6
    counts = map_in_parallel(
        lambda folds: _divide_cells(sums[folds], cells[folds], floor), list_fold_sets(is_counted)
    )
    return np.array(counts)


def estimate_fold_counts(sums: Array, cells: Cells, counts: Array) -> Array:
    """Return [fold, code]: each fold's own counts, for its mean of a function of `counts`.

    A code gets its cell's whole residual. A share of it would correlate with the other folds.
    """
    fold_counts = counts[:-1] / FOLD_COUNT
    for fold_sums, fold_cells, values in zip(sums, cells, fold_counts, strict=True):
        values += (fold_sums - np.bincount(fold_cells, values, len(fold_sums)))[fold_cells]
    return fold_counts


def _divide_cells(sums: Array, cells: Cells, floor: float) -> Array:
    """Divide each cell among its codes by expectation maximization, from each code's least cell."""

    def compute_factors(tables: Array) -> Array:
        pairs = zip(tables, cells, strict=True)
        factors = ((table / np.bincount(row, means, len(table)))[row] for table, row in pairs)
        return np.asarray(sum(factors) / len(tables))

    if not len(sums):
        return np.zeros(cells.shape[1])
    if sums.shape[1] == cells.shape[1]:
        return np.asarray(FOLD_COUNT * sums.mean(axis=0))
    positive_sums = sums.clip(0) + floor
    means = np.take_along_axis(positive_sums, cells, axis=1).min(axis=0)
    for _ in range(ITERATION_COUNT):
        means *= compute_factors(positive_sums)
    return np.asarray(FOLD_COUNT * means * compute_factors(sums))
