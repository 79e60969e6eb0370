"""Keeps rules from learning which members a sum lacks.

Invariant: a feature gets no rule and no split while missing rows explain one of its residuals.

A column can identify a bank whose fraud rows an investigation unit holds. Without that bank, its
cells have only fraud rows. A rule for them would raise the bank's coefficients, so screening would
lower its weight further. The step rows have both classes, and show what the sum lacks.
See journal/decisions/absent-members-in-rules.md.
"""

from collections.abc import Sequence

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import interpolate_table
from fedauc.trees.nodes import NO_COLUMN
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums
from fedauc.trees.state import GrowerState

MIN_RESIDUAL_SHARE = 0.2  # Of a cell's mass. A smaller residual gives a rule a small value.
MIN_CELL_ERRORS, MIN_STANDARD_ERRORS = 2.0, 5.0


def record_biased_columns(
    state: GrowerState,
    request: RoundRequest,
    sums: OpenedSums,
    step_rows: Sequence[ScoredRows],
    step_means: FloatArray,
) -> None:
    """Test the root's columns. The others keep the result of their last test.

    In the cells where a class has a deficit, a biased column's step rows have significantly more
    of that class than the sums, and the excess explains at least half of the deficit.
    """
    segment_count = request.segment_counts[0]
    starts = request.cell_starts[: segment_count + 1].astype(np.intp)
    cells, starts = slice(starts[0], starts[-1]), starts[:-1] - starts[0]
    residuals, masses = sums.residuals[cells], sums.masses[cells].clip(0)
    variances = request.dispersion * masses + sums.noise_variances[len(request.proposed_values)]
    limits = np.maximum(MIN_RESIDUAL_SHARE * masses, MIN_CELL_ERRORS * np.sqrt(variances))
    columns = request.segments.columns[:segment_count]
    for class_index, sign in enumerate((-1, 1)):
        deficits, step_sums = sign * residuals, step_means[class_index, cells]
        max_sums = (masses - deficits / 2).clip(0) + np.sqrt(variances)
        shares = [
            step_sums * segment_count / max(step_sums.sum(), 1e-30),
            max_sums / sums.total_mass,
            masses / sums.total_mass,
        ]
        step_shares, max_shares, mean_shares = np.add.reduceat(
            np.array(shares) * (deficits > limits), starts, axis=1
        )
        row_count = _count_effective_rows(request, step_rows[class_index], class_index)
        # The square root of a count has a standard error of 1/2.
        z_scores = 2 * np.sqrt(row_count) * (np.sqrt(step_shares) - np.sqrt(max_shares))
        # The mean of both classes is the class's sum plus half of its deficit.
        state.is_biased[columns] |= (z_scores > MIN_STANDARD_ERRORS) & (step_shares > mean_shares)


def remove_biased_residuals(state: GrowerState, request: RoundRequest, sums: OpenedSums) -> None:
    """Set the residuals of all nodes and segments that read a biased feature to 0."""
    is_biased = np.isin(state.feature_keys, state.feature_keys[state.is_biased])
    if not is_biased.any():
        return
    columns = request.nodes.pad_conditions()[0]
    has_biased_condition = (is_biased[columns] & (columns != NO_COLUMN)).any(axis=1)
    leaves, probes = np.split(has_biased_condition, [len(request.proposed_values)])
    segments = probes.repeat(request.segment_counts) | is_biased[request.segments.columns]
    sums.residuals[np.append(leaves.repeat(2), segments.repeat(np.diff(request.cell_starts)))] = 0


def _count_effective_rows(request: RoundRequest, rows: ScoredRows, class_index: int) -> float:
    """Return the count of equally weighted rows whose shares would be as precise."""
    weights = interpolate_table(request.tables[class_index], rows.exact_scores) + 1e-9
    return float(weights.sum() ** 2 / (weights @ weights.clip(request.floors[class_index])))
