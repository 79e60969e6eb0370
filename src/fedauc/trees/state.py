"""The leader's state between two boosting rounds.

Invariant: with the committed request, it determines the stage's continuation on any replica.
"""

import zlib
from collections.abc import Sequence
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.trees.columns import CategoryColumn, Column, FeatureInputs
from fedauc.trees.encoding import decode_value, encode_value
from fedauc.trees.nodes import MASK_BYTES, MAX_DEPTH, NO_COLUMN, Nodes

FORMAT_VERSION = 2
MIN_LARGE_VOCABULARY_BINS = 32


class Candidates(msgspec.Struct, frozen=True):
    """Nodes that may become probes or rules. Every array's first index is the node."""

    columns: np.ndarray  # See `Nodes.from_padded`.
    masks: np.ndarray
    column_gains: np.ndarray  # float16 [node_count, column_count]: the last measured split gains.
    priorities: np.ndarray
    shares: np.ndarray  # Estimates of the nodes' shares of all coefficients.
    proposed_values: np.ndarray

    def __len__(self) -> int:
        return len(self.columns)

    @classmethod
    def create_roots(cls, node_count: int, column_count: int) -> Self:
        return cls(
            np.full((node_count, MAX_DEPTH), NO_COLUMN, np.int16),
            np.full((node_count, MAX_DEPTH, MASK_BYTES), 255, np.uint8),
            np.zeros((node_count, column_count), np.float16),
            np.zeros(node_count, np.float32),
            np.ones(node_count, np.float32),
            np.zeros(node_count, np.float16),
        )

    def select_nodes(self, indexes: NDArray[np.integer] | NDArray[np.bool_]) -> Self:
        """Return a copy."""
        return type(self)(*(array[indexes] for array in msgspec.structs.astuple(self)))

    def add_conditions(self, columns: NDArray[np.integer], masks: NDArray[np.uint8]) -> None:
        """Give each node one condition. Each must have an unused one, or one on that column."""
        depths = ((self.columns == columns[:, None]) | (self.columns == NO_COLUMN)).argmax(axis=1)
        indexes = np.arange(len(self))
        self.columns[indexes, depths] = columns
        self.masks[indexes, depths] &= masks

    def create_nodes(self) -> Nodes:
        return Nodes.from_padded(self.columns, self.masks)


def join_candidates(parts: Sequence[Candidates]) -> Candidates:
    arrays = zip(*map(msgspec.structs.astuple, parts), strict=True)
    return Candidates(*(np.concatenate(array) for array in arrays))


class Counts(msgspec.Struct):
    """The rounds that count large vocabularies. See `statistics.py`."""

    features: list[FeatureInputs]
    first_column: int  # The features' digit columns start at this index.
    sums: list[np.ndarray] = []  # By finished fold: float32 [2, cell_count], or empty if skipped.
    noise_variances: tuple[float, float] = 0.0, 0.0  # By class, of a cell's total over the folds.
    has_lookup_weights: bool = True  # See `FeatureSpec`.
    cell_counts: list[int] = []  # By feature. See `count_tables.py`.


class ColumnEdges(msgspec.Struct, frozen=True):
    """The edges of a counted column. A chain of warm starts keeps those of its first job."""

    edges: list[float]  # Logarithms of a frequency or of a fraud rate.
    checksum: int  # Of the newest column with these edges.


LevelEdges = dict[str, ColumnEdges]  # By the feature's inputs and the statistic's name.


def compute_checksum(column: Column) -> int:
    """A finished ensemble's column has the same checksum, although it lacks `fold_bins`."""
    assert isinstance(column, CategoryColumn)
    return zlib.crc32(column.bins, column.min_input_width)


class GrowerState(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    seed: int
    round_index: int = 0
    last_bins: np.ndarray  # This array and the next six are by column.
    has_missing: np.ndarray
    is_ordered: np.ndarray
    is_splittable: np.ndarray
    feature_keys: np.ndarray  # Equal for the columns of one feature.
    is_biased: np.ndarray  # See `missing_rows.py`.
    column_totals: np.ndarray  # The gains of all splits so far.
    leaves: Candidates  # The children of the last round's splits. They have no values yet.
    queue: Candidates
    counts: Counts | None = None
    level_edges: LevelEdges = {}
    network_weight: float = 1.0
    step_factor: float = 1.0  # See `leaf_values.py`.
    gains: list[float] = []  # By round: see `grower.py`.
    # bool [column_count, 2, BIN_COUNT]: the sums lack the bin's rows of that class.
    distorted_bins: np.ndarray

    @property
    def has_many_values(self) -> NDArray[np.bool_]:
        """By column: whether its bins are the single values of a large vocabulary."""
        is_large = self.last_bins > MIN_LARGE_VOCABULARY_BINS
        return np.asarray(is_large & self.is_splittable & ~self.is_ordered)

    @property
    def column_weights(self) -> NDArray[np.float64]:
        """By column: how much of the search its earlier gains deserve."""
        return np.asarray(np.sqrt(self.column_totals / self.column_totals.mean()) + 0.2)

    def create_generator(self, purpose: int) -> np.random.Generator:
        return np.random.default_rng([self.seed, self.round_index, purpose])

    def list_probes(self, queue_indexes: NDArray[np.integer]) -> Candidates:
        root = Candidates.create_roots(1, len(self.last_bins))
        return join_candidates([root, self.queue.select_nodes(queue_indexes)])


def encode_state(state: GrowerState) -> bytes:
    return encode_value(state)


def decode_state(data: bytes) -> GrowerState:
    state = decode_value(data, GrowerState)
    if state.format_version != FORMAT_VERSION:
        raise ValueError(
            f"the grower state's format is {state.format_version}; expected {FORMAT_VERSION}"
        )
    return state
