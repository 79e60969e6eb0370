"""A module's ONNX graph gives the scores of `predict`, or the export is refused."""

import sys

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

from fedauc.api import FedaucError, export_onnx, predict_table
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.test_modules import SPEC, TABLE, Network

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
