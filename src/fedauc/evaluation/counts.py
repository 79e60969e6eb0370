"""The rows that an evaluation counts, and the fixed-point form of their amounts' sums."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.evaluation.layout import AMOUNT_LIMB_BITS, AMOUNT_LIMB_COUNT, AMOUNT_UNIT, MAX_LAST_LIMB


class ScoredRows(NamedTuple):
    """Each array has one value per row."""

    labels: NDArray[np.bool_]
    scores: NDArray[np.float32]
    segment_indexes: NDArray[np.intp]  # -1 for a row in no segment.
    amounts: NDArray[np.float64]  # Finite, and not negative.

    def take_rows(self, rows: NDArray[np.bool_] | NDArray[np.intp]) -> "ScoredRows":
        return ScoredRows._make(values[rows] for values in self)

    def split_classes(self) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        return np.flatnonzero(self.labels), np.flatnonzero(~self.labels)


def join_limbs(limbs: NDArray[np.int64]) -> NDArray[np.float64]:
    return np.asarray(AMOUNT_UNIT * limbs @ 2.0 ** (AMOUNT_LIMB_BITS * np.arange(limbs.shape[-1])))


def split_limbs(amount: float) -> list[int]:
    *shifts, last_shift = range(0, AMOUNT_LIMB_BITS * AMOUNT_LIMB_COUNT, AMOUNT_LIMB_BITS)
    value = round(min(float(amount) / AMOUNT_UNIT, MAX_LAST_LIMB << last_shift))
    return [*((value >> shift) % 2**AMOUNT_LIMB_BITS for shift in shifts), value >> last_shift]
