"""The screening vectors of a boosting round.

Invariant: a random vector's entry is inversely proportional to its coordinate's sampling error, so
a product's square measures an update's effect on the splits and on the leaves' values.

The step rows are no standard for a leaf whose cells had far more fraud in the last sum, as those of
a fraud pattern that they lack do. That mismatch counts as part of the leaf's error.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import interpolate_table
from fedauc.screening.interface import CELLS, LEAVES, MASS_INDEX, SUPPORT, VECTOR_COUNT
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows

MIN_CELL_SHARE = 0.002  # Of a class's mass. The step rows cannot measure a smaller cell.
MIN_MISMATCH_Z_SCORE = 2.0  # In the step rows' standard errors.
MISMATCH_FACTOR = 2.0  # Of the z-score beyond that, in a leaf's tolerated error.
MAX_MISMATCH_VALUE = 1.6  # A proposed value of 2 would imply an infinite fraud mass.


def create_histogram_vectors(
    request: RoundRequest,
    step_means: FloatArray,
    support_error: float,
    generator: np.random.Generator,
) -> FloatArray:
    """Return [VECTOR_COUNT + 1, request.length]. `generator` must be secret."""
    values, scales = request.proposed_values.astype(np.float64), request.scales.astype(np.float64)
    end, probe_starts = len(values), request.cell_starts[request.segment_starts]
    class_means = step_means / compute_class_masses(request, step_means)[:, None]
    means = class_means.mean(axis=0)
    leaf_scales, cell_scales = scales[: len(values)], scales[len(values) :]
    cell_scales = cell_scales.repeat(np.diff(probe_starts))
    leaf_shares = means[:end] / leaf_scales + MIN_CELL_SHARE
    step_variance = leaf_shares @ values**2 + 1e-3
    cell_variances = cell_scales**2 * (means[end:] / cell_scales + MIN_CELL_SHARE)
    vectors = np.zeros((VECTOR_COUNT + 1, request.length), np.float32)
    for block, variances in (
        (vectors[CELLS, end:], cell_variances),
        (vectors[LEAVES, :end], leaf_scales**2 * leaf_shares),
    ):
        block[:] = generator.standard_normal(block.shape) / np.sqrt(len(variances) * variances)
    mismatches = _estimate_mismatches(values, class_means[:, :end] / leaf_scales)
    z_scores = mismatches / (support_error * leaf_shares**0.5)
    excesses = MISMATCH_FACTOR * (z_scores - MIN_MISMATCH_Z_SCORE).clip(0)
    vectors[LEAVES, :end] /= np.hypot(1, excesses)
    vectors[SUPPORT, :end] = values / leaf_scales / step_variance**0.5
    # The step divides each class by this mean over the root's segments.
    vectors[MASS_INDEX, end : probe_starts[1]] = 1 / request.segment_counts[0]
    return vectors


def _estimate_mismatches(
    proposed_values: NDArray[np.float64], step_shares: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return by leaf the last sum's class difference less that of the step rows.

    A proposed value is `(fraud - legitimate) / mean(fraud, legitimate)` in the last sum's cells.
    With the step rows' legitimate share, it gives that sum's fraud share.
    """
    fraud, legitimate = step_shares
    values = proposed_values.clip(-MAX_MISMATCH_VALUE, MAX_MISMATCH_VALUE)
    differences = values * (legitimate + MIN_CELL_SHARE) / (1 - values / 2)
    return np.asarray(differences - (fraud - legitimate))


def compute_class_masses(request: RoundRequest, means: FloatArray) -> NDArray[np.float64]:
    """Return each class's mean coefficient, which is the total of the root's first segment."""
    start, end = request.cell_starts[:2]
    return np.asarray(means[:, start:end].sum(axis=1, dtype=np.float64).clip(1e-20))


def estimate_support_error(request: RoundRequest, step_rows: Sequence[ScoredRows]) -> float:
    """Return `StepSummary.support_error`. The vector gives a row's terms a variance of about 1."""
    pairs = zip(request.tables, step_rows, strict=True)
    coefficients = [interpolate_table(table, rows.scores) + 1e-9 for table, rows in pairs]
    return float(np.sqrt(sum(values @ values / values.sum() ** 2 for values in coefficients)))
