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
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Return an unbiased estimate of the mean of the rows' terms, or zeros without rows.

    If given, `row_weights` receives the clipped `phi` of each sampled row.
    """
    from fedauc.trees import kernels

    if request.column_count > rows.bins.shape[1]:
        raise ValueError(
            f"the request reads {request.column_count} columns, but the applied increments "
            f"have {rows.bins.shape[1]}"
        )
    sums, is_sampled = np.zeros(request.length), np.empty(0, np.bool_)
    if request.fold_index is not None:
        folds = compute_folds(rows.rows) if rows.folds is None else rows.folds
        is_sampled = folds == request.fold_index
    leaf_count = len(request.proposed_values)
    leaf_sums = np.zeros((2, request.leaves.compact_table.padded_count))
    kernels.add_row_terms(
        sums,
        leaf_sums,
        np.empty(0, np.float32) if row_weights is None else row_weights,
        rows.bins,
        rows.exact_scores,
        request.tables[class_index],
        request.floors[class_index],
        generator.random(),
        is_sampled,
        request.norm_limit,
        *request.kernel_arguments,
    )
    sums[: 2 * leaf_count : 2] = leaf_sums[0, :leaf_count] * request.scales[:leaf_count]
    sums[1 : 2 * leaf_count : 2] = leaf_sums[1, :leaf_count]
    return np.multiply(sums, 1 / max(len(rows), 1), dtype=np.float32)
