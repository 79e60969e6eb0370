"""Turns members' shared scores into the coefficient tables of each new version.

The pool stores scores as they were sent. Screening's limits and exclusions apply when the pool
is binned. The frames are indexed by age, so row 0 belongs to the newest version.
"""

from collections.abc import Callable, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.objectives import ObjectiveName, compute_coefficients
from fedauc.algorithms.pool import FRAME_DTYPE, ScorePool, compute_affine_map
from fedauc.algorithms.scores import (
    GRID,
    compute_histograms,
)
from fedauc.training.contract.settings import TrainingSettings

# See `LeaderScreening.limit_histograms`.
HistogramLimit = Callable[[NDArray[np.float64], float, float], NDArray[np.float64]]


class ScoreTables:
    def __init__(self, settings: TrainingSettings, state: bytes, pool: Mapping[int, bytes]) -> None:
        """Start a job, or resume from the result of `encode_state`."""
        self._settings = settings
        self.pool = ScorePool(settings.pool_capacity, settings.max_score_age, pool)
        frames, histograms, tables, dual_variables = (
            msgspec.msgpack.decode(state) if state else [b""] * 4
        )
        self._frames = np.frombuffer(frames, FRAME_DTYPE)
        # Both have the shape [2, len(GRID)], and belong to the newest version.
        self.histograms = np.frombuffer(histograms, np.float32).reshape(-1, len(GRID))
        self.tables = np.frombuffer(tables, np.float32).reshape(-1, len(GRID))
        self._dual_variables = np.frombuffer(dual_variables, np.float32)

    def get_mean_score(self) -> float:
        """Return the newest version's mean score on the probe rows."""
        return float(self._frames["mean"][0])

    def discard_newest_frame(self) -> None:
        """Let `advance_tables` compute the newest version's tables again, for another model."""
        self._frames = self._frames[1:]

    def advance_tables(
        self,
        version: int,
        objective: ObjectiveName,
        probe_scores: FloatArray,
        is_excluded: NDArray[np.bool_],
        compute_substitute_scores: Callable[[int], FloatArray],
        limit_histograms: HistogramLimit,
    ) -> None:
        """Compute the tables of `version`. A class that the pool lacks has substitute scores."""
        scores = probe_scores.astype(np.float64)
        frame = np.array([(scores.mean(), scores.std() + 1e-3)], FRAME_DTYPE)
        self._frames = np.concatenate([frame, self._frames[: self._settings.max_score_age]])
        histograms = self.pool.compute_histograms(version, self._frames, is_excluded)
        for class_index, histogram in enumerate(histograms):
            if not histogram.any():
                scores = compute_substitute_scores(class_index).astype(np.float64)
                histogram[:] = compute_histograms(scores, np.ones(len(scores)), np.array(0))[0]
            histogram /= histogram.sum()
        if len(self._frames) > 1:
            scale, shift = map(float, compute_affine_map(self._frames[1], self._frames[0]))
            histograms = limit_histograms(histograms, scale, shift)
        self.tables, dual_variables = compute_coefficients(objective, histograms)
        self.histograms = histograms.astype(np.float32)
        self._dual_variables = dual_variables.astype(np.float32)

    def encode_state(self) -> bytes:
        arrays = self._frames, self.histograms, self.tables, self._dual_variables
        return msgspec.msgpack.encode([array.tobytes() for array in arrays])
