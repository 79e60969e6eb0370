"""Gives a round's leaves their values, by one damped Newton step for all of them together.

Invariant: overlapping leaves share one step, so a round cannot overshoot however many it has.
The members' sums give each leaf's gradient and curvature, and the leader's step rows the
covariances between leaves:

    values = joint_rate * (covariances + damping * diag(curvatures))^-1 residuals

The covariances are not rescaled to the members' curvatures. That would break the linear
dependencies between leaves, and a step for a thousand of them would diverge. So would one for
overlapping leaves that no step row matches. Each leaf therefore also gets a synthetic row, and the
rows' weights are raked to the members' masses. The covariances can still be wrong, so a step that
the next sums reverse lowers the following ones.
See journal/decisions/wide-rounds.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.sampling import compute_inclusion_probabilities, draw_systematic_sample
from fedauc.algorithms.scores import interpolate_table
from fedauc.trees.columns import BIN_COUNT, MISSING_BIN, Bins
from fedauc.trees.growth_rates import GrowthRates
from fedauc.trees.nodes import Nodes
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import MAX_NEWTON_STEP, OpenedSums
from fedauc.trees.state import GrowerState

LEAF_THRESHOLD = 1.0  # In standard deviations. A leaf with a smaller residual becomes no rule.
MASS_THRESHOLD = 2.0  # In standard deviations of a residual's noise.
# Of the share of the mass outside a leaf. A leaf with nearly all rows has almost no curvature. An
# error of 2% in its sums or in the root's totals, which no screen can find, would then shift all
# scores in every round. Its sibling still gets the split's step.
MIN_COMPLEMENT = 0.4
CURVATURE_POWER = 0.6  # Below 1, a step also stays small on rows with little curvature.
STEP_ROW_COUNT = 6000  # The most step rows in the covariances.
# In typical weights of a step row: that of a synthetic row, and the share that raking ignores.
SYNTHETIC_WEIGHT, RAKING_PRIOR = 0.3, 0.1
RAKING_ITERATION_COUNT, MAX_SOLVER_ITERATION_COUNT = 5, 30
MAX_PROPOSAL_RATIO = 1.25
STEP_RECOVERY = 1.2  # Per round.
SOLVER_TOLERANCE = 1e-4  # Of the squared norm of the remaining residuals.


class LeafMatches(NamedTuple):
    """Weighted step rows and synthetic rows, and the leaves that they match."""

    bitsets: NDArray[np.uint64]  # See `kernels.match_blocks`.
    weights: FloatArray  # By row: its share of the curvature.

    def sum_values(self, values: NDArray[np.floating]) -> FloatArray:
        """Return each row's sum of its leaves' `values`."""
        from fedauc.trees import kernels

        return np.asarray(kernels.multiply_matches(self.bitsets, values.astype(np.float32)))

    def sum_weights(self, factors: FloatArray | float = 1.0) -> FloatArray:
        """Return each leaf's sum of its rows' weights times their `factors`."""
        from fedauc.trees import kernels

        return np.asarray(kernels.sum_node_weights(self.bitsets, self.weights * factors))


def compute_leaf_values(
    request: RoundRequest, sums: OpenedSums, matches: LeafMatches, rates: GrowthRates
) -> NDArray[np.float64]:
    """A leaf that should become no rule gets 0."""
    residuals, masses, noise_variances = (array[: request.leaf_count] for array in sums[:3])
    masses = masses.clip(1e-9)
    complements = (1 - masses / sums.total_mass).clip(MIN_COMPLEMENT, 1)
    variances = request.dispersion * masses * complements + noise_variances
    shrinkages = (1 - LEAF_THRESHOLD**2 * variances / (residuals**2 + 1e-9)).clip(0)
    # A mass that the noise could have produced is no evidence of any row.
    shrinkages *= (1 - MASS_THRESHOLD**2 * noise_variances / masses**2).clip(0)
    kept, values = np.flatnonzero(shrinkages), np.zeros(len(masses))
    matches = LeafMatches(matches.bitsets.take(kept, axis=1), matches.weights.copy())
    _rake_weights(matches, masses[kept] / sums.total_mass)
    curvatures, shares = (masses * complements + sums.ridge)[kept], matches.sum_weights()
    diagonal = curvatures * rates.joint_rate / rates.learning_rate / shrinkages[kept]
    diagonal -= np.minimum(sums.total_mass * shares * (1 - shares), curvatures)
    values[kept] = _solve_system(matches, diagonal / sums.total_mass, residuals[kept])
    return (rates.joint_rate / sums.total_mass * values).clip(-MAX_NEWTON_STEP, MAX_NEWTON_STEP)


def adapt_step_factor(step_factor: float, request: RoundRequest, sums: OpenedSums) -> float:
    """Lower `step_factor` if the last step has overshot, and otherwise raise it towards 1.

    The proposed values precede that step, so the residuals along them are the share that it left.
    """
    values = request.proposed_values.astype(np.float64)
    residuals, masses = (array[: request.leaf_count] for array in sums[:2])
    remaining_share = values @ residuals / (values**2 @ (masses.clip(0) + sums.ridge) + 1e-9)
    return min(float(step_factor * STEP_RECOVERY / (1 - min(remaining_share, 0)) ** 2), 1.0)


def limit_leaf_residuals(request: RoundRequest, sums: OpenedSums) -> None:
    """Clip each leaf's residual in place, to the sign and about the size of its proposed value.

    A rule then needs two sums to agree. Noise in the leaves alone is too small for any screen, but
    its effect on a score would grow with their count.
    """
    residuals, masses = (array[: request.leaf_count] for array in sums[:2])
    limits = MAX_PROPOSAL_RATIO * (masses.clip(0) + sums.ridge) * request.proposed_values
    residuals.clip(limits.clip(max=0), limits.clip(0), out=residuals)


def match_leaves(
    state: GrowerState,
    request: RoundRequest,
    step_rows: Sequence[ScoredRows],
    generator: np.random.Generator,
) -> LeafMatches:
    """A step row counts by the curvature that its score implies, whatever its label."""
    from fedauc.trees import intrinsics, kernels

    coefficients = request.tables + 1e-6
    pairs = zip(coefficients, step_rows, strict=True)
    totals = [interpolate_table(table, rows.exact_scores).sum() for table, rows in pairs]
    table = (np.array(totals) @ (1 / coefficients)) ** -CURVATURE_POWER
    scores = np.concatenate([rows.exact_scores for rows in step_rows])
    weights = interpolate_table(table, scores).astype(np.float64)
    probabilities = compute_inclusion_probabilities(weights, STEP_ROW_COUNT)
    indexes = draw_systematic_sample(probabilities.cumsum(), generator)
    bins = np.concatenate([rows.bins for rows in step_rows])[indexes]
    weights = weights[indexes] / probabilities[indexes]
    weights /= weights.sum()
    synthetic_weight = SYNTHETIC_WEIGHT * (weights @ weights)
    weights = np.append(weights, np.full(request.leaf_count, synthetic_weight))
    bins = np.concatenate([bins, _create_rows(state, request.leaves, bins, generator)])
    bitsets = kernels.match_blocks(request.leaves.condition_table, bins, np.arange(len(bins)))
    weights = np.pad(weights / weights.sum(), (0, -len(weights) % intrinsics.BLOCK_SIZE))
    return LeafMatches(bitsets, weights.astype(np.float32))


def _create_rows(
    state: GrowerState, leaves: Nodes, step_bins: Bins, generator: np.random.Generator
) -> Bins:
    """Return one synthetic row in each leaf: a step row, with a random bin for each condition."""
    is_possible = np.arange(BIN_COUNT) <= state.last_bins[:, None]
    is_possible[:, MISSING_BIN] = state.has_missing
    counts = (leaves.unpack_masks() & is_possible[leaves.columns]).cumsum(axis=1, dtype=np.int16)
    ranks = generator.integers(counts[:, -1].clip(1), dtype=np.int16)
    bins = generator.choice(step_bins, len(leaves))
    indexes = np.arange(len(leaves)).repeat(leaves.get_depths())
    bins[indexes, leaves.columns] = (counts > ranks[:, None]).argmax(axis=1)
    return bins


def _rake_weights(matches: LeafMatches, shares: NDArray[np.float64]) -> None:
    """Move each leaf's sum of `matches.weights` towards `shares`. Small leaves have precedence."""
    factors, weights = shares**-0.5, matches.weights
    row_factors = 1 / (matches.sum_values(factors) + 1e-9)
    prior = RAKING_PRIOR * (weights @ weights)
    for _ in range(RAKING_ITERATION_COUNT):
        errors = np.log((shares + prior) / (matches.sum_weights() + prior))
        weights *= np.exp(row_factors * matches.sum_values(errors * factors))
        weights /= weights.sum()


def _solve_system(
    matches: LeafMatches, diagonal: NDArray[np.float64], target: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Solve `(covariances + diag(diagonal)) x = target` by preconditioned conjugate gradients."""
    solution, residual, direction = np.zeros(len(target)), target, target / diagonal
    initial_square = square = residual @ direction
    for _ in range(MAX_SOLVER_ITERATION_COUNT):
        if square <= SOLVER_TOLERANCE * initial_square:
            break
        changes = matches.sum_values(direction)
        product = matches.sum_weights(changes - matches.weights @ changes) + diagonal * direction
        step, previous_square = square / (direction @ product), square
        solution, residual = solution + step * direction, residual - step * product
        square = residual @ (residual / diagonal)
        direction = residual / diagonal + square / previous_square * direction
    return solution
