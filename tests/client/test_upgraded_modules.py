"""PyTorch modules that an earlier release exported or warm-started."""

import pytest
import torch
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.torch_inspection import ForwardPass
from fedauc.api import FedaucError, JobSpec
from fedauc.client.submission import resolve_warm_start
from tests.client import test_modules
from tests.client.support import create_basis_model
from tests.client.test_modules import MODULE, SPEC, Network, assert_onnx_equals_predict

COLUMN_MASK = torch.ones(4, dtype=torch.bool)


def assert_export_with_width_check(directory, monkeypatch, transform_units):
    def apply_activation(units):
        if units.shape[1] != 4:
            raise ValueError("expected 4 units")
        return transform_units(units)

    monkeypatch.setattr(
        test_modules, "create_network", lambda width: Network(width, activation=apply_activation)
    )
    try:
        assert_onnx_equals_predict(directory, create_basis_model(SPEC, module=MODULE))
    except FedaucError as error:
        raise AssertionError(f"the export was refused: {error}") from error


@pytest.mark.parametrize("cast_name", ["float", "int", "bool"])
def test_export_accepts_a_dtype_cast_beside_a_width_check(tmp_path, monkeypatch, cast_name):
    assert_export_with_width_check(
        tmp_path, monkeypatch, lambda units: units * getattr(units > 0, cast_name)()
    )


@pytest.mark.parametrize(
    "transform_units",
    [
        lambda units: units * units.new_tensor(2.0),
        lambda units: units.view(-1, len(COLUMN_MASK)),
        lambda units: units[:, COLUMN_MASK],
    ],
    ids=["new_tensor", "len", "mask"],
)
def test_export_accepts_a_constant_beside_a_width_check(tmp_path, monkeypatch, transform_units):
    assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def test_warm_start_accepts_the_model_table_of_a_module_of_0_1_0():
    # 0.1.0 stored its default `hidden_sizes` also with `module`.
    settings = ModelSettings(module=MODULE, hidden_sizes=(64, 64))
    parent = replace(create_basis_model(SPEC, module=MODULE), model_settings=settings)
    try:
        spec = resolve_warm_start(JobSpec(model=ModelSettings(module=MODULE)), parent)
    except FedaucError as error:
        raise AssertionError(f"the warm start was refused: {error}") from error
    assert spec.model == parent.model_settings


@pytest.mark.parametrize(
    "write_rows",
    [
        lambda buffer, rows: buffer.copy_(rows),
        lambda buffer, rows: buffer[:1].add_(rows[:1]),
        lambda buffer, rows: buffer.data.copy_(rows),
        lambda buffer, rows: buffer.__setitem__(0, rows[0]),
        lambda buffer, rows: setattr(buffer, "data", rows),
        lambda buffer, rows: torch.neg(rows, out=buffer),
    ],
)
def test_reading_a_buffer_that_received_the_rows_is_detected(write_rows):
    def compute_scores(rows):
        write_rows(buffer := torch.zeros(2, 4), rows)
        return rows if buffer.sum() > 0 else -rows

    assert ForwardPass(compute_scores, torch.zeros(2, 4)).has_read_values
