import pyarrow as pa
import pytest

from fedauc.api import export_onnx, predict_table
from tests.client.support import fit_model, run_onnx_outputs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the graph compares exact texts")
def test_graph_with_standard_operators_scores_another_spelling_as_predict_does(tmp_path):
    model = fit_model(tmp_path, "shop", [f"Shop {index}" for index in range(20)], public=("shop",))
    export_onnx(model, path := tmp_path / "model.onnx", standard_operators=True)
    table = pa.table({"shop": ["SHOP 7 "]})
    expected = pytest.approx(predict_table(model, table), abs=1e-5)
    assert run_onnx_outputs(path, table)["score"] == expected
