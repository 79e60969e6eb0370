"""The export accepts graphs that differ from `predict`, and refuses a correct module."""

import numpy as np
import pyarrow as pa
import pytest
import torch
from torch import nn

from fedauc.api import FedaucError, export_onnx, predict_table
from fedauc.data.spec import FeatureSpec, NumericFeature
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.test_cell_readings import fit_model
from tests.known_issues.test_reading_and_export import expect_failure

KNOTS = (-3.0, 0.0, 3.0)
TABLE = pa.table({"x": [1.5, -2.5, None], "y": [-0.5, 1.5, None]})


class AngleNetwork(nn.Linear):
    def __init__(self, input_width):
        super().__init__(input_width, 1)

    def forward(self, rows):
        return super().forward(rows) + torch.atan2(rows[:, :1], rows[:, 1:2])


class RatioNetwork(nn.Linear):
    def __init__(self, input_width):
        super().__init__(input_width, 4)

    def forward(self, rows):
        units = super().forward(rows)
        units.view(-1, 2, 2).relu_()  # PyTorch's exporter omits this operation.
        return units.sum(1) + rows[:, 0] / (rows[:, 1].abs() + 1e-8)


class Float64Network(nn.Linear):
    def __init__(self, input_width):
        super().__init__(input_width, 1)

    def forward(self, rows):
        return nn.functional.logsigmoid(super().forward(rows).double()).float()


def export_module(path, network_class, has_missing_indicator=False):
    """Return the export's error message, or assert that the graph agrees with `predict_table`."""
    y_feature = NumericFeature("y", KNOTS, KNOTS, has_missing_indicator=has_missing_indicator)
    spec = FeatureSpec((NumericFeature("x", KNOTS, KNOTS), y_feature))
    module = f"{__name__}:{network_class.__name__}"
    model = create_basis_model(spec, module=module)
    expected = predict_table(model, TABLE, [module])
    try:
        export_onnx(model, path, [module])
    except FedaucError as error:
        return str(error)
    np.testing.assert_allclose(run_onnx_outputs(path, TABLE)["score"], expected, atol=1e-5)
    return ""


@expect_failure("the largest rounding error of any generated row sets the tolerance of all rows")
def test_large_scores_do_not_disable_the_verification(tmp_path):
    export_module(tmp_path / "model.onnx", RatioNetwork, has_missing_indicator=True)


@expect_failure("no generated row has a missing value in a feature without an indicator")
def test_verification_includes_missing_values(tmp_path):
    export_module(tmp_path / "model.onnx", AngleNetwork)


@expect_failure("the trace replaces LogSigmoid by Softplus, which ONNX Runtime lacks for float64")
def test_float64_log_sigmoid_is_exported(tmp_path):
    assert not export_module(tmp_path / "model.onnx", Float64Network)


@expect_failure("the graph matches zero padding up to 16 digits, and digit groups up to 15")
@pytest.mark.parametrize(("code_format", "code_step"), [("018d", 37), (",d", 6 * 10**15 + 37)])
def test_graph_matches_codes_of_18_digits(tmp_path, code_format, code_step):
    codes = [format(code_step * index, code_format).replace(",", " ") for index in range(1, 151)]
    model = fit_model(tmp_path, "merchant_id", codes * 10)
    export_onnx(model, tmp_path / "model.onnx")
    table = pa.table({"merchant_id": codes})
    actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
    np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)
