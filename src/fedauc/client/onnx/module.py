"""Adds a PyTorch module to an ONNX graph. It requires the `torch` extra.

Invariant: the graph holds for every row count and every value, because `torch.export` runs the
module on symbolic tensors and fails where Python code would need a concrete one.
"""

import warnings
from typing import Any

import onnx
import torch
from onnx import helper

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.torch_model import TorchModel
from fedauc.client.model_file import ModelFileError
from fedauc.client.onnx.graph import OPSET_VERSION, GraphBuilder
from fedauc.client.onnx.operators import ExactOperatorMode
from fedauc.client.onnx.precision import widen_graph
from fedauc.client.onnx.verification import verify_module_graph
from fedauc.data.features.spec import FeatureSpec


def add_torch_module(
    builder: GraphBuilder,
    network: Model,
    parameters: dict[str, FloatArray],
    spec: FeatureSpec,
    inputs: str,
) -> str:
    assert isinstance(network, TorchModel)
    exported = _export_module(network.create_trained_module(parameters), spec.input_width)
    widen_graph(exported)
    verify_module_graph(exported, network, parameters, spec)
    graph = onnx.compose.add_prefix(exported, "module/").graph
    builder.nodes += [helper.make_node("Identity", [inputs], ["module/rows"]), *graph.node]
    builder.constants += graph.initializer
    return builder.add_cast(str(graph.output[0].name))


class _ExactModule(torch.nn.Sequential):
    def forward(self, rows: torch.Tensor) -> Any:
        with ExactOperatorMode():
            return self[0](rows)


def _export_module(module: Any, input_width: int) -> onnx.ModelProto:
    example, shapes = (torch.zeros(2, input_width),), ({0: torch.export.Dim("row_count")},)
    try:
        with warnings.catch_warnings(action="ignore"):
            program = torch.export.export(_ExactModule(module), example, dynamic_shapes=shapes)
            exported = torch.onnx.export(
                program,
                input_names=["rows"],
                opset_version=OPSET_VERSION,
                optimize=False,  # The optimizer removes `+ 1e-8` as if it added 0.
                verbose=False,
            )
    except Exception as error:  # The exporter's errors have no common type.
        cause = str(error.__cause__ or error).strip().partition("\n")[0]
        raise ModelFileError(
            f"PyTorch cannot export the module to ONNX: {cause}. If its Python code depends on the "
            "rows, use torch.where instead of `if`, and rows.shape[0] instead of len(rows)"
        ) from error
    assert exported is not None
    model: onnx.ModelProto = exported.model_proto
    for node in model.graph.node:
        del node.metadata_props[:]  # They hold stack traces, with this machine's paths.
    return model
