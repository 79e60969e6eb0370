"""One round's updates, and robust comparisons of a member with its peers.

Every reference is a median over members, never weighted by rows, so a few large hostile members
cannot move it. In every array, the class is the first axis and the update is the last.
"""

import math
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.screening import statistics

MIN_PEER_COUNT = 4  # With fewer holders of a class, no majority can judge one of them.
MIN_GROUP_SIZE = 8
MAX_GROUP_COUNT = 3
TINY = np.float32(1e-30)  # Keeps a quotient finite for an update that is not judged.


class Peers:
    """The updates that hold each class. `shares` is 0 for a class that is not judged."""

    def __init__(self, shares: FloatArray) -> None:
        self.shares = shares * (np.count_nonzero(shares, axis=1) >= MIN_PEER_COUNT)[:, None]
        self.is_judged = self.shares > 0
        holders = map(np.flatnonzero, self.is_judged)
        self.holders = [  # In ascending order of share.
            indexes[row[indexes].argsort()] for row, indexes in zip(shares, holders, strict=True)
        ]

    def compute_medians(self, values: FloatArray) -> FloatArray:
        """Return each class's median over its holders, with a last axis of length 1."""
        medians = np.zeros((*values.shape[:-1], 1), np.float32)
        for class_index, holders in enumerate(self.holders):
            if len(holders):
                medians[class_index, ..., 0] = compute_median(values[class_index].take(holders, -1))
        return medians

    def compute_typical_values(self, values: FloatArray, min_factor: float) -> FloatArray:
        """Return, for each of the non-negative `values`, the median at that update's share.

        Larger members use larger batches, so their statistics vary less. The trend is piecewise
        linear in logarithms through the medians of groups of similar share. It continues beyond
        the last group, down to `min_factor` of its median: no batch averages out a member's rows
        being different from the others'.
        """
        typical = np.zeros_like(values)
        for class_index, holders in enumerate(self.holders):
            if not (count := len(holders)):
                continue
            sizes, ordered = np.log(self.shares[class_index, holders]), values[class_index, holders]
            group_count = min(max(count // MIN_GROUP_SIZE, 1), MAX_GROUP_COUNT)
            groups = list(pairwise(i * count // group_count for i in range(group_count + 1)))
            knots = [float(sizes[(start + stop) // 2]) for start, stop in groups]
            levels = [math.log(compute_median(ordered[slice(*group)]) + TINY) for group in groups]
            if group_count > 1 and levels[-1] < levels[-2]:
                # Pure sampling noise has the steepest possible slope, -1/2.
                inverse_slope = min((knots[-1] - knots[-2]) / (levels[-1] - levels[-2]), -2)
                knots.append(knots[-1] + inverse_slope * math.log(min_factor))
                levels.append(levels[-1] + math.log(min_factor))
            typical[class_index, holders] = np.exp(np.interp(sizes, knots, levels))
        return typical


class Cohort(Peers):
    """The arguments are those of `Screen.screen_updates`; the attributes are in `statistics`."""

    def __init__(
        self,
        member_indexes: NDArray[np.int64],
        ages: NDArray[np.int64],
        class_weights: NDArray[np.floating],
        rows: FloatArray,
    ) -> None:
        weights = np.ascontiguousarray(class_weights.T, np.float32)
        super().__init__(weights / (weights.sum(axis=1, keepdims=True) + TINY))
        self.member_indexes, self.ages, self.has_class = member_indexes, ages, weights > 0
        rows = rows.reshape(len(ages), 2, statistics.CLASS_WIDTH)
        columns = np.ascontiguousarray(rows[..., : statistics.SKETCH.start].transpose(1, 2, 0))
        self.score_counts = columns[:, statistics.SCORE_COUNT]
        self.residual_norms = columns[:, statistics.RESIDUAL_NORM]
        self.step_work = columns[:, statistics.STEP_WORK]
        self.row_work = columns[:, statistics.ROW_WORK]
        self.scaling_work = columns[:, statistics.SCALING_WORK]
        self.block_means = columns[:, statistics.BLOCK_MEANS]
        self.sketches = rows[..., statistics.SKETCH].transpose(1, 2, 0)
        self.fixed_sketches = rows[..., statistics.FIXED_SKETCH]  # [update_count, 2, SKETCH_SIZE]


def compute_median(values: FloatArray) -> Any:
    """`np.median` over a non-empty last axis, without its overhead of about 20 microseconds."""
    ordered, count = np.sort(values), values.shape[-1]
    return (ordered[..., count // 2] + ordered[..., (count - 1) // 2]) / 2


def compute_ramp(values: FloatArray, accepted: float, excluded: float) -> FloatArray:
    """Return multipliers that fall linearly from 1 at `accepted` to 0 at `excluded`."""
    multipliers: FloatArray = np.minimum(
        np.maximum((values - excluded) / (accepted - excluded), 0), 1
    )
    return multipliers


def compute_clipping(values: NDArray[np.floating], limit: float, exponent: int = 1) -> FloatArray:
    """Return multipliers that are 1 up to `limit`, and `(limit / value) ** exponent` above it."""
    return np.asarray((limit / np.maximum(values, limit)) ** exponent, np.float32)
