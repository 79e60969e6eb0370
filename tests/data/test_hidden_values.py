"""A spec and the files of its model cannot list a text that few held-out rows have."""

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.algorithms.factory import transfer_weights
from fedauc.client.model_file import save_model
from fedauc.client.onnx_export import export_onnx
from fedauc.client.prediction import predict_table
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import CategoricalFeature, FeatureSettings, FeatureSpec
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout, get_feature, replace_column, write_parquet

TRANSFERS = [f"TRANSFER HOLDER{index} DE{index:020}" for index in range(60)]
DESCRIPTORS = TRANSFERS * 10 + [f"SHOP {index % 20}" for index in range(3400)]
TABLE = pa.table(
    {
        "amount": np.random.default_rng(0).lognormal(size=4000),
        "descriptor": DESCRIPTORS,
        "label": np.arange(4000) % 7 == 0,
    }
)


def warm_start(directory, parent, table, **settings):
    path = write_parquet(directory / "next.parquet", table)
    old_spec = parent.feature_spec
    spec = read_holdout(path, "label", FeatureSettings(**settings), parent_spec=old_spec).spec
    weights = transfer_weights(parent.model_settings, old_spec, spec, parent.weights)
    return replace(parent, feature_spec=spec, weights=weights)


def test_rare_values_have_weights_but_no_text_in_any_file(tmp_path):
    holdout = fit_holdout(tmp_path, TABLE.drop_columns("amount"))
    assert len(np.unique(holdout.features, axis=0)) == 80
    model = create_basis_model(holdout.spec)
    save_model(model, tmp_path / "model.safetensors")
    export_onnx(model, tmp_path / "model.onnx")
    for path in tmp_path.glob("model.*"):
        assert b"SHOP 7" in path.read_bytes()
        assert b"holder" not in path.read_bytes().lower()


def test_guesses_match_by_chance_far_more_often_than_truly(tmp_path):
    matcher = get_feature(fit_holdout(tmp_path, TABLE).spec, "descriptor").get_matcher()
    guesses = (f"TRANSFER HOLDER{index} DE{index:020}" for index in range(100, 20_100))
    assert 1 / 160 < np.mean([matcher.find_index(text) >= 0 for text in guesses]) < 1 / 50


def test_warm_start_hides_the_values_that_its_parent_lists(tmp_path):
    values = tuple(dict.fromkeys(DESCRIPTORS))
    spec = FeatureSpec((CategoricalFeature("descriptor", values[30:], values[:30]),))
    parent = create_basis_model(spec)
    model = warm_start(tmp_path, parent, TABLE)
    assert b"HOLDER" not in msgspec.json.encode(model.feature_spec)
    np.testing.assert_allclose(predict_table(model, TABLE), predict_table(parent, TABLE), atol=1e-5)


def test_warm_start_can_ignore_a_column_of_its_parent(tmp_path):
    parent = create_basis_model(fit_holdout(tmp_path, TABLE).spec)
    model = warm_start(tmp_path, parent, TABLE, ignore=("descriptor",))
    assert model.feature_spec.column_names == ["amount"]


@pytest.mark.parametrize(("column", "has_weights"), [("email", False), ("contact", True)])
def test_redacted_column_that_is_filled_later_is_not_listed(tmp_path, column, has_weights):
    redacted = replace_column(TABLE, column, ["REDACTED", None] * 2000)
    parent = create_basis_model(fit_holdout(tmp_path, redacted).spec)
    table = replace_column(TABLE, column, [f"u{index % 500}@example.com" for index in range(4000)])
    table = replace_column(table, "amount", np.random.default_rng(1).lognormal(size=4000))
    spec = warm_start(tmp_path, parent, table).feature_spec
    assert b"example.com" not in msgspec.json.encode(spec)
    assert bool(get_feature(spec, column).lookup_values) == has_weights


def test_public_column_is_listed_and_needs_only_standard_onnx(tmp_path):
    spec = fit_holdout(tmp_path, TABLE, public=("descriptor",)).spec
    assert set(TRANSFERS) < set(get_feature(spec, "descriptor").categories)
    export_onnx(create_basis_model(spec), tmp_path / "model.onnx")
    assert b"com.microsoft" not in (tmp_path / "model.onnx").read_bytes()


def test_onnx_and_predict_match_the_same_spellings_of_hidden_values(tmp_path):
    values = ["0", "1", "10", "1000", "-1", "0.1", "1.001", "Zoë & Co.", "L'Été", "東京", "1E3"]
    table = pa.table({"x": values * 6 + ["common"] * 934, "label": np.arange(1000) % 2})
    model = create_basis_model(fit_holdout(tmp_path, table, categorical=("x",)).spec)
    generator = np.random.default_rng(0)
    parts = [
        ["", "", "", "-", "0", " ", '"', "+"],
        [*values, "ZOË & CO", "l\u2019été", "COMMON", "NA", "", "x" * 300],
        ["", "", "", ".", ",", ",000,", "'", " "],
        ["", "", "", "0", "00", "000", "1", "01", "001"],
        ["", "", "", "0", ".0", "; ", "."],
    ]
    columns = [generator.choice(choices, 4000) for choices in parts]
    table = pa.table({"x": values + sorted(set(map("".join, zip(*columns, strict=True))))})
    export_onnx(model, tmp_path / "model.onnx")
    expected = predict_table(model, table)
    assert len(np.unique(expected.round(5))) == len(values) + 2
    respelled = pa.table({"x": [" zoë & co ", "L\u2019ÉTÉ", "1,000.0", "010"]})
    np.testing.assert_allclose(predict_table(model, respelled), expected[[7, 8, 3, 2]], atol=1e-6)
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, expected, atol=1e-5)
