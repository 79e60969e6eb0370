"""The versioned score pool. docs/reference/formats-training.md has its rule and format.

Each version adds one immutable segment. The pool is a pure function of its segments and the
version, so a restored pool equals a running one; histograms are only a cache.

A score is comparable only with scores of the same model. Each version therefore has a `frame`:
the mean and standard deviation of its scores on unlabelled probe rows, which no member can
influence directly. Scores move between versions by the affine map between their frames.
"""

import struct
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.algorithms.scores import (
    CODES_PER_POINT,
    GRID,
    MAX_SCORE_CODE,
    compute_histograms,
)

FORMAT_VERSION, UNCOMPRESSED_FORMAT_VERSION = 2, 1
SEGMENT_DECAY = 0.4  # The weight of a segment relative to the next version's segment.
GROUP_DTYPE = np.dtype(
    [
        ("scoring_version", "<i8"),
        ("member_index", "<u4"),
        ("weight", "<f4"),
        ("score_count", "<u2"),
        ("class_index", "<u2"),
    ]
)
FRAME_DTYPE = np.dtype([("mean", "<f8"), ("deviation", "<f8")])  # Of one version.
_HEADER = struct.Struct("<II")  # Format version, group count.


@dataclass
class Segment:
    """Score codes in consecutive groups, each from one class of one update."""

    groups: NDArray[np.void]
    codes: NDArray[np.int16]
    cached_weights: bytes = b""
    cached_histograms: NDArray[np.float64] = field(default_factory=lambda: np.empty(0))

    def encode_entries(self) -> bytes:
        """A group's codes are sorted, so their differences compress to 2 or 3 bits each."""
        header = _HEADER.pack(FORMAT_VERSION, len(self.groups))
        differences = np.diff(self.codes, prepend=np.int16(0)).astype("<i2")
        planes = differences.view(np.uint8).reshape(-1, 2).T.tobytes()
        return b"".join([header, self.groups.tobytes(), zstandard.compress(planes, level=1)])


def decode_segment(data: bytes) -> Segment:
    format_version, group_count = _HEADER.unpack_from(data)
    if format_version not in (FORMAT_VERSION, UNCOMPRESSED_FORMAT_VERSION):
        raise ValueError(f"the pool segment format is {format_version}, not {FORMAT_VERSION}")
    groups = np.frombuffer(data, GROUP_DTYPE, group_count, _HEADER.size)
    code_data = data[_HEADER.size + groups.nbytes :]
    if format_version == UNCOMPRESSED_FORMAT_VERSION:
        return Segment(groups, np.frombuffer(code_data, np.int16))
    low, high = np.frombuffer(zstandard.decompress(code_data), np.uint8).reshape(2, -1)
    return Segment(groups, np.cumsum(high.astype(np.int16) << 8 | low, dtype=np.int16))


class ScorePool:
    def __init__(self, capacity: int, max_score_age: int, segments: Mapping[int, bytes]) -> None:
        self._capacity = capacity
        self._max_score_age = max_score_age
        self.segments = {key: decode_segment(segments[key]) for key in sorted(segments)}
        self._live_counts: dict[int, NDArray[np.int64]] = {}  # By segment, then by group.
        self.size = 0
        self.mean_age = 0.0

    def add_segment(self, version: int, segment: Segment) -> None:
        self.segments[version] = segment
        self.evict_entries(version)

    def evict_entries(self, version: int) -> None:
        """Remove the entries that are expired or past capacity at `version`, and count the rest."""
        self._live_counts, self.size, age_sum = {}, 0, 0
        for key, older in reversed(self.segments.items()):
            ages = version - older.groups["scoring_version"]
            counts = older.groups["score_count"] * (ages <= self._max_score_age).astype(np.int64)
            if self.size + counts.sum() > self._capacity:
                remaining = self._capacity - self.size - (np.cumsum(counts) - counts)
                counts = np.clip(remaining, 0, counts)
            if entry_count := int(counts.sum()):
                self._live_counts[key] = counts
                self.size += entry_count
                age_sum += int(counts @ ages)
        self.segments = {key: self.segments[key] for key in reversed(self._live_counts)}
        self.mean_age = age_sum / max(self.size, 1)

    def get_versions(self) -> list[int]:
        return list(self.segments)

    def compute_histograms(
        self, version: int, frames: NDArray[np.void], is_excluded: NDArray[np.bool_]
    ) -> NDArray[np.float64]:
        """Return both classes' unnormalized histograms in the frame of `version`.

        `frames[age]` is the frame of `version - age`; `is_excluded` is by member index.
        """
        histograms, positions = [], []
        for key, segment in self.segments.items():
            age = version - key + 1  # A segment's scores are those of its parent version.
            decay = SEGMENT_DECAY ** (age - 1)
            if decay < 1e-3:  # Below the sampling noise of the newest segment.
                continue
            groups = segment.groups
            is_used = (self._live_counts[key] > 0) & ~is_excluded[groups["member_index"]]
            weights = groups["weight"] * is_used
            if weights.tobytes() != segment.cached_weights:
                segment.cached_histograms = bin_segment(segment, weights)
                segment.cached_weights = weights.tobytes()
            occupied = np.flatnonzero(segment.cached_histograms.any(axis=0))
            histograms.append(decay * segment.cached_histograms[:, occupied])
            scale, shift = compute_affine_map(frames[age], frames[0])
            positions.append(scale * GRID[occupied] + shift)
        if not histograms:
            return np.zeros((2, len(GRID)))
        masses = np.hstack(histograms)
        class_indexes, indexes = np.nonzero(masses)
        return compute_histograms(
            np.concatenate(positions)[indexes], masses[class_indexes, indexes], class_indexes
        )


def compute_affine_map(
    source_frames: NDArray[np.void], target_frame: NDArray[np.void]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the scale and the shift that move a score from a source to the target frame."""
    scales = target_frame["deviation"] / source_frames["deviation"]
    return scales, target_frame["mean"] - scales * source_frames["mean"]


def bin_segment(segment: Segment, weights: NDArray[np.float32]) -> NDArray[np.float64]:
    """Return [2, len(GRID)]. `weights` has one row per group."""
    counts = segment.groups["score_count"]
    # Counting codes first leaves one small product to divide each weight between grid points.
    code_count = len(GRID) * CODES_PER_POINT
    indexes = (segment.groups["class_index"].astype(np.intp) * code_count + MAX_SCORE_CODE).repeat(
        counts
    )
    indexes += segment.codes
    masses = np.bincount(
        indexes, np.divide(weights, counts, dtype=np.float64).repeat(counts), 2 * code_count
    )
    fractions = np.arange(CODES_PER_POINT) / CODES_PER_POINT
    masses = masses.reshape(2, len(GRID), CODES_PER_POINT)
    histograms: NDArray[np.float64] = masses @ (1 - fractions)
    histograms[:, 1:] += masses[:, :-1] @ fractions
    return histograms
