"""Reasons and ONNX scores of categorical columns agree with `predict`."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import Predictor, export_onnx, load_model, predict_table, save_model
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout


def fit_model(directory, column, values, **settings):
    table = pa.table({column: values, "label": np.arange(len(values)) % 7 == 0})
    return create_basis_model(fit_holdout(directory, table, **settings).spec)


@pytest.mark.parametrize("merchant_count", [100, 300])
def test_reasons_compare_with_the_most_frequent_hidden_value(tmp_path, merchant_count):
    merchants = [None, *(f"Shop {index}" for index in range(merchant_count))]
    path = tmp_path / "model.safetensors"
    save_model(fit_model(tmp_path, "merchant", merchants * 10 + ["Shop 77"]), path)
    assert b"Shop" not in path.read_bytes()
    table = Predictor(load_model(path), reason_count=1).score_table(
        pa.table({"merchant": merchants})
    )
    scores = table["score"].to_numpy()
    expected = np.maximum(scores - scores[merchants.index("Shop 77")], 0)
    assert expected.any()
    np.testing.assert_allclose(table["reason_1_effect"].fill_null(0), expected, atol=1e-5)


def test_onnx_reads_a_code_as_predict_does(tmp_path):
    codes = [5, 50, 742, 5000, *range(5400, 5440)]
    model = fit_model(tmp_path, "mcc", codes * 60)
    assert model.feature_spec.features[0].quantity
    export_onnx(model, tmp_path / "model.onnx")
    fractions = [
        "",
        ".5",
        ",5",
        *(mark + "0" * count for mark in ".," for count in (0, 1, 2, 4, 10)),
    ]
    numbers = [code + part for code in ("5", "0742", "5411", "-5411", "9") for part in fractions]
    numbers += ["5411,000", "0742,000", "5.000", "5.411e+3", "5.4115E+03", "5e+3", "5e3", "5e+40"]
    texts = [
        prefix + number + suffix
        for number in numbers
        for prefix in ("", " \t")
        for suffix in ("", "\t", "\u00a0", ";", "x")
    ]
    table = pa.table({"mcc": texts})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
