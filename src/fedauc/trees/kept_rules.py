"""Carries the rules of a warm start's parent over to the job's columns.

Invariant: a bin of an ordered column means the same in both jobs, because they share its edges.
Each bin of any other column is translated to the parent's bin of its values.

Each job shrinks the kept values, and its rounds renew those that its rows confirm. So any other
rule fades, until it is pruned. See journal/decisions/kept-rules.md.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.trees.columns import BIN_COUNT, CategoryColumn, Column, NumericColumn
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.nodes import Nodes, pack_masks, unpack_masks
from fedauc.trees.state import GrowerState, LevelEdges, compute_checksum

MAX_KEPT_RULE_COUNT = 24_576
SAMPLED_ROW_COUNT = 2048  # Per class.
VALUE_FACTOR = 0.9  # A half-life of 6.6 jobs.


class RuleMap(msgspec.Struct, frozen=True):
    """What a holder of the parent's ensemble needs to compute the kept rules."""

    is_kept: np.ndarray  # By rule of the parent.
    column_indexes: np.ndarray  # By column of the parent: its index in the job.
    source_bins: np.ndarray  # uint8 [the parent's column, the job's bin]: the parent's bin.
    value_factor: float

    def create_increment(self, parent: Ensemble) -> Ensemble:
        """Return the increment that turns the network alone into the kept rules' model."""
        nodes = parent.nodes.select_nodes(self.is_kept)
        is_translated = (self.source_bins != np.arange(BIN_COUNT)).any(axis=1)
        conditions = np.flatnonzero(is_translated[nodes.columns])
        source_bins = self.source_bins[nodes.columns[conditions]]
        masks = np.take_along_axis(unpack_masks(nodes.masks[conditions]), source_bins, axis=1)
        nodes.masks[conditions] = pack_masks(masks)
        nodes = Nodes(nodes.starts, self.column_indexes[nodes.columns], nodes.masks)
        values = parent.values[self.is_kept] * np.float32(self.value_factor)
        return Ensemble(parent.network_weight - 1, (), nodes, values)


def has_level_edges(parent: Ensemble, level_edges: LevelEdges) -> bool:
    """Without its edges, a counted column cannot be counted again. 0.6.0 did not store them."""
    checksums = {item.checksum for item in level_edges.values()}
    return all(compute_checksum(item) in checksums for item in parent.columns if _is_counted(item))


def map_rules(
    parent: Ensemble,
    parent_edges: LevelEdges,
    columns: Sequence[Column],
    grower: GrowerState,
    step_rows: Sequence[FloatArray],
) -> tuple[RuleMap, tuple[Column, ...]]:
    """Also return the parent's columns that `columns` lack. The map expects them to be appended.

    The job lacks a counted column if its counts did not confirm it, as when a member is absent.
    """
    checksums = {
        old.checksum: grower.level_edges[key].checksum for key, old in parent_edges.items()
    }
    splittable = np.flatnonzero(grower.is_splittable).tolist()
    indexes = {_identify_column(columns[index], {}): index for index in splittable}
    all_columns, column_indexes, source_bins = list(columns), [], []
    for column in parent.columns:
        index = indexes.get(_identify_column(column, checksums), len(all_columns))
        all_columns += [column] * (index == len(all_columns))
        column_indexes.append(index)
        source_bins.append(_find_source_bins(column, all_columns[index]))
    is_kept = np.ones(len(parent.values), np.bool_)
    if len(is_kept) > MAX_KEPT_RULE_COUNT:
        order = np.argsort(-_estimate_variances(parent, step_rows), kind="stable")
        is_kept[order[MAX_KEPT_RULE_COUNT:]] = False
    arrays = np.array(column_indexes, np.int16), np.array(source_bins, np.uint8)
    return RuleMap(is_kept, *arrays, VALUE_FACTOR), tuple(all_columns[len(columns) :])


def _estimate_variances(rules: Ensemble, class_rows: Sequence[FloatArray]) -> NDArray[np.float64]:
    """Return the variance that each rule adds to the scores, with equal weights of both classes.

    A rule that no sampled row matches counts half of a row, because members may hold its pattern.
    """
    from fedauc.trees import kernels

    shares = np.zeros(len(rules.values))
    for rows in class_rows:
        bins = rules.bin_table.compute_bins(rows[:: len(rows) // SAMPLED_ROW_COUNT + 1])
        matches = kernels.match_blocks(rules.nodes.condition_table, bins, np.arange(len(bins)))
        shares += (np.bitwise_count(matches).sum(axis=(0, 2)) + 0.5) / (len(bins) + 1) / 2
    return np.asarray(rules.values**2 * shares * (1 - shares))


def _is_counted(column: Column) -> bool:
    return isinstance(column, CategoryColumn) and column.is_ordered


def _identify_column(column: Column, checksums: dict[int, int]) -> object:
    """Return a key that is equal for corresponding columns. A feature has one unordered column."""
    if isinstance(column, NumericColumn):
        return column
    if column.is_ordered:
        return checksums.get(checksum := compute_checksum(column), checksum)
    return column.indicator_start, column.lookup_input


def _find_source_bins(source: Column, column: Column) -> NDArray[np.intp]:
    """Return the most common bin in `source` among the values of each bin of `column`."""
    if isinstance(source, NumericColumn) or isinstance(column, NumericColumn) or source.is_ordered:
        return np.arange(BIN_COUNT)
    pairs = BIN_COUNT * column.get_bins().astype(np.intp) + source.get_bins()
    return np.asarray(np.bincount(pairs, minlength=BIN_COUNT**2).reshape(BIN_COUNT, -1).argmax(1))
