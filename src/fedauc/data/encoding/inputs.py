"""Applies a feature spec to rows. `client/onnx/inputs.py` builds the same function as a graph."""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.text_matching import find_indexes
from fedauc.data.features.spec import (
    LOOKUP_INPUT_UNIT,
    CategoricalFeature,
    FeatureSpec,
    NumericFeature,
)

_BLOCK_CELL_COUNT = 1 << 16  # Smaller blocks make threads wait for the GIL.


class Encoder:
    """Holds no mutable state, so threads can share it."""

    def __init__(self, spec: FeatureSpec) -> None:
        self._input_width = spec.input_width
        offsets = accumulate((feature.width for feature in spec.features), initial=0)
        pairs = list(zip(spec.features, offsets, strict=False))
        numeric = [(f, offset) for f, offset in pairs if isinstance(f, NumericFeature)]
        self._numeric_columns = [feature.column for feature, _ in numeric]
        self._numeric_offsets = np.array([offset for _, offset in numeric], np.intp)
        self._interpolator = _Interpolator([feature for feature, _ in numeric])
        self._indicators = _Indicators(numeric)
        self._categorical = [
            _CategoryEncoder(f, offset) for f, offset in pairs if isinstance(f, CategoricalFeature)
        ]

    def encode_batch(self, batch: Batch) -> NDArray[np.float32]:
        """Return [len(batch), input_width] in column-major order, as the columns are written."""
        inputs = np.zeros((self._input_width, len(batch)), np.float32)
        # In a small batch, NumPy's cost per call would dominate, so one call takes many columns.
        step = max(_BLOCK_CELL_COUNT // max(len(batch), 1), 1)
        for start in range(0, len(self._numeric_columns), step):
            columns = self._numeric_columns[start : start + step]
            self._encode_numbers(np.stack(list(map(batch.read_numbers, columns))), start, inputs)
        for encoder in self._categorical:
            encoder.encode_column(batch, inputs)
        return inputs.T

    def encode_values(
        self, numbers: NDArray[np.float32], text_rows: list[list[str]]
    ) -> NDArray[np.float32]:
        """Encode a few rows. `numbers` is [numeric feature, row], and each row has the texts."""
        inputs = np.zeros((self._input_width, len(text_rows)), np.float32)
        if len(numbers):
            self._encode_numbers(numbers, 0, inputs)
        for row, texts in zip(inputs.T, text_rows, strict=True):
            for encoder, text in zip(self._categorical, texts, strict=True):
                encoder.encode_text(text, row)
        return inputs.T

    def _encode_numbers(
        self, numbers: NDArray[np.float32], start: int, inputs: NDArray[np.float32]
    ) -> None:
        """`numbers` has one row for each numeric feature from the index `start`."""
        block = slice(start, start + len(numbers))
        values = self._interpolator.interpolate_numbers(numbers, block)
        values[np.isnan(numbers)] = 0
        inputs[self._numeric_offsets[block]] = values
        self._indicators.encode_numbers(numbers, block, inputs)


class _Indicators:
    """The numeric features' levels, and their missing indicators, whose level is NaN."""

    def __init__(self, features: Sequence[tuple[NumericFeature, int]]) -> None:
        indicators = [
            (index, input_index, level)
            for index, (feature, offset) in enumerate(features)
            for input_index, level in enumerate(
                feature.levels + (np.nan,) * feature.has_missing_indicator, offset + 1
            )
        ]
        table = np.array(indicators).reshape(-1, 3)
        self._features, self._inputs = table[:, :2].T.astype(np.intp)
        self._levels = table[:, 2:].astype(np.float32)

    def encode_numbers(
        self, numbers: NDArray[np.float32], block: slice, inputs: NDArray[np.float32]
    ) -> None:
        own = slice(*self._features.searchsorted([block.start, block.stop]))
        cells, levels = numbers[self._features[own] - block.start], self._levels[own]
        inputs[self._inputs[own]] = (cells == levels) | (np.isnan(cells) & np.isnan(levels))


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


class _CategoryEncoder:
    def __init__(self, feature: CategoricalFeature, offset: int) -> None:
        self._feature, self._matcher = feature, feature.get_matcher()
        self._inputs = slice(offset, offset + feature.width)
        self._first_indicator = offset + bool(feature.quantity)
        self._positions = feature.get_positions() if feature.lookup_size else None

    def encode_column(self, batch: Batch, inputs: NDArray[np.float32]) -> None:
        feature, output = self._feature, inputs[self._inputs]
        spellings, rows = batch.read_dictionary(feature.column, self._keeps_point)
        if feature.quantity:
            output[0] = self._encode_quantities(feature.quantity, spellings.to_pylist())[rows]
        encode_value_indexes(find_indexes(self._matcher, spellings).take(rows), feature, output)

    def encode_text(self, text: str, row: NDArray[np.float32]) -> None:
        feature, index = self._feature, self._matcher.find_index(text)
        if feature.quantity:
            (row[self._inputs.start],) = self._encode_quantities(feature.quantity, [text])
        if 0 <= index < len(feature.categories):
            row[self._first_indicator + index] = 1
        if self._positions is not None:
            row[self._inputs.stop - 1] = self._positions[index] * LOOKUP_INPUT_UNIT

    def _encode_quantities(self, quantity: NumericFeature, texts: list[str]) -> NDArray[np.float64]:
        codes = np.fromiter(map(self._matcher.parse_code, texts), np.float32)
        values = np.interp(codes, quantity.get_knots(), quantity.outputs)
        return np.where(np.isnan(values), 0, values)

    def _keeps_point(self, cell: str) -> bool:
        matcher = self._matcher
        is_hidden = self._feature.has_hidden_point_codes and matcher.find_index(cell) >= 0
        is_known = is_hidden or cell in matcher.indexes_by_text
        return is_known and not matcher.is_listed(cell.replace(".", ""))


def encode_value_indexes(
    indexes: NDArray[np.intp], feature: CategoricalFeature, output: NDArray[np.float32]
) -> None:
    """Set the indicators and the lookup input in `output`, which is [feature.width, row_count]."""
    category_count, output = len(feature.categories), output[bool(feature.quantity) :]
    known_rows = np.flatnonzero((indexes >= 0) & (indexes < category_count))
    output[indexes[known_rows], known_rows] = 1
    if feature.lookup_size:
        output[-1] = feature.get_positions()[indexes] * LOOKUP_INPUT_UNIT
