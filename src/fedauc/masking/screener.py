"""The screener's role: it removes the noise from each group's products, and sets their levels."""

from collections.abc import Callable
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.masking.helper import RefusedOpeningError
from fedauc.masking.plan import MIN_GROUP_ROWS, Integers, SumPlan
from fedauc.masking.quantization import compute_batch_scales
from fedauc.masking.streams import expand_product_noise

CHECKSUM_UNIT = 2**29  # Checksums are rounded, because exact ones would undo the helper's noise.

Floats = NDArray[np.float64]
ScreenProducts = Callable[[bytes, Floats, Callable[[Floats], Floats] | None], tuple[Floats, bytes]]


class ScreeningRequest(msgspec.Struct, frozen=True, array_like=True):
    version: int
    min_sum_rows: int
    plan: bytes
    noisy_products: bytes  # int64 [group_count, vector_count]
    product_units: bytes  # float64 [2, vector_count]
    context: bytes  # From `Trainer.plan_sum`, for `Engine.screen_products`.


class ScreeningResult(msgspec.Struct, frozen=True, array_like=True):
    levels: bytes  # uint8 [group_count]
    checksums: bytes  # int64 [2, vector_count]
    reply: bytes  # From `Engine.screen_products`, for `Trainer.apply_step`.


class Screener:
    def __init__(self, noise_seed: bytes, screen_products: ScreenProducts) -> None:
        """`noise_seed` is the helper's. `screen_products` is `Engine.screen_products`."""
        self._noise_seed, self._screen_products = noise_seed, screen_products

    def screen_groups(self, request: ScreeningRequest) -> ScreeningResult:
        plan = SumPlan(request.plan)
        min_rows = min(MIN_GROUP_ROWS, request.min_sum_rows)
        if (plan.compute_group_totals(plan.row_counts) < min_rows)[plan.group_indexes >= 0].any():
            raise RefusedOpeningError(f"a screened group has fewer than {min_rows} rows")
        units = np.frombuffer(request.product_units).reshape(2, -1)
        vector_count = units.shape[1]
        noise = expand_product_noise(
            self._noise_seed, request.version, plan.member_indexes, plan.key_indexes, vector_count
        )
        noisy_products = np.frombuffer(request.noisy_products, np.int64).reshape(-1, vector_count)
        products = noisy_products + plan.sum_groups(noise)
        multipliers, reply = self._screen_products(
            request.context,
            _compute_mean_products(plan, products, units),
            partial(plan.compute_level_ratios, min_sum_rows=request.min_sum_rows),
        )
        levels = plan.compute_opened_levels(multipliers, request.min_sum_rows)
        checksums = _compute_checksums(plan, products, levels)
        return ScreeningResult(levels.tobytes(), checksums.tobytes(), reply)


def _compute_mean_products(plan: SumPlan, group_products: Integers, units: Floats) -> Floats:
    """Return [update_count, 2, vector_count]: the products of each term's group's mean gradient."""
    totals = plan.compute_group_totals(plan.base_weights * compute_batch_scales(plan.batch_sizes))
    products = np.pad(group_products, ((0, 1), (0, 0)))[plan.group_indexes]
    return np.asarray(products * units / np.where(totals > 0, totals, 1)[..., None])


def _compute_checksums(
    plan: SumPlan, group_products: Integers, levels: NDArray[np.uint8]
) -> Integers:
    """Return [2, vector_count]: the products of each class's sum, in units of `CHECKSUM_UNIT`."""
    class_levels = np.zeros((2, plan.group_count + 1), np.int64)
    class_levels[(0, 1), plan.group_indexes] = plan.get_term_levels(levels)
    return (class_levels[:, :-1] @ group_products + CHECKSUM_UNIT // 2) // CHECKSUM_UNIT
