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
from fedauc.masking.quantization import Vectors
from fedauc.masking.streams import HISTOGRAM_BYTES, Ring

# A tile of shares and one of the vectors stay in the L2 cache as float64.
TILE_TERM_COUNT, TILE_PARAMETER_COUNT = 16, 1024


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


class ShareReducer:
    """Reads each share once, for both its products and the sum.

    A term's weight rarely changes. So a share enters the sum with the previous round's weight while
    it is in the cache, and `sum_shares` reads only those whose weight turns out to differ.
    """

    def __init__(self, holder: ShareHolder) -> None:
        self.parameter_count = self.vector_count = 0
        self._holder = holder
        self._matrix = np.empty((0, 0))
        self._sums = np.zeros((2, 0), np.uint32)
        # By member index and class index:
        self._expected_weights: dict[tuple[int, int], int] = {}
        self._applied_weights: dict[tuple[int, int], int] = {}

    def open_round(self, vectors: Vectors) -> None:
        self._matrix = vectors.get_matrix().T.astype(np.float64, order="C")
        self.parameter_count, self.vector_count = self._matrix.shape
        self._sums, self._applied_weights = np.zeros((2, self.parameter_count), np.uint32), {}

    def add_members(
        self, member_indexes: list[int], term_kinds: list[tuple[TermKind, TermKind]]
    ) -> Ring:
        """Return [member_count, 2, vector_count]: each gradient share times each screening vector.

        A histogram's total, which must be 0 modulo 256, is added at each of the 8 highest bits. Any
        other total therefore fails the range check.
        """
        products = np.zeros((2 * len(member_indexes), self.vector_count), np.uint32)
        kinds = [kind for pair in term_kinds for kind in pair]
        term_indexes = [index for index, kind in enumerate(kinds) if kind]
        for start in range(0, len(term_indexes), TILE_TERM_COUNT):
            indexes = term_indexes[start : start + TILE_TERM_COUNT]
            terms = [(member_indexes[index // 2], index % 2) for index in indexes]
            products[indexes] = self._add_terms(terms)
        shifts = 31 - np.arange(min(8, self.vector_count), dtype=np.uint32)
        if indexes := [i for i in term_indexes if kinds[i] == TermKind.GRADIENT_AND_HISTOGRAM]:
            shares = [
                self._holder.get_histogram_share(member_indexes[i // 2], i % 2) for i in indexes
            ]
            products[indexes, : len(shifts)] += (
                np.sum(shares, 1, np.uint32, keepdims=True) << shifts
            )
        return products.reshape(-1, 2, self.vector_count)

    def remove_member(self, member_index: int) -> None:
        """Call this before the holder replaces the member's shares."""
        for class_index in (0, 1):
            self._set_weight((member_index, class_index), 0)

    def sum_shares(
        self, held_members: Container[int], plan: SumPlan, levels: NDArray[np.uint8]
    ) -> bytes:
        """Return a partial sum: each class's weighted gradients, then each group's histogram."""
        histograms = np.zeros((plan.score_group_count, HISTOGRAM_BYTES), np.uint8)
        is_held = np.array([index in held_members for index in plan.member_indexes.tolist()], bool)
        columns = plan.member_indexes, plan.compute_weights(levels), plan.score_group_indexes
        weights = dict.fromkeys(self._applied_weights, 0)
        for member_index, class_weights, group_indexes in zip(
            *(column[is_held].tolist() for column in columns), strict=True
        ):
            for class_index, group_index in enumerate(group_indexes):
                weights[member_index, class_index] = class_weights[class_index]
                if group_index >= 0:
                    share = self._holder.get_histogram_share(member_index, class_index)
                    histograms[group_index] += share
        for term, weight in weights.items():
            self._set_weight(term, weight)
        self._expected_weights = weights
        return self._sums.tobytes() + histograms.tobytes()

    def _add_terms(self, terms: list[tuple[int, int]]) -> NDArray[np.int64]:
        """A float64 sum is exact below 2**53, as `MAX_VECTOR_NORM` ensures for 2**20 parameters."""
        shares = np.empty((len(terms), self.parameter_count), np.uint32)
        for share, term in zip(shares, terms, strict=True):
            share[:] = self._holder.get_gradient_share(*term)
            self._set_weight(term, self._expected_weights.get(term, 0), share)
        products, values = np.zeros((len(terms), self.vector_count)), shares.view(np.int32)
        for start in range(0, self.parameter_count, TILE_PARAMETER_COUNT):
            tile = slice(start, start + TILE_PARAMETER_COUNT)
            products += values[:, tile].astype(np.float64) @ self._matrix[tile]
        return products.astype(np.int64)

    def _set_weight(self, term: tuple[int, int], weight: int, share: Ring | None = None) -> None:
        if change := weight - self._applied_weights.get(term, 0):
            share = self._holder.get_gradient_share(*term) if share is None else share
            self._sums[term[1]] += share * (change % 2**32)
            self._applied_weights[term] = weight


def add_partial_sums(
    partial_sums: Iterable[bytes], plan: SumPlan, parameter_count: int
) -> tuple[Ring, NDArray[np.uint8]]:
    gradients = np.zeros(2 * parameter_count, np.uint32)
    histograms = np.zeros(plan.score_group_count * HISTOGRAM_BYTES, np.uint8)
    for data in partial_sums:
        gradients += np.frombuffer(data, np.uint32, len(gradients))
        histograms += np.frombuffer(data, np.uint8, offset=gradients.nbytes)
    return gradients.reshape(2, -1), histograms.reshape(-1, HISTOGRAM_BYTES)
