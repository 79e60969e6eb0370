"""An exported ONNX graph gives the scores of `predict`, or the export is refused."""

import numpy as np
import pyarrow as pa
import pytest
from torch import nn

from fedauc.api import FedaucError, export_onnx, predict_table
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.test_cell_readings import fit_model
from tests.client.test_modules import SPEC, TABLE, Network


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_floor_division_network(input_width):
    return Network(input_width, activation=lambda units: units // 0.5)


def create_log_sigmoid_network(input_width):
    return Network(input_width, activation=lambda units: nn.functional.logsigmoid(units - 8))


@expect_failure("the export does not compare a module's graph with the module")
@pytest.mark.parametrize("factory", [create_floor_division_network, create_log_sigmoid_network])
def test_module_graph_equals_predict_or_is_refused(tmp_path, factory):
    module = f"{__name__}:{factory.__name__}"
    model = create_basis_model(SPEC, module=module)
    expected = predict_table(model, TABLE, [module])
    try:
        export_onnx(model, tmp_path / "model.onnx", [module])
    except FedaucError:
        return
    actual = run_onnx_outputs(tmp_path / "model.onnx", TABLE)["score"]
    np.testing.assert_allclose(actual, expected, atol=1e-5)


@expect_failure("a graph reads neither a listed lookup value with 3 decimal zeros, nor 0E-10")
@pytest.mark.parametrize("code", [0, 5430])
def test_onnx_equals_predict_for_codes_of_a_decimal_column(tmp_path, code):
    frequent_codes, rare_codes = [0, *range(5400, 5440)], list(range(6000, 6100))
    model = fit_model(tmp_path, "mcc", frequent_codes * 20 + rare_codes)
    export_onnx(model, tmp_path / "model.onnx")
    table = pa.table({"mcc": pa.array([code]).cast(pa.decimal128(38, 10))})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
