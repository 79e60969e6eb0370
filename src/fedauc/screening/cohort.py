"""One round's updates as the screener sees them, and the interface of a screen."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.interface import RANDOM_VECTOR_COUNT
from fedauc.screening.messages import UPDATE_DTYPE, Request
from fedauc.screening.vectors import TINY

Vector = NDArray[np.float64]


class Cohort:
    """The first axis of each array is the update, and the second is the class."""

    def __init__(self, request: Request, products: NDArray[np.floating]) -> None:
        self.updates = np.frombuffer(request.updates, UPDATE_DTYPE)
        self.reference, self.is_degraded = request.reference, request.is_degraded
        weights = self.updates["class_weights"].astype(np.float64)
        self.shares = weights / (weights.sum(axis=0) + TINY)
        self.is_grouped = np.zeros(weights.shape, bool)
        self.representatives = []  # Per class, one update index for each group.
        centre = np.zeros(products.shape[1:])
        for class_index, groups in enumerate(self.updates["group_indexes"].T):
            holders = np.flatnonzero(weights[:, class_index])
            unique = np.unique_all(groups[holders])
            self.is_grouped[holders, class_index] = unique.counts[unique.inverse_indices] > 1
            self.representatives.append(holders[unique.indices])
            if self.reference:
                centre[class_index] = self.reference.products[class_index]
            elif len(holders):
                centre[class_index] = np.median(products[holders, class_index], axis=0)
        self.products = products.astype(np.float64)
        self.residual_norms = estimate_norms(self.products - centre)


class Screen(Protocol):
    name: str  # Its switch in `[screening]`, and the key of its state.
    reason: str  # The sentence of a finding.

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        """Return one factor in [0, 1] per update. `earlier` is the product of the earlier screens'.

        `penalties` is the screen's state per update, which it may change in place. It starts at 0,
        and is stored in the log, so it must be coarse.
        """


def estimate_norms(products: Vector) -> Vector:
    """Return the norms of the vectors whose products are the last axis of `products`."""
    return np.asarray(np.sqrt(np.square(products[..., :RANDOM_VECTOR_COUNT]).mean(axis=-1)))
