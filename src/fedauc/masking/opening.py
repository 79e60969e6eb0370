"""What is opened: noisy products to the leader, groups' products to the screener, and the sum."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.scores import CODES_PER_POINT, GRID, MAX_SCORE_CODE
from fedauc.masking.plan import MIN_GROUP_ROWS, Integers, SumPlan
from fedauc.masking.quantization import TYPICAL_NORM, Vectors, compute_batch_scales
from fedauc.masking.shares import ProductShares
from fedauc.masking.streams import MAX_NOISE

MAX_NOISY_PRODUCT = 2 * MAX_NOISE  # A gradient of `MAX_NORM` has products near `MAX_NOISE` / 16.
CHECKSUM_UNIT = 2**29  # Checksums are rounded, because exact ones would undo the helper's noise.
MIN_GRADIENT_NORM = 1e-12
WRAPPED_NORM_FACTOR = 8
_GRID_CODES = (np.arange(len(GRID)) * CODES_PER_POINT - MAX_SCORE_CODE).astype(np.int16)


class RangeCheck:
    """Joins the two shares of each update's products at the leader. Arrays are by member index."""

    def __init__(self, member_count: int, vectors: Vectors) -> None:
        self._random_count = vectors.random_count
        self._shares = np.zeros((2, member_count, 2, len(vectors.scales)), np.uint32)
        self._key_indexes = np.full((2, member_count), -1)
        self._is_pending = np.zeros(member_count, np.bool_)

    def add_leader_shares(self, shares: ProductShares) -> None:
        self._add_shares(0, shares)
        self._is_pending[shares.member_indexes] = True

    def add_helper_shares(self, shares: ProductShares) -> None:
        self._add_shares(1, shares)

    def check_updates(self) -> tuple[list[int], list[int]]:
        """Return the members whose updates have passed since the last call, and have failed."""
        indexes = np.flatnonzero(self._is_pending & (self._key_indexes[0] == self._key_indexes[1]))
        self._is_pending[indexes] = False
        products = self.get_noisy_products(indexes)[..., : self._random_count]
        has_passed = (np.abs(products) <= MAX_NOISY_PRODUCT).all(axis=(1, 2))
        return indexes[has_passed].tolist(), indexes[~has_passed].tolist()

    def get_noisy_products(self, member_indexes: Integers) -> Integers:
        difference = self._shares[0, member_indexes] - self._shares[1, member_indexes]
        return np.asarray(difference.view(np.int32), np.int64)

    def _add_shares(self, holder_index: int, shares: ProductShares) -> None:
        products = np.frombuffer(shares.products, np.uint32).reshape(-1, *self._shares.shape[2:])
        self._shares[holder_index, shares.member_indexes] = products
        self._key_indexes[holder_index, shares.member_indexes] = shares.key_indexes


class Aggregate(NamedTuple):
    gradients: NDArray[np.float32]  # [2, parameter_count]: each class's weighted mean gradient.
    coefficients: NDArray[np.float32]  # [update_count, 2]. A class's sum is 1, or 0 if it is empty.
    gradient_norms: tuple[float, float]  # The scale of the next round's updates.


def compute_product_units(
    vectors: Vectors, gradient_norms: tuple[float, float]
) -> NDArray[np.float64]:
    """Return [2, vector_count]: the value of an integer product of 1 at the full scale."""
    return np.outer(np.divide(gradient_norms, TYPICAL_NORM), np.reciprocal(vectors.scales))


def compute_mean_products(
    plan: SumPlan, group_products: Integers, units: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return [update_count, 2, vector_count]: the products of each term's group's mean gradient."""
    totals = plan.compute_group_totals(plan.base_weights * compute_batch_scales(plan.batch_sizes))
    products = np.pad(group_products, ((0, 1), (0, 0)))[plan.group_indexes]
    return np.asarray(products * units / np.where(totals > 0, totals, 1)[..., None])


def compute_checksums(
    plan: SumPlan, group_products: Integers, levels: NDArray[np.uint8]
) -> Integers:
    """Return [2, vector_count]: the products of each class's sum, in units of `CHECKSUM_UNIT`."""
    class_levels = np.zeros((2, plan.group_count + 1), np.int64)
    class_levels[(0, 1), plan.group_indexes] = plan.get_term_levels(levels)
    return (class_levels[:, :-1] @ group_products + CHECKSUM_UNIT // 2) // CHECKSUM_UNIT


def has_sum_wrapped(
    sums: NDArray[np.int32], checksums: Integers, vectors: Vectors, weights: Integers
) -> bool:
    """A wrapped coordinate changes a product by a multiple of 2**32."""
    matrix = vectors.get_matrix()[: vectors.random_count].astype(np.float32)
    errors = sums.astype(np.float32) @ matrix.T - CHECKSUM_UNIT * checksums[:, : len(matrix)]
    # Ten standard deviations of the helper's noise, which is uniform over the largest weight.
    noise_limits = 3 * np.outer(weights.max(axis=0), np.linalg.norm(matrix, axis=1))
    return bool((np.abs(errors) > CHECKSUM_UNIT + noise_limits).any())


def compute_aggregate(
    sums: NDArray[np.number],
    plan: SumPlan,
    weights: Integers,
    gradient_norms: tuple[float, float],
) -> Aggregate:
    coefficients = weights * compute_batch_scales(plan.batch_sizes)
    totals = coefficients.sum(axis=0)
    factors = np.divide(1, totals, out=np.zeros(2), where=totals > 0)
    gradients = sums * (factors * gradient_norms / TYPICAL_NORM)[:, None]
    norms = np.where(totals > 0, np.linalg.norm(gradients, axis=1), gradient_norms)
    return Aggregate(
        gradients.astype(np.float32),
        (coefficients * factors).astype(np.float32),
        tuple(norms.clip(MIN_GRADIENT_NORM).tolist()),
    )


def create_empty_aggregate(aggregate: Aggregate, gradient_norms: tuple[float, float]) -> Aggregate:
    """Return the replacement for a sum that wrapped around at the scale of `gradient_norms`."""
    positive, negative = (WRAPPED_NORM_FACTOR * norm for norm in gradient_norms)
    return Aggregate(0 * aggregate.gradients, 0 * aggregate.coefficients, (positive, negative))


def compute_histogram(score_codes: NDArray[np.int16]) -> NDArray[np.uint8]:
    """Return the count of scores nearest to each point of `GRID`, and their negated total."""
    indexes = (score_codes + (MAX_SCORE_CODE + CODES_PER_POINT // 2)) // CODES_PER_POINT
    histogram = np.bincount(indexes, minlength=len(GRID) + 1).astype(np.uint8)
    histogram[-1] = -len(indexes) % 256
    return histogram


def assign_group_scores(
    plan: SumPlan,
    histograms: NDArray[np.uint8],
    score_counts: Integers,
    unmasked_codes: NDArray[np.int16],
    generator: np.random.Generator,
) -> tuple[Integers, NDArray[np.int16]]:
    """Return each term's score count, and all sorted score codes by update and then by class.

    A group's scores are divided among its terms at random. A masked term gets none if it has no
    group, or if its group's histogram contradicts the declared `score_counts`, as it does
    after a negative count.
    """
    groups, counts = plan.score_group_indexes.ravel(), score_counts.ravel()
    histograms = histograms[:, :-1]
    is_valid = histograms.sum(axis=1) == np.bincount(groups + 1, counts)[1:]
    is_opened = np.append(is_valid, False)[groups]
    is_unmasked = plan.batch_sizes.ravel() >= MIN_GROUP_ROWS
    counts = counts * (is_opened | is_unmasked)

    owners = np.flatnonzero(is_opened).repeat(counts[is_opened])
    owners = owners[np.argsort(groups[owners] + generator.random(len(owners), np.float32))]
    bin_counts = histograms[is_valid].ravel()
    bins = np.flatnonzero(bin_counts != 0)
    opened = bins.repeat(bin_counts[bins]) % len(GRID)
    codes = np.empty(counts.sum(), np.int16)
    codes[is_unmasked.repeat(counts)] = unmasked_codes
    codes[is_opened.repeat(counts)] = _GRID_CODES[np.sort(owners * len(GRID) + opened) % len(GRID)]
    return counts.reshape(-1, 2), codes
