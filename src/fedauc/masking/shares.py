"""The linear functions that the leader's and the helper's workers both apply to their shares.

The leader's share of a value is the masked value, and the helper's is the mask. The difference of
their results is the same function of the unmasked values.
"""

from collections.abc import Container, Iterable
from enum import IntEnum
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import SumPlan
from fedauc.masking.streams import HISTOGRAM_BYTES, Ring

BLOCK_TERM_COUNT = 16


class TermKind(IntEnum):
    ABSENT = 0
    GRADIENT = 1
    GRADIENT_AND_HISTOGRAM = 2


class ShareHolder(Protocol):
    def get_gradient_share(self, member_index: int, class_index: int) -> Ring: ...

    def get_histogram_share(self, member_index: int, class_index: int) -> NDArray[np.uint8]: ...


class ProductShares(msgspec.Struct, frozen=True, array_like=True):
    member_indexes: list[int]
    key_indexes: list[int]
    products: bytes  # uint32 [member_count, 2, vector_count]


def compute_share_products(
    holder: ShareHolder,
    member_indexes: list[int],
    term_kinds: list[tuple[TermKind, TermKind]],
    matrix: NDArray[np.float64],
) -> Ring:
    """Return [member_count, 2, vector_count]: each gradient share times each screening vector.

    A histogram's total, which must be 0 modulo 256, is added at each of the 8 highest bits. Any
    other total therefore fails the range check.

    A float64 sum is exact below 2**53, which `MAX_VECTOR_NORM` ensures up to 2**20 parameters.
    """
    products = np.zeros((2 * len(member_indexes), len(matrix)), np.uint32)
    term_indexes = np.flatnonzero(term_kinds).tolist()
    block = np.empty((min(len(term_indexes), BLOCK_TERM_COUNT), matrix.shape[1]))
    for start in range(0, len(term_indexes), BLOCK_TERM_COUNT):
        indexes = term_indexes[start : start + BLOCK_TERM_COUNT]
        for row, index in zip(block, indexes, strict=False):
            row[:] = holder.get_gradient_share(member_indexes[index // 2], index % 2).view(np.int32)
        products[indexes] = (block[: len(indexes)] @ matrix.T).astype(np.int64)
    shifts = 31 - np.arange(min(8, len(matrix)), dtype=np.uint32)
    for index in np.flatnonzero(np.equal(term_kinds, TermKind.GRADIENT_AND_HISTOGRAM)).tolist():
        histogram = holder.get_histogram_share(member_indexes[index // 2], index % 2)
        products[index, : len(shifts)] += histogram.sum(dtype=np.uint32) << shifts
    return products.reshape(-1, 2, len(matrix))


def sum_shares(
    holder: ShareHolder,
    held_members: Container[int],
    plan: SumPlan,
    levels: NDArray[np.uint8],
    parameter_count: int,
) -> bytes:
    """Return a partial sum: each class's weighted gradient shares, then each group's histogram."""
    gradients = np.zeros((2, parameter_count), np.uint32)
    histograms = np.zeros((plan.score_group_count, HISTOGRAM_BYTES), np.uint8)
    term = np.empty(parameter_count, np.uint32)
    weights = plan.compute_weights(levels).astype(np.uint32)
    for position, member_index in enumerate(plan.member_indexes.tolist()):
        if member_index not in held_members:
            continue
        for class_index in (0, 1):
            if weight := weights[position, class_index]:
                share = holder.get_gradient_share(member_index, class_index)
                gradients[class_index] += np.multiply(share, weight, out=term)
            if (group_index := plan.score_group_indexes[position, class_index]) >= 0:
                histograms[group_index] += holder.get_histogram_share(member_index, class_index)
    return gradients.tobytes() + histograms.tobytes()


def add_partial_sums(
    partial_sums: Iterable[bytes], plan: SumPlan, parameter_count: int
) -> tuple[Ring, NDArray[np.uint8]]:
    gradients = np.zeros(2 * parameter_count, np.uint32)
    histograms = np.zeros(plan.score_group_count * HISTOGRAM_BYTES, np.uint8)
    for data in partial_sums:
        gradients += np.frombuffer(data, np.uint32, len(gradients))
        histograms += np.frombuffer(data, np.uint8, offset=gradients.nbytes)
    return gradients.reshape(2, -1), histograms.reshape(-1, HISTOGRAM_BYTES)
