"""Reasons replace a column by the median of the whole held-out table."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout


def test_typical_values_are_within_one_percentile_of_the_median(tmp_path):
    generator = np.random.default_rng(0)
    columns = {f"x{index}": generator.lognormal(3, 1.2, 20_000) for index in range(8)}
    path = tmp_path / "holdout.parquet"
    pq.write_table(pa.table(columns | {"label": generator.random(20_000) < 0.05}), path)
    statistics = read_holdout(path, "label", FeatureSettings()).spec.statistics.columns
    ranks = [np.mean(cells < statistics[name].typical_value) for name, cells in columns.items()]
    assert ranks == pytest.approx([0.5] * len(columns), abs=0.01)
