"""Distributions and column types that the window presets share."""

from functools import cache
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

Array = NDArray[Any]
Columns = dict[str, pa.Array]


def sample_zipf(
    generator: np.random.Generator, value_count: int | Array, size: int | tuple[int, int]
) -> Array:
    """Return indexes below `value_count` with probability close to 1 / (index + 1)."""
    return ((value_count + 1.0) ** generator.random(size)).astype(np.int64) - 1


def normalize_weights(weights: ArrayLike) -> Array:
    values = np.asarray(weights, float)
    return np.asarray(values / values.sum(axis=-1, keepdims=True))


@cache
def build_vocabulary(prefix: str, value_count: int) -> pa.Array:
    return pa.array([f"{prefix}{index:0{len(str(value_count))}d}" for index in range(value_count)])


def encode_text(
    vocabulary: pa.Array | tuple[str, ...], indexes: Array, is_missing: Array | None = None
) -> pa.Array:
    if isinstance(vocabulary, tuple):
        vocabulary = pa.array(vocabulary)
    return vocabulary.take(pa.array(indexes.astype(np.int32), mask=is_missing))


def encode_number(values: Array, is_missing: Array | None = None, decimals: int = 0) -> pa.Array:
    return pa.array(
        np.round(np.asarray(values, np.float64), decimals).astype(np.float32), mask=is_missing
    )
