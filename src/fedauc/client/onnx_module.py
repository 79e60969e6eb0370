"""Traces a PyTorch module into an ONNX graph. It requires the `torch` extra."""

import io
import warnings
from typing import Any

import onnx
import torch
from onnx import helper
from torch.jit import TracerWarning  # type: ignore[attr-defined]

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.torch_inspection import ForwardPass
from fedauc.algorithms.torch_model import TorchModel
from fedauc.client.model_file import ModelFileError
from fedauc.client.onnx_graph import OPSET_VERSION, GraphBuilder
from fedauc.client.onnx_operators import ExactOperatorMode
from fedauc.client.onnx_verification import verify_module_graph
from fedauc.data.spec import FeatureSpec

_TRACED_ROW_COUNTS = 2, 4099  # The second also detects a loop over blocks of rows.


def add_torch_module(
    builder: GraphBuilder,
    network: Model,
    parameters: dict[str, FloatArray],
    spec: FeatureSpec,
    inputs: str,
) -> str:
    assert isinstance(network, TorchModel)
    state = {name: torch.tensor(value) for name, value in parameters.items()}
    network.module.load_state_dict(state, strict=False)  # Buffers keep their initial values.
    traced, other = (
        _trace_module(network.module, (n, spec.input_width)) for n in _TRACED_ROW_COUNTS
    )
    if (traced.graph.node, traced.graph.initializer) != (other.graph.node, other.graph.initializer):
        raise ModelFileError(
            "PyTorch cannot export the module to ONNX: its graph would have a fixed row count; "
            "reshape with -1 or rows.shape[0], and without torch.nn.Unflatten"
        )
    verify_module_graph(traced, network, parameters, spec)
    graph = onnx.compose.add_prefix(traced, "module/").graph
    builder.nodes += [helper.make_node("Identity", [inputs], ["module/rows"]), *graph.node]
    builder.constants += graph.initializer
    return builder.add_cast(str(graph.output[0].name))


def _trace_module(module: Any, input_shape: tuple[int, int]) -> onnx.ModelProto:
    """A trace keeps only the branches that its example rows take, so its warnings are errors."""
    buffer: Any = io.BytesIO()
    try:
        with warnings.catch_warnings(record=True, action="always") as records, ExactOperatorMode():
            TracerWarning.ignore_lib_warnings()  # type: ignore[no-untyped-call]
            # The tracing exporter is deprecated, but its successor needs another package.
            torch.onnx.export(
                module,
                (torch.zeros(input_shape),),
                buffer,
                input_names=["rows"],
                dynamic_axes={"rows": {0: "row_count"}},
                opset_version=OPSET_VERSION,
                dynamo=False,
            )
    except RuntimeError as error:
        raise ModelFileError(f"PyTorch cannot export the module to ONNX: {error}") from error
    for record in records:
        # A literal tensor is harmless. One that is computed from the rows causes another warning.
        is_literal = "results are registered as constants" in str(record.message)
        if record.category is TracerWarning and not is_literal:
            # A size causes the same warning, but the caller compares two row counts' graphs.
            if not ForwardPass(module, torch.zeros(input_shape)).has_read_values:
                break
            raise ModelFileError(
                f"{record.filename}:{record.lineno}: the module cannot be exported to ONNX, "
                "because its Python code depends on the rows; use torch.where instead of `if`, "
                "and rows.shape[0] instead of len(rows)"
            )
    return onnx.load_from_string(buffer.getvalue())
