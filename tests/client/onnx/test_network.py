from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from fedauc.api import export_onnx, load_model, predict_table, save_model
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from tests.client.support import create_basis_model, run_onnx_outputs

RELEASED_DIRECTORY = Path(__file__).with_name("released")


# With 600 continuous columns, the embedding omits two basis functions.
@pytest.mark.parametrize(
    ("continuous_count", "sizes"),
    [(5, {}), (0, {"head_count": 1, "head_size": 1}), (600, {"unit_count": 4, "head_count": 3})],
)
def test_basis_network_scores_equally_from_both_formats(tmp_path, continuous_count, sizes):
    knots = (-3.0, 0.0, 3.0)
    features = [NumericFeature(f"x{index}", knots, knots) for index in range(continuous_count)]
    spec = FeatureSpec((NumericFeature("flag", (0.0, 1.0), (0.0, 1.0)), *features))
    generator = np.random.default_rng(0)
    table = pa.table({name: generator.normal(0, 1.5, 200) for name in spec.column_names})
    model = create_basis_model(spec, **sizes)
    save_model(model, tmp_path / "model.safetensors")
    assert load_model(tmp_path / "model.safetensors") == model
    export_onnx(model, tmp_path / "model.onnx")
    expected = predict_table(model, table)
    assert expected.std() > 0.1
    for row_count in (0, 1, 200) if continuous_count < 10 else (200,):
        (actual,) = run_onnx_outputs(tmp_path / "model.onnx", table[:row_count]).values()
        np.testing.assert_allclose(actual, expected[:row_count], atol=1e-5, rtol=0)


def test_file_of_format_version_1_keeps_its_scores(tmp_path):
    model = load_model(RELEASED_DIRECTORY / "model.safetensors")
    table = pyarrow.csv.read_csv(RELEASED_DIRECTORY / "rows.csv")
    expected = table["score"].to_numpy().astype(np.float32)
    np.testing.assert_array_equal(predict_table(model, RELEASED_DIRECTORY / "rows.csv"), expected)
    export_onnx(model, tmp_path / "model.onnx")
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_large_terms_that_cancel_do_not_separate_the_formats(tmp_path):
    knots = (-3.0, 0.0, 3.0)
    model = create_basis_model(FeatureSpec((NumericFeature("x", knots, knots),)))
    network, weights = model.create_network(), model.get_weights().copy()
    output_bias = weights[-network.parameter_shapes["output.bias"][0] :]
    outputs, sign = network.heads[0]
    output_bias[outputs] += 1000 * sign
    output_bias[0] -= 1000
    model = msgspec.structs.replace(model, weights=weights.tobytes())
    table = pa.table({"x": np.random.default_rng(0).normal(size=200)})
    export_onnx(model, tmp_path / "model.onnx")
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5, rtol=0)
