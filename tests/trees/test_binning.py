import numpy as np
import pytest

from fedauc.trees.binning import MIN_BIN_ROW_COUNT, compute_edges


@pytest.mark.parametrize("row_count", [0, 5, 100, 5000])
@pytest.mark.parametrize("decimals", [0, 2, 9])
def test_no_edge_reveals_a_value_or_isolates_few_rows(row_count, decimals):
    generator = np.random.default_rng(row_count)
    values = generator.standard_t(3, row_count).round(decimals).astype(np.float32)
    edges = compute_edges(values, generator.random(row_count))
    assert not np.isin(edges, values).any()
    assert (len(edges) > 1) == (row_count >= 100)
    if len(edges):
        assert np.bincount(edges.searchsorted(values)).min() >= MIN_BIN_ROW_COUNT
