"""The terms that get random weights in a cold start, as the reference rows choose them."""

import math

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.curvature import CURVATURE_ROW_COUNT
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.network import BasisNetwork, Terms
from fedauc.algorithms.regularization import MIN_INPUT_MOMENT
from fedauc.algorithms.term_tests import MIN_Z_SCORE, compute_moments, run_forward_selection

Inputs = NDArray[np.intp]


def select_initial_terms(
    network: BasisNetwork, positive: FloatArray, negative: FloatArray, max_term_count: int
) -> Terms:
    """Return the terms of the inputs that separate the classes best, alone or as a pair."""
    rows = np.concatenate([positive, negative[: max(len(positive), CURVATURE_ROW_COUNT)]])
    main_inputs = _find_main_effects(network, rows, len(positive))
    inputs = np.append(main_inputs, _find_pair_effects(rows, len(positive), main_inputs))
    ranks = np.full(rows.shape[1], len(inputs))
    np.minimum.at(ranks, inputs, np.arange(len(inputs)))
    terms = np.argsort(ranks[network.term_inputs], kind="stable")[:max_term_count]
    return np.sort(terms[np.isin(network.term_inputs[terms], inputs)])


def _find_main_effects(network: BasisNetwork, rows: FloatArray, positive_count: int) -> Inputs:
    """Return the inputs whose mean or mean square differs between the classes, strongest first."""
    network = network.select_terms(np.flatnonzero(network.term_orders <= 1))
    embedding = network.compute_embedding(rows)
    positive, negative = np.hsplit(embedding, [positive_count])
    differences = (positive.mean(axis=1) - negative.mean(axis=1)).astype(np.float64)
    variance = 1 / positive.shape[1] + 1 / negative.shape[1]
    z_scores = run_forward_selection(
        compute_moments(embedding, np.full(len(rows), 1 / len(rows), np.float32)),
        differences[:, None],
        lambda residuals, moments: abs(residuals[:, 0]) / np.sqrt(variance * moments),
    )
    return network.term_inputs[_sort_significant_indexes(z_scores, MIN_Z_SCORE)]


def _find_pair_effects(rows: FloatArray, positive_count: int, main_inputs: Inputs) -> Inputs:
    """Return the inputs whose covariance with another differs between the classes.

    While both inputs of such a pair have weights of 0, neither has a gradient. Overwrites `rows`.
    """
    classes = np.split(rows, [positive_count])
    for values in classes:
        values -= values.mean(axis=0)
    # The other inputs lose their regression on `main_inputs`, so that a noisy copy has no effect.
    basis = rows[:, main_inputs]
    moments = basis.T @ rows / len(rows)
    ridge = MIN_INPUT_MOMENT * np.eye(len(main_inputs), dtype=np.float32)
    regression = np.linalg.solve(moments[:, main_inputs] + ridge, moments)
    regression[:, main_inputs] = 0
    rows -= basis @ regression

    positive, negative = (values.T @ values / len(values) for values in classes)
    squares = np.square(rows, out=rows)
    variances = squares.T @ squares / len(rows) + MIN_INPUT_MOMENT
    variances *= sum(1 / len(values) for values in classes)
    z_scores = abs(positive - negative) / np.sqrt(variances)
    np.fill_diagonal(z_scores, 0)
    # The largest of n standard normal values is rarely above sqrt(2 ln n).
    return _sort_significant_indexes(z_scores.max(axis=1), math.sqrt(2 * math.log(z_scores.size)))


def _sort_significant_indexes(z_scores: NDArray[np.floating], min_z_score: float) -> Inputs:
    return np.argsort(-z_scores)[: np.count_nonzero(z_scores >= min_z_score)]
