"""PyTorch modules that an earlier release exported or warm-started."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.api import FedaucError, JobSpec
from fedauc.client.jobs.submission import resolve_warm_start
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
        lambda units: units[:, torch.from_numpy(np.ones(4, bool))],
        lambda units: units / torch.FloatTensor([4]).sqrt().item(),
        lambda units: torch.as_tensor(units, dtype=torch.float32),
    ],
    ids=["new_tensor", "len", "mask", "from_numpy", "float_tensor", "as_tensor"],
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
def test_branch_on_a_buffer_that_received_the_rows_is_refused(tmp_path, monkeypatch, write_rows):
    def transform_units(units):
        write_rows(buffer := torch.zeros(units.shape), units.detach())
        return units if buffer.sum() > 100 else -units

    with pytest.raises(AssertionError, match="the export was refused: PyTorch cannot"):
        assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def compile_expression(expression):
    source = f"def select_rows(rows):\n    return {expression}\n"
    return torch.jit.CompilationUnit(source).select_rows


@pytest.mark.parametrize(
    "select_rows",
    [
        compile_expression("(rows > 100).nonzero()[:, 0]"),
        compile_expression("rows[rows > 100]"),
        lambda rows: rows[: (rows > 100).sum()],
        lambda rows: rows.flatten().topk((rows > 100).sum())[0],
        lambda rows: torch.nn.functional.one_hot((rows[:, 0] > 100).long()).T[1:],
        lambda rows: torch.ops.aten.nonzero.default(rows > 100),
    ],
    ids=["torchscript_nonzero", "torchscript_mask", "slice", "topk", "one_hot", "overload"],
)
def test_branch_on_a_row_dependent_size_is_refused(tmp_path, monkeypatch, select_rows):
    def transform_units(units):  # No generated row takes the branch, so no comparison finds it.
        return -units if select_rows(units).shape[0] else units

    with pytest.raises(AssertionError, match="the export was refused: PyTorch cannot"):
        assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def copy_through_view(rows):
    buffer = torch.zeros(rows.shape)
    buffer.view_as(rows).copy_(rows)
    return buffer


def negate_in_torchscript(rows):
    return torch.jit.CompilationUnit("def negate_rows(rows):\n    return -rows\n").negate_rows(rows)


@pytest.mark.parametrize(
    "transform_rows",
    [negate_in_torchscript, torch.vmap(torch.neg), torch.Tensor, copy_through_view],
    ids=["torchscript", "vmap", "constructor", "view_as"],
)
def test_branch_on_a_function_of_the_rows_is_refused(tmp_path, monkeypatch, transform_rows):
    def transform_units(units):
        return units if transform_rows(units).max() > 100 else -units

    with pytest.raises(AssertionError, match="the export was refused: PyTorch cannot"):
        assert_export_with_width_check(tmp_path, monkeypatch, transform_units)


def test_export_accepts_inference_tensors_beside_a_width_check(tmp_path, monkeypatch):
    def add_frozen_features(units):
        with torch.inference_mode():
            features = units.tanh()
        return units + features.clone()

    try:
        assert_export_with_width_check(tmp_path, monkeypatch, add_frozen_features)
    except RuntimeError as error:
        raise AssertionError(f"the export crashed: {error}") from error
