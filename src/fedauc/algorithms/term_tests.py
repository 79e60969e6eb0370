"""Score tests of the hypothesis that a term has no effect, given the stronger terms.

A term's weights are one row of the matrix W that multiplies the embedding e. With the Kronecker
approximation A (x) B of the curvature, A W B - gradient is the negative gradient at W = 0. Without
an effect, a term's row of it has the covariance `variance` * A[term, term] * B.
See journal/decisions/working-set.md.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.curvature import LinearMap
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.network import BasisNetwork
from fedauc.algorithms.optimizer import LocalProblem
from fedauc.algorithms.regularization import MIN_INPUT_MOMENT

Matrix = NDArray[np.float64]
Mask = NDArray[np.bool_]

MIN_Z_SCORE = 3.5
# An additive effect has one degree of freedom, so a false selection adds little variance.
MIN_ADDITIVE_Z_SCORE = 2.0


class TermTest:
    """The factors of one round. The last row of each matrix belongs to the bias."""

    def __init__(self, network: BasisNetwork, weights: FloatArray, problem: LocalProblem) -> None:
        self._coordinates = network.list_term_coordinates()
        self.weight_norms = np.linalg.norm(weights[self._coordinates[:-1]], axis=1)
        jacobian = network.compute_jacobian(weights, problem.rows)
        (embedding, hidden_deltas), (_, output_deltas) = jacobian.layers
        deltas = np.vstack([hidden_deltas, output_deltas]) * np.sqrt(problem.row_weights)
        shares = np.einsum("ij,ij->j", deltas, deltas)
        shares /= shares.sum()
        self._effective_row_count = 1 / float(shares @ shares)
        self._moments = compute_moments(embedding, shares)
        curvature = (deltas @ deltas.T).astype(np.float64)
        self._fitted = self._moments @ weights[self._coordinates] @ curvature

        # The first direction is the additive output, and the others are the eigenvectors of B.
        # Those of low curvature get a smaller share, because they change the score little.
        values, vectors = np.linalg.eigh(curvature)
        values = values.clip(1e-30)
        self._directions = np.column_stack([np.eye(len(values))[len(hidden_deltas)], vectors])
        self._direction_curvatures = np.append(problem.row_weights.sum(), values)
        self._direction_shares = values / (values + values.mean())
        self._direction_shares /= self._direction_shares.sum()

    def compute_z_scores(
        self, gradient: FloatArray, variance: float, noise_sample: FloatArray
    ) -> Matrix:
        """`variance` times the curvature is the sampling covariance of `gradient`.

        `noise_sample` has the distribution of the noise that members added for privacy. That noise
        is not proportional to the curvature, so it dominates for rare and for correlated terms.
        """
        term_gradients = gradient[self._coordinates]
        is_trained = np.append(self.weight_norms > 0, True)
        # The moments' sampling error adds a part of the trained terms' gradient to the others.
        trained = term_gradients[is_trained] @ self._directions
        squares = trained * np.linalg.solve(self._moments[np.ix_(is_trained, is_trained)], trained)
        variances = variance * self._direction_curvatures
        variances += squares.sum(axis=0) / self._effective_row_count
        statistics = (self._fitted - term_gradients) @ self._directions
        noise = noise_sample[self._coordinates] @ self._directions
        noise_variances = np.square(noise).sum(axis=0) / self._moments.trace()
        total_variances = variances + noise_variances
        scales = np.sqrt(np.append(1, self._direction_shares) / total_variances)
        sampling_share = self._direction_shares @ (variances / total_variances)[1:]
        additive_sampling_share = variances[0] / total_variances[0]
        columns = [statistics * scales]
        if noise.any():  # A term's sum of squares in these columns is its relative noise variance.
            columns.append(noise / np.sqrt(len(scales) * noise_variances))
        root_variance = 2 / 9 * float(self._direction_shares @ self._direction_shares)

        def convert_residuals(residuals: Matrix, moments: Matrix) -> Matrix:
            additive, others, noise = (
                residuals[:, 0],
                residuals[:, 1 : len(scales)],
                residuals[:, len(scales) :],
            )
            noise_squares = np.einsum("ij,ij->i", noise, noise)
            additive_variances, other_variances = (
                share * moments + (1 - share) * noise_squares
                for share in (additive_sampling_share, sampling_share)
            )
            squares = np.einsum("ij,ij->i", others, others)
            # The cube root of a chi-squared variable is nearly normal (Wilson and Hilferty, 1931).
            roots = np.cbrt(squares / other_variances)
            return np.asarray(
                np.maximum(
                    MIN_Z_SCORE / MIN_ADDITIVE_Z_SCORE * abs(additive) / additive_variances**0.5,
                    (roots - 1 + root_variance) / math.sqrt(root_variance),
                )
            )

        return run_forward_selection(self._moments, np.hstack(columns), convert_residuals)

    def create_removal_map(self, is_kept: Mask) -> LinearMap:
        """Return the map of weights that replaces other terms by their regression on `is_kept`."""
        is_kept = np.append(is_kept, True)
        rows = self._moments[is_kept]
        regression = np.linalg.solve(rows[:, is_kept], rows[:, ~is_kept])
        kept, removed = self._coordinates[is_kept], self._coordinates[~is_kept]

        def remove_terms(weights: FloatArray) -> FloatArray:
            weights = weights.copy()
            weights[kept] += regression @ weights[removed]
            weights[removed] = 0
            return weights

        return remove_terms


def compute_moments(embedding: FloatArray, row_shares: FloatArray) -> Matrix:
    """The ridge bounds the z-score of a category that the rows lack."""
    root = embedding * np.sqrt(row_shares)
    moments = (root @ root.T).astype(np.float64)
    moments[np.diag_indices(len(moments) - 1)] += MIN_INPUT_MOMENT
    return moments


def run_forward_selection(
    moments: Matrix, statistics: Matrix, compute_z_scores: Callable[[Matrix, Matrix], Matrix]
) -> Matrix:
    """Return each term's z-score given the bias and the stronger terms above `MIN_Z_SCORE`.

    This is a pivoted Cholesky factorization, so a noisy copy of a selected term has no effect.
    `compute_z_scores` takes the residuals of `statistics` and of the diagonal of `moments`.
    """
    residuals, variances = statistics.copy(), moments.diagonal().copy()
    z_scores, is_remaining = np.zeros(len(moments)), np.ones(len(moments), bool)
    factor, pivot = np.empty_like(moments), len(moments) - 1
    for rank in range(len(moments) - 1):
        is_remaining[pivot], deviation = False, math.sqrt(variances[pivot])
        factor[rank] = (moments[pivot] - factor[:rank, pivot] @ factor[:rank]) / deviation
        residuals -= np.outer(factor[rank], residuals[pivot] / deviation)
        variances = np.maximum(variances - factor[rank] ** 2, 1e-9)
        np.copyto(z_scores, compute_z_scores(residuals, variances), where=is_remaining)
        pivot = int(np.where(is_remaining, z_scores, -np.inf).argmax())
        if z_scores[pivot] < MIN_Z_SCORE:
            break
    return z_scores[:-1]
