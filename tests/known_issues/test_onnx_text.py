"""Texts that an ONNX graph hashes differently from `predict`."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import export_onnx, predict_table
from fedauc.data.spec import CategoricalFeature, FeatureSpec
from tests.client.support import create_basis_model, run_onnx_outputs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a graph does not reorder marks")
def test_onnx_equals_predict_for_text_that_is_neither_nfc_nor_nfd(tmp_path):
    model = create_basis_model(FeatureSpec((CategoricalFeature("name", ("q\u0323\u0301", "b")),)))
    export_onnx(model, tmp_path / "model.onnx")
    table = pa.table({"name": ["q\u0301\u0323"]})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
