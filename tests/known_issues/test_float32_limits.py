"""Float32 rounding changes a module's large ONNX scores."""

import numpy as np
from msgspec.structs import replace
from torch import nn

from fedauc.api import export_onnx, predict_table
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.test_modules import SPEC, TABLE
from tests.known_issues.test_reading_and_export import expect_failure


def create_network(input_width):
    return nn.Sequential(nn.Linear(input_width, 256), nn.ReLU(), nn.Linear(256, 1))


@expect_failure("a module's graph stores its activations as float32")
def test_module_graph_equals_predict_for_large_scores(tmp_path):
    module = f"{__name__}:create_network"
    model = create_basis_model(SPEC, module=module)
    model = replace(model, weights=(30 * model.get_weights()).tobytes())
    export_onnx(model, tmp_path / "model.onnx", [module])
    actual = run_onnx_outputs(tmp_path / "model.onnx", TABLE)["score"]
    assert np.abs(actual - predict_table(model, TABLE, [module])).max() <= 1e-5
