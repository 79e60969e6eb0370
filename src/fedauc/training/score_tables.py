"""Turns members' shared scores into the coefficient tables of each new version.

The pool stores scores as they were sent. Screening's score range and exclusions apply when the pool
is binned. The frames are indexed by age, so row 0 belongs to the newest version.
"""

from collections.abc import Callable, Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.objectives import compute_coefficients
from fedauc.algorithms.pool import FRAME_DTYPE, ScorePool, Segment
from fedauc.algorithms.scores import (
    CODES_PER_POINT,
    GRID,
    MAX_SCORE_CODE,
    compute_histograms,
    quantize_scores,
)
from fedauc.training.aggregator import Summaries
from fedauc.training.settings import TrainingSettings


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

    def compute_pair_error(self) -> float:
        """Return 1 - AUC of the pool."""
        positive, negative = self.histograms
        return float(negative @ (np.cumsum(positive) - positive / 2))

    def get_mean_score(self) -> float:
        """Return the newest version's mean score on the probe rows."""
        return float(self._frames["mean"][0])

    def compute_mean_coefficients(
        self, summaries: Summaries, score_range: tuple[float, float]
    ) -> NDArray[np.float64]:
        """Return [update_count, 2]: the mean of each class's table at the shared scores."""
        counts = summaries.score_counts.ravel()
        codes = summaries.score_codes.clip(*quantize_scores(np.array(score_range)))
        indexes = np.resize([0, len(GRID)], len(counts)).repeat(counts)
        indexes += (codes + (MAX_SCORE_CODE + CODES_PER_POINT // 2)) // CODES_PER_POINT
        starts, is_present = np.cumsum(counts) - counts, counts > 0
        means = np.zeros(len(counts))
        means[is_present] = np.add.reduceat(self.tables.take(indexes), starts[is_present])
        return (means / np.maximum(counts, 1)).reshape(-1, 2)

    def add_scores(self, version: int, segment: Segment, score_range: tuple[float, float]) -> None:
        """Add the entries of `version`. `score_range` is in the previous version's frame."""
        self.pool.add_segment(version, segment)
        self._frames = self._frames.copy()
        self._frames["score_range"][0] = score_range

    def advance_tables(
        self,
        version: int,
        probe_scores: FloatArray,
        is_excluded: NDArray[np.bool_],
        compute_substitute_scores: Callable[[int], FloatArray],
    ) -> None:
        """Compute the tables of `version`. A class that the pool lacks has substitute scores."""
        scores = probe_scores.astype(np.float64)
        frame = np.array([(scores.mean(), scores.std() + 1e-3, (0, 0))], FRAME_DTYPE)
        self._frames = np.concatenate([frame, self._frames[: self._settings.max_score_age]])
        histograms = self.pool.compute_histograms(version, self._frames, is_excluded)
        for class_index, histogram in enumerate(histograms):
            if not histogram.any():
                scores = compute_substitute_scores(class_index).astype(np.float64)
                histogram[:] = compute_histograms(scores, np.ones(len(scores)), np.array(0))[0]
            histogram /= histogram.sum()
        self.tables, dual_variables = compute_coefficients(self._settings.objective, histograms)
        self.histograms = histograms.astype(np.float32)
        self._dual_variables = dual_variables.astype(np.float32)

    def encode_state(self) -> bytes:
        arrays = self._frames, self.histograms, self.tables, self._dual_variables
        return msgspec.msgpack.encode([array.tobytes() for array in arrays])
