import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.training.holdout.optional_columns import clear_optional_inputs


def test_cleared_inputs_equal_those_of_a_file_without_the_optional_columns(tmp_path):
    generator, path = np.random.default_rng(0), tmp_path / "holdout.parquet"
    optional = {
        "risk": generator.normal(size=2000),
        "attempts": generator.choice([1, 2, 3, np.nan], 2000),
        "channel": generator.choice(["web", "shop", None], 2000),
        "mcc_code": generator.choice([5411, 5812, 6011], 2000),
    }
    required = {"balance": generator.normal(size=2000), "label": np.arange(2000) % 2}
    settings = FeatureSettings(optional=tuple(optional))
    pq.write_table(pa.table(required | optional), path)
    holdout = read_holdout(path, "label", settings)
    clear_optional_inputs(holdout.spec, holdout.features)
    pq.write_table(pa.table(required), path)
    expected = read_holdout(path, "label", settings, holdout.spec).features
    np.testing.assert_array_equal(holdout.features, expected)
