"""SOAP (Vyas et al., 2024): Adam in the eigenbasis of each layer's gradient covariance factors.

The direction is invariant to the gradient's scale. `refresh_bases` is separate from
`compute_direction` so that it stays off the round's critical path.
"""

import struct
from collections.abc import Sequence

import numpy as np
from ml_dtypes import bfloat16

from fedauc.algorithms.model import FloatArray, split_matrices

MOMENTUM = 0.87
SECOND_MOMENT_DECAY = 0.88
FACTOR_DECAY = 0.95
MAX_PRECONDITIONED_SIZE = 512  # A longer matrix axis keeps its own coordinates.

REFRESH_INTERVAL = 2  # Each step refreshes every second basis.
_HEADER = struct.Struct("<Q")  # The step count.


class Soap:
    def __init__(self, matrix_shapes: Sequence[tuple[int, int]], state: bytes = b"") -> None:
        """Start a job, or resume from the result of `encode_state`."""
        self._shapes = matrix_shapes
        factor_shapes = [
            (size, size) if size <= MAX_PRECONDITIONED_SIZE else (0, 0)
            for shape in matrix_shapes
            for size in shape
        ]
        groups = [matrix_shapes, matrix_shapes, factor_shapes, factor_shapes]
        shapes = [shape for group in groups for shape in group]
        self._step_count = 0
        self._state = np.zeros(sum(rows * columns for rows, columns in shapes), np.float32)
        if state:
            (self._step_count,) = _HEADER.unpack_from(state)
            self._state[:] = np.frombuffer(state, bfloat16, offset=_HEADER.size)
        views = iter(split_matrices(self._state, shapes))
        self._momenta, self._second_moments, self._factors, self._bases = (
            [next(views) for _ in group] for group in groups
        )

    def compute_direction(self, gradient: FloatArray) -> FloatArray:
        """Return the descent step's negative, whose elements have a magnitude of about 1."""
        step_count = self._step_count = self._step_count + 1
        # Without this, the first steps' large gradients would dominate the second moments.
        gradient = gradient / (np.linalg.norm(gradient) + np.float32(1e-20))
        gradients = split_matrices(gradient, self._shapes)
        for index, matrix in enumerate(gradients):
            for factor, side in zip(self._factors[2 * index :], (matrix, matrix.T), strict=False):
                if factor.size:
                    factor *= FACTOR_DECAY
                    factor += side @ side.T
        if step_count == 1:
            for factor, basis in zip(self._factors, self._bases, strict=True):
                basis[:] = np.linalg.eigh(factor.astype(np.float64))[1][:, ::-1]

        correction = (1 - SECOND_MOMENT_DECAY**step_count) ** 0.5 / (1 - MOMENTUM**step_count)
        direction = np.empty_like(gradient)
        for index, output in enumerate(split_matrices(direction, self._shapes)):
            left, right = self._bases[2 * index : 2 * index + 2]
            momentum, second_moment = self._momenta[index], self._second_moments[index]
            momentum += (1 - MOMENTUM) * (gradients[index] - momentum)
            rotated = _multiply_sides(left.T, gradients[index], right)
            second_moment += (1 - SECOND_MOMENT_DECAY) * (rotated**2 - second_moment)
            scale = np.sqrt(second_moment)
            scale += 1e-4 * scale.mean() + 1e-20  # Rounding noise in a null space stays small.
            normalized = _multiply_sides(left.T, momentum, right) * correction / scale
            output[:] = _multiply_sides(left, np.clip(normalized, -2, 2), right.T)
        return direction

    def refresh_bases(self) -> None:
        """Move each basis towards its factor's eigenvectors by one orthogonal iteration."""
        for index, (factor, basis) in enumerate(zip(self._factors, self._bases, strict=True)):
            if (self._step_count + index) % REFRESH_INTERVAL or not factor.any():
                continue
            product = factor @ basis
            order = np.argsort(-np.einsum("ij,ij->j", basis, product), kind="stable")
            second_moment = self._second_moments[index // 2]
            second_moment[:] = second_moment.take(order, axis=index % 2)
            basis[:] = np.linalg.qr(product[:, order])[0]

    def encode_state(self) -> bytes:
        """Round the state to bfloat16, in place too, so that a restored copy is identical."""
        self._state[:] = rounded = self._state.astype(bfloat16)
        return _HEADER.pack(self._step_count) + rounded.tobytes()


def _multiply_sides(left: FloatArray, matrix: FloatArray, right: FloatArray) -> FloatArray:
    """Return `left @ matrix @ right`, where an empty factor is the identity."""
    product = left @ matrix if left.size else matrix
    return product @ right if right.size else product
