"""Float32 rounding changes a module's large ONNX scores, and makes long codes equal."""

import numpy as np
from msgspec.structs import replace
from torch import nn

from fedauc.api import export_onnx, predict_table
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.test_modules import SPEC, TABLE
from tests.data.support import fit_holdout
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


@expect_failure("the codes are equal as float32, so the column counts as constant")
def test_long_codes_with_a_common_prefix_are_a_feature(tmp_path):
    indexes = np.arange(1200)
    codes = [str(10**17 + 10 * (index % 200)) for index in range(1200)]
    table = {"terminal_code": codes, "amount": indexes % 50 / 3, "label": indexes % 7 == 0}
    assert "terminal_code" in fit_holdout(tmp_path, table).spec.column_names
