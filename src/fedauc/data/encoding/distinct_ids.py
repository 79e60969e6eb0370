"""All rows with one ID count as one row, which is fraud if any of them is.

An ID's *key* is its hash as a number in [0, 1). A file's sketch holds the keys of all fraud rows,
and the lowest keys of the legitimate rows. A key is the same in every file, so the sketches of
several files are one uniform sample of their IDs (journal/decisions/distinct-rows.md).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MAX_SKETCH_SIZE = 1 << 16  # Legitimate keys per file. Beyond it, counts have an error of 0.4%.
MAX_MERGED_SIZE = 1 << 21  # Legitimate keys of all files that one count sorts.
_KEY_BIT_COUNT = 52  # A key plus 1 is exact in float64.
_MAX_STANDARD_ERRORS = 5

Keys = NDArray[np.float64]


class IdSketch(NamedTuple):
    """Each array is sorted and distinct."""

    fraud_keys: Keys
    legitimate_keys: Keys
    legitimate_count: int  # Of the file's distinct IDs.
    row_count: int  # With every copy.
    max_key: float = math.inf  # `trim_keys` has removed the legitimate keys above it.

    def trim_keys(self, total: int) -> "IdSketch":
        """Keep what a count needs while all files' `legitimate_count` sum to half of `total`."""
        max_key = 2 * MAX_MERGED_SIZE / max(total, 1)
        size = self.legitimate_keys.searchsorted(max_key, "right")
        if 3 * size >= 2 * len(self.legitimate_keys):  # A small gain is not worth storing again.
            return self
        return self._replace(legitimate_keys=self.legitimate_keys[:size].copy(), max_key=max_key)


def convert_to_keys(hashes: NDArray[np.uint64]) -> Keys:
    return np.asarray((hashes >> np.uint64(64 - _KEY_BIT_COUNT)) / 2**_KEY_BIT_COUNT)


def convert_to_hashes(keys: Keys) -> NDArray[np.uint64]:
    """The lowest bits of each result are 0."""
    return np.asarray(keys * 2.0**64, np.uint64)


class SketchBuilder:
    """Its memory is bounded by the fraud count, twice `MAX_SKETCH_SIZE` and one batch."""

    def __init__(self) -> None:
        self._fraud_parts: list[Keys] = [np.empty(0)]
        self._keys, self._copy_counts = np.empty(0), np.empty(0)  # Of the legitimate rows.
        self._threshold = 1.0  # The lowest key that was discarded.
        self._legitimate_row_count = 0

    def add_keys(self, keys: Keys, labels: NDArray[np.bool_]) -> None:
        self._fraud_parts.append(keys[labels])
        self._legitimate_row_count += len(keys) - len(self._fraud_parts[-1])
        added = keys[(keys < self._threshold) & ~labels]
        self._keys = np.concatenate([self._keys, added])
        self._copy_counts = np.concatenate([self._copy_counts, np.ones(len(added))])
        if len(self._keys) > 2 * MAX_SKETCH_SIZE:
            self._merge_keys()

    def build_sketch(self) -> IdSketch:
        self._merge_keys()
        # This estimate is exact for a file without copies. But it misses an ID that many rows
        # share unless that is in the sketch, so the density of the keys bounds it.
        count = self._legitimate_row_count * len(self._keys) / max(self._copy_counts.sum(), 1)
        error = _MAX_STANDARD_ERRORS * math.sqrt(len(self._keys))
        count = np.clip(count, *(len(self._keys) + np.array([-error, error])) / self._threshold)
        fraud_keys = np.concatenate(self._fraud_parts)
        row_count = len(fraud_keys) + self._legitimate_row_count
        return IdSketch(np.unique(fraud_keys), self._keys, round(count), row_count)

    def _merge_keys(self) -> None:
        keys, indexes = np.unique(self._keys, return_inverse=True)
        if len(keys) > MAX_SKETCH_SIZE:
            self._threshold = keys[MAX_SKETCH_SIZE]
        self._copy_counts = np.bincount(indexes, self._copy_counts)[:MAX_SKETCH_SIZE].astype(float)
        self._keys = keys[:MAX_SKETCH_SIZE].copy()


def merge_fraud_keys(sketches: Sequence[IdSketch]) -> Keys:
    return np.unique(np.concatenate([sketch.fraud_keys for sketch in sketches]))


def compute_max_key(sketches: Sequence[IdSketch]) -> float:
    """Return the highest key that a count uses, unless a sketch is trimmed below it."""
    max_keys = [
        sketch.legitimate_keys[-1]
        for sketch in sketches
        if len(sketch.legitimate_keys) == MAX_SKETCH_SIZE
    ]
    total = sum(sketch.legitimate_count for sketch in sketches)
    return float(min([MAX_MERGED_SIZE / max(total, 1), *max_keys]))


def count_distinct_ids(sketches: Sequence[IdSketch]) -> tuple[int, int]:
    """Return the counts of fraud and legitimate IDs.

    Both are exact if no ID repeats, or if the files are within the two size limits.
    """
    total = sum(sketch.legitimate_count for sketch in sketches)
    max_key = min(compute_max_key(sketches), *(sketch.max_key for sketch in sketches))
    parts = (sketch.legitimate_keys for sketch in sketches)
    keys = np.concatenate([part[: part.searchsorted(max_key, "right")] for part in parts])
    fraud_keys = merge_fraud_keys(sketches)
    distinct_count = len(np.union1d(keys, fraud_keys)) - len(fraud_keys)
    return len(fraud_keys), round(total * distinct_count / max(len(keys), 1))
