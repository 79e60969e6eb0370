"""The typical value of a nearly empty numeric column is none of its few cells."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout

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
