"""A member's answer to a round's request.

Invariant: one row changes the sum behind a mean vector by at most `request.max_row_norms`.
"""

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import compute_folds
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows


def compute_mean_vector(
    request: RoundRequest,
    rows: ScoredRows,
    class_index: int,
    generator: np.random.Generator,
    row_factors: FloatArray | None = None,
) -> FloatArray:
    """Return an unbiased estimate of the mean of the rows' terms, or zeros without rows.

    `row_factors`, which must be at most 1, multiply the rows' `phi`.
    """
    from fedauc.trees import kernels

    if request.column_count > rows.bins.shape[1]:
        raise ValueError(
            f"the request reads {request.column_count} columns, but the applied increments "
            f"have {rows.bins.shape[1]}"
        )
    sums, floor = np.zeros(request.length), request.floors[class_index]
    table, offset = request.tables[class_index], generator.random()
    if request.fold_index is None:
        indexes, weights = kernels.sample_rows(rows.exact_scores, table, floor, offset)
    else:
        folds = compute_folds(rows.rows) if rows.folds is None else rows.folds
        indexes = np.flatnonzero(folds == request.fold_index)
        weights = np.full(len(indexes), floor, np.float32)
    if row_factors is not None:
        weights *= row_factors[indexes]
    arguments = request.norm_limit, *request.kernel_arguments
    kernels.add_row_terms(sums, rows.bins, indexes, weights, *arguments)
    return np.multiply(sums, 1 / max(len(rows), 1), dtype=np.float32)
