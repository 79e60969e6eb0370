"""What the leader asks of every member in one boosting round.

Invariant: the request alone fixes the meaning of each coordinate of the answer, which is a sum
over rows. A row adds its coefficient `phi`, times a node's scale, to

- coordinate `n` of each *leaf* `n` that it matches, and
- one cell of each *segment* of each *probe* that it matches. A segment is a histogram of a column.
"""

from functools import cached_property, lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.trees.columns import BIN_COUNT, MISSING_BIN
from fedauc.trees.encoding import decode_value, encode_value
from fedauc.trees.nodes import Nodes, decode_nodes, join_nodes


class Segments(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Arrays by segment. The bins from `lows` to `highs` are divided evenly among the cells."""

    columns: np.ndarray  # int16
    lows: np.ndarray  # uint8
    highs: np.ndarray  # uint8
    cell_counts: np.ndarray  # uint8, without the cell of the missing bin.
    has_missing: np.ndarray  # bool: whether a last cell holds `MISSING_BIN`.


class RoundRequest(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    round_index: int  # Within the stage.
    half_tables: np.ndarray  # float16 [2, len(GRID)]: `phi` by class and score.
    # A row whose `phi` is below its class's floor is sampled, and then has the floor as its `phi`.
    floors: tuple[float, float]
    dispersion: float  # The variance of a sum's class difference, over the classes' mean.
    norm_limit: float  # Of a row's vector for a `phi` of 1.
    leaf_arrays: tuple[bytes, bytes, bytes]
    proposed_values: np.ndarray  # float16 by leaf.
    probe_arrays: tuple[bytes, bytes, bytes]  # The first probe is the root.
    queue_indexes: np.ndarray  # uint16 by probe after the root; only the leader reads them.
    segment_counts: np.ndarray  # uint16 by probe.
    scales: np.ndarray  # float16 by leaf, then by probe. They raise small nodes above the noise.
    segments: Segments
    fold_index: int | None = None  # If given, the sample is this fold. See `statistics.py`.

    @property
    def leaf_count(self) -> int:
        return len(self.proposed_values)

    @cached_property
    def tables(self) -> NDArray[np.float32]:
        return self.half_tables.astype(np.float32)

    @cached_property
    def leaves(self) -> Nodes:
        return decode_nodes(self.leaf_arrays)

    @cached_property
    def probes(self) -> Nodes:
        return decode_nodes(self.probe_arrays)

    @cached_property
    def nodes(self) -> Nodes:
        return join_nodes([self.leaves, self.probes])

    @cached_property
    def segment_starts(self) -> NDArray[np.uint32]:
        """The index of each probe's first segment, and the segment count."""
        return np.append(0, self.segment_counts.cumsum()).astype(np.uint32)

    @cached_property
    def cell_starts(self) -> NDArray[np.uint32]:
        """The coordinate of each segment's first cell, and `length`."""
        sizes = self.segments.cell_counts.astype(np.int64) + self.segments.has_missing
        return np.append(self.leaf_count, sizes).cumsum().astype(np.uint32)

    @cached_property
    def cell_maps(self) -> NDArray[np.uint8]:
        """[segment_count, BIN_COUNT]: each bin's cell. The edges shift from round to round."""
        segments = self.segments
        lows, counts = segments.lows[:, None], segments.cell_counts[:, None]
        widths = segments.highs[:, None] - lows
        # Integers, so that every machine computes the same cells. The multiplier scatters shifts.
        shifts = (np.arange(len(lows), dtype=np.uint16) + self.round_index % 256) * 157 % 256
        steps = (counts - 1).astype(np.uint16) * 256 // widths.clip(1)
        offsets = np.minimum(np.maximum(np.arange(BIN_COUNT, dtype=np.uint8), lows) - lows, widths)
        cell_maps = ((offsets * steps + shifts[:, None]) >> 8).astype(np.uint8)
        cell_maps[:, MISSING_BIN] = segments.cell_counts - 1 + segments.has_missing
        return np.asarray(cell_maps)

    @cached_property
    def has_bins(self) -> NDArray[np.bool_]:
        """[segment_count, BIN_COUNT]: whether a row in the segment's probe can have the bin."""
        bins, segments = np.arange(BIN_COUNT), self.segments
        has_bins = (segments.lows[:, None] <= bins) & (bins <= segments.highs[:, None])
        has_bins[:, MISSING_BIN] = segments.has_missing
        return np.asarray(has_bins)

    @cached_property
    def length(self) -> int:
        return int(self.cell_starts[-1])

    @cached_property
    def max_row_norms(self) -> tuple[float, float]:
        """By class: the largest Euclidean norm of one row's term in a sum."""
        fraud, legitimate = self.norm_limit * np.maximum(self.tables.max(axis=1), self.floors)
        return float(fraud), float(legitimate)

    @cached_property
    def kernel_arguments(self) -> tuple[object, ...]:
        """The arguments of `kernels.add_row_terms` that all members and classes share."""
        scales = self.scales.astype(np.float32)
        coordinate_counts = np.append(np.ones(self.leaf_count, np.uint16), self.segment_counts)
        return (
            self.nodes.condition_table,
            coordinate_counts * scales**2,
            scales,
            self.segment_starts,
            self.segments.columns.astype(np.uint32),
            self.cell_starts,
            self.cell_maps,
        )

    @cached_property
    def column_count(self) -> int:
        return 1 + int(np.append(self.segments.columns, self.nodes.columns).max())


def encode_request(request: RoundRequest) -> bytes:
    return encode_value(request)


@lru_cache(maxsize=2)  # The members of one process share the request's derived arrays.
def decode_request(data: bytes) -> RoundRequest:
    return decode_value(data, RoundRequest)
