"""Trains only a working set of a wide table's terms. A term is an input or a basis function.

A round's model has the selected terms and a few candidates, which start with weights of 0. Members
send the exact gradient of that model. After the step, a score test on the screened aggregate
selects the terms again, and other candidates follow. All other terms have weights of 0.
"""

import copy
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms import network
from fedauc.algorithms.model import FloatArray, ModelSettings, split_matrices
from fedauc.algorithms.optimizer import LocalProblem
from fedauc.training.holdout.parts import ClassRows

Indexes = NDArray[np.intp]
Mask = NDArray[np.bool_]
Matrix = NDArray[np.float64]

MOMENT_RIDGE = 0.01  # Bounds the z-score of a category that the curvature's rows lack.
CURVATURE_ERROR_FACTOR = 2.0
MAX_REFERENCE_ROW_COUNT = 8192  # Per class, for the initial selection.
PAIR_Z_SCORE, MARGINAL_Z_SCORE = 5.0, 4.0


class SelectionSettings(NamedTuple):
    max_dense_term_count: int = 384  # A model with no more terms trains all of them.
    initial_term_count: int = 128
    min_z_score: float = 3.5
    additive_factor: float = 1.75  # An additive effect needs a z-score of only 2.
    basis_factor: float = 0.2  # A basis function inherits this share of its input's z-score.
    min_candidate_count: int = 64
    candidate_decay: float = 0.25  # Per round, starting from all inputs and their squares.
    priority_per_round: float = 0.5  # Added to a candidate's last z-score.
    first_retention_round: int = 3  # Before it, large weights are mostly the random initial ones.
    retention_norm: float = 0.1
    max_pair_input_count: int = 16
    pair_round_count: int = 9  # The inputs of a pair stay selected for this many rounds.


class WorkingSetNetwork(network.BasisNetwork):
    """The `BasisNetwork` without the weights of the terms that are not in `terms`."""

    def __init__(
        self, settings: ModelSettings, input_width: int, continuous_inputs: Sequence[int]
    ) -> None:
        super().__init__(settings, input_width, continuous_inputs)
        self.dense_input_indexes = self.input_indexes
        groups = [np.arange(input_width), *[self.continuous_inputs] * self.basis_count]
        self.term_inputs = np.concatenate(groups)
        # 0 for an input, 1 for its square, and from 2 for its cosines.
        self.term_orders = np.repeat(np.arange(len(groups)), list(map(len, groups)))
        self.set_terms(np.arange(len(self.term_inputs)))
        self.initial_terms = self.terms

    def set_terms(self, terms: Indexes) -> None:
        """`terms` must be ascending."""
        self.terms, width, unit_count = terms, len(terms), self._unit_count
        output_count = self.matrix_shapes[1][1]
        self.matrix_shapes = [(width + 1, unit_count), (unit_count + width + 1, output_count)]
        self.parameter_shapes = self.parameter_shapes | {
            "hidden.weight": (width, unit_count),
            "skip.weight": (width, output_count),
        }
        self.coordinates = np.flatnonzero(np.isin(self.dense_input_indexes, [-1, *terms]))
        self.parameter_count = len(self.coordinates)
        indexes = self.dense_input_indexes[self.coordinates]
        self.input_indexes = np.where(indexes < 0, -1, np.searchsorted(terms, indexes))

    def list_term_coordinates(self) -> Indexes:
        """Return indexes into the weights: one row per term, and a last row for the biases."""
        hidden, output = split_matrices(np.arange(self.parameter_count), self.matrix_shapes)
        return np.hstack([hidden, output[self._unit_count :]])

    def initialize_weights(self, seed: int) -> FloatArray:
        """Use the scales of a table that has only `initial_terms`."""
        generator, unit_count = np.random.default_rng(seed), self._unit_count
        is_initial = np.isin(self.terms, self.initial_terms)
        is_input = is_initial & (self.term_orders[self.terms] == 0)
        continuous_count = np.isin(self.initial_terms, self.continuous_inputs).sum()
        active_count = math.sqrt(is_input.sum() - continuous_count)
        input_norm = math.sqrt(continuous_count + network.INDICATOR_SCALE**2 * active_count)
        weights = generator.standard_normal(self.parameter_count, np.float32)
        hidden, output = split_matrices(weights, self.matrix_shapes)
        scales = np.where(is_input, 1, network._INITIAL_BASIS_SCALE * is_initial)
        hidden *= np.append(scales, 0)[:, None] / input_norm
        output[unit_count:] *= np.append(is_input, 0)[:, None]
        output *= network._INITIAL_OUTPUT_SCALE / math.sqrt(unit_count + is_initial.sum() + 1)
        return weights

    def compute_embedding(self, rows: FloatArray) -> FloatArray:
        embedding = np.empty((len(self.terms) + 1, len(rows)), np.float32)
        self._embed_rows(rows, embedding)
        return embedding

    def _embed_rows(self, rows: FloatArray, embedding: FloatArray) -> None:
        inputs = self.term_inputs[self.terms]
        np.multiply(rows.T[inputs], self.input_scales[inputs, None], out=embedding[:-1])
        embedding[-1] = 1
        orders = range(1, 2 + len(network.COSINE_TERMS))
        starts = np.searchsorted(self.term_orders[self.terms], orders)
        _, squares, *cosines = np.split(embedding[:-1], starts)
        np.multiply(squares * squares - 1, network.SQUARE_SCALE, out=squares)
        for values, (amplitude, frequency) in zip(cosines, network.COSINE_TERMS, strict=True):
            np.cos(frequency * (values + network.COSINE_OFFSET), out=values)
            values *= amplitude


class Factors(NamedTuple):
    """The Kronecker factors of the curvature of the weights in `list_term_coordinates`."""

    moments: Matrix
    output_curvature: Matrix
    effective_row_count: float


class TermSelector:
    def __init__(
        self, model: WorkingSetNetwork, reference: ClassRows | None, settings: SelectionSettings
    ) -> None:
        """Set the first round's terms of `model`, which must still have all terms."""
        self._model, self._settings = model, settings
        self.z_scores, self.ages, priorities = np.zeros((3, len(model.terms)))
        self.pair_inputs = np.empty(0, np.intp)
        if reference:
            classes = [rows[:MAX_REFERENCE_ROW_COUNT] for rows in reference]
            priorities = self._compute_input_maxima(_compute_marginal_z_scores(model, classes))
            inputs = np.flatnonzero(priorities[model.term_orders == 0] < MARGINAL_Z_SCORE)
            self.pair_inputs = _find_pair_inputs(classes, inputs)[: settings.max_pair_input_count]
        strongest = np.argsort(-priorities, kind="stable")[: settings.initial_term_count]
        model.initial_terms = np.union1d(strongest, self.pair_inputs)
        self.is_selected = np.isin(model.terms, model.initial_terms)
        model.set_terms(np.flatnonzero(self.is_selected | (model.term_orders <= 1)))

    def select_terms(
        self,
        problem: LocalProblem,
        weights: FloatArray,
        gradient: FloatArray,
        variance_ratio: float,
        round_count: int,
    ) -> "LayoutChange":
        """Set the model's next terms from the `gradient` at `weights`.

        `variance_ratio` times the curvature is the sampling covariance of `gradient`.
        """
        model, settings, previous = self._model, self._settings, copy.copy(self._model)
        factors, indexes = _compute_factors(model, problem, weights), model.list_term_coordinates()
        statistics = self._compute_statistics(
            factors, weights[indexes], gradient[indexes], variance_ratio
        )
        self.z_scores[model.terms] = _run_forward_selection(factors.moments, *statistics, settings)
        self.ages += 1
        self.ages[model.terms] = 0

        maxima = self._compute_input_maxima(self.z_scores)
        inherited = np.where(model.term_orders == 0, 1, settings.basis_factor) * maxima
        priorities = np.maximum(self.z_scores, inherited)
        # The reference rows can lack a pattern, so only the L1 penalty may remove large weights.
        is_large = np.linalg.norm(weights[indexes[:-1]], axis=1) >= settings.retention_norm
        retained = model.terms[is_large & self.is_selected[model.terms]]
        self.is_selected = priorities >= settings.min_z_score
        self.is_selected[retained] |= round_count >= settings.first_retention_round
        self.is_selected[self.pair_inputs] |= round_count < settings.pair_round_count
        is_eligible = (model.term_orders <= 1) | (maxima >= settings.min_z_score)
        order = np.argsort(-priorities - settings.priority_per_round * self.ages)
        count = int((model.term_orders <= 1).sum() * settings.candidate_decay**round_count)
        candidates = order[(is_eligible & ~self.is_selected)[order]]
        candidates = candidates[: max(count, settings.min_candidate_count)]
        model.set_terms(np.union1d(np.flatnonzero(self.is_selected), candidates))
        return LayoutChange(previous, copy.copy(model), factors.moments, self.is_selected)

    def _compute_statistics(
        self, factors: Factors, weights: FloatArray, gradient: FloatArray, variance_ratio: float
    ) -> tuple[Matrix, float]:
        """Return each term's whitened gradient at weights of 0, and its degrees of freedom.

        Column 0 is for the additive output. Without an effect, its mean square is the term's
        moment, and so is the sum over the other columns.
        """
        moments, curvature, row_count = factors
        values, vectors = np.linalg.eigh(curvature)
        values = values.clip(0) + 1e-3 * values.mean()
        shares = values / (values + values.mean())
        shares /= shares.sum()
        additive_index = self._model.matrix_shapes[0][1]
        additive = np.eye(len(values))[additive_index] / np.sqrt(curvature.diagonal() + 1e-30)
        directions = np.column_stack([additive, vectors / np.sqrt(values)])
        # The sampling error of `moments` adds a part of the selected terms' gradient to the others.
        is_selected = np.append(self.is_selected[self._model.terms], True)
        selected = gradient[is_selected] @ directions
        squares = selected * np.linalg.solve(moments[np.ix_(is_selected, is_selected)], selected)
        variances = variance_ratio + CURVATURE_ERROR_FACTOR * squares.sum(axis=0) / row_count
        statistics = (moments @ weights @ curvature - gradient) @ directions
        return statistics * np.sqrt(np.append(1, shares) / variances), 1 / float(shares @ shares)

    def _compute_input_maxima(self, z_scores: Matrix) -> Matrix:
        """Return, for each term, the largest z-score among the terms of its input."""
        maxima = np.zeros(len(self._model.input_scales))
        np.maximum.at(maxima, self._model.term_inputs, z_scores)
        return maxima[self._model.term_inputs]


class LayoutChange:
    """Maps vectors from `source` to `target`. Trailing lookup weights are copied."""

    def __init__(
        self,
        source: WorkingSetNetwork,
        target: WorkingSetNetwork,
        moments: Matrix,
        is_selected: Mask,
    ) -> None:
        self.source, self._target = source, target
        is_kept = np.append(is_selected[source.terms], True)
        is_removed = np.append(~np.isin(source.terms, target.terms), False)
        rows, indexes = moments[is_kept], source.list_term_coordinates()
        self._regression = np.linalg.solve(rows[:, is_kept], rows[:, is_removed])
        self._kept_indexes, self._removed_indexes = indexes[is_kept], indexes[is_removed]

    def map_weights(self, weights: FloatArray) -> FloatArray:
        """Replace each removed term by its regression on the selected terms."""
        weights = weights.copy()
        weights[self._kept_indexes] += self._regression @ weights[self._removed_indexes]
        return self.map_coordinates(weights)

    def map_coordinates(self, vector: FloatArray) -> FloatArray:
        dense = np.zeros(len(self.source.dense_input_indexes), vector.dtype)
        dense[self.source.coordinates], lookup = np.split(vector, [self.source.parameter_count])
        return np.concatenate([dense[self._target.coordinates], lookup])


def _compute_marginal_z_scores(model: WorkingSetNetwork, classes: Sequence[FloatArray]) -> Matrix:
    positive, negative = (model.compute_embedding(rows)[:-1] for rows in classes)
    variances = (positive.var(axis=1) + negative.var(axis=1)) / 2
    variances *= sum(1 / len(rows) for rows in classes)
    return abs(positive.mean(axis=1) - negative.mean(axis=1)) / np.sqrt(variances + 1e-7)


def _find_pair_inputs(classes: Sequence[FloatArray], inputs: Indexes) -> Indexes:
    """Return the `inputs` whose product with another differs between classes, strongest first.

    While both have weights of 0, neither has a gradient.
    """
    center, means, variances = classes[1][:, inputs].mean(axis=0), [], 1e-7
    for rows in classes:
        values = rows[:, inputs] - center
        squares = values * values
        means.append(values.T @ values / len(rows))
        variances += squares.T @ squares / len(rows)
    variances *= sum(0.5 / len(rows) for rows in classes)
    z_scores = abs(means[0] - means[1]) / np.sqrt(variances)
    np.fill_diagonal(z_scores, 0)
    maxima = z_scores.max(axis=1, initial=0)
    return inputs[np.argsort(-maxima)[: np.count_nonzero(maxima > PAIR_Z_SCORE)]]


def _compute_factors(
    model: WorkingSetNetwork, problem: LocalProblem, weights: FloatArray
) -> Factors:
    layers = model.compute_jacobian(weights, problem.rows)._layers
    deltas = np.vstack([layer_deltas for _, layer_deltas in layers])
    shares = problem.row_weights * np.square(deltas).sum(axis=0)
    shares /= shares.sum()
    root = layers[0][0] * np.sqrt(shares)
    moments = (root @ root.T).astype(np.float64)
    moments[np.diag_indices(len(model.terms))] += MOMENT_RIDGE
    curvature = ((deltas * problem.row_weights) @ deltas.T).astype(np.float64)
    return Factors(moments, curvature, 1 / float(shares @ shares))


def _run_forward_selection(
    moments: Matrix, residuals: Matrix, degrees_of_freedom: float, settings: SelectionSettings
) -> Matrix:
    """Return each term's z-score given the bias and the stronger terms. Changes `residuals`.

    This is a pivoted Cholesky factorization, so a noisy copy of a selected term has no effect.
    """
    variances, factor = moments.diagonal().copy(), np.zeros_like(moments)
    z_scores, is_remaining = np.zeros(len(moments)), np.ones(len(moments), bool)
    pivot, root_variance = len(moments) - 1, 2 / (9 * degrees_of_freedom)
    for rank in range(len(moments) - 1):
        is_remaining[pivot], deviation = False, math.sqrt(variances[pivot])
        factor[rank] = (moments[pivot] - factor[:rank, pivot] @ factor[:rank]) / deviation
        residuals -= np.outer(factor[rank], residuals[pivot] / deviation)
        variances = (variances - factor[rank] ** 2).clip(1e-9)
        # The cube root of a chi-squared variable is nearly normal (Wilson and Hilferty, 1931).
        roots = np.cbrt(np.einsum("ij,ij->i", residuals[:, 1:], residuals[:, 1:]) / variances)
        current = np.maximum(
            settings.additive_factor * abs(residuals[:, 0]) / np.sqrt(variances),
            (roots - 1 + root_variance) / math.sqrt(root_variance),
        )
        z_scores[is_remaining] = current[is_remaining]
        pivot = int(np.where(is_remaining, current, -np.inf).argmax())
        if current[pivot] < settings.min_z_score:
            break
    return z_scores[:-1]
