"""A module's ONNX graph is also verified on missing values, which are encoded as 0."""

import numpy as np
import pyarrow as pa
import pytest
import torch
from torch import nn

from fedauc.api import FedaucError, export_onnx, predict_table
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from tests.client.support import create_basis_model, run_onnx_outputs

KNOTS = (-3.0, 0.0, 3.0)
TABLE = pa.table({"x": [1.5, -2.5, None], "y": [-0.5, 1.5, None]})


class TermNetwork(nn.Linear):
    compute_term = None

    def __init__(self, input_width):
        super().__init__(input_width, 1)

    def forward(self, rows):
        return super().forward(rows) + type(self).compute_term(rows[:, :1], rows[:, 1:2])


class RatioNetwork(nn.Linear):
    def __init__(self, input_width):
        super().__init__(input_width, 4)

    def forward(self, rows):
        units = super().forward(rows)
        units = units if torch.compiler.is_exporting() else units.relu()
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


@pytest.mark.parametrize("has_missing_indicator", [False, True])
def test_large_scores_do_not_disable_the_verification(tmp_path, has_missing_indicator):
    message = export_module(tmp_path / "model.onnx", RatioNetwork, has_missing_indicator)
    assert "gives other scores" in message


def test_verification_includes_missing_values(tmp_path, monkeypatch):
    def compute_term(x, y):
        term = x.abs() + y.abs() - 1e-3
        # The graph omits `relu`, which matters only if both values are 0.
        return term if torch.compiler.is_exporting() else term.relu()

    monkeypatch.setattr(TermNetwork, "compute_term", compute_term)
    assert "gives other scores" in export_module(tmp_path / "model.onnx", TermNetwork)


@pytest.mark.parametrize(
    "compute_term",
    [
        torch.atan2,
        lambda x, y: (-x).atan2(-y),
        lambda x, y: x.sigmoid() // 0.1,
        lambda x, y: x.sigmoid().double() // -0.1,
        lambda x, y: x.sigmoid() % 0.1 + torch.remainder(y, -0.3),
        lambda x, y: 0.5 // (x.abs() + 0.1),
        lambda x, y: -7 // (x.abs().long() + 2),
        lambda x, y: torch.div(x.sigmoid(), other=0.1, rounding_mode="floor"),
        lambda x, y: x / (y.abs() + 1e-8),
    ],
)
def test_graph_is_exact_for_missing_values(tmp_path, monkeypatch, compute_term):
    monkeypatch.setattr(TermNetwork, "compute_term", compute_term)
    assert not export_module(tmp_path / "model.onnx", TermNetwork)


def test_float64_log_sigmoid_is_exported(tmp_path):
    assert not export_module(tmp_path / "model.onnx", Float64Network)
