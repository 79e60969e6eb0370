"""The vectors whose products with each class gradient are all that a screen reads of it.

Everything is whitened by the curvature, so that a gradient's norm measures its effect on the step.

- The mean square of a vector b's products with the random vectors estimates the variance of
  <b, sampling error of the reference gradient>, plus an isotropic floor. That is the norm that
  screens use, and it is also the standard error of <b, discrepancy>.
- The other vectors are an orthonormal basis of the directions in which the round's discrepancy is
  expected. The discrepancy itself is known only after the round's sum.
"""

from collections.abc import Callable

import numpy as np

from fedauc.algorithms.model import FloatArray
from fedauc.screening.interface import RANDOM_VECTOR_COUNT, VECTOR_COUNT

Whitening = Callable[[FloatArray], FloatArray]
TINY = np.float32(1e-20)
ISOTROPIC_SHARE = 0.5  # Of the variance of a typical gradient's product with a random vector.


def create_vectors(
    shard_gradients: FloatArray,
    discrepancies: FloatArray,
    whiten: Whitening,
    generator: np.random.Generator,
) -> tuple[FloatArray, FloatArray]:
    """Return the vectors, and the expected norm of each reference class gradient's error."""
    shard_count, _, parameter_count = shard_gradients.shape
    gradients = shard_gradients.mean(axis=0)
    errors = whiten((shard_gradients - gradients).reshape(-1, parameter_count))
    errors /= (shard_count * (shard_count - 1)) ** 0.5
    class_variances, unit_deviation = _measure_errors(errors)

    vectors = generator.standard_normal((VECTOR_COUNT, parameter_count), np.float32)
    random, basis = np.split(vectors, [RANDOM_VECTOR_COUNT])
    random *= ISOTROPIC_SHARE**0.5 * unit_deviation
    mixture = generator.standard_normal((len(random), len(errors)), np.float32)
    random += (1 - ISOTROPIC_SHARE) ** 0.5 * mixture @ errors
    # The screener can derive the basis from the log, so secret noise doubles a product's variance.
    basis *= unit_deviation / np.sqrt(class_variances.sum() + TINY)
    basis += _orthonormalize_rows(whiten(np.concatenate([gradients, discrepancies])))
    return whiten(vectors), np.float32(unit_deviation) * np.sqrt(class_variances)


def _measure_errors(errors: FloatArray) -> tuple[FloatArray, float]:
    """Return E|e|^2 per class, and the deviation of <u, e> for a typical unit gradient u.

    e is the reference gradient's sampling error. `errors` is ordered by shard, then by class.
    """
    products = (errors @ errors.T).astype(np.float64)
    variances = products.diagonal().reshape(-1, 2).copy()
    for class_index, values in enumerate(variances.T):  # Undo the effect of centring the shards.
        correction = (values[:, None] + values - values.mean()) / (len(values) - 1)
        products[class_index::2, class_index::2] += correction
    np.fill_diagonal(products, 0)
    deviation = np.sqrt(np.square(products).sum() / (variances.sum() + TINY) + TINY)
    return variances.sum(axis=0, dtype=np.float32), float(deviation)


def _orthonormalize_rows(rows: FloatArray) -> FloatArray:
    """A row that is a combination of the earlier ones becomes almost 0."""
    for index, row in enumerate(rows):
        floor = np.linalg.norm(row) / 1000 + TINY
        row -= rows[:index] @ row @ rows[:index]
        row /= max(np.linalg.norm(row), floor)
    return rows
