"""A member's update in an evaluation: exact counts, which it masks like a gradient."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.evaluation.layout import (
    AMOUNT_LIMB_BITS,
    AMOUNT_LIMB_COUNT,
    AMOUNT_UNIT,
    CountVectors,
    Layout,
)
from fedauc.masking.codec import UpdateCodec
from fedauc.training.contract.payload import MAX_BATCH_ROWS, LocalUpdate

# Per member and class. More could fail the range check, so a larger class is sampled.
MAX_COUNTED_ROWS = 2**22


class ScoredRows(NamedTuple):
    """Each array has one value per row."""

    labels: NDArray[np.bool_]
    scores: NDArray[np.float32]
    segment_indexes: NDArray[np.intp]  # -1 for a row in no segment.
    amounts: NDArray[np.float64]  # Finite, and not negative.

    def take_rows(self, rows: NDArray[np.bool_] | NDArray[np.intp]) -> "ScoredRows":
        return ScoredRows._make(values[rows] for values in self)


@dataclass(slots=True)
class CountUpdate(LocalUpdate):
    """Its `gradients` are int32 counts."""

    def encode_gradients(self, codec: UpdateCodec, rounding_seed: int) -> NDArray[np.int32]:
        return self.gradients.view(np.int32).copy()  # The caller masks it in place.


def compute_sample_steps(row_counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """A member that declares n rows counts n // step of them, and each has the weight `step`."""
    return np.maximum(-(-row_counts // MAX_COUNTED_ROWS), 1)


def count_rows(
    layout: Layout, rows: ScoredRows, row_ceilings: tuple[int, int] | None, min_class_rows: int = 1
) -> CountUpdate:
    """A class above its ceiling is sampled, and one below `min_class_rows` is withheld."""
    counts = CountVectors(layout, np.zeros((2, layout.length), np.int32))
    classes = np.flatnonzero(rows.labels), np.flatnonzero(~rows.labels)
    row_counts = np.array([len(indexes) for indexes in classes])
    row_counts = row_counts.clip(max=row_ceilings) if row_ceilings else row_counts
    row_counts *= row_counts >= min_class_rows
    for class_index, size in enumerate(row_counts // compute_sample_steps(row_counts)):
        indexes = classes[class_index]
        if size < len(indexes):
            indexes = np.random.default_rng(0).choice(indexes, size, replace=False)
        bins, segments = layout.find_bins(rows.scores[indexes]), rows.segment_indexes[indexes]
        counts.histograms[class_index] = np.bincount(bins, minlength=layout.bin_count)
        np.add.at(counts.segments[class_index], (segments[segments >= 0], bins[segments >= 0]), 1)
        counts.segment_totals[class_index] = counts.segments[class_index].sum(axis=1)
        if class_index == 0:
            amounts = rows.amounts[indexes]
            sums = [amounts[bins >= first].sum() for first in (*layout.first_alert_bins, 0)]
            counts.amounts[0] = list(map(_split_limbs, sums))
    positive, negative = row_counts.tolist()
    return CountUpdate(
        (positive, negative),
        (min(positive, MAX_BATCH_ROWS), min(negative, MAX_BATCH_ROWS)),
        counts.values.view(np.float32),
        # The payload's format requires one score per class. This one is a constant.
        (np.zeros(min(positive, 1), np.int16), np.zeros(min(negative, 1), np.int16)),
    )


def join_limbs(limbs: NDArray[np.int64]) -> NDArray[np.float64]:
    return np.asarray(AMOUNT_UNIT * limbs @ 2.0 ** (AMOUNT_LIMB_BITS * np.arange(limbs.shape[-1])))


def _split_limbs(amount: float) -> list[int]:
    value = round(min(amount / AMOUNT_UNIT, 2 ** (AMOUNT_LIMB_BITS * AMOUNT_LIMB_COUNT) - 1))
    shifts = range(0, AMOUNT_LIMB_BITS * AMOUNT_LIMB_COUNT, AMOUNT_LIMB_BITS)
    return [(value >> shift) % 2**AMOUNT_LIMB_BITS for shift in shifts]
