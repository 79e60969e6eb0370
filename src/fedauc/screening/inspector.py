"""The worker side of screening: reduce each update to a fixed-width row of statistics.

A row depends only on its update and the context, so the leader's decision does not depend on how
updates are divided among workers.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.scores import CODES_PER_UNIT
from fedauc.screening import statistics
from fedauc.screening.context import Context
from fedauc.screening.interface import InspectedUpdate
from fedauc.screening.scaling_audit import create_scaling_masks
from fedauc.screening.settings import ScreeningSettings
from fedauc.screening.whitening import Whitening

STATISTIC_COUNT = 2 * statistics.CLASS_WIDTH
_CHUNK_VALUE_COUNT = 2**16  # A chunk's residuals and their products stay in the L2 cache.


class UpdateInspector:
    """A row index is `2 * update index + class index`."""

    def __init__(self, settings: ScreeningSettings, model: Model) -> None:
        self._is_enabled = settings.enabled
        self._parameter_count = model.parameter_count
        self._whitening = Whitening(model.matrix_shapes)
        self._scaling_masks = create_scaling_masks(model)
        row_counts, row_lengths = np.transpose(model.matrix_shapes)
        self._row_starts = row_lengths.repeat(row_counts).cumsum() - row_lengths.repeat(row_counts)

    def load_context(self, context: bytes) -> None:
        """Start a round with the result of `Screen.encode_context`."""
        self._context = Context(self._whitening, self._parameter_count, context)
        self._segment_weights = self._scaling_masks * self._context.weights

    def compute_statistics(self, updates: Sequence[InspectedUpdate]) -> FloatArray:
        """Return [update_count, STATISTIC_COUNT]."""
        rows = np.zeros((2 * len(updates), statistics.CLASS_WIDTH), np.float32)
        codes = [class_codes for update in updates for class_codes in update.score_codes]
        present = [index for index, class_codes in enumerate(codes) if len(class_codes)]
        if self._is_enabled and present:
            rows[:, statistics.SCORE_COUNT] = list(map(len, codes))
            rows[present, statistics.BLOCK_MEANS] = _compute_block_means(
                [codes[index] for index in present]
            )
            chunk_size = max(_CHUNK_VALUE_COUNT // self._parameter_count, 1)
            for start in range(0, len(present), chunk_size):
                chunk = present[start : start + chunk_size]
                residuals = self._compute_residuals(updates, chunk)
                rows[chunk, statistics.STEP_WORK] = np.vecdot(residuals, self._context.step)
                rows[chunk, statistics.SCALING_WORK] = np.vecdot(
                    residuals[:, None], self._segment_weights
                )
                row_work = np.add.reduceat(residuals * self._context.weights, self._row_starts, 1)
                rows[chunk, statistics.ROW_WORK] = np.abs(row_work).max(axis=1)
                whitened = self._context.whiten_gradients(residuals)
                rows[chunk, statistics.RESIDUAL_NORM] = np.sqrt(np.vecdot(whitened, whitened))
                sketches = self._context.compute_sketch_pairs(whitened)
                rows[chunk, statistics.SKETCH] = sketches[:, 0]
                rows[chunk, statistics.FIXED_SKETCH] = sketches[:, 1]
        return rows.reshape(-1, STATISTIC_COUNT)

    def sum_moments(self, updates: Sequence[InspectedUpdate], coefficients: FloatArray) -> bytes:
        """Return a partial sum for `Step.moments`. `coefficients` is [update_count, 2].

        Residuals are normalized, so every accepted member has the same influence on the metric.
        """
        selected = [
            index
            for index in np.flatnonzero(coefficients).tolist()
            if self._context.is_metric_sample(updates[index // 2].member_index)
        ]
        if not (self._is_enabled and selected):
            return b""
        residuals = self._compute_residuals(updates, selected)
        residuals /= np.sqrt(np.vecdot(residuals, residuals))[:, None] + np.float32(1e-18)
        return self._whitening.sum_moments(residuals).tobytes()

    def _compute_residuals(
        self, updates: Sequence[InspectedUpdate], row_indexes: list[int]
    ) -> FloatArray:
        residuals = np.empty((len(row_indexes), self._parameter_count), np.float32)
        for residual, index in zip(residuals, row_indexes, strict=True):
            gradient = updates[index // 2].get_gradient(index % 2)
            np.subtract(gradient, self._context.centre[index % 2], out=residual)
        return residuals


def _compute_block_means(codes: Sequence[NDArray[np.int16]]) -> NDArray[np.float64]:
    """Return each array's mean score between consecutive `BLOCK_EDGES`. Every sum is exact."""
    counts = np.array(list(map(len, codes)))[:, None]
    values = np.concatenate([*codes, [0]], dtype=np.int64)
    positions = counts.cumsum(axis=0) - counts + counts * statistics.BLOCK_EDGES
    indexes = positions.astype(np.intp)
    prefix_sums = (values.cumsum() - values)[indexes] + (positions - indexes) * values[indexes]
    means: NDArray[np.float64] = np.diff(prefix_sums) / (np.diff(positions) * CODES_PER_UNIT)
    return means
