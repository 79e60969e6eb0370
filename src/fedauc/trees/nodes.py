"""Conjunctions of conditions on bins.

Invariant: a node has at most `MAX_DEPTH` conditions, each on another column.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedauc.trees.columns import BIN_COUNT, Bins
from fedauc.trees.conditions import ConditionTable, create_condition_table

MAX_DEPTH = 8
MASK_BYTES = BIN_COUNT // 8
NO_COLUMN = -1


class MatchTable(NamedTuple):
    """Bit `n` of `words[block, index, bin]` says whether node `256 * block + n` admits that bin."""

    columns: NDArray[np.uint32]  # By `index`: the columns that any node tests.
    words: NDArray[np.uint64]  # [block_count, len(columns), BIN_COUNT, 4]


class CompactTable(NamedTuple):
    """A `MatchTable` with blocks of 512 nodes, in which adjacent bins share equal bitsets.

    It is about 20 times smaller, and so stays in the processor's first caches.
    """

    columns: NDArray[np.uint32]
    indexes: NDArray[np.uint32]  # [block_count, len(columns), BIN_COUNT]: into `words`.
    words: NDArray[np.uint64]  # [bitset_count, 8]

    @property
    def padded_count(self) -> int:
        return len(self.indexes) * 64 * int(self.words.shape[1])

    def pad_values(self, values: NDArray[np.floating]) -> NDArray[np.float64]:
        """Return one value for each node of each block."""
        padded = np.zeros(self.padded_count)
        padded[: len(values)] = values
        return padded


@dataclass(frozen=True, eq=False)
class Nodes:
    """Node `n` has the conditions from `starts[n]` to `starts[n + 1]`, the oldest first."""

    starts: NDArray[np.int32]
    columns: NDArray[np.int16]
    masks: NDArray[np.uint8]  # [condition_count, MASK_BYTES]: one bit per bin, little-endian.

    def __len__(self) -> int:
        return len(self.starts) - 1

    @classmethod
    def from_depths(
        cls, depths: NDArray[np.integer], columns: NDArray[np.integer], masks: NDArray[np.uint8]
    ) -> Self:
        starts = np.append(0, depths.cumsum(dtype=np.int64)).astype(np.int32)
        return cls(starts, columns.astype(np.int16), masks.reshape(-1, MASK_BYTES).copy())

    @classmethod
    def from_padded(cls, columns: NDArray[np.int16], masks: NDArray[np.uint8]) -> Self:
        """`columns` is [node_count, MAX_DEPTH], and has `NO_COLUMN` for an unused condition."""
        is_used = columns != NO_COLUMN
        return cls.from_depths(is_used.sum(axis=1), columns[is_used], masks[is_used])

    def get_depths(self) -> NDArray[np.int32]:
        return np.diff(self.starts)

    def pad_conditions(self) -> tuple[NDArray[np.int16], NDArray[np.uint8]]:
        """Return the arguments of `from_padded`. An unused condition admits every bin."""
        is_used = np.arange(MAX_DEPTH) < self.get_depths()[:, None]
        columns = np.full(is_used.shape, NO_COLUMN, np.int16)
        masks = np.full((*is_used.shape, MASK_BYTES), 255, np.uint8)
        columns[is_used], masks[is_used] = self.columns, self.masks
        return columns, masks

    def select_nodes(self, indexes: NDArray[np.integer] | NDArray[np.bool_]) -> Self:
        starts, depths = self.starts[:-1][indexes], self.get_depths()[indexes]
        conditions = np.arange(depths.sum()) + (starts + depths - depths.cumsum()).repeat(depths)
        return self.from_depths(depths, self.columns[conditions], self.masks[conditions])

    def unpack_masks(self) -> NDArray[np.bool_]:
        return unpack_masks(self.masks)

    def check_columns(self, column_count: int) -> None:
        """The compiled loops check no index."""
        if self._min_column_count > column_count:
            raise ValueError(f"a node tests column {self.columns.max()} of {column_count} columns")

    @cached_property
    def _min_column_count(self) -> int:
        return 1 + int(self.columns.max(initial=NO_COLUMN))

    def match_rows(self, bins: Bins) -> NDArray[np.bool_]:
        """Return [row_count, node_count]. It needs no compiled code, and suits few rows."""
        values = bins[:, self.columns]
        misses = ~self.masks[np.arange(len(self.columns)), values >> 3] >> (values & 7) & 1
        miss_counts = np.zeros((len(bins), len(self.columns) + 1), np.uint8)
        np.cumsum(misses, axis=1, dtype=np.uint8, out=miss_counts[:, 1:])
        return np.asarray(np.diff(miss_counts[:, self.starts], axis=1) == 0)

    @cached_property
    def condition_table(self) -> ConditionTable:
        return create_condition_table(self.starts, self.columns, self.masks)

    @cached_property
    def match_table(self) -> MatchTable:
        columns, indexes = np.unique(self.columns, return_inverse=True)
        words = self._compute_words(self.starts, indexes, len(columns), word_count=4)
        return MatchTable(columns.astype(np.uint32), words)

    @cached_property
    def compact_table(self) -> CompactTable:
        from fedauc.trees.intrinsics import BLOCK_SIZE, WORD_COUNT

        columns, column_indexes = np.unique(self.columns, return_inverse=True)
        first_nodes = range(0, len(self), BLOCK_SIZE)
        is_new = np.ones((len(first_nodes), len(columns), BIN_COUNT), np.bool_)
        bitsets = [np.empty((0, WORD_COUNT), np.uint64)]
        for first, flags in zip(first_nodes, is_new, strict=True):
            starts = self.starts[first:][: BLOCK_SIZE + 1]
            (words,) = self._compute_words(starts, column_indexes, len(columns), WORD_COUNT)
            flags[:, 1:] = (words[:, 1:] != words[:, :-1]).view(np.uint64)[..., 0]
            bitsets.append(words[flags])
        indexes = is_new.cumsum(dtype=np.uint32).reshape(is_new.shape) - np.uint32(1)
        return CompactTable(columns.astype(np.uint32), indexes, np.concatenate(bitsets))

    def _compute_words(
        self,
        starts: NDArray[np.int32],
        column_indexes: NDArray[np.intp],
        column_count: int,
        word_count: int,
    ) -> NDArray[np.uint64]:
        from fedauc.trees import kernels

        block_count = math.ceil((len(starts) - 1) / (64 * word_count))
        words = np.full((block_count, column_count, BIN_COUNT, word_count), 2**64 - 1, np.uint64)
        kernels.clear_excluded_bins(words, starts, column_indexes, self.masks)
        return words

    def encode_arrays(self) -> tuple[bytes, bytes, bytes]:
        """A mask is stored as the bins at which it changes, which compresses intervals well."""
        changes = np.diff(self.unpack_masks(), axis=1, prepend=False)
        depths = self.get_depths().astype(np.uint8)
        return depths.tobytes(), self.columns.tobytes(), pack_masks(changes).tobytes()


def decode_nodes(arrays: tuple[bytes, bytes, bytes]) -> Nodes:
    """Invert `Nodes.encode_arrays`, or raise `ValueError`."""
    depths, columns = np.frombuffer(arrays[0], np.uint8), np.frombuffer(arrays[1], np.int16)
    if depths.sum() != len(columns) or len(arrays[2]) != MASK_BYTES * len(columns):
        raise ValueError("the nodes' depths, columns and masks have inconsistent lengths")
    if (depths > MAX_DEPTH).any() or (columns < 0).any():
        raise ValueError(f"a node has a negative column index, or over {MAX_DEPTH} conditions")
    changes = unpack_masks(np.frombuffer(arrays[2], np.uint8).reshape(-1, MASK_BYTES))
    return Nodes.from_depths(depths, columns, pack_masks(np.logical_xor.accumulate(changes, 1)))


def join_nodes(parts: Sequence[Nodes]) -> Nodes:
    parts = [NO_NODES, *parts]
    return Nodes.from_depths(
        np.concatenate([part.get_depths() for part in parts]),
        np.concatenate([part.columns for part in parts]),
        np.concatenate([part.masks for part in parts]),
    )


def pack_masks(masks: NDArray[np.bool_]) -> NDArray[np.uint8]:
    return np.packbits(masks, axis=-1, bitorder="little")


def unpack_masks(masks: NDArray[np.uint8]) -> NDArray[np.bool_]:
    return np.unpackbits(masks, axis=-1, bitorder="little").view(np.bool_)


NO_NODES = Nodes.from_depths(np.empty(0, np.int32), np.empty(0, np.int16), np.empty(0, np.uint8))
