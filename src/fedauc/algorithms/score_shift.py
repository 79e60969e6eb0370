"""The direction in which the weights shift every score equally."""

import numpy as np

from fedauc.algorithms.curvature import Curvature
from fedauc.algorithms.model import FloatArray, Jacobian


def find_shift_direction(jacobian: Jacobian) -> FloatArray:
    """Return v with J v = 1, which selects the output bias, or 0 if the model has none.

    A class gradient's product with v is its batch's mean table coefficient, negated for fraud.
    Unlike the mean at the shared scores, false scores cannot change it.
    """
    row_count = len(jacobian.scores)
    weights = np.linspace(0, 2 / row_count, row_count + 2, dtype=np.float32)[1:-1]
    first, second = jacobian.sum_gradients(weights), jacobian.sum_gradients(weights[::-1].copy())
    is_bias = np.maximum(abs(first - 1), abs(second - 1)) < 1e-4
    direction = np.zeros_like(first)
    direction[np.flatnonzero(is_bias)[-1:]] = 1
    return direction


def remove_shift(gradient: FloatArray, direction: FloatArray, curvature: Curvature) -> FloatArray:
    """Remove the part of `gradient` whose Gauss-Newton step only shifts the scores.

    An AUC objective ignores a shift, so that part is an error of the tables.
    """
    if not direction.any():
        return gradient
    force = curvature.multiply_vector(direction)
    return np.asarray(gradient - (gradient @ direction) / (force @ direction) * force)
