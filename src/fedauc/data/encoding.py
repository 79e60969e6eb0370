"""Applies a feature spec to rows. `client/onnx_inputs.py` builds the same function as a graph."""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.spec import LOOKUP_INPUT_UNIT, CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.data.value_matching import ValueMatcher

_BLOCK_CELL_COUNT = 1 << 16  # Smaller blocks make threads wait for the GIL.


class Encoder:
    """Holds no mutable state, so threads can share it."""

    def __init__(self, spec: FeatureSpec) -> None:
        self._input_width = spec.input_width
        offsets = accumulate((feature.width for feature in spec.features), initial=0)
        pairs = list(zip(spec.features, offsets, strict=False))
        self._numeric = [(f, offset) for f, offset in pairs if isinstance(f, NumericFeature)]
        self._categorical = [
            (f, f.get_matcher(), offset) for f, offset in pairs if isinstance(f, CategoricalFeature)
        ]
        self._interpolator = _Interpolator([feature for feature, _ in self._numeric])

    def encode_batch(self, batch: Batch) -> NDArray[np.float32]:
        """Return [len(batch), input_width] in column-major order, as the columns are written."""
        inputs = np.zeros((self._input_width, len(batch)), np.float32)
        # In a small batch, NumPy's cost per call would dominate, so one call takes many columns.
        step = max(_BLOCK_CELL_COUNT // max(len(batch), 1), 1)
        for start in range(0, len(self._numeric), step):
            self._encode_numbers(batch, slice(start, start + step), inputs)
        for feature, matcher, offset in self._categorical:
            _encode_categories(batch, feature, matcher, inputs[offset : offset + feature.width])
        return inputs.T

    def _encode_numbers(self, batch: Batch, block: slice, inputs: NDArray[np.float32]) -> None:
        pairs = self._numeric[block]
        numbers = np.stack([batch.read_numbers(feature.column) for feature, _ in pairs])
        is_missing = np.isnan(numbers)
        values = self._interpolator.interpolate_numbers(numbers, block)
        values[is_missing] = 0
        for index, (feature, offset) in enumerate(pairs):
            inputs[offset] = values[index]
            if feature.levels:
                levels = np.array(feature.levels, np.float32)[:, None]
                inputs[offset + 1 : offset + 1 + len(levels)] = numbers[index] == levels
            if feature.has_missing_indicator:
                inputs[offset + feature.width - 1] = is_missing[index]


class _Interpolator:
    """Equals `np.interp`, whose binary search is four times slower than SIMD comparisons."""

    def __init__(self, features: Sequence[NumericFeature]) -> None:
        self._knot_counts = [len(feature.knots) for feature in features]
        shape = len(features), max(self._knot_counts, default=1)
        self._bounds, self._outputs = np.full(shape, np.nan, np.float32), np.zeros(shape)
        for feature, bounds, outputs in zip(features, self._bounds, self._outputs, strict=True):
            knot_count = len(feature.knots)
            bounds[:knot_count], outputs[:knot_count] = feature.knots, feature.outputs
        self._maxima = np.fmax.reduce(self._bounds, axis=1, keepdims=True)
        self._knots = self._bounds.astype(np.float64)
        slopes = np.diff(self._outputs, append=0) / np.diff(self._knots, append=np.nan)
        self._slopes = np.nan_to_num(slopes)  # The last knot starts a flat segment.
        self._offsets = np.arange(shape[0])[:, None] * shape[1]

    def interpolate_numbers(
        self, numbers: NDArray[np.float32], block: slice
    ) -> NDArray[np.float64]:
        """`numbers` has one row for each of the features in `block`."""
        bounds = self._bounds[block, : max(self._knot_counts[block])].T[..., None]
        clipped = np.minimum(np.maximum(numbers, bounds[0]), self._maxima[block])
        is_above = np.greater_equal(clipped, bounds[1:], order="C")
        indexes = is_above.view(np.uint8).sum(axis=0, dtype=np.uint8).astype(np.intp)
        indexes += self._offsets[block]
        values: NDArray[np.float64] = clipped - self._knots.take(indexes)
        values *= self._slopes.take(indexes)
        values += self._outputs.take(indexes)
        return values


def _encode_categories(
    batch: Batch, feature: CategoricalFeature, matcher: ValueMatcher, output: NDArray[np.float32]
) -> None:
    def keeps_point(cell: str) -> bool:
        is_hidden = feature.has_hidden_point_codes and matcher.find_index(cell) >= 0
        is_known = is_hidden or cell in matcher.indexes_by_text
        return is_known and not matcher.is_listed(cell.replace(".", ""))

    spellings, spelling_indexes = batch.read_categories(feature.column, keeps_point)
    if quantity := feature.quantity:
        codes = np.fromiter(map(matcher.parse_code, spellings), np.float32)
        values = np.interp(codes, quantity.get_knots(), quantity.outputs)
        output[0] = np.nan_to_num(values)[spelling_indexes]
    encode_value_indexes(matcher.find_indexes(spellings)[spelling_indexes], feature, output)


def encode_value_indexes(
    indexes: NDArray[np.intp], feature: CategoricalFeature, output: NDArray[np.float32]
) -> None:
    """Set the indicators and the lookup input in `output`, which is [feature.width, row_count]."""
    category_count, output = len(feature.categories), output[bool(feature.quantity) :]
    known_rows = np.flatnonzero((indexes >= 0) & (indexes < category_count))
    output[indexes[known_rows], known_rows] = 1
    if feature.lookup_size:
        output[-1] = feature.get_positions()[indexes] * LOOKUP_INPUT_UNIT
