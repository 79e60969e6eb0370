"""The worker side of screening: each class gradient's products with fixed random vectors."""

from collections.abc import Sequence

import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.screening.interface import VECTOR_COUNT, InspectedUpdate
from fedauc.screening.settings import ScreeningSettings

STATISTIC_COUNT = 2 * VECTOR_COUNT


class UpdateInspector:
    def __init__(self, settings: ScreeningSettings, model: Model) -> None:
        shape = VECTOR_COUNT, model.parameter_count
        self._vectors = np.random.default_rng(0).standard_normal(shape, np.float32)

    def load_context(self, context: bytes) -> None:
        pass

    def compute_statistics(self, updates: Sequence[InspectedUpdate]) -> FloatArray:
        """Return [update_count, STATISTIC_COUNT]."""
        products = np.zeros((len(updates), 2, VECTOR_COUNT), np.float32)
        for row, update in zip(products, updates, strict=True):
            for class_index, codes in enumerate(update.score_codes):
                if len(codes):
                    row[class_index] = self._vectors @ update.get_gradient(class_index)
        return products.reshape(-1, STATISTIC_COUNT)

    def sum_moments(self, updates: Sequence[InspectedUpdate], coefficients: FloatArray) -> bytes:
        return b""
