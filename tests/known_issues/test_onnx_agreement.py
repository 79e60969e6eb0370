"""An exported ONNX graph gives the scores of `predict`, or the export is refused."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import export_onnx, predict_table
from tests.client.support import run_onnx_outputs
from tests.client.test_cell_readings import fit_model


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a graph reads neither a listed lookup value with 3 decimal zeros, nor 0E-10")
@pytest.mark.parametrize("code", [0, 5430])
def test_onnx_equals_predict_for_codes_of_a_decimal_column(tmp_path, code):
    frequent_codes, rare_codes = [0, *range(5400, 5440)], list(range(6000, 6100))
    model = fit_model(tmp_path, "mcc", frequent_codes * 20 + rare_codes)
    export_onnx(model, tmp_path / "model.onnx")
    table = pa.table({"mcc": pa.array([code]).cast(pa.decimal128(38, 10))})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
