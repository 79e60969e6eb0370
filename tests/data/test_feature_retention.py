"""No frequent value and no order of a column is lost between the table and the model."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.client.onnx.export import export_onnx
from fedauc.client.prediction import predict_table
from fedauc.data.features.spec import FeatureSettings, list_source_inputs, list_source_lookups
from fedauc.data.holdout.reading import read_holdout
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout, write_parquet


@pytest.mark.parametrize("value_count", [49, 128, 129])
def test_every_value_of_many_categorical_columns_has_a_weight(tmp_path, value_count):
    values = [f"v{index % value_count}" for index in range(1000)]
    table = {f"kind_{index}": values for index in range(8)} | {"label": np.arange(1000) % 2}
    features = fit_holdout(tmp_path, table, public=tuple(table)[:-1]).features
    assert len(np.unique(features, axis=0)) == value_count
    # Some rare values share a bucket.
    assert len(np.unique(fit_holdout(tmp_path, table).features, axis=0)) > 0.95 * value_count


def test_warm_start_keeps_the_weights_of_a_column_that_shrinks(tmp_path):
    indexes, specs = np.arange(45_000), [None]
    for value_count in (129, 128):
        table = {
            "mcc": [f"c{code}" for code in indexes % value_count],
            "merchant_id": [f"M{merchant}" for merchant in indexes % 9000],
            "label": indexes % 2,
        }
        path = write_parquet(tmp_path / "day.parquet", table)
        specs.append(read_holdout(path, "label", FeatureSettings(), parent_spec=specs[-1]).spec)
    assert set(list_source_inputs(*specs[1:])) >= set(range(specs[1].input_width))
    position_count = sum(size for _, size in specs[1].list_lookup_inputs())
    assert set(list_source_lookups(*specs[1:])) == set(range(position_count))


@pytest.mark.parametrize("column", ["median_income_zip", "distinct_mcc", "households_zip"])
def test_integers_named_like_a_code_keep_their_order(tmp_path, column):
    values = np.random.default_rng(0).integers(1, 400, 3000)
    table = pa.table({column: values, "label": values % 2})
    holdout = fit_holdout(tmp_path, table)
    assert np.corrcoef(holdout.features[:, 0], values)[0, 1] > 0.95
    export_onnx(model := create_basis_model(holdout.spec), tmp_path / "model.onnx")
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)


def test_padded_none_is_the_category_none(tmp_path):
    table = {"method": ["None", "PIN", None] * 100, "label": [0, 1] * 150}
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    padded, plain, missing = predict_table(model, pa.table({"method": ["None  ", "None", None]}))
    assert padded == pytest.approx(plain) != missing
