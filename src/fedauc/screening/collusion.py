"""Collusion screening: limit groups of members whose residuals keep pointing the same way.

The residuals of n honest members add up to about sqrt(n) times one residual, and those of n
colluding members to n times. So a coalition can stay within every limit on single members and
still dominate the noise. Its trace is a large eigenvalue of the matrix of the members' mean
pairwise cosines. The leading eigenvectors are tracked by one subspace iteration per round, which
averages out the error of the sketches and follows a coalition whose direction changes.

A copy cannot be told from its original, so this layer lowers weights and never excludes.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.linalg import lapack

from fedauc.algorithms.model import FloatArray
from fedauc.screening.context import Context
from fedauc.screening.peers import TINY, Cohort, compute_clipping

RANK = 6
DECAY = 0.9
ACCEPTED_REDUNDANCY = 0.2  # A member's sum of squared mean cosines with the others.
REDUNDANCY_EXPONENT = 3
MAX_GROUP_FRACTION = 0.06
NORM_FLOOR = 0.4  # A residual below this part of the typical norm counts for less.


class CollusionScreen:
    def __init__(self, member_count: int) -> None:
        # The smoothed product of the cosine matrix's leading eigenvectors with that matrix.
        shape = min(RANK, member_count), member_count
        self._products = 1e-3 * np.random.default_rng(0).standard_normal(shape, np.float32)
        self._max_group_size = max(MAX_GROUP_FRACTION * member_count, 1)
        self.state = [self._products]

    def compute_multipliers(
        self,
        cohort: Cohort,
        context: Context,
        typical_norms: FloatArray,
        is_accepted: NDArray[np.bool_],
    ) -> FloatArray:
        """`is_accepted` is False for an update that another layer excludes, so it adds nothing."""
        shares = cohort.shares * is_accepted
        vectors = _compute_directions(cohort, shares, context, typical_norms)
        basis = _orthonormalize_rows(self._products).take(cohort.member_indexes, -1)
        cosines = basis @ vectors @ vectors.T - basis * np.vecdot(vectors, vectors)
        products = DECAY * self._products.take(cohort.member_indexes, -1) + (1 - DECAY) * cosines
        self._products[:, cohort.member_indexes] = products

        # The honest members' reaction to a coalition has the opposite sign, or many members.
        products *= products * np.vecdot(basis**2, basis)[:, None] > 0
        inverse_group_sizes = np.vecdot(basis**2, basis**2)
        products *= np.minimum(inverse_group_sizes * self._max_group_size, 1)[:, None]
        # Weighting by share keeps small copies of a large member from lowering its weight.
        weights = shares.sum(axis=0)
        weighted = ((basis * weights) @ basis.T @ products * products).sum(axis=0)
        redundancies = np.minimum((products**2).sum(axis=0) * weights, weighted) / (weights + TINY)
        return compute_clipping(redundancies, ACCEPTED_REDUNDANCY, REDUNDANCY_EXPONENT)


def _compute_directions(
    cohort: Cohort, shares: FloatArray, context: Context, typical_norms: FloatArray
) -> FloatArray:
    """Return [update_count, SKETCH_SIZE]: each update's contribution, with a norm of at most 1."""
    # The aggregate follows large members, so the members are centred on each other.
    centring: FloatArray = np.sign(shares)
    centring /= np.maximum(cohort.residual_norms, typical_norms) + 1e-18
    centring /= centring.sum(axis=1, keepdims=True) + TINY
    centres = (cohort.sketches @ centring[..., None])[..., 0]
    vectors: FloatArray = np.einsum("cu,cku->uk", shares, cohort.sketches, order="C")
    # Members with easy rows all lack the class means, which is no sign of collusion.
    means = context.compute_sketches(context.whiten_gradients(context.centre)) + centres
    mean_basis = _orthonormalize_rows(means)
    vectors -= shares.T @ centres
    vectors -= vectors @ mean_basis.T @ mean_basis
    floors = NORM_FLOOR * np.hypot(*shares * typical_norms) + 1e-18
    vectors /= np.maximum(np.sqrt(np.vecdot(vectors, vectors)), floors)[:, None]
    return vectors


def _orthonormalize_rows(rows: FloatArray) -> FloatArray:
    """Return the result of Gram-Schmidt on `rows`, which keeps each row's sign."""
    reflectors, scales, *_ = lapack.sgeqrf(rows.T)
    signs = np.copysign(1, reflectors.diagonal())
    basis: FloatArray = lapack.sorgqr(reflectors, scales)[0].T * signs[:, None]
    return basis
