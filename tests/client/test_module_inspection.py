"""The inspection of modules with tensors that `TorchFunctionMode` cannot track."""

import pytest
import torch

from fedauc.algorithms.torch_inspection import ForwardPass
from tests.client.test_upgraded_modules import assert_export_with_width_check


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
def test_branch_on_an_untracked_function_of_the_rows_is_detected(transform_rows):
    def compute_scores(rows):
        return rows if transform_rows(rows).sum() > 0 else -rows

    assert ForwardPass(compute_scores, torch.zeros(2, 4)).has_read_values


def test_export_accepts_inference_tensors_beside_a_width_check(tmp_path, monkeypatch):
    def add_frozen_features(units):
        with torch.inference_mode():
            features = units.tanh()
        return units + features.clone()

    try:
        assert_export_with_width_check(tmp_path, monkeypatch, add_frozen_features)
    except RuntimeError as error:
        raise AssertionError(f"the export crashed: {error}") from error
