"""The columns that rules test.

Invariant: a column maps an encoded row to one of 256 bins by comparisons and table lookups alone,
so every party and the ONNX graph compute the same bin.
"""

from collections.abc import Sequence
from itertools import accumulate

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT, FeatureSpec, NumericFeature

BIN_COUNT, MISSING_BIN = 256, 255
NO_INPUT = -1
FOLD_COUNT = 3

Bins = NDArray[np.uint8]  # [row_count, column_count]


class FeatureInputs(msgspec.Struct, frozen=True, omit_defaults=True):
    """The indexes of one feature's inputs. Its indicators are categories or numeric levels."""

    value_input: int = NO_INPUT
    missing_input: int = NO_INPUT
    indicator_start: int = 0
    indicator_count: int = 0
    lookup_input: int = NO_INPUT
    lookup_size: int = 0


class NumericColumn(msgspec.Struct, frozen=True, tag="numeric", forbid_unknown_fields=True):
    """The bin is the count of `edges` below the value, or `MISSING_BIN`."""

    input_index: int
    missing_input: int
    edges: bytes  # Ascending float32.

    def __post_init__(self) -> None:
        edges = self.get_edges()
        if len(edges) >= MISSING_BIN or not np.isfinite(edges).all() or (np.diff(edges) <= 0).any():
            raise ValueError(f"edges must be fewer than {MISSING_BIN} finite, ascending numbers")
        if self.input_index < 0 or self.missing_input < NO_INPUT:
            raise ValueError("input_index must be at least 0, and missing_input at least -1")

    @property
    def is_ordered(self) -> bool:
        return True

    @property
    def min_input_width(self) -> int:
        return 1 + max(self.input_index, self.missing_input)

    def get_edges(self) -> FloatArray:
        return np.frombuffer(self.edges, np.float32)

    def get_last_bin(self) -> int:
        """Return the highest bin other than `MISSING_BIN`."""
        return len(self.get_edges())


class CategoryColumn(msgspec.Struct, frozen=True, tag="category", forbid_unknown_fields=True):
    """The bin is `bins[code]`. See `compute_codes`."""

    indicator_start: int
    indicator_count: int
    lookup_input: int
    lookup_size: int
    bins: bytes  # uint8 by code.
    is_ordered: bool  # If True, conditions are intervals of bins.
    # If not empty, uint8 [FOLD_COUNT, code_count]. It replaces `bins` for rows that enter sums.
    fold_bins: bytes = b""

    def __post_init__(self) -> None:
        has_lookup = self.lookup_input != NO_INPUT
        indexes = self.indicator_start, self.indicator_count, self.lookup_input + 1
        if min(*indexes, self.lookup_size) < 0 or has_lookup != bool(self.lookup_size):
            raise ValueError("a category column's input indexes and sizes are invalid")
        if len(self.bins) != count_codes(self):
            raise ValueError(f"bins has {len(self.bins)} entries; expected {count_codes(self)}")
        if len(self.fold_bins) not in (0, FOLD_COUNT * len(self.bins)):
            raise ValueError(f"fold_bins must be empty, or {FOLD_COUNT} times as long as bins")

    @property
    def min_input_width(self) -> int:
        return max(self.indicator_start + self.indicator_count, self.lookup_input + 1)

    def get_bins(self) -> NDArray[np.uint8]:
        return np.frombuffer(self.bins, np.uint8)

    def get_last_bin(self) -> int:
        return int(self.get_bins().max())


Column = NumericColumn | CategoryColumn


def count_codes(inputs: FeatureInputs | CategoryColumn) -> int:
    return inputs.indicator_count + max(inputs.lookup_size, 1)


def compute_positions(inputs: FeatureInputs | CategoryColumn, rows: FloatArray) -> NDArray[np.intp]:
    """Return each row's lookup position, which is 0 without a lookup input."""
    if not inputs.lookup_size:
        return np.zeros(len(rows), np.intp)
    values = rows[:, inputs.lookup_input].clip(0, (inputs.lookup_size - 1) * LOOKUP_INPUT_UNIT)
    return np.asarray(values / LOOKUP_INPUT_UNIT).astype(np.intp)


def compute_codes(inputs: FeatureInputs | CategoryColumn, rows: FloatArray) -> NDArray[np.intp]:
    """Return the index of each row's set indicator, or else `indicator_count` plus its position."""
    codes = compute_positions(inputs, rows) + inputs.indicator_count
    if inputs.indicator_count:
        indicators = rows[:, inputs.indicator_start :][:, : inputs.indicator_count]
        indexes = indicators.argmax(axis=1)
        np.copyto(codes, indexes, where=indicators[np.arange(len(rows)), indexes] > 0.5)
    return codes


def compute_folds(rows: FloatArray) -> NDArray[np.uint8]:
    """A hash of the inputs, so copies of a row share a fold, also across members and restarts."""
    factors = np.random.PCG64(0).random_raw(rows.shape[1]) | np.uint64(1)
    hashes = np.einsum("ij,j->i", rows.view(np.uint32), factors)
    return np.asarray((hashes >> np.uint64(32)) % np.uint64(FOLD_COUNT), np.uint8)


def list_feature_inputs(spec: FeatureSpec) -> tuple[FeatureInputs, ...]:
    """Omit the optional columns, whose absence would identify a member and so its label mix."""
    features = []
    ends = accumulate(feature.width for feature in spec.features)
    for feature, end in zip(spec.features, ends, strict=True):
        start = end - feature.width
        if isinstance(feature, NumericFeature):
            missing_input = end - 1 if feature.has_missing_indicator else NO_INPUT
            inputs = FeatureInputs(start, missing_input, start + 1, len(feature.levels))
        else:
            inputs = FeatureInputs(
                value_input=start if feature.quantity else NO_INPUT,
                indicator_start=start + bool(feature.quantity),
                indicator_count=len(feature.categories),
                lookup_input=end - 1 if feature.lookup_size else NO_INPUT,
                lookup_size=feature.lookup_size,
            )
        if feature.column not in spec.optional_columns:
            features.append(inputs)
    return tuple(features)


def list_plain_inputs(
    input_width: int, lookup_inputs: Sequence[tuple[int, int]] = ()
) -> tuple[FeatureInputs, ...]:
    """Describe rows without a spec: each input is a feature."""
    sizes = dict(lookup_inputs)
    return tuple(
        FeatureInputs(lookup_input=index, lookup_size=sizes[index])
        if index in sizes
        else FeatureInputs(index)
        for index in range(input_width)
    )
