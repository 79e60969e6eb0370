"""The typical values of columns, with which reasons are computed."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout

# Reasons replace a column by the median of the whole held-out table.


def test_typical_values_are_within_one_percentile_of_the_median(tmp_path):
    generator = np.random.default_rng(0)
    columns = {f"x{index}": generator.lognormal(3, 1.2, 20_000) for index in range(8)}
    path = tmp_path / "holdout.parquet"
    pq.write_table(pa.table(columns | {"label": generator.random(20_000) < 0.05}), path)
    statistics = read_holdout(path, "label", FeatureSettings()).spec.statistics.columns
    ranks = [np.mean(cells < statistics[name].typical_value) for name, cells in columns.items()]
    assert ranks == pytest.approx([0.5] * len(columns), abs=0.01)


# The typical value of a nearly empty numeric column is none of its few cells.


ROW_COUNT = 20_000


def compute_typical_value(path, value, filled_count):
    generator = np.random.default_rng(0)
    columns = {
        "amount": generator.lognormal(3, 1.2, ROW_COUNT),
        "sparse": np.where(np.arange(ROW_COUNT) < filled_count, value, np.nan),
        "label": generator.random(ROW_COUNT) < 0.05,
    }
    pq.write_table(pa.table(columns), path)
    statistics = read_holdout(path, "label", FeatureSettings()).spec.statistics
    return statistics.columns["sparse"].typical_value


def test_rare_flag_is_not_its_own_typical_value(tmp_path):
    assert compute_typical_value(tmp_path / "holdout.parquet", 1.0, filled_count=60) != 1.0


@pytest.mark.parametrize("filled_count", [1, 3])
def test_typical_value_quotes_no_cell_of_under_five_rows(tmp_path, filled_count):
    value = compute_typical_value(tmp_path / "holdout.parquet", 10423.99, filled_count)
    assert value != pytest.approx(10423.99, abs=0.005)
