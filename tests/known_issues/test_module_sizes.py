"""ONNX exports of modules with row-dependent sizes, or constants created in `forward`."""

import numpy as np
import pytest
import torch

from fedauc.algorithms.torch_inspection import ForwardPass
from tests.client.test_upgraded_modules import assert_export_with_width_check


def compile_expression(expression):
    source = f"def select_rows(rows):\n    return {expression}\n"
    return torch.jit.CompilationUnit(source).select_rows


SELECTIONS = {
    "torchscript_nonzero": compile_expression("(rows > 1).nonzero()[:, 0]"),
    "torchscript_mask": compile_expression("rows[rows > 1]"),
    "slice": lambda rows: rows[: (rows > 1).sum()],
    "topk": lambda rows: rows.flatten().topk((rows > 1).sum())[0],
    "one_hot": lambda rows: torch.nn.functional.one_hot((rows[:, 0] > 1).long()).T[1:],
    "overload": lambda rows: torch.ops.aten.nonzero.default(rows > 1),
}
TRANSFORMS = {
    "from_numpy": lambda units: units[:, torch.from_numpy(np.ones(4, bool))],
    "float_tensor": lambda units: units / torch.FloatTensor([4]).sqrt().item(),
    "as_tensor": lambda units: torch.as_tensor(units, dtype=torch.float32),
}


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("name", SELECTIONS)
def test_branch_on_a_row_dependent_size_is_detected(name):
    def compute_scores(rows):
        return -rows if SELECTIONS[name](rows).shape[0] else rows

    assert ForwardPass(compute_scores, torch.zeros(2, 4)).has_read_values


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("name", TRANSFORMS)
def test_export_accepts_a_tensor_constructor_beside_a_width_check(tmp_path, monkeypatch, name):
    assert_export_with_width_check(tmp_path, monkeypatch, TRANSFORMS[name])
