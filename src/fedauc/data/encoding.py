"""Applies a feature spec to rows. `client/onnx_inputs.py` builds the same function as a graph."""

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.data.spellings import CategoryMatcher


class Encoder:
    """Holds no mutable state, so threads can share it."""

    def __init__(self, spec: FeatureSpec) -> None:
        self._input_width = spec.input_width
        self._encoders = [
            _NumberEncoder(feature)
            if isinstance(feature, NumericFeature)
            else _CategoryEncoder(feature)
            for feature in spec.features
        ]

    def encode_batch(self, batch: Batch) -> NDArray[np.float32]:
        """Return [len(batch), input_width] in column-major order, as the columns are written."""
        inputs = np.zeros((self._input_width, len(batch)), np.float32)
        offset = 0
        for encoder in self._encoders:
            encoder.encode_column(batch, inputs[offset : offset + encoder.feature.width])
            offset += encoder.feature.width
        return inputs.T


class _NumberEncoder:
    def __init__(self, feature: NumericFeature) -> None:
        self.feature = feature
        self._knots = feature.get_knots()
        self._outputs = np.array(feature.outputs)
        self._slopes = np.diff(self._outputs) / np.diff(self._knots)
        self._bounds = self._knots.astype(np.float32)

    def encode_column(self, batch: Batch, output: NDArray[np.float32]) -> None:
        numbers = batch.read_numbers(self.feature.column)
        is_missing = np.isnan(numbers)
        output[0] = self._interpolate_numbers(numbers)
        output[0, is_missing] = 0
        for index, level in enumerate(self.feature.levels, start=1):
            output[index] = numbers == np.float32(level)
        if self.feature.has_missing_indicator:
            output[-1] = is_missing

    def _interpolate_numbers(self, numbers: NDArray[np.float32]) -> NDArray[np.float64]:
        """Equals `np.interp`, whose binary search is four times slower than SIMD comparisons."""
        clipped = numbers.clip(self._bounds[0], self._bounds[-1])
        is_above = clipped >= self._bounds[1:-1, None]
        segments = is_above.view(np.uint8).sum(axis=0, dtype=np.uint8).astype(np.intp)
        values: NDArray[np.float64] = clipped - self._knots.take(segments)
        values *= self._slopes.take(segments)
        values += self._outputs.take(segments)
        return values


class _CategoryEncoder:
    def __init__(self, feature: CategoricalFeature) -> None:
        self.feature = feature
        self._matcher = CategoryMatcher(feature.categories)

    def encode_column(self, batch: Batch, output: NDArray[np.float32]) -> None:
        spellings, spelling_indexes = batch.read_categories(self.feature.column)
        indexes = np.array(list(map(self._matcher.find_index, spellings)))[spelling_indexes]
        known_rows = np.flatnonzero(indexes >= 0)
        output[indexes[known_rows], known_rows] = 1
