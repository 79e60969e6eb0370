import numpy as np
from onnxruntime.capi.onnxruntime_pybind11_state import Fail

from fedauc.api import export_onnx, predict_table
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.client.test_modules import SPEC, TABLE, Network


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
