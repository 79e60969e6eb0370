"""The network of an ONNX model: from encoded inputs to scores."""

import io
import warnings
from collections.abc import Collection
from typing import Any

import onnx
from onnx import TensorProto, helper

from fedauc.algorithms.model import FloatArray, Model
from fedauc.client.model_file import ModelFileError, TrainedModel
from fedauc.client.onnx_graph import (
    OPSET_VERSION,
    GraphBuilder,
)
from fedauc.data.spec import FeatureSpec


def add_network(
    builder: GraphBuilder, model: TrainedModel, inputs: str, allowed_modules: Collection[str]
) -> str:
    """Return the float32 scores of the encoded `inputs`."""
    network = model.create_network(allowed_modules)
    parameters = model.split_weights(network)
    if model.model_settings.module is None:
        return _add_perceptron(builder, list(parameters.values()), inputs)
    return _add_torch_module(builder, network, parameters, model.feature_spec, inputs)


def _add_perceptron(builder: GraphBuilder, parameters: list[FloatArray], inputs: str) -> str:
    value = builder.add_cast(inputs, TensorProto.DOUBLE)
    for index in range(0, len(parameters), 2):
        if index:
            value = builder.add_node("Relu", value)
        value = builder.add_node("MatMul", value, builder.add_constant(parameters[index]))
        value = builder.add_node("Add", value, builder.add_constant(parameters[index + 1]))
    return builder.add_cast(value)


def _add_torch_module(
    builder: GraphBuilder,
    network: Model,
    parameters: dict[str, FloatArray],
    spec: FeatureSpec,
    inputs: str,
) -> str:
    import torch  # An optional dependency.

    from fedauc.algorithms.torch_model import TorchModel

    assert isinstance(network, TorchModel)
    state = {name: torch.tensor(value) for name, value in parameters.items()}
    network.module.load_state_dict(state, strict=False)  # Buffers keep their initial values.
    buffer: Any = io.BytesIO()
    try:
        # The tracing exporter is deprecated, but its successor needs another package.
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
            torch.onnx.export(
                network.module,
                (torch.zeros(2, spec.input_width),),
                buffer,
                input_names=["rows"],
                dynamic_axes={"rows": {0: "row_count"}},
                opset_version=OPSET_VERSION,
                dynamo=False,
            )
    except RuntimeError as error:
        raise ModelFileError(f"PyTorch cannot export the module to ONNX: {error}") from error
    graph = onnx.compose.add_prefix(onnx.load_from_string(buffer.getvalue()), "module/").graph
    builder.nodes += [helper.make_node("Identity", [inputs], ["module/rows"]), *graph.node]
    builder.constants += graph.initializer
    return str(graph.output[0].name)
