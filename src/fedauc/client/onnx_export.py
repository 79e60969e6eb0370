"""Exports a model as an ONNX graph that takes raw columns and returns the scores of `predict`.

Each feature column is one input of shape [row_count], under the column's name: float32 with NaN
for a missing number, or string with "" for a missing category. The output is `score`. The
preprocessing mirrors `data/encoding.py`.
"""

import io
import warnings
from collections.abc import Collection
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike, DTypeLike
from onnx import TensorProto, helper, numpy_helper

from fedauc.algorithms.model import FloatArray, Model
from fedauc.client.model_file import ModelFileError, TrainedModel
from fedauc.data.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.data.spellings import build_pattern
from fedauc.files import replace_file

OPSET_VERSION = 20  # The first with RegexFullMatch.
ML_OPSET_VERSION = 3
IR_VERSION = 9
_ML_DOMAIN = "ai.onnx.ml"


class _GraphBuilder:
    def __init__(self) -> None:
        self.inputs: list[onnx.ValueInfoProto] = []
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[TensorProto] = []

    def add_input(self, column: str, element_type: int) -> str:
        """Declare the input and return it as a [row_count, 1] matrix."""
        self.inputs.append(helper.make_tensor_value_info(column, element_type, ["row_count"]))
        return self.add_node("Unsqueeze", column, self.add_constant([1], np.int64))

    def add_constant(self, value: ArrayLike, data_type: DTypeLike = np.float64) -> str:
        name = f"fedauc/constant_{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(np.asarray(value, data_type), name))
        return name

    def add_node(self, operator: str, *inputs: str, **attributes: Any) -> str:
        name = f"fedauc/{operator}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [name], **attributes))
        return name

    def add_cast(self, value: str, element_type: int = TensorProto.FLOAT) -> str:
        return self.add_node("Cast", value, to=element_type)


def export_onnx(
    model: TrainedModel, path: str | Path, allowed_modules: Collection[str] = ()
) -> None:
    builder = _GraphBuilder()
    parts: list[str] = []
    for feature in model.feature_spec.features:
        if isinstance(feature, NumericFeature):
            parts += _add_numeric_feature(builder, feature)
        else:
            parts.append(_add_categorical_feature(builder, feature))
    inputs = builder.add_node("Concat", *parts, axis=1)
    network = model.create_network(allowed_modules)
    parameters = model.split_weights(network)
    if model.model_settings.module is None:
        scores = _add_perceptron(builder, list(parameters.values()), inputs)
    else:
        scores = _add_torch_module(builder, network, parameters, model.feature_spec, inputs)

    output_name = "score"
    while output_name in model.feature_spec.column_names:
        output_name += "_"
    flat_shape = builder.add_constant([-1], np.int64)
    builder.nodes.append(helper.make_node("Reshape", [scores, flat_shape], [output_name]))
    output = helper.make_tensor_value_info(output_name, TensorProto.FLOAT, ["row_count"])
    exported = helper.make_model(
        helper.make_graph(builder.nodes, "fedauc", builder.inputs, [output], builder.constants),
        opset_imports=[
            helper.make_opsetid("", OPSET_VERSION),
            helper.make_opsetid(_ML_DOMAIN, ML_OPSET_VERSION),
        ],
        ir_version=IR_VERSION,
        producer_name="fedauc",
        model_version=model.version,
    )
    helper.set_model_props(exported, {"job_name": model.job_name})
    onnx.checker.check_model(exported)
    with replace_file(Path(path)) as temporary_path:
        temporary_path.write_bytes(exported.SerializeToString())


def _add_numeric_feature(builder: _GraphBuilder, feature: NumericFeature) -> list[str]:
    """Interpolation is the first output plus a sum of ramps, one per pair of knots."""
    add_node, add_constant = builder.add_node, builder.add_constant
    numbers = builder.add_input(feature.column, TensorProto.FLOAT)
    is_missing = add_node("IsNaN", numbers)
    ramps = builder.add_cast(numbers, TensorProto.DOUBLE)
    ramps = add_node("Sub", ramps, add_constant(feature.get_knots()[:-1]))
    ramps = add_node("Div", ramps, add_constant(np.diff(feature.get_knots())))
    ramps = add_node("Clip", ramps, add_constant(0), add_constant(1))
    value = add_node("MatMul", ramps, add_constant(np.diff(feature.outputs)[:, None]))
    value = builder.add_cast(add_node("Add", value, add_constant(feature.outputs[:1])))
    parts = [add_node("Where", is_missing, add_constant(0, np.float32), value)]
    if feature.levels:
        levels = add_constant(feature.levels, np.float32)
        parts.append(builder.add_cast(add_node("Equal", numbers, levels)))
    if feature.has_missing_indicator:
        parts.append(builder.add_cast(is_missing))
    return parts


def _add_categorical_feature(builder: _GraphBuilder, feature: CategoricalFeature) -> str:
    """Text that equals a category takes its index; other text takes that of its spelling key."""
    add_node = builder.add_node
    text = builder.add_input(feature.column, TensorProto.STRING)
    indexes = add_node(
        "LabelEncoder",
        text,
        domain=_ML_DOMAIN,
        keys_strings=feature.categories,
        values_int64s=list(range(feature.width)),
        default_int64=-1,
    )
    is_exact = add_node("Equal", indexes, builder.add_constant(np.arange(feature.width), np.int64))
    is_inexact = add_node("Equal", indexes, builder.add_constant(-1, np.int64))
    keys: list[list[str]] = [[] for _ in feature.categories]
    for key, index in feature.get_indexes_by_key().items():
        keys[index].append(key)
    matches = [add_node("RegexFullMatch", text, pattern=build_pattern(own)) for own in keys]
    is_match = add_node("And", is_inexact, add_node("Concat", *matches, axis=1))
    return builder.add_cast(add_node("Or", is_exact, is_match))


def _add_perceptron(builder: _GraphBuilder, parameters: list[FloatArray], inputs: str) -> str:
    value = builder.add_cast(inputs, TensorProto.DOUBLE)
    for index in range(0, len(parameters), 2):
        if index:
            value = builder.add_node("Relu", value)
        value = builder.add_node("MatMul", value, builder.add_constant(parameters[index]))
        value = builder.add_node("Add", value, builder.add_constant(parameters[index + 1]))
    return builder.add_cast(value)


def _add_torch_module(
    builder: _GraphBuilder,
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
