"""Gives a round's leaves their values, by one damped Newton step for all of them together.

Invariant: overlapping leaves share one step, so a round cannot overshoot however many it has.
The members' sums give each leaf's gradient and curvature, and the leader's step rows the
correlations between leaves:

    values = rate * D^-1/2 (correlations + damping I)^-1 D^-1/2 residuals,  D = curvatures
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.sampling import compute_inclusion_probabilities, draw_systematic_sample
from fedauc.algorithms.scores import interpolate_table
from fedauc.trees.growth_rates import GrowthRates
from fedauc.trees.request import RoundRequest
from fedauc.trees.rows import ScoredRows
from fedauc.trees.splitting import OpenedSums

MAX_NEWTON_STEP = 2.0
LEAF_THRESHOLD = 1.0  # In standard deviations. A leaf with a smaller residual becomes no rule.
MASS_THRESHOLD = 2.0  # In standard deviations of a residual's noise.
# Of the share of the mass outside a leaf. A leaf with nearly all rows has almost no curvature. An
# error of 2% in its sums or in the root's totals, which no screen can find, would then shift all
# scores in every round. Its sibling still gets the split's step.
MIN_COMPLEMENT = 0.4
CORRELATION_ROW_COUNT = 1500  # Per class.


def compute_leaf_values(
    request: RoundRequest,
    sums: OpenedSums,
    correlations: NDArray[np.float64],
    rates: GrowthRates,
) -> NDArray[np.float64]:
    """A leaf that should become no rule gets 0."""
    end = 2 * len(request.proposed_values)
    residuals, masses = sums.residuals[:end:2], sums.masses[:end:2].clip(1e-9)
    noise_variances = sums.noise_variances[: len(masses)]
    complements = (1 - masses / sums.total_mass).clip(MIN_COMPLEMENT, 1)
    variances = request.dispersion * masses * complements + noise_variances
    shrinkages = (1 - LEAF_THRESHOLD**2 * variances / (residuals**2 + 1e-9)).clip(0)
    # A mass that the noise could have produced is no evidence of any row.
    shrinkages *= (1 - MASS_THRESHOLD**2 * noise_variances / masses**2).clip(0)
    kept = np.flatnonzero(shrinkages)
    curvatures = (masses * complements + sums.ridge)[kept]
    steps = ((shrinkages * residuals)[kept] / curvatures).clip(-MAX_NEWTON_STEP, MAX_NEWTON_STEP)

    matrix = correlations[np.ix_(kept, kept)]
    np.fill_diagonal(matrix, rates.joint_rate / rates.learning_rate)
    values, roots = np.zeros(len(masses)), np.sqrt(curvatures)
    values[kept] = rates.joint_rate * np.linalg.solve(matrix, roots * steps) / roots
    return values.clip(-MAX_NEWTON_STEP, MAX_NEWTON_STEP)


def estimate_correlations(
    request: RoundRequest, step_rows: Sequence[ScoredRows], generator: np.random.Generator
) -> NDArray[np.float64]:
    """Rows count by their coefficients. A leaf with few rows has correlations near 0."""
    samples, class_weights = [], []
    for rows, table in zip(step_rows, request.tables, strict=True):
        coefficients = interpolate_table(table, rows.exact_scores) + 1e-9
        probabilities = compute_inclusion_probabilities(coefficients, CORRELATION_ROW_COUNT)
        indexes = draw_systematic_sample(probabilities.cumsum(), generator)
        samples.append(rows.bins[indexes])
        class_weights.append(coefficients[indexes] / probabilities[indexes] / coefficients.sum())
    weights = (np.concatenate(class_weights) / 2).astype(np.float32)
    matches = request.leaves.match_rows(np.concatenate(samples)).astype(np.float32)
    matches -= weights @ matches / weights.sum()
    matches *= np.sqrt(weights)[:, None]
    covariances = (matches.T @ matches).astype(np.float64)
    deviations = np.sqrt(covariances.diagonal() + weights @ weights / 2)
    return np.asarray(covariances / deviations / deviations[:, None])
