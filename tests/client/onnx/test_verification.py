"""A module's ONNX graph gives the scores of `predict`, or the export is refused."""

import sys

import numpy as np
import pyarrow as pa
import pytest
import torch
from msgspec.structs import replace
from onnxruntime.capi.onnxruntime_pybind11_state import Fail
from torch import nn
from torch.nn import functional

from fedauc.api import FedaucError, export_onnx, predict_table
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.torch_network import SPEC, TABLE, Network

MODULE = f"{__name__}:create_network"
ACTIVATION_NAMES = "relu gelu silu elu selu mish softplus hardswish sigmoid normalize logsigmoid"
create_network = Network


@pytest.fixture
def create_model(monkeypatch):
    def create_model(activation):
        monkeypatch.setitem(
            globals(), "create_network", lambda width: Network(width, activation=activation)
        )
        return create_basis_model(SPEC, module=MODULE)

    return create_model


def try_export(model, path, tolerance=1e-5):
    """Return the error message, or assert that the graph agrees with `predict_table`."""
    try:
        export_onnx(model, path, [MODULE])
    except FedaucError as error:
        assert not path.exists()
        return str(error)
    expected = predict_table(model, TABLE, [MODULE])
    np.testing.assert_allclose(run_onnx_outputs(path, TABLE)["score"], expected, atol=tolerance)
    return ""


@pytest.mark.parametrize(
    "activation",
    [
        lambda units: units // 0.5,
        lambda units: torch.floor_divide(units, -0.3),
        lambda units: units + (4 * units).long() // 3,
        lambda units: units.reshape(-1, 2, units.shape[1] // 2).flatten(1),
        lambda units: functional.logsigmoid(units - 8),
        lambda units: functional.layer_norm(units, [4]),
        *(getattr(functional, name) for name in ACTIVATION_NAMES.split()),
    ],
)
def test_module_is_exported(tmp_path, create_model, activation):
    assert not try_export(create_model(activation), tmp_path / "model.onnx")


@pytest.mark.parametrize(
    "activation",
    [
        lambda units: torch.sigmoid(units - 12).log(),
        lambda units: -7 // (units.abs() + 1),
        lambda units: units.clone().floor_divide_(0.5),
    ],
)
def test_inexact_graph_is_refused_with_its_operators(tmp_path, create_model, activation):
    message = try_export(create_model(activation), tmp_path / "model.onnx")
    assert not message or "operators is inexact" in message


def test_module_that_mixes_rows_is_refused(tmp_path, create_model):
    model = create_model(lambda units: units - units.mean(0))
    assert "depends on other rows" in try_export(model, tmp_path / "model.onnx")


def test_float32_rounding_of_large_scores_is_accepted(tmp_path, create_model):
    model = create_model(functional.gelu)  # ONNX Runtime has it only in float32.
    model = replace(model, weights=(30 * model.get_weights()).tobytes())
    tolerance = 1e-6 * np.abs(predict_table(model, TABLE, [MODULE])).max()
    assert not try_export(model, tmp_path / "model.onnx", tolerance)


def create_wide_network(input_width):
    return nn.Sequential(nn.Linear(input_width, 256), nn.ReLU(), nn.Linear(256, 1))


def test_module_graph_equals_predict_for_large_scores(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "create_network", create_wide_network)
    model = create_basis_model(SPEC, module=MODULE)
    model = replace(model, weights=(30 * model.get_weights()).tobytes())
    export_onnx(model, tmp_path / "model.onnx", [MODULE])
    actual = run_onnx_outputs(tmp_path / "model.onnx", TABLE)["score"]
    assert np.abs(actual - predict_table(model, TABLE, [MODULE])).max() <= 1e-5


def test_export_is_refused_without_onnx_runtime(tmp_path, create_model, monkeypatch):
    monkeypatch.setitem(sys.modules, "onnxruntime", None)
    model = create_model(torch.tanh)
    assert "install onnxruntime" in try_export(model, tmp_path / "refused.onnx")


# A module's ONNX graph is also verified on missing values, which are encoded as 0.


KNOTS = (-3.0, 0.0, 3.0)
TABLE_WITH_NULLS = pa.table({"x": [1.5, -2.5, None], "y": [-0.5, 1.5, None]})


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
    expected = predict_table(model, TABLE_WITH_NULLS, [module])
    try:
        export_onnx(model, path, [module])
    except FedaucError as error:
        return str(error)
    np.testing.assert_allclose(
        run_onnx_outputs(path, TABLE_WITH_NULLS)["score"], expected, atol=1e-5
    )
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


def create_float64_network(input_width):
    network = Network(input_width)
    network.output.register_forward_hook(lambda module, inputs, scores: scores.double())
    return network


def test_module_with_a_float64_output_has_float32_scores(tmp_path):
    module = f"{__name__}:create_float64_network"
    model = create_basis_model(SPEC, module=module)
    export_onnx(model, tmp_path / "model.onnx", [module])
    try:
        actual = run_onnx_outputs(tmp_path / "model.onnx", TABLE)["score"]
    except Fail as error:
        raise AssertionError("ONNX Runtime cannot load the exported graph") from error
    assert actual.dtype == np.float32
    np.testing.assert_allclose(actual, predict_table(model, TABLE, [module]), atol=1e-5)
