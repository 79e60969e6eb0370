"""The training kernels agree with `Nodes.match_rows`, for every kind of mask and of row count."""

import numpy as np
import pytest

from fedauc.trees import kernels
from fedauc.trees.columns import BIN_COUNT
from fedauc.trees.nodes import Nodes, pack_masks


def draw_nodes(generator, column_count):
    """The masks are empty, full, intervals that may wrap around, or sets. Some repeat."""
    starts, lengths = generator.integers(BIN_COUNT, size=(2, 40, 1))
    intervals = (np.arange(BIN_COUNT) - starts) % BIN_COUNT < lengths
    sets = generator.random((40, BIN_COUNT)) < np.linspace(0, 1, 40)[:, None]
    depths = generator.integers(min(column_count, 4) + 1, size=200)
    columns = np.concatenate([generator.permutation(column_count)[:depth] for depth in depths])
    masks = generator.choice(np.concatenate([intervals, sets]), len(columns))
    return Nodes.from_depths(depths, columns, pack_masks(masks))


@pytest.mark.parametrize("column_count", [1, 7, 8, 21])
@pytest.mark.parametrize("row_count", [0, 1, 63, 64, 512, 1100])
def test_products_equal_those_of_the_dense_matrix(row_count, column_count):
    generator = np.random.default_rng([row_count, column_count])
    nodes = draw_nodes(generator, column_count)
    bins = generator.integers(BIN_COUNT, size=(1200, column_count), dtype=np.uint8)
    rows, values = generator.permutation(len(bins))[:row_count], generator.integers(-9, 9, 200)
    matches = nodes.match_rows(bins[rows])
    bitsets = kernels.match_blocks(nodes.condition_table, bins, rows)
    sums = kernels.multiply_matches(bitsets, values.astype(np.float32))
    assert (sums[:row_count] == matches @ values).all() and not sums[row_count:].any()
    assert (kernels.sum_node_weights(bitsets, sums + 1) == (sums[:row_count] + 1) @ matches).all()
    scores = np.ones(row_count)
    kernels.add_node_values(nodes.condition_table, values.astype(np.float64), bins[rows], scores)
    assert (scores == 1 + matches @ values).all()
