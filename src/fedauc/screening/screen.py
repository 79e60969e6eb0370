"""The leader side of screening: clip each update whose norm is far above the median."""

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.scores import SCORE_LIMIT
from fedauc.screening.interface import VECTOR_COUNT, Decision, Finding, Step
from fedauc.screening.settings import ScreeningSettings

CLIPPED_RATIO = 6.0
EXCLUDED_RATIO = 12.0


class Screen:
    def __init__(
        self,
        settings: ScreeningSettings,
        model: Model,
        probe_rows: FloatArray,
        member_count: int,
        state: bytes = b"",
        context: bytes = b"",
    ) -> None:
        self._settings = settings

    def screen_updates(
        self,
        member_indexes: NDArray[np.int64],
        ages: NDArray[np.int64],
        class_weights: NDArray[np.floating],
        statistics: FloatArray,
    ) -> Decision:
        multipliers = np.ones(len(ages))
        if self._settings.enabled and np.count_nonzero(class_weights, axis=0).min() >= 4:
            norms = np.linalg.norm(statistics.reshape(-1, 2, VECTOR_COUNT).astype(float), axis=2)
            typical = np.nanmedian(np.where(class_weights > 0, norms, np.nan), axis=0)
            shares = class_weights / class_weights.sum(axis=0)
            ratios = np.hypot(*(shares * norms).T) / (np.hypot(*(shares * typical).T) + 1e-30)
            multipliers = (ratios < EXCLUDED_RATIO) * CLIPPED_RATIO / ratios.clip(CLIPPED_RATIO)
        findings = [
            Finding(index, "clipped" if multiplier else "excluded", "gradient_norm")
            for index, multiplier in zip(member_indexes.tolist(), multipliers, strict=True)
            if multiplier < 1
        ]
        excluded_members = member_indexes[multipliers == 0]
        return Decision(multipliers, findings, excluded_members, (-SCORE_LIMIT, SCORE_LIMIT))

    def record_step(self, step: Step) -> None:
        pass

    def encode_state(self) -> bytes:
        return b""

    def encode_context(self) -> bytes:
        return b""
