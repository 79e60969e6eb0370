"""The metric in which gradient residuals are measured.

The optimizer's preconditioner amplifies directions in which gradients vary little, so a Euclidean
norm understates their effect. Each parameter matrix G is therefore measured as `inv(A) G inv(B)^T`,
where A and B are Cholesky roots of the row and column second moments of the members' residuals (a
Kronecker model). Both classes share one metric, because both act on the same weights.

Only the roots are stored. Unlike the moments, they stay positive definite when they are rounded.
"""

import math
from collections.abc import Sequence

import numpy as np
from scipy.linalg import lapack

from fedauc.algorithms.model import FloatArray

# Relative to a side's mean eigenvalue. More understates offsets in directions of low variance.
DAMPING = 0.003
MAX_DENSE_SIZE = 128  # A longer side of a matrix gets a diagonal root.

Sides = list[FloatArray]  # Per matrix, the row side and then the column side: square or diagonal.


class Whitening:
    def __init__(self, matrix_shapes: Sequence[tuple[int, int]]) -> None:
        self._matrix_shapes = matrix_shapes
        self._side_shapes = [
            (size, size) if size <= MAX_DENSE_SIZE else (size,)
            for shape in matrix_shapes
            for size in shape
        ]
        self._is_packed = np.concatenate(
            [
                np.tri(*shape, dtype=bool).ravel() if len(shape) == 2 else np.ones(shape, bool)
                for shape in self._side_shapes
            ]
        )

    def create_identity(self) -> Sides:
        return [
            np.eye(*shape, dtype=np.float32) if len(shape) == 2 else np.ones(shape, np.float32)
            for shape in self._side_shapes
        ]

    def pack_sides(self, sides: Sides) -> FloatArray:
        """Return the lower triangles as one vector."""
        packed: FloatArray = np.concatenate(sides, axis=None)[self._is_packed]
        return packed

    def unpack_sides(self, packed: FloatArray) -> Sides:
        values = np.zeros(len(self._is_packed), np.float32)
        values[self._is_packed] = packed
        return _split_values(values, self._side_shapes)

    def transform_vectors(self, vectors: FloatArray, sides: Sides) -> FloatArray:
        """Return `left G right` for each matrix G of each row of `vectors`.

        Each row has its own matrix products, so its result does not depend on the other rows.
        """
        result = np.empty_like(vectors)
        for matrices, output, left, right in zip(
            _split_values(vectors, self._matrix_shapes),
            _split_values(result, self._matrix_shapes),
            sides[::2],
            sides[1::2],
            strict=True,
        ):
            product = left @ matrices if left.ndim == 2 else left[:, None] * matrices
            (np.matmul if right.ndim == 2 else np.multiply)(product, right, out=output)
        return result

    def sum_moments(self, vectors: FloatArray) -> FloatArray:
        """Return the packed sums of `G G^T` and `G^T G` over the rows of `vectors`."""
        moments = []
        for matrices in _split_values(vectors, self._matrix_shapes):
            for axis in (1, 2):
                side = np.moveaxis(matrices, axis, 0).reshape(matrices.shape[axis], -1)
                is_dense = len(side) <= MAX_DENSE_SIZE
                moments.append(side @ side.T if is_dense else np.vecdot(side, side))
        return self.pack_sides(moments)

    def update_roots(self, roots: Sides, moments: FloatArray, decay: float) -> Sides:
        """Return the roots of `decay * roots^2 + (1 - decay) * moments`, after normalization.

        Under the Kronecker model, the whitened coordinates of all matrices have equal variance.
        """
        sides = self.unpack_sides(moments)
        diagonals = [np.einsum("ii->i", side) if side.ndim == 2 else side for side in sides]
        traces = np.array([diagonal.sum() for diagonal in diagonals], np.float64) + 1e-30
        sizes = np.prod(self._matrix_shapes, axis=1)
        variances = traces[::2] / sizes / (traces[::2].sum() / sizes.sum())
        scales = (1 - decay) * np.sqrt(variances + DAMPING**2).repeat(2)
        updated = []
        for root, side, diagonal, trace, scale in zip(
            roots, sides, diagonals, traces.tolist(), scales.tolist(), strict=True
        ):
            side *= scale * len(side) / trace
            diagonal += scale * DAMPING
            if side.ndim == 2:  # `potrf` reads only the lower triangle.
                updated.append(lapack.spotrf(side + decay * (root @ root.T), lower=True)[0])
            else:
                updated.append(np.sqrt(side + decay * root**2))
        return updated


def compute_gradient_sides(roots: Sides) -> Sides:
    """Return the argument of `Whitening.transform_vectors` that whitens gradients."""
    inverses = [
        lapack.strtri(root, lower=True)[0] if root.ndim == 2 else 1 / root for root in roots
    ]
    return [np.ascontiguousarray(side.T if i % 2 else side) for i, side in enumerate(inverses)]


def compute_step_sides(roots: Sides) -> Sides:
    """Return the sides for steps, with which whitening preserves `gradient . step`."""
    return [root if index % 2 else root.T for index, root in enumerate(roots)]


def _split_values(values: FloatArray, shapes: Sequence[tuple[int, ...]]) -> list[FloatArray]:
    """Return views of consecutive ranges of the last axis of `values`, with the given `shapes`."""
    views, start = [], 0
    for shape in shapes:
        end = start + math.prod(shape)
        views.append(values[..., start:end].reshape(*values.shape[:-1], *shape))
        start = end
    return views
