"""Keeps rules from learning which members a sum lacks.

Invariant: a feature gets no rule and no split while missing rows distort one of its cells.

A column can identify a bank whose fraud rows an investigation unit holds. Without that bank, its
cells have only fraud rows. A rule for them would raise the bank's coefficients, so screening would
lower its weight further. The step rows have both classes, and show what the sum lacks.
See journal/decisions/absent-members-in-rules.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import interpolate_table
from fedauc.trees.nodes import NO_COLUMN
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums
from fedauc.trees.state import GrowerState

MIN_RESIDUAL_SHARE = 0.2  # Of a cell's mass. A smaller residual gives a rule a small value.
MIN_CELL_ERRORS, MIN_STANDARD_ERRORS = 2.0, 5.0
MAX_EMPTY_RATIO = 0.25  # Of the members' share in a cell to the step rows'.

Array = NDArray[np.float64]


class StepMeans(NamedTuple):
    """The step rows' part of a round's means."""

    values: FloatArray  # [2, request.length]: of the step rows alone.
    member_share: float  # The weight of the members' rows in the round's means.


def record_biased_columns(
    state: GrowerState,
    request: RoundRequest,
    sums: OpenedSums,
    step_rows: Sequence[ScoredRows],
    step: StepMeans,
) -> None:
    """Test the root's columns. The others keep the result of their last test.

    A biased column's step rows have significantly more of a class than the sums, either in the
    cells where that explains half of the class's deficit, or in a cell where the members have
    almost only the other class. The network may already have removed the deficit of such a cell.
    """
    segment_count = request.segment_counts[0]
    starts = request.cell_starts[: segment_count + 1].astype(np.intp)
    cells, starts = slice(starts[0], starts[-1]), starts[:-1] - starts[0]
    residuals, masses = sums.residuals[cells], sums.masses[cells].clip(0)
    variances = request.dispersion * masses + sums.noise_variances[len(request.proposed_values)]
    limits = np.maximum(MIN_RESIDUAL_SHARE * masses, MIN_CELL_ERRORS * np.sqrt(variances))
    # The next six arrays are [2, cell_count], by class.
    deficits, step_sums = np.outer([-1, 1], residuals), step.values[:, cells]
    shares = (masses - deficits / 2).clip(0) / sums.total_mass
    step_shares = step_sums * segment_count / step_sums.sum(axis=1, keepdims=True).clip(1e-30)
    member_parts = shares - (1 - step.member_share) * step_shares
    is_empty = member_parts < MAX_EMPTY_RATIO * step.member_share * step_shares
    for class_index, rows in enumerate(step_rows):
        row_count = _count_effective_rows(request, rows, class_index)
        max_shares = shares[class_index] + np.sqrt(variances) / sums.total_mass
        by_cell = np.array([step_shares[class_index], max_shares, masses / sums.total_mass])
        is_one_sided = is_empty[class_index] & ~is_empty[1 - class_index]
        is_one_sided &= _is_significant(by_cell[0], by_cell[1], row_count)
        totals = np.add.reduceat(by_cell * (deficits[class_index] > limits), starts, axis=1)
        # The mean of both classes is the class's sum plus half of its deficit.
        is_explained = _is_significant(totals[0], totals[1], row_count) & (totals[0] > totals[2])
        is_biased = is_explained | np.logical_or.reduceat(is_one_sided, starts)
        state.is_biased[request.segments.columns[:segment_count]] |= is_biased


def _is_significant(step_shares: Array, max_shares: Array, row_count: float) -> NDArray[np.bool_]:
    """The square root of a count has a standard error of 1/2."""
    differences = np.sqrt(row_count * step_shares) - np.sqrt(row_count * max_shares)
    return np.asarray(differences > MIN_STANDARD_ERRORS / 2)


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
