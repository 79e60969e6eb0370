"""A PyTorch module has the same scores in every batch and in ONNX, or is refused."""

from contextlib import suppress
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from fedauc.algorithms.factory import add_module_signature
from fedauc.algorithms.model import ModelSettings
from fedauc.api import FedaucError, export_onnx, predict_table
from tests.client import torch_network
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.torch_network import MODULE, SPEC, TABLE


class RowAttentionNetwork(nn.Module):
    """With the default `batch_first=False`, the encoder attends across rows."""

    def __init__(self, input_width):
        super().__init__()
        self.input, self.output = nn.Linear(input_width, 8), nn.Linear(8, 1)
        self.encoder = nn.TransformerEncoderLayer(4, 2, 8)

    def forward(self, rows):
        return self.output(self.encoder(self.input(rows).view(-1, 2, 4)).flatten(1))


class ListedParameterNetwork(nn.Module):
    def __init__(self, input_width):
        super().__init__()
        self.gate, self.output = nn.Parameter(torch.ones(input_width)), nn.Linear(input_width, 1)
        self.gates = [self.gate]

    def forward(self, rows):
        return self.output(rows * self.gates[0])


def create_shared_layer_network(input_width):
    layer = nn.Linear(4, 4)
    return nn.Sequential(nn.Linear(input_width, 4), layer, nn.Tanh(), layer, nn.Linear(4, 1))


def assert_onnx_equals_predict(directory):
    model, path = create_basis_model(SPEC, module=MODULE), directory / "model.onnx"
    export_onnx(model, path, [MODULE])
    expected = predict_table(model, TABLE, [MODULE])
    np.testing.assert_allclose(run_onnx_outputs(path, TABLE)["score"], expected, atol=1e-5)


class MixingNetwork(nn.Module):
    def __init__(self, mix_rows, input_width):
        super().__init__()
        self.mix_rows, self.output = mix_rows, nn.Linear(input_width, 1)

    def forward(self, rows):
        return self.output(self.mix_rows(rows))


@pytest.mark.parametrize(
    "factory",
    [
        RowAttentionNetwork,
        partial(MixingNetwork, lambda rows: rows - rows.mean(0)),
        partial(MixingNetwork, lambda rows: rows.softmax(0)),
        partial(MixingNetwork, lambda rows: rows + 0.1 * rows.roll(1, 0)),
        partial(MixingNetwork, lambda rows: rows / rows.abs().max()),
        partial(MixingNetwork, lambda rows: rows.cumsum(0)),
    ],
)
def test_job_refuses_a_module_whose_scores_depend_on_other_rows(monkeypatch, factory):
    monkeypatch.setattr(torch_network, "create_network", factory)
    with pytest.raises(FedaucError, match="another score alone"):
        add_module_signature.__wrapped__(ModelSettings(module=MODULE), SPEC.input_width)
    model = create_basis_model(SPEC, module=MODULE)  # As an earlier release has stored it.
    assert len(predict_table(model, TABLE, [MODULE])) == len(TABLE)


class SineNetwork(nn.Module):
    """Each layer amplifies rounding errors, which depend on the batch size."""

    def __init__(self, input_width):
        super().__init__()
        self.layers = nn.ModuleList(nn.Linear(width, 64) for width in (input_width, 64, 64))
        self.output = nn.Linear(64, 1)

    def forward(self, rows):
        for layer in self.layers:
            rows = torch.sin(30 * layer(rows))
        return self.output(rows)


@pytest.mark.parametrize("input_width", [6, 40, 300])
def test_job_accepts_a_module_that_amplifies_rounding_errors(monkeypatch, input_width):
    monkeypatch.setattr(torch_network, "create_network", SineNetwork)
    settings = add_module_signature.__wrapped__(ModelSettings(module=MODULE), input_width)
    assert settings.module_signature


def test_graph_of_a_module_with_a_listed_parameter_is_exact_or_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(torch_network, "create_network", ListedParameterNetwork)
    with suppress(FedaucError):
        assert_onnx_equals_predict(tmp_path)


def test_module_with_a_shared_layer_is_exported(tmp_path, monkeypatch):
    monkeypatch.setattr(torch_network, "create_network", create_shared_layer_network)
    try:
        assert_onnx_equals_predict(tmp_path)
    except FedaucError as error:
        raise AssertionError(f"the export was refused: {error}") from error
